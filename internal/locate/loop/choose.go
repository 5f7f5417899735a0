package loop

import (
	"maps"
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
	clarity     float64      // as a control, up to 1
	held        float64      // of those, that its hosts have yet to send
	astray      bool         // its path during the round is not known
	confirmed   bool         // by a trace after the round
	forTrace    bool         // it repeats a harmed row for the sake of its trace, and counts for nothing
	test        *test
	survey      *survey.Path // that it is a copy of; nil for a scout
	at          api.Instant  // when its round began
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
	earlier []*row                    // of the test
	traced  map[topology.DeviceID]int // rows of each sender
	enough  bool                      // harmed rows have been traced again, and the answers are worth more to the controls
}

// choose returns the rows of a test's next round. It takes only five-tuples that were drawn at random,
// never one that was hit: a fault may harm just some, wherever they go.
func (l *Loop) choose(t *test, silence time.Duration) []*row {
	c := &chooser{Loop: l, test: t, silence: silence, traced: map[topology.DeviceID]int{}}
	c.earlier = slices.DeleteFunc(slices.Clone(l.rows), func(r *row) bool { return r.test != t })
	sure := slices.DeleteFunc(slices.Clone(c.earlier), func(r *row) bool {
		return r.count().Short == 0 || !r.confirmed || !slices.Contains(r.sites, route.LinkSite(t.suspects[0]))
	})
	c.enough = len(t.suspects) == 1 && len(sure) > leastHarmed
	each := min(witnessProbes, roundProbes/float64(len(t.suspects)+1))
	if t.heavy {
		each *= heavyPart
	}
	if c.addTraces(); t.rounds > 0 { // the hosts may not be able to send both in full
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

// addTraces asks again for the paths of harmed rows that switches have not confirmed. Where answers are scarce, those are worth most.
func (c *chooser) addTraces() {
	for _, old := range slices.Backward(c.earlier) {
		if exact := c.exact(old.Route); old.count().Short > 0 && (!old.confirmed || !exact) && !c.enough && len(c.rows) < leastHarmed && c.mayAsk(old) {
			r := &row{Path: old.Path, survey: old.survey, forTrace: true}
			if c.addBest([]*row{r}, c.trainLength, func(*row) float64 { return 0 }) && !exact {
				r.ask = ^uint16(0)
			}
		}
	}
}

// waits reports whether other rounds are about to free the hosts that a test needs for its first suspect.
func (l *Loop) waits(t *test, silence time.Duration) bool {
	if l.now.Sub(t.waiting) > 2*roundLength || !slices.ContainsFunc(l.tests, func(other *test) bool { return other.round != nil && l.now.Sub(other.round.began) < roundLength }) {
		return false
	}
	c := &chooser{Loop: l, test: t, silence: silence}
	var room, spare float64
	for _, r := range c.candidates(t.suspects[0]) {
		sender, receiver := l.endsOf(r)
		from, to := &l.hosts[sender], &l.hosts[receiver]
		room, spare = room+max(min(from.spare-from.sends, to.spare-to.receives), 0), spare+min(from.spare, to.spare)
	}
	return room < spare/2
}

// counting returns the rows that count towards a suspect's controls. If it has rivals, the earlier ones were not enough.
func (c *chooser) counting(suspect topology.LinkID) []*row {
	if len(c.test.rivals[suspect]) > 0 {
		return c.rows
	}
	return slices.Concat(c.earlier, c.rows)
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
			if worth -= min(c.masked(r, suspect), 1.5); !c.mayAsk(r) {
				worth -= 0.5
			}
			if c.stale(&r.Path) {
				worth -= 2
			}
			for _, s := range r.sites {
				worth -= shared[s]/probes + 0.01
				if s.Kind == route.Link && (slices.Contains(c.test.suspects, s.Link) || c.underTest(s.Link)) {
					worth--
				}
				if slices.Contains(c.test.rivals[suspect], s) { // it cannot tell the two apart, which matters most if that is the last
					worth -= 2 + 6/float64(len(c.test.rivals[suspect]))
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
	shared, rivals := shared(c.counting(suspect), suspect), c.test.rivals[suspect]
	all, link := shared[route.LinkSite(suspect)], &c.Fabric.Links[suspect]
	for _, s := range rivals {
		shared[s] = max(shared[s], all/2)
	}
	maps.DeleteFunc(shared, func(s route.Site, probes float64) bool {
		if len(rivals) > 0 {
			return !slices.Contains(rivals, s)
		}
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
	if i := slices.IndexFunc(rivals, func(s route.Site) bool { return s.Kind != route.Link }); i >= 0 && len(candidates) == 0 {
		c.addScouts(suspect, rivals[i])
	}
	beside, offered := map[route.Site]float64{}, map[route.Site]bool{} // the probes across a site that avoid the suspect, and whether there can be more
	control := func(r *row) {
		for _, s := range r.sites {
			beside[s] += r.probes
		}
	}
	for _, r := range c.counting(suspect) {
		if !slices.Contains(r.sites, route.LinkSite(suspect)) {
			control(r)
		}
	}
	for _, r := range candidates {
		for _, s := range r.sites {
			offered[s] = true
		}
		if r.clarity = 1 / (1 + 2*c.masked(r, suspect)); !c.mayAsk(r) || c.stale(&r.Path) {
			r.clarity *= 0.7
		}
	}
	each := witnessProbes / 2.0
	if !c.Followed() { // that takes many five-tuples
		each = witnessProbes / witnesses
	}
	for range 2 * witnesses {
		lacking, most := map[route.Site]float64{}, 0.0
		for s, probes := range shared {
			if need := controlTimes*probes - beside[s]; need > probes/4 && offered[s] {
				lacking[s], most = need, max(most, need)
			}
		}
		candidates = slices.DeleteFunc(candidates, func(r *row) bool {
			return !slices.ContainsFunc(r.sites, func(s route.Site) bool { return lacking[s] > 0 })
		})
		if c.total() >= roundProbes || !c.addBest(candidates, min(most, each), func(r *row) (worth float64) {
			for _, s := range r.sites {
				worth += lacking[s]
			}
			return worth * r.clarity
		}) {
			return
		}
		control(c.rows[len(c.rows)-1])
	}
}

func (c *chooser) total() (probes float64) {
	for _, r := range c.rows {
		probes += r.probes
	}
	return probes
}

// masked returns what a row would lose to other faults than a suspect and its rivals, in multiples of the floor's rate.
func (c *chooser) masked(r *row, suspect topology.LinkID) float64 {
	chance := c.believed(r.Route)
	for _, b := range c.test.around {
		if b.Site != route.LinkSite(suspect) && !slices.Contains(c.test.rivals[suspect], b.Site) {
			chance += b.Rate * float64(c.Fabric.Crosses(b.Site, r.Route))
		}
	}
	return chance / floorRate / c.trainLength
}

// addBest adds the candidate that is worth most, with up to so many probes. It reports whether any could be added.
func (c *chooser) addBest(candidates []*row, probes float64, worth func(*row) float64) bool {
	var best *row
	var most float64
	for _, r := range candidates {
		if w := worth(r); (best == nil || w > most) && c.room(r) >= min(probes, witnessProbes/witnesses)/4 && !slices.ContainsFunc(c.rows, func(taken *row) bool { return taken.Tuple == r.Tuple }) {
			best, most = r, w
		}
	}
	if best == nil {
		return false
	}
	sender, receiver := c.endsOf(best)
	best.test, best.probes, best.ask = c.test, min(probes, c.room(best)), c.hopsToAsk(&best.Path)
	if !c.mayAsk(best) || c.enough && !c.stale(&best.Path) && slices.Contains(best.sites, route.LinkSite(c.test.suspects[0])) {
		best.ask = 0
	}
	c.asked.pay(c.Loop, best)
	best.held = best.probes
	c.hosts[sender].sends += best.probes
	c.hosts[receiver].receives += best.probes
	c.traced[sender] += min(int(best.ask), 1)
	c.rows = append(c.rows, best)
	return true
}

func (l *Loop) endsOf(r *row) (sender, receiver topology.DeviceID) {
	return l.Fabric.Ends[r.Route.Src].Host, l.Fabric.Ends[r.Route.Dst].Host
}

// mayAsk reports whether a row can be traced again. One that is not counts only if no other has moved.
func (c *chooser) mayAsk(r *row) bool {
	sender, _ := c.endsOf(r)
	return c.traced[sender] < askerBurst && c.asked.allow(c.Loop, r)
}

// room returns the probes that a row's hosts can still take.
func (c *chooser) room(r *row) float64 {
	sender, receiver := c.endsOf(r)
	from, to := &c.hosts[sender], &c.hosts[receiver]
	if c.now.Sub(min(from.heard, to.heard)) > c.silence || c.now < max(from.absent, to.absent) || c.stale(&r.Path) && !c.mayAsk(r) {
		return 0
	}
	return min(from.spare-from.sends, to.spare-to.receives)
}

// candidates returns five-tuples that are expected to cross a link, those that the test has not used first.
func (c *chooser) candidates(link topology.LinkID) (rows []*row) {
	paths := slices.Concat(c.Surveys.Across(link), c.withinRack(link))
	for _, p := range slices.Backward(paths) {
		if p.Route.Way.Narrow() && !p.Moved && c.passable(p.Route) && !slices.ContainsFunc(rows, func(r *row) bool { return r.Tuple == p.Tuple }) {
			if p.Sites == nil {
				p.Sites = c.sitesOn(p.Route)
			}
			rows = append(rows, &row{Path: *p, sites: p.Sites, survey: p})
		}
	}
	used := func(r *row) int {
		return min(slices.IndexFunc(c.earlier, func(old *row) bool { return old.Tuple == r.Tuple })+1, 1)
	}
	slices.SortStableFunc(rows, func(a, b *row) int { return used(a) - used(b) })
	return rows
}

// passable reports whether a route keeps off the sites that lose so much that they would hide a floor fault, or that a test would feed.
func (c *chooser) passable(r route.Route) bool {
	passable := c.believed(r) < 2*heavyFrom*floorRate*c.trainLength || c.test.heavy || c.test.again != nil
	c.Fabric.Each(r, func(link topology.LinkID, _ float32) {
		passable = passable && (!c.faulty[link] || c.faint(link) || slices.Contains(c.test.again, link))
	})
	return passable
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
