package correct

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/discover"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

var replyAddresses = []string{"loopback", "ingress", "egress"}

// A fabric answers traces as a true topology would.
type fabric struct {
	*topology.Topology
	*rand.Rand
	reply  string
	spray  float64                              // the chance that a TTL takes another path than the last
	avoids func(l *topology.Link) bool          // routes keep off these links
	alter  func(hops []netip.Addr) []netip.Addr // what becomes of a trace's answers

	ports  map[end]netip.Addr
	hosts  []netip.Addr
	traces []discover.Trace
}

func threeTiers(t testing.TB, reply string) *fabric {
	spec := clos.Spec{Hosts: [][][]int{{{3, 3}, {3, 3}, {3, 3}}}, ECMP: 2, AggUplinks: 2}
	return newFabric(clostest.Topology(t, spec), reply)
}

func newFabric(t *topology.Topology, reply string) *fabric {
	f := &fabric{Topology: t, Rand: rand.New(rand.NewPCG(1, 2)), reply: reply, ports: map[end]netip.Addr{}}
	for _, r := range t.Rows() {
		if a, err := netip.ParseAddr(r.Address); err == nil {
			if f.ports[endAt(r.Device, r.Port)] = a; r.Role == topology.RoleHost {
				f.hosts = append(f.hosts, a)
			}
		}
	}
	return f
}

// path draws the links from one host to the last switch before another.
func (f *fabric) path(src, dst netip.Addr) []topology.LinkID {
	for {
		var links []topology.LinkID
		at, _ := f.Owner(src)
		for _, stage := range f.Stages(src, dst) {
			stage = slices.DeleteFunc(stage, func(c topology.Crossing) bool { return f.Links[c.Link].From != at })
			links = append(links, stage[f.IntN(len(stage))].Link)
			at = f.Links[links[len(links)-1]].To
		}
		if f.avoids == nil || !slices.ContainsFunc(links, func(l topology.LinkID) bool { return f.avoids(&f.Links[l]) }) {
			return links[:len(links)-1]
		}
	}
}

func (f *fabric) answer(in topology.LinkID, src netip.Addr) netip.Addr {
	d, port := &f.Devices[f.Links[in].To], f.Links[in].ToPort
	leaf := f.Links[f.Uplinks(src)[0]].To
	back := slices.DeleteFunc(slices.Clone(f.Trunks(f.Links[in].To)), func(l topology.LinkID) bool {
		return f.Distance(f.Links[l].To, leaf) >= f.Distance(f.Links[l].From, leaf)
	})
	if f.reply == "loopback" {
		port = "lo"
	} else if f.reply == "egress" && len(back) > 0 {
		port = f.Links[back[f.IntN(len(back))]].FromPort
	}
	return f.ports[endAt(d.Name, port)]
}

// survey adds so many traces from each host, which ask as many hops as a file gives, and returns all so far.
func (f *fabric) survey(file *topology.Topology, each int) discover.Observations {
	for i := range each * len(f.hosts) {
		src, dst := f.hosts[i%len(f.hosts)], f.hosts[f.IntN(len(f.hosts))]
		if src == dst {
			continue
		}
		hops, links := make([]netip.Addr, len(file.Stages(src, dst))-1), f.path(src, dst)
		for ttl := range min(len(hops), len(links)) {
			if f.Float64() < f.spray {
				links = f.path(src, dst)
			}
			hops[ttl] = f.answer(links[ttl], src)
		}
		if f.alter != nil {
			hops = f.alter(hops)
		}
		path := api.Path{At: api.Instant(len(f.traces) + 1), Asked: 1<<len(hops) - 1, Hops: hops}
		f.traces = append(f.traces, discover.Trace{Tuple: api.Tuple{Src: src, Dst: dst}, Path: path})
	}
	return discover.Observations{Traces: f.traces}
}

// link returns the first link between two devices.
func (f *fabric) link(from, to string) api.Link {
	d, _ := f.Named(from)
	for _, l := range f.Devices[d].Out {
		if f.API(l).ToDevice == to {
			return f.API(l)
		}
	}
	panic("no cable joins " + from + " and " + to)
}

// answersAs reports whether an address is of a switch whose name begins in some way.
func (f *fabric) answersAs(a netip.Addr, prefix string) bool {
	d, known := f.Owner(a)
	return known && strings.HasPrefix(f.Devices[d].Name, prefix)
}

func (f *fabric) with(edits ...edit) *topology.Topology { return must.Get(apply(f.Topology, edits)) }

// without returns a file that has no rows for the ends of a cable.
func (f *fabric) without(l api.Link) *topology.Topology {
	return must.Get(topology.New(slices.DeleteFunc(f.Rows(), func(r topology.Row) bool {
		return endAt(r.Device, r.Port) == nearEnd(l) || endAt(r.Device, r.Port) == farEnd(l)
	})))
}

func swap(a, b api.Link) []edit {
	return []edit{moveFarEnd(a, b.ToDevice, b.ToPort), moveFarEnd(b, a.ToDevice, a.ToPort)}
}

func texts(file, corrected *topology.Topology) string {
	var lines []string
	for _, d := range Differences(file, corrected) {
		lines = append(lines, d.Text)
	}
	return strings.Join(lines, "\n")
}
