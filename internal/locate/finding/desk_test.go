package finding

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// Places in a desk's fabric, and two ways from one rack to the next.
const (
	uplink, downlink, sibling = "tor-0-0-0>agg-0-0-0", "agg-0-0-0>tor-0-0-1", "tor-0-0-0>agg-0-0-1"
	hostLink                  = "host-0-0-0-0>tor-0-0-0"
	overUplink                = hostLink + ">agg-0-0-0>tor-0-0-1>host-0-0-1-0"
	overSibling               = hostLink + ">agg-0-0-1>tor-0-0-1>host-0-0-1-0"
)

func at(seconds float64) api.Instant { return 1e9 + api.Instant(seconds*1e6) }

// desk is a Tracker that a test feeds by hand, on two pods of two racks.
type desk struct {
	*Tracker
	t    *testing.T
	made uint16
}

type healthyHosts struct{ Hosts }

func (healthyHosts) Unseen(string) string { return "" }

func newDesk(t *testing.T) *desk { return deskOf(t, [][]int{{2, 2}, {2, 2}}) }

// deskOf is newDesk with so many hosts in each rack of each pod.
func deskOf(t *testing.T, pods [][]int) *desk { return deskWith(t, pods, 2) }

// deskWith is deskOf with so many uplinks on each leaf.
func deskWith(t *testing.T, pods [][]int, uplinks int) *desk {
	fabric := route.New(clostest.Topology(t, clos.Spec{Hosts: [][][]int{pods}, ECMP: uplinks}))
	meter := exposure.New(fabric)
	return &desk{t: t, Tracker: &Tracker{
		Fabric: fabric, Meter: meter, Surveys: survey.NewBook(fabric), Losses: pool.New(api.Loss, fabric, meter), Delays: pool.New(api.Delay, fabric, meter),
		Hosts: healthyHosts{}, Critical: 1e-4, MTU: 1500,
		Doubtful: func(*pool.Hit) bool { return false },
	}}
}

func (d *desk) device(name string) topology.DeviceID {
	id, ok := d.Fabric.Named(name)
	if !ok {
		d.t.Fatalf("no device %s", name)
	}
	return id
}

func (d *desk) link(name string) topology.LinkID {
	from, to, _ := strings.Cut(name, ">")
	out := d.Fabric.Devices[d.device(from)].Out
	return out[slices.IndexFunc(out, func(l topology.LinkID) bool { return d.Fabric.Links[l].To == d.device(to) })]
}

// place names one link, or lists several.
func (d *desk) place(links ...string) place {
	p := place{form: shortlist}
	for _, name := range links {
		p.sites, p.links = append(p.sites, route.LinkSite(d.link(name))), append(p.links, d.link(name))
	}
	if slices.Sort(p.links); len(links) == 1 {
		p.form = oneLink
	}
	return p
}

// hits returns traced trains of 128 probes that each lost so many, evenly spaced over two seconds.
func (d *desk) hits(way string, n, lost int, from float64) (hits []*pool.Hit) {
	path := &api.Path{}
	for _, name := range strings.Split(way, ">") {
		path.Hops = append(path.Hops, d.Fabric.Devices[d.device(name)].Addrs[0])
	}
	tuple := api.Tuple{Src: path.Hops[0], Dst: path.Hops[len(path.Hops)-1]}
	path.Hops = path.Hops[1 : len(path.Hops)-1]
	path.Asked = 1<<len(path.Hops) - 1
	for i := range n {
		d.made++
		tuple.SrcPort = d.made
		trace, _ := d.Fabric.Trace(tuple, path)
		when := at(from).Add(2 * time.Second * time.Duration(i) / time.Duration(n))
		hits = append(hits, &pool.Hit{
			Hit: api.Hit{Kind: api.Loss, Tuple: tuple, At: when, Trains: 1, Sent: 128, Harmed: lost, Path: path, Before: path},
			Seq: uint64(d.made), Arrived: when, Route: trace.Route, Earlier: trace.Route,
		})
	}
	return hits
}

// finding opens one that has the hits.
func (d *desk) finding(p place, hits []*pool.Hit) *finding {
	f := d.open(hits[0].Kind, p, hits[0].At)
	for _, h := range hits {
		d.give(h, f)
	}
	f.recount()
	return f
}
