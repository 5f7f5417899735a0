package sim

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// network forwards packets on shortest paths, and limits the switches' replies.
// Routing is most of the simulation's work, so its tables are small and flat.
type network struct {
	*topology.Topology
	nodes     []node              // by device
	members   []member            // by link
	switches  []topology.DeviceID // by node.index
	resilient bool
	// next[tor][switch], both by index, is the ECMP group that leads towards that ToR. intact is the same with no link withdrawn.
	next, intact [][]int32
	groups       [][]topology.LinkID
	groupNumbers map[string]int32

	mute    []bool
	replies []*rate.Limiter // by device
}

type node struct {
	seed     uint64
	index    int32           // among the switches; for a host, its ToR's
	up, down topology.LinkID // of a host, or else -1
}

// member is a link as a member of ECMP groups.
type member struct {
	to        topology.DeviceID
	weight    uint16 // the share, of 1<<16, of the flows hashed to it that it keeps
	withdrawn bool
}

// A switch answers as a Juniper does in all, and each asker as Linux does.
const (
	switchRate, switchBurst = 500, 100
	askerEvery, askerBurst  = time.Second, 6
)

// longestPath is room for the links of a path, which spares most an allocation.
const longestPath = 8

func newNetwork(cfg Config, random random) *network {
	t := cfg.Topology
	n := &network{Topology: t, groupNumbers: map[string]int32{}}
	for _, l := range t.Links {
		weight := (1 + cfg.Imbalance*(2*random.Float64()-1)) / (1 + cfg.Imbalance)
		n.members = append(n.members, member{to: l.To, weight: uint16(weight * (1<<16 - 1))})
	}
	for id, d := range t.Devices {
		n.nodes = append(n.nodes, node{random.Uint64(), int32(len(n.switches)), -1, -1})
		n.mute = append(n.mute, slices.Contains(cfg.Mute, d.Name))
		n.replies = append(n.replies, rate.NewLimiter(switchRate, switchBurst))
		if !d.Host {
			n.switches = append(n.switches, topology.DeviceID(id))
		}
	}
	for id, d := range t.Devices {
		if host := &n.nodes[id]; d.Host {
			host.index, host.up, host.down = n.nodes[t.Links[d.Out[0]].To].index, d.Out[0], d.In[0]
		}
	}
	n.converge()
	n.intact = n.next
	return n
}

func (n *network) tor(host topology.DeviceID) topology.DeviceID {
	return n.switches[n.nodes[host].index]
}

func (n *network) converge() {
	n.next = make([][]int32, len(n.switches))
	for i, d := range n.switches {
		if n.Devices[d].Tier == 1 {
			n.next[i] = n.towards(d)
		}
	}
}

// towards keeps to the intact fabric's shortest paths, less the links that are withdrawn or lead nowhere.
func (n *network) towards(tor topology.DeviceID) (numbers []int32) {
	groups := make([][]topology.LinkID, len(n.switches))
	for queue := []topology.DeviceID{tor}; len(queue) > 0; queue = queue[1:] {
		further := n.Distance(queue[0], tor) + 1
		for _, out := range n.Trunks(queue[0]) {
			from, in := n.Links[out].To, n.Links[out].Reverse
			if n.members[in].withdrawn || n.Distance(from, tor) != further {
				continue
			}
			group := &groups[n.nodes[from].index]
			if *group == nil {
				queue = append(queue, from)
			}
			*group = append(*group, in)
		}
	}
	var key []byte
	for _, group := range groups {
		slices.Sort(group) // so that a group that keeps its members keeps its flows
		key, _ = binary.Append(key[:0], binary.NativeEndian, group)
		number, known := n.groupNumbers[string(key)]
		if !known {
			number = int32(len(n.groups))
			n.groupNumbers[string(key)], n.groups = number, append(n.groups, group)
		}
		numbers = append(numbers, number)
	}
	return numbers
}

func (n *network) setWithdrawn(l topology.LinkID, withdrawn, resilient bool) {
	n.members[l].withdrawn, n.members[n.Links[l].Reverse].withdrawn, n.resilient = withdrawn, withdrawn, resilient
	n.converge()
}

func flowOf(src, dst topology.DeviceID, srcPort, dstPort uint16) uint64 {
	return rotation.Mix(uint64(src)<<32|uint64(dst)) + uint64(srcPort)<<16 + uint64(dstPort)
}

// route appends to path the links that a flow takes from a device to a host. It ends early where a switch has no route.
func (n *network) route(path []topology.LinkID, from, to topology.DeviceID, flow uint64) []topology.LinkID {
	at, dst := &n.nodes[from], &n.nodes[to]
	if at.up >= 0 {
		path, at = append(path, at.up), &n.nodes[n.switches[at.index]]
	}
	for at.index != dst.index {
		group := n.groups[n.next[dst.index][at.index]]
		if len(group) == 0 {
			return path
		}
		buckets := group
		if n.resilient {
			buckets = n.groups[n.intact[dst.index][at.index]]
		}
		for hash := rotation.Mix(flow ^ at.seed); ; hash = rotation.Mix(hash + 1) {
			l := buckets[(hash>>32)*uint64(len(buckets))>>32]
			if uint16(hash) <= n.members[l].weight && (len(buckets) == len(group) || slices.Contains(group, l)) {
				path, at = append(path, l), &n.nodes[n.members[l].to]
				break
			}
		}
	}
	return append(path, dst.down)
}

// reply returns the address that a switch answers a trace from, if it answers.
func (s *shard) reply(by, asker topology.DeviceID) (netip.Addr, bool) {
	n, now, pair := s.network, s.now, [2]topology.DeviceID{by, asker}
	full := max(s.askers[pair], now).Add(askerEvery)
	if n.mute[by] || full.Sub(now) > askerBurst*askerEvery {
		return netip.Addr{}, false
	}
	s.askers[pair] = full
	addrs := n.Devices[by].Addrs
	return addrs[int(asker)%len(addrs)], n.replies[by].AllowN(s.turnBegan().Time(), 1)
}
