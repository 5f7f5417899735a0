// Package fast is the lab's large fabric. Each host has a TUN device, and forwarders in this
// process walk every packet over the switch graph. A train passes whole unless a fault hits it.
package fast

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"dropsight/internal/lab/fabric"
)

const (
	// logQueue lets the truth log fall behind for a moment. When it is full, forwarders wait.
	logQueue = 1 << 15
	// parallelDevices is how many devices are made or removed at once. Each mostly waits for the kernel.
	parallelDevices = 64
)

type fastFabric struct {
	*network
	tuns       []*tun // of Config.Hosts
	tunOf      []*tun // by device
	harms      chan fabric.Harm
	stop       atomic.Bool
	forwarding sync.WaitGroup
	logging    sync.WaitGroup

	mu     sync.Mutex
	closed bool
}

// New gives each host its interface and starts forwarding.
func New(config fabric.Config) (fabric.Fabric, error) {
	config, err := config.Resolved()
	if err != nil {
		return nil, err
	}
	f := &fastFabric{tunOf: make([]*tun, len(config.Clos.Devices)), harms: make(chan fabric.Harm, logQueue)}
	f.network = newNetwork(config, f.write, func(h fabric.Harm) { f.harms <- h })
	f.logging.Go(func() {
		for h := range f.harms {
			config.Harm(h)
		}
	})
	if err := f.openTUNs(); err != nil {
		f.Close()
		return nil, err
	}
	f.startForwarders()
	return f, nil
}

func (f *fastFabric) openTUNs() error {
	var g errgroup.Group
	g.SetLimit(parallelDevices)
	for _, h := range f.config.Hosts {
		g.Go(func() error {
			t, err := openTUN(f.config, h)
			if err == nil {
				f.tunOf[t.host] = t
			}
			return err
		})
	}
	err := g.Wait()
	f.tuns = slices.DeleteFunc(slices.Clone(f.tunOf), func(t *tun) bool { return t == nil })
	return err
}

// startForwarders deals the hosts out like cards, since a small rack's hosts all send a lot.
func (f *fastFabric) startForwarders() {
	// An idle forwarder costs little, and a few hosts can keep one busy, so most cores get one.
	cores := runtime.GOMAXPROCS(0)
	forwarders := make([]forwarder, min((len(f.tuns)+1)/2, cores-cores/4))
	for i, t := range f.tuns {
		hand := &forwarders[i%len(forwarders)].tuns
		*hand = append(*hand, t)
	}
	for i := range forwarders {
		forwarders[i].walker = f.newWalker()
		f.forwarding.Go(func() {
			keepApart(i, len(forwarders))
			forwarders[i].run(&f.stop)
		})
	}
}

func (f *fastFabric) write(host int, frame []byte) bool {
	t := f.tunOf[host]
	if t == nil {
		return false
	}
	_, errno := t.transfer(unix.SYS_WRITE, frame)
	if errno != 0 {
		f.drop(fmt.Sprintf("a write to %s: %v", t.name, errno), 1)
	}
	return errno == 0
}

// Counts returns totals since the fabric was built. A train that was lost by accident counts as one drop,
// and so does a device whose counter cannot be read.
func (f *fastFabric) Counts() fabric.Counts {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readOverflows()
	return f.network.Counts()
}

func (f *fastFabric) readOverflows() {
	if f.closed {
		return
	}
	for _, t := range f.tuns {
		switch n, err := t.overflows(); {
		case err != nil:
			f.drop(fmt.Sprintf("the counter of %s: %v", t.name, err), 1)
		case n > 0:
			f.drop("the queue from "+t.name, n)
		}
	}
}

// Close stops forwarding, completes the truth log and removes the interfaces. Counts and Route still work.
func (f *fastFabric) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil
	}
	f.readOverflows()
	f.closed = true
	f.stop.Store(true)
	f.forwarding.Wait()
	f.abandon()
	close(f.harms)
	f.logging.Wait()
	var g errgroup.Group
	g.SetLimit(parallelDevices)
	for _, t := range f.tuns {
		g.Go(func() error { t.close(); return nil })
	}
	return g.Wait()
}
