package fast

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"runtime"

	"golang.org/x/sys/unix"

	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/express"
)

// CheckExpress says why a fabric with these faults cannot have Config.Express, or returns nil.
func CheckExpress(config fabric.Config, faults ...fabric.Fault) error {
	for _, f := range faults {
		if !harmsAllAlike(f) {
			return fmt.Errorf("%s is not a drop or a flip that every packet is as likely to meet", f.ID)
		}
	}
	switch spec := config.Clos.Spec; {
	case spec.Family != "ipv4" || config.NoOffloads:
		return errors.New("it needs hosts with offloads and only IPv4")
	case config.Hash != "" && config.Hash != "crc" || len(config.Weights) > 0:
		return errors.New("it needs the hash crc, without weights")
	case config.Share != nil || spec.Services > 0:
		return errors.New("it needs a lab on one machine, with out-of-band control")
	}
	return express.Check()
}

func harmsAllAlike(f fabric.Fault) bool {
	picksPackets := f.MinBytes > 0 || f.PerBit > 0 || f.DSCP != nil || f.TupleShare > 0 || f.PairShare > 0
	picksTimes := f.Burst != nil || f.Count > 0
	return (f.Do == "drop" || f.Do == "flip") && !picksPackets && !picksTimes
}

// Hash is part of express.Router.
func (r *router) Hash(device int, group []int, flow *[express.FlowLen]byte) uint32 {
	var key flowKey
	src, dst := netip.AddrFrom4([4]byte(flow[:])), netip.AddrFrom4([4]byte(flow[4:]))
	key.set(src, dst, unix.IPPROTO_UDP, be.Uint16(flow[8:]), be.Uint16(flow[10:]), 0)
	return r.hashOf(device, group)(key.bytes())
}

// openExpress takes the place of the hosts' TUN devices and their forwarders.
func (f *fastFabric) openExpress() (err error) {
	if err = CheckExpress(f.config); err == nil {
		f.hub, err = express.Open(f.config, f.router, (runtime.GOMAXPROCS(0)+3)/4)
	}
	if err != nil {
		return fmt.Errorf("express forwarding: %w", err)
	}
	attached := make([]bool, len(f.clos.Devices))
	for _, h := range f.config.Hosts {
		d, _ := f.clos.Named(h.Name)
		attached[d] = true
	}
	var forwarders []*forwarder
	for _, lane := range f.hub.Lanes {
		w := f.newWalker()
		w.deliver = func(host int, frame []byte) bool {
			return attached[host] && f.written(f.clos.Devices[host].Name, lane.Deliver(host, frame))
		}
		round := func(buf []byte) bool { return w.drainLane(lane, buf) }
		forwarders = append(forwarders, &forwarder{walker: w, pace: leastPace, round: round})
	}
	f.start(forwarders)
	return nil
}

// drainLane forwards some of a lane's frames, and reports whether that was all it had.
func (w *walker) drainLane(lane *express.Lane, buf []byte) (drained bool) {
	for i := 0; i < fairShare && !drained; i++ {
		errno := lane.Forward(buf, w.enterDiverted)
		if drained = errno != 0; drained && errno != unix.EAGAIN {
			w.drop(fmt.Sprintf("a read from an express lane: %v", errno), 1)
		}
	}
	for range fairShare {
		frame := lane.Receipt(buf)
		if frame == nil {
			return drained
		}
		w.countDelivered(frame)
	}
	return false
}

func (w *walker) enterDiverted(frame []byte, endurance float64) {
	if f := w.admit(w.senderOf(frame), frame); f != nil {
		f.endurance = endurance
		w.cross(f, w.router.next(f.from, f.to, f.key.bytes()))
	}
}

// countDelivered counts a frame that the kernel has delivered, as if it had been walked.
func (w *walker) countDelivered(frame []byte) {
	f := w.admit(w.senderOf(frame), frame)
	if f == nil || !f.probe {
		return
	}
	for at := f.from; at != f.to; {
		link := w.router.next(at, f.to, f.key.bytes())
		w.countOn(link, f)
		sites := w.sitesOn(link)
		for i := range sites {
			sites[i].expose(f)
		}
		at = w.clos.Links[link].To
	}
	w.Add(f.from, f.to, f.path)
}

// senderOf takes a frame from a lane, which carries only IPv4 between hosts.
func (w *walker) senderOf(frame []byte) int {
	host, _ := w.clos.HostOf(express.Source(frame))
	return host
}

// endure is gap for a flight whose first hit the kernel has drawn. Later hits are drawn afresh.
func (s *site) endure(f *flight) int {
	hazard := -math.Log1p(-s.chance) // of one packet
	if all := hazard * float64(f.Count); f.endurance > all {
		f.endurance -= all
		return f.Count
	}
	first := min(int(f.endurance/hazard), f.Count-1)
	f.endurance = 0
	return first
}

// setSites changes the faults on a link. The caller holds n.mu.
func (n *network) setSites(link int, sites []site) {
	n.sites[link].Store(&sites)
	if n.hub == nil {
		return
	}
	unharmed := 1.0
	for _, s := range sites {
		unharmed *= 1 - min(s.chance, 1)
	}
	n.hub.SetChance(link, 1-unharmed)
}
