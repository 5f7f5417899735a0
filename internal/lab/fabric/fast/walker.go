package fast

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// flight is a packet or a train on its way.
type flight struct {
	packet.Packet
	key      flowKey
	from, to int // devices; to is -1 if no host has the destination address
	probe    bool
	path     int           // the sum of its links' path terms
	flips    []fabric.Harm // logged once its fate is known
}

// with returns a flight that is where f is, and carries p.
func (f *flight) with(p packet.Packet) *flight {
	g := *f
	g.Packet, g.flips = p, slices.Clone(f.flips)
	return &g
}

// walker carries packets over the network, one at a time. Each has its own counters and its own
// random numbers, so that an unharmed train writes no memory that other cores use, and allocates none.
type walker struct {
	*network
	rng                  *rand.Rand
	random               rand.PCG
	held                 byDue
	entering             flight
	probes, bytes, sends atomic.Uint64
	perLink              []atomic.Uint64
}

// newWalker must not be called at the same time as Counts.
func (n *network) newWalker() *walker {
	w := &walker{network: n, perLink: make([]atomic.Uint64, len(n.clos.Links))}
	n.walkers = append(n.walkers, w)
	w.random.Seed(n.config.Seed, uint64(len(n.walkers)))
	w.rng = rand.New(&w.random)
	return w
}

// enter carries a frame that a host sent. The frame's memory is free again when it returns.
func (w *walker) enter(host int, frame []byte) {
	p, ok := packet.Parse(frame)
	if !ok {
		return
	}
	f := &w.entering
	*f = flight{Packet: p, from: host, probe: p.IsProbe()}
	w.readHeader(f)
	if f.to < 0 {
		return // such as a router solicitation
	}
	if f.probe {
		w.probes.Add(uint64(f.Count))
		w.bytes.Add(uint64(f.Bytes()))
		w.sends.Add(1)
	}
	w.cross(f, w.router.next(host, f.to, f.key.bytes()))
}

// readHeader takes the destination and the hash key from the header as it is now.
func (w *walker) readHeader(f *flight) {
	src, dst := f.Addrs()
	srcPort, dstPort := f.Ports()
	f.key.set(src, dst, f.Proto, srcPort, dstPort, f.FlowLabel())
	var ok bool
	if f.to, ok = w.clos.HostOf(dst); !ok {
		f.to = -1
	}
}

func (w *walker) cross(f *flight, link int) {
	if f.probe {
		w.perLink[link].Add(uint64(f.Count))
		f.path += w.pathTerms[link]
	}
	w.suffer(f, link, w.sitesOn(link))
}

// arrive takes f at the far end of a link.
func (w *walker) arrive(f *flight, link int) {
	at := w.clos.Links[link].To
	switch device := &w.clos.Devices[at]; {
	case device.Tier == clos.Host:
		if !w.deliver(at, f.Frame) {
			w.end(f, "")
			return
		}
		if f.probe && !f.rerouted() {
			w.Add(f.from, at, f.path)
		}
		w.end(f, device.Name)
	case f.to < 0 || f.flips != nil && !f.HeaderOK():
		w.end(f, "")
	case f.TTL() <= 1:
		w.expire(f, link)
		w.end(f, "")
	default:
		f.LowerTTL()
		w.cross(f, w.router.next(at, f.to, f.key.bytes()))
	}
}

// rerouted reports whether a flip may have turned f from a shortest path.
func (f *flight) rerouted() bool {
	return slices.ContainsFunc(f.flips, func(h fabric.Harm) bool { return h.Flips[0].Layer == "ip" })
}

// end logs f's flips. host is the one that it reached, if any.
func (n *network) end(f *flight, host string) {
	for _, h := range f.flips {
		h.DeliveredTo = host
		n.log(h)
	}
}
