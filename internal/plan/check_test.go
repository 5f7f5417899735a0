package plan_test

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// tally is what a plan's assignments put on the fabric. It is counted path by path,
// with none of the planner's shortcuts, nor topology.Stages.
type tally struct {
	*topology.Topology
	load           []float64
	shared         []map[rival]float64 // by link: the load that also passes a rival
	sent, received map[topology.DeviceID]float64
	pairSeconds    float64
	promises
	pathTrains map[[10]topology.DeviceID]float64 // trains/s, by the switches on the way
}

// rival is the links from one switch to another, or a host twice for all of its links.
type rival [2]topology.DeviceID

func (c *tally) rivalOf(l topology.LinkID) rival {
	from, to := c.Links[l].From, c.Links[l].To
	if c.Devices[from].Host {
		to = from
	} else if c.Devices[to].Host {
		from = to
	}
	return rival{from, to}
}

func count(t *testing.T, topo *topology.Topology, p *plan.Plan) *tally {
	t.Helper()
	c := &tally{
		Topology: topo, load: make([]float64, len(topo.Links)), shared: make([]map[rival]float64, len(topo.Links)),
		sent: map[topology.DeviceID]float64{}, received: map[topology.DeviceID]float64{}, pathTrains: map[[10]topology.DeviceID]float64{},
	}
	for l := range c.shared {
		c.shared[l] = map[rival]float64{}
	}
	distances := map[netip.Addr]map[topology.DeviceID]int{}
	for _, host := range hostsOf(topo) {
		a := p.Assignment(host)
		for _, source := range a.Sources {
			for _, share := range source.Shares {
				for _, dst := range p.Roster().Racks[share.Rack] {
					peer, _ := topo.Owner(dst)
					if peer == host || slices.Contains(a.Absent, dst) {
						continue
					}
					if got := p.Rate(source.Addr, dst); got != share.Rate {
						t.Fatalf("Rate(%v, %v) = %v, but the assignment says %v", source.Addr, dst, got, share.Rate)
					}
					if distances[dst] == nil {
						distances[dst] = c.distancesTo(dst)
					}
					c.sent[host] += share.Rate
					c.received[peer] += share.Rate
					c.addPair(t, &a, share, source.Addr, dst, distances[dst])
				}
			}
		}
	}
	return c
}

func (c *tally) distancesTo(dst netip.Addr) map[topology.DeviceID]int {
	host, _ := c.Owner(dst)
	distance := map[topology.DeviceID]int{host: 0}
	for links := c.Uplinks(dst); len(links) > 0; links = links[1:] {
		link := c.Links[links[0]]
		if _, seen := distance[link.To]; !seen && !c.Devices[link.To].Host {
			distance[link.To] = distance[link.From] + 1
			links = slices.Concat(links, c.Devices[link.To].Out)
		}
	}
	return distance
}

func (c *tally) addPair(t *testing.T, a *api.Assignment, share api.Share, src, dst netip.Addr, distance map[topology.DeviceID]int) {
	trains := share.Rate / (0.90625 * float64(a.Train))
	c.pairSeconds = max(c.pairSeconds, float64(a.Visit)/trains)
	byKeys := map[[10]topology.DeviceID][10]topology.DeviceID{}
	c.walk(c.Uplinks(src), dst, distance, nil, 1, func(path []topology.LinkID, chance float64) {
		var devices, keys [10]topology.DeviceID
		for hop, l := range path {
			c.load[l] += chance * share.Rate
			for _, m := range path {
				c.shared[l][c.rivalOf(m)] += chance * share.Rate
			}
			if devices[hop] = c.Links[l].To; share.KeyHops>>hop&1 == 1 {
				keys[hop] = devices[hop]
			}
		}
		if other, seen := byKeys[keys]; seen && other != devices || share.Hops != len(path)-1 {
			t.Fatalf("%v to %v: %+v does not fix the path %v", src, dst, share, devices)
		}
		byKeys[keys] = devices
		if len(path) > 2 {
			devices[len(path)-1] = -1
			c.pathTrains[devices] += chance * trains
		}
	})
}

// walk visits every path that goes on over one of links.
func (c *tally) walk(links []topology.LinkID, dst netip.Addr, distance map[topology.DeviceID]int, path []topology.LinkID, chance float64, visit func([]topology.LinkID, float64)) {
	var best []topology.LinkID
	nearest := math.MaxInt
	for _, l := range links {
		d, ok := distance[c.Links[l].To]
		if !ok || d > nearest || d == 0 && !slices.Contains(c.Uplinks(dst), c.Links[l].Reverse) {
			continue
		}
		if d < nearest {
			best, nearest = nil, d
		}
		best = append(best, l)
	}
	for _, l := range best {
		if nearest == 0 {
			visit(append(path, l), chance/float64(len(best)))
		} else {
			c.walk(c.Devices[c.Links[l].To].Out, dst, distance, append(path, l), chance/float64(len(best)), visit)
		}
	}
}

func near(a, b float64) bool { return math.Abs(a-b) <= 1e-5*max(a, b)+0.1 }

// promises are those that depend on the fabric.
type promises struct {
	apart float64 // the share of the target that crosses a link and avoids any one trunk
	slack float64 // by which Reserve may overstate the largest host
}

// Half the target avoids a forced trunk. The planner does not look at trunks that are only likely, so a few
// fabrics in a thousand fall short of these shares. None of the seeded ones does.
var inClos, inAnyGraph = promises{apart: 0.499}, promises{apart: 1.0 / 4}

// check compares what a plan says with the tally. If no host is at its cap, it also checks every need.
// It reports whether it did.
func check(t *testing.T, topo *topology.Topology, p *plan.Plan, want promises) (uncapped bool) {
	t.Helper()
	c := count(t, topo, p)
	c.promises, uncapped = want, true
	whole := p.Options
	whole.Absent = nil
	full := mustPlan(t, topo, whole)
	for _, h := range hostsOf(topo) {
		busiest := max(c.sent[h], c.received[h])
		limit := min(p.Cap, 1.25*max(full.Sends(h), full.Receives(h)))
		uncapped = uncapped && busiest < 0.98*p.Cap && (len(p.Options.Absent) == 0 || busiest <= 0.93*limit)
		if !near(c.sent[h], p.Sends(h)) || math.Abs(c.received[h]-p.Assignment(h).Inbound) > 1 || busiest > limit {
			t.Fatalf("%s sends %.0f and receives %.0f; the plan says %.0f and %.0f, with a cap of %.0f",
				topo.Devices[h].Name, c.sent[h], c.received[h], p.Sends(h), p.Assignment(h).Inbound, limit)
		}
	}
	for l := range topology.LinkID(len(topo.Links)) {
		c.checkLink(t, p, l, uncapped)
	}
	missed := 0.0
	for _, trains := range c.pathTrains {
		missed += math.Exp(-60 * trains)
	}
	if c.pairSeconds > 30.1 || missed > 0.001 {
		t.Fatalf("a pair waits %.1f s for a visit, and %g paths go without a train in a minute", c.pairSeconds, missed)
	}
	if got := p.Summary().Plan.PairSeconds; !near(got, c.pairSeconds) {
		t.Fatalf("the summary gives %.1f s between visits, want %.1f", got, c.pairSeconds)
	}
	return uncapped
}

func (c *tally) checkLink(t *testing.T, p *plan.Plan, l topology.LinkID, uncapped bool) {
	t.Helper()
	load := c.load[l]
	if !near(load, p.Load(l)) || uncapped && load > 0 && load < p.Target {
		t.Fatalf("%v carries %.0f; the plan says %.0f, for a target of %.0f", c.API(l), load, p.Load(l), p.Target)
	}
	reserve := load
	for r, shared := range c.shared[l] {
		if r == c.rivalOf(l) {
			continue
		}
		need := c.apart * p.Target
		if r[0] == r[1] {
			reserve = min(reserve, load-shared)
			if need = p.Target; c.HostLink(l) {
				need /= 2
			}
		}
		if uncapped && !near(load, shared) && load-shared < need {
			t.Fatalf("only %.0f of the %.0f on %v avoids %s and %s, want %.0f", load-shared, load, c.API(l), c.Devices[r[0]].Name, c.Devices[r[1]].Name, need)
		}
	}
	if got := p.Reserve(l); !near(reserve, got) && (got > reserve || got < reserve-c.slack*(load-reserve)) {
		t.Fatalf("%v keeps %.0f with a host gone; the plan says %.0f", c.API(l), reserve, p.Reserve(l))
	}
}
