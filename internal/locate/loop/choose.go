package loop

import (
	"maps"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// A row is one five-tuple in one round.
type row struct {
	survey.Path              // as a survey found it
	sites       []route.Site // the links and switches of that route
	probes      float64      // to send
	confirmed   bool         // by a trace after the round
	round       int          // of its test, from 1
	firstLoss   api.Instant
	ask         uint16 // the hops to trace

	sent, counted *api.TaskResult
	sentAt        int // its index in each
	countedAt     int
}

// chooser picks the rows of one round.
type chooser struct {
	*Loop
	test    *test
	silence time.Duration
	rows    []*row
	traced  map[topology.DeviceID]int // rows of each sender
}

// choose returns the rows of a test's next round. It takes only five-tuples that were drawn at random,
// never one that was hit: a fault may harm just some, wherever they go.
func (l *Loop) choose(t *test, silence time.Duration) []*row {
	c := &chooser{Loop: l, test: t, silence: silence, traced: map[topology.DeviceID]int{}}
	each := min(witnessProbes, roundProbes/float64(len(t.suspects)+1))
	if t.heavy {
		each *= heavyPart
	}
	if t.rounds > 0 { // the hosts may not be able to send both in full
		c.addWitnesses(t.suspects[0], each/2)
		c.addControls(t.suspects[0])
	}
	for _, suspect := range t.suspects {
		c.addWitnesses(suspect, each)
	}
	for _, suspect := range t.suspects {
		c.addControls(suspect)
	}
	return c.rows
}

// beside returns the probes of the test's rows that cross a site, and do not cross a suspect.
func (c *chooser) beside(site route.Site, suspect topology.LinkID) (probes float64) {
	for _, r := range slices.Concat(c.test.rows, c.rows) {
		if slices.Contains(r.sites, site) && !slices.Contains(r.sites, route.LinkSite(suspect)) {
			probes += r.probes
		}
	}
	return probes
}

// shared returns the probes that a suspect's witnesses among some rows send across each site.
func shared(rows []*row, suspect topology.LinkID) map[route.Site]float64 {
	probes := map[route.Site]float64{}
	for _, r := range rows {
		if slices.Contains(r.sites, route.LinkSite(suspect)) {
			for _, s := range r.sites {
				probes[s] += r.probes
			}
		}
	}
	return probes
}

// addWitnesses takes five-tuples across a suspect that share as little else as can be.
func (c *chooser) addWitnesses(suspect topology.LinkID, probes float64) {
	site, candidates := route.LinkSite(suspect), c.candidates(suspect)
	for range 2 * witnesses {
		shared := shared(c.rows, suspect)
		if shared[site] >= 0.99*probes {
			return
		}
		if !c.addBest(candidates, min(probes/witnesses, probes-shared[site]), func(r *row) (worth float64) {
			for _, s := range r.sites {
				worth -= shared[s]/probes + 0.01
				if s.Kind == route.Link && (slices.Contains(c.test.suspects, s.Link) || c.underTest(s.Link)) {
					worth--
				}
			}
			return worth
		}) {
			return
		}
	}
}

// addControls takes five-tuples that avoid a suspect, and cross the sites that many of its witnesses do.
func (c *chooser) addControls(suspect topology.LinkID) {
	shared := shared(slices.Concat(c.test.rows, c.rows), suspect)
	all, link := shared[route.LinkSite(suspect)], &c.Fabric.Links[suspect]
	maps.DeleteFunc(shared, func(s route.Site, probes float64) bool {
		// The links next to it are ports of one switch, which may fail together.
		next := s.Kind == route.Link && (c.Fabric.Links[s.Link].To == link.From || c.Fabric.Links[s.Link].From == link.To)
		return probes < sharedFrom*all && !next || s == route.LinkSite(suspect)
	})
	var candidates []*row
	for _, s := range slices.SortedFunc(maps.Keys(shared), route.Compare) {
		links := slices.DeleteFunc(c.Fabric.Members(s), func(l topology.LinkID) bool { return l == suspect })
		c.random.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
		for _, link := range links[:min(len(links), controlLinks)] {
			candidates = append(candidates, c.candidates(link)...)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(r *row) bool { return c.Fabric.Crosses(route.LinkSite(suspect), r.Route) > 0 })
	for range 2 * witnesses {
		lacking, most, total := map[route.Site]float64{}, 0.0, 0.0
		for s, probes := range shared {
			if need := controlTimes*probes - c.beside(s, suspect); need > probes/4 && slices.ContainsFunc(candidates, func(r *row) bool { return slices.Contains(r.sites, s) }) {
				lacking[s], most = need, max(most, need)
			}
		}
		for _, r := range c.rows {
			total += r.probes
		}
		candidates = slices.DeleteFunc(candidates, func(r *row) bool {
			return !slices.ContainsFunc(r.sites, func(s route.Site) bool { return lacking[s] > 0 })
		})
		if total >= roundProbes || !c.addBest(candidates, min(most, witnessProbes/2), func(r *row) (worth float64) {
			for _, s := range r.sites {
				worth += lacking[s]
			}
			return worth
		}) {
			return
		}
	}
}

// addBest adds the candidate that is worth most, with up to so many probes. It reports whether any could be added.
func (c *chooser) addBest(candidates []*row, probes float64, worth func(*row) float64) bool {
	var best *row
	var most float64
	for _, r := range candidates {
		if c.room(r) < min(probes, witnessProbes/witnesses)/4 || slices.ContainsFunc(c.rows, func(taken *row) bool { return taken.Tuple == r.Tuple }) {
			continue
		}
		if w := worth(r); best == nil || w > most {
			best, most = r, w
		}
	}
	if best == nil {
		return false
	}
	sender, receiver := c.endsOf(best)
	best.round = c.test.rounds + 1
	best.probes, best.ask = min(probes, c.room(best)), c.hopsToAsk(&best.Path)
	c.hosts[sender].sends += best.probes
	c.hosts[receiver].receives += best.probes
	c.traced[sender] += min(bits.OnesCount16(best.ask), 1)
	c.rows = append(c.rows, best)
	return true
}

func (l *Loop) endsOf(r *row) (sender, receiver topology.DeviceID) {
	return l.Fabric.Ends[r.Route.Src].Host, l.Fabric.Ends[r.Route.Dst].Host
}

// room returns the probes that a row's hosts can still take.
func (c *chooser) room(r *row) float64 {
	sender, receiver := c.endsOf(r)
	from, to := &c.hosts[sender], &c.hosts[receiver]
	if c.now.Sub(min(from.heard, to.heard)) > c.silence || r.Route.Traced() && c.traced[sender] >= tracedPerSender && !c.Fabric.HostLink(c.test.suspects[0]) {
		return 0
	}
	return min(from.spare-from.sends, to.spare-to.receives)
}

// candidates returns five-tuples that are expected to cross a link, those that the test has not used first.
func (c *chooser) candidates(link topology.LinkID) (rows []*row) {
	paths := slices.Concat(c.Surveys.Across(link), c.withinRack(link))
	for _, p := range slices.Backward(paths) {
		if p.Route.Way.Narrow() && c.avoidsFaults(p.Route) && !slices.ContainsFunc(rows, func(r *row) bool { return r.Tuple == p.Tuple }) {
			if p.Sites == nil {
				p.Sites = c.sitesOn(p.Route)
			}
			rows = append(rows, &row{Path: *p, sites: p.Sites})
		}
	}
	used := func(r *row) int {
		return min(slices.IndexFunc(c.test.rows, func(old *row) bool { return old.Tuple == r.Tuple })+1, 1)
	}
	slices.SortStableFunc(rows, func(a, b *row) int { return used(a) - used(b) })
	return rows
}

// withinRack returns five-tuples over a host's link to or from the hosts beside it. Those need no trace.
func (c *chooser) withinRack(link topology.LinkID) (paths []*survey.Path) {
	f := c.Fabric
	for _, own := range slices.Concat(f.EndsOf(f.Links[link].From), f.EndsOf(f.Links[link].To)) {
		mates := f.Racks[f.Ends[own].Rack].Ends
		for i, first := 0, c.random.IntN(len(mates)); i < 2*witnesses; i++ {
			src, dst := f.Ends[own].Addr, f.Ends[mates[(first+i)%len(mates)]].Addr
			if f.Ends[own].Host == f.Links[link].To {
				src, dst = dst, src
			}
			tuple := c.Ports.Slot(src, dst, c.random.Uint32()).Tuple
			if t, ok := f.Trace(tuple, nil); ok && len(t.Way.Links) == 0 && f.Crosses(route.LinkSite(link), t.Route) >= route.Certain {
				paths = append(paths, &survey.Path{Tuple: tuple, Route: t.Route})
			}
		}
	}
	return paths
}

// sitesOn returns the links that a route may cross, with their switches and the sides of those.
func (l *Loop) sitesOn(r route.Route) (sites []route.Site) {
	l.Fabric.Each(r, func(link topology.LinkID, _ float32) {
		sites = append(sites, route.LinkSite(link))
		for _, s := range l.around(link) {
			if !slices.Contains(sites, s) {
				sites = append(sites, s)
			}
		}
	})
	return sites
}

func (l *Loop) around(link topology.LinkID) []route.Site {
	if l.wider[link] == nil {
		l.wider[link] = l.Fabric.Around(link)
	}
	return l.wider[link]
}

// hopsToAsk returns the fewest hops of a trace whose answers show as much as it did.
func (l *Loop) hopsToAsk(p *survey.Path) (ask uint16) {
	fewer := api.Path{Hops: slices.Clone(p.Trace.Hops), Ports: p.Trace.Ports}
	for i, hop := range slices.Backward(p.Trace.Hops) {
		if !hop.IsValid() || i >= 16 {
			continue
		}
		fewer.Hops[i] = netip.Addr{}
		if t, _ := l.Fabric.Trace(p.Tuple, &fewer); len(t.Way.Links) > len(p.Route.Way.Links) || !slices.Equal(t.Way.First, p.Route.Way.First) {
			fewer.Hops[i], ask = hop, ask|1<<i
		}
	}
	return ask
}
