// Package linux is the lab's small, independent fabric. Each switch is a network namespace, the
// kernel forwards and answers traces, and nftables rules harm packets. No offloads are on.
package linux

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// maxDevices bounds the routes, which grow with its square. Cores run out long before.
const maxDevices = 512

type linuxFabric struct {
	config  fabric.Config
	clos    *clos.Clos
	nodes   []*node // by device; nil for hosts that were left out
	hosts   []int
	ifindex []int // by link: the port that it leaves by, or 0 if there is no cable
	routes  *fabric.Routes
	visits  *fabric.Visits
	truth   *truth
	entries entries
	traced  chan int      // the links that a tracer crosses
	lost    atomic.Uint64 // gaps in the switches' logs
	// unplugged counts the kernels' own announcements that were sent before a cable's far end was up.
	unplugged map[string]uint64
	done      chan struct{}
	logging   sync.WaitGroup

	mu     sync.Mutex
	faults map[string]*fault
	counts fabric.Counts // as last read
	errs   []error       // that no caller could be given
	closed bool
}

// New makes the switches and cables the hosts to them.
func New(config fabric.Config) (fabric.Fabric, error) {
	config, err := config.Resolved()
	if err != nil {
		return nil, err
	}
	c := config.Clos
	switch {
	case len(config.Hosts) == 0:
		return nil, errors.New("the Linux fabric needs hosts")
	case len(c.Devices) > maxDevices:
		return nil, fmt.Errorf("the Linux fabric holds %d hosts and switches, not %d; use the fast one", maxDevices, len(c.Devices))
	case config.Weights != nil:
		return nil, cannot("unequal weights")
	case config.ReplyAddress == "ingress" && c.Spec.Family != "ipv4":
		return nil, fmt.Errorf("the Linux fabric cannot answer IPv6 traces from the ingress address; use the fast one: %w", errors.ErrUnsupported)
	}
	f := &linuxFabric{
		config: config, clos: c, nodes: make([]*node, len(c.Devices)), ifindex: make([]int, len(c.Links)),
		routes: fabric.NewRoutes(c), visits: fabric.NewVisits(config), done: make(chan struct{}), faults: map[string]*fault{},
		traced: make(chan int, 2*(clos.Core+1)),
	}
	f.truth = &truth{
		clos: c, routes: f.routes, attached: func(host int) bool { return f.nodes[host] != nil }, log: config.Harm,
		met: map[string]*event{},
	}
	if err := f.build(); err != nil {
		f.closeNodes()
		return nil, err
	}
	for _, n := range f.nodes {
		if n != nil && n.log != nil {
			f.logging.Go(func() { readLog(n.log, f.dispatch, func() { f.lost.Add(1) }) })
		}
	}
	f.logging.Go(f.settleFlips)
	f.unplugged = f.Counts().Drops
	return f, nil
}

// dispatch takes a packet from a switch's log.
func (f *linuxFabric) dispatch(l logged) {
	const ethernetHeader = 14
	if f.toHost(l.link) { // logged on its way out
		l.data = l.data[min(ethernetHeader, len(l.data)):]
	}
	switch p, ok := packet.Plain(l.data); {
	case !ok:
		f.lost.Add(1)
	case l.fault == sample:
		f.entries.add(p.Tuple(), l.link)
	case l.fault == tracer:
		select {
		case f.traced <- l.link:
		default:
		}
	default:
		f.truth.take(l, p)
	}
}

func (f *linuxFabric) settleFlips() {
	for tick := time.Tick(settleAfter / 2); ; {
		select {
		case now := <-tick:
			f.truth.settle(now.Add(-settleAfter))
		case <-f.done:
			return
		}
	}
}

// fail keeps an error for Close. Until then it counts as an accidental drop, so that no run passes. The caller holds f.mu.
func (f *linuxFabric) fail(err error) {
	if err != nil {
		f.errs = append(f.errs, err)
	}
}

// Close completes the truth log and removes the switches. Counts still works.
func (f *linuxFabric) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil
	}
	f.readCounts()
	f.closed = true
	for _, n := range f.nodes {
		if n != nil && n.log != nil {
			f.fail(n.log.SetReadDeadline(time.Now().Add(settleAfter)))
		}
	}
	close(f.done)
	f.logging.Wait()
	f.truth.settle(time.Now())
	f.closeNodes()
	return errors.Join(f.errs...)
}

// closeNodes closes them all at once, since each mostly waits for the kernel.
func (f *linuxFabric) closeNodes() {
	var closing sync.WaitGroup
	for _, n := range f.nodes {
		if n != nil {
			closing.Go(n.close)
		}
	}
	closing.Wait()
}
