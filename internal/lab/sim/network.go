package sim

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// network forwards packets on shortest paths, and limits the switches' replies.
type network struct {
	*topology.Topology
	seeds     []uint64 // by device
	mute      []bool
	withdrawn map[topology.LinkID]bool
	resilient bool
	// next[tor][switch] are the links that lead towards that ToR. intact is the same with no link withdrawn.
	next, intact [][][]topology.LinkID

	replies []*rate.Limiter // by switch
	askers  map[[2]topology.DeviceID]*rate.Limiter
}

// A switch answers as a Juniper does in all, and each asker as Linux does.
const (
	switchRate, switchBurst = 500, 100
	askerRate, askerBurst   = 1, 6
)

func newNetwork(cfg Config, random *rand.Rand) *network {
	t := cfg.Topology
	n := &network{
		Topology: t, withdrawn: map[topology.LinkID]bool{}, askers: map[[2]topology.DeviceID]*rate.Limiter{},
		intact: make([][][]topology.LinkID, len(t.Devices)),
	}
	for _, d := range t.Devices {
		n.seeds = append(n.seeds, random.Uint64())
		n.mute = append(n.mute, slices.Contains(cfg.Mute, d.Name))
		n.replies = append(n.replies, rate.NewLimiter(switchRate, switchBurst))
	}
	for id, d := range t.Devices {
		if d.Tier == 1 {
			n.intact[id] = n.towards(topology.DeviceID(id))
		}
	}
	n.next = slices.Clone(n.intact)
	return n
}

// towards keeps to the intact fabric's shortest paths, less the links that are withdrawn or lead nowhere.
func (n *network) towards(tor topology.DeviceID) [][]topology.LinkID {
	next := make([][]topology.LinkID, len(n.Devices))
	for queue := []topology.DeviceID{tor}; len(queue) > 0; queue = queue[1:] {
		for _, out := range n.Trunks(queue[0]) {
			from, in := n.Links[out].To, n.Links[out].Reverse
			if n.withdrawn[in] || n.Distance(from, tor) != n.Distance(queue[0], tor)+1 {
				continue
			}
			if next[from] == nil {
				queue = append(queue, from)
			}
			next[from] = append(next[from], in)
		}
	}
	return next
}

func (n *network) setWithdrawn(l topology.LinkID, withdrawn, resilient bool) {
	n.withdrawn[l], n.withdrawn[n.Links[l].Reverse], n.resilient = withdrawn, withdrawn, resilient
	for tor := range n.next {
		if n.next[tor] != nil {
			n.next[tor] = n.towards(topology.DeviceID(tor))
		}
	}
}

func (n *network) tor(host topology.DeviceID) topology.DeviceID {
	return n.Links[n.Devices[host].Out[0]].To
}

func flowOf(t api.Tuple) uint64 {
	src, dst := t.Src.As16(), t.Dst.As16()
	flow := uint64(t.SrcPort)<<16 | uint64(t.DstPort)
	for i := 12; i < 16; i++ {
		flow = flow*0x9e3779b97f4a7c15 + uint64(src[i])<<8 + uint64(dst[i])
	}
	return flow
}

// route appends to path the links that a flow takes from a device to a host.
func (n *network) route(path []topology.LinkID, from, to topology.DeviceID, flow uint64) []topology.LinkID {
	if n.Devices[from].Host {
		path, from = append(path, n.Devices[from].Out[0]), n.tor(from)
	}
	for tor := n.tor(to); from != tor; {
		group, hash := n.next[tor][from], rotation.Mix(flow^n.seeds[from])
		if len(group) == 0 {
			return path
		}
		l := group[hash%uint64(len(group))]
		if all := n.intact[tor][from]; n.resilient && len(group) < len(all) {
			if l = all[hash%uint64(len(all))]; !slices.Contains(group, l) {
				l = group[rotation.Mix(hash)%uint64(len(group))]
			}
		}
		path, from = append(path, l), n.Links[l].To
	}
	return append(path, n.Devices[to].In[0])
}

// reply returns the address that a switch answers a trace from, if it answers.
func (n *network) reply(by, asker topology.DeviceID, now api.Instant) (netip.Addr, bool) {
	pair, at := [2]topology.DeviceID{by, asker}, time.UnixMicro(int64(now))
	if n.askers[pair] == nil {
		n.askers[pair] = rate.NewLimiter(askerRate, askerBurst)
	}
	addrs := n.Devices[by].Addrs
	return addrs[int(asker)%len(addrs)], !n.mute[by] && n.askers[pair].AllowN(at, 1) && n.replies[by].AllowN(at, 1)
}
