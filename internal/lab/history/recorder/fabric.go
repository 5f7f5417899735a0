package recorder

import (
	"math/rand/v2"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// fabric routes made-up five-tuples over the collectors' topology, as ECMP would.
type fabric struct {
	*topology.Topology
	hosts []topology.DeviceID
}

// flow is a five-tuple and its route.
type flow struct {
	api.Tuple
	receiver int // an index into hosts
	links    []topology.LinkID
}

func newFabric(t *topology.Topology) fabric {
	f := fabric{Topology: t}
	for d, device := range t.Devices {
		if device.Host && len(t.Probed(topology.DeviceID(d))) > 0 {
			f.hosts = append(f.hosts, topology.DeviceID(d))
		}
	}
	return f
}

// flow draws a five-tuple from one host to any other.
func (f fabric) flow(from topology.DeviceID, rng *rand.Rand) flow {
	to := rng.IntN(len(f.hosts))
	for f.hosts[to] == from {
		to = rng.IntN(len(f.hosts))
	}
	w := flow{receiver: to, Tuple: api.Tuple{
		Src: f.Probed(from)[0], Dst: f.Probed(f.hosts[to])[0], Proto: "udp",
		SrcPort: uint16(api.DefaultPort + 32 + rng.IntN(api.PortSpan-32)), DstPort: uint16(api.DefaultPort + rng.IntN(16)),
	}}
	at, hash := from, rand.NewPCG(uint64(from)<<32|uint64(to), uint64(w.SrcPort)<<16|uint64(w.DstPort))
	for _, stage := range f.Stages(w.Src, w.Dst) {
		var choices []topology.LinkID
		for _, c := range stage {
			if f.Links[c.Link].From == at {
				choices = append(choices, c.Link)
			}
		}
		link := choices[hash.Uint64()%uint64(len(choices))]
		w.links, at = append(w.links, link), f.Links[link].To
	}
	return w
}

// trace returns the answers of every switch on a flow's way.
func (f fabric) trace(w flow, at api.Instant) api.Path {
	path := api.Path{At: at}
	for _, l := range w.links {
		if d := &f.Devices[f.Links[l].To]; !d.Host && len(d.Addrs) > 0 {
			path.Hops, path.Asked = append(path.Hops, d.Addrs[0]), path.Asked<<1|1
		}
	}
	return path
}

func (f fabric) surveys(from topology.DeviceID, n int, at api.Instant, rng *rand.Rand) (surveys []api.Survey) {
	for range n {
		w := f.flow(from, rng)
		surveys = append(surveys, api.Survey{Tuple: w.Tuple, Path: f.trace(w, at)})
	}
	return surveys
}
