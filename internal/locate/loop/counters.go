package loop

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A counter is a cumulative sum of the odds for a floor fault on one link. Hits raise it, and the link's traffic wears it down.
type counter struct {
	odds float64
	at   api.Instant
	hits []*pool.Hit // the latest since it was last at zero

	rest      time.Duration
	restUntil api.Instant
}

type counters struct {
	links  []counter
	alarms []*pool.Hit // that took a counter past the bar
	bits   bitErrors

	beliefs []belief // the loop's own
	losing  []Belief // those and the findings'
	// Beside settled faults those are many. onLinks then has their rates by link, and elsewhere has the rest.
	onLinks   []float64
	elsewhere []Belief

	trickles    []Trickle
	unexplained float64 // warnings that led to false alarms, fading over recently

	untraced float64 // the share of recent warnings whose paths are not known
	masking

	bar         float64
	owed        float64 // false alarms that the budget has yet to pay for
	testCost    float64 // the mean probes of a test that names nothing
	loads       []float32
	trainLength float64
	probeBytes  float64 // see meanBytes
	fleetRate   float64 // probes/s
	refreshed   api.Instant
	counted     bool // there has been a hit since
}

// A Belief is that a site harms so many of its trains. Hits across it say that much less about other sites.
type Belief struct {
	Site route.Site
	Rate float64
}

type belief struct {
	Belief
	until api.Instant
}

func (l *Loop) believe(b Belief, lasts time.Duration) {
	l.beliefs, l.losing = append(l.beliefs, belief{b, l.now.Add(lasts)}), append(l.losing, b)
	l.index(b)
}

// lookUp brings up to date what is known to be at fault, and to have moved.
func (l *Loop) lookUp() {
	l.beliefs = slices.DeleteFunc(l.beliefs, func(b belief) bool { return l.now > b.until })
	if l.faulty, l.losing = l.Faulty(), nil; l.Losing != nil {
		l.losing = l.Losing()
	}
	if l.Trickles != nil {
		l.trickles = l.Trickles()
	}
	if l.Moves != nil {
		for at, spans := range l.Moves() {
			for _, during := range spans {
				l.moved.note(at, during)
			}
		}
	}
	for _, b := range l.beliefs {
		l.losing = append(l.losing, b.Belief)
	}
	if l.onLinks, l.elsewhere = nil, nil; l.settled {
		l.onLinks = make([]float64, len(l.links))
	}
	for _, b := range l.losing {
		l.index(b)
	}
}

// believed returns the chance that those sites harm a train on a route.
func (l *Loop) believed(r route.Route) (chance float64) {
	beliefs := l.losing
	if l.onLinks != nil && r.Way.Narrow() {
		l.Fabric.Each(r, func(link topology.LinkID, p float32) { chance += l.onLinks[link] * float64(p) })
		beliefs = l.elsewhere
	}
	for _, b := range beliefs {
		chance += b.Rate * float64(l.Fabric.Crosses(b.Site, r))
	}
	return chance
}

// index adds a belief to those that are looked up by link, if any are.
func (l *Loop) index(b Belief) {
	switch {
	case l.onLinks == nil:
	case b.Site.Kind == route.Link && b.Site.Scope.By == route.All:
		l.onLinks[b.Site.Link] += b.Rate
	default:
		l.elsewhere = append(l.elsewhere, b)
	}
}

// faint reports whether a faulty link is known to lose so little that a test may cross it.
func (l *Loop) faint(link topology.LinkID) bool {
	i := slices.IndexFunc(l.losing, func(b Belief) bool {
		return b.Site.Kind == route.Link && slices.Contains(l.Fabric.Twins(b.Site.Link), link)
	})
	return i >= 0 && l.losing[i].Rate < heavyFrom*floorRate*l.trainLength
}

func newCounters(links int) counters {
	return counters{links: make([]counter, links), bits: bitErrors{links: make([]counter, links)}, bar: leastBar, testCost: roundProbes}
}

// refresh lets the bar fall, and follows the loads while there are hits.
func (l *Loop) refresh() {
	since := l.now.Sub(l.refreshed)
	if since < time.Second || !l.counted {
		return
	}
	l.loads, l.trainLength = l.Loads()
	l.probeBytes = l.meanBytes()
	l.lookUp()
	l.noteSettled()
	l.fleetRate, l.refreshed, l.counted = 0, l.now, false
	l.unexplained *= math.Exp(-since.Seconds() / recently.Seconds())
	for link, load := range l.loads {
		if l.Fabric.Devices[l.Fabric.Links[link].From].Host {
			l.fleetRate += float64(load) * l.trainLength
		}
	}
	l.owe(-min(budgetShare*l.fleetRate/l.testCost, mostInVain) * since.Seconds())
}

func (l *Loop) owe(alarms float64) {
	l.owed = min(max(l.owed+alarms, 0), freeAlarms+(mostBar-leastBar)/barStep)
	l.bar = leastBar + barStep*max(l.owed-freeAlarms, 0)
}

// Count takes a warning, with the chance of such a hit in a healthy fabric.
func (l *Loop) Count(h *pool.Hit, baseline float64, now api.Instant) {
	l.now, l.counted = now, true
	if l.refresh(); h.Conflict || l.accounted(h.Route) {
		return
	}
	believed := l.believed(h.Route)
	l.noteTraced(h.Route, baseline, believed)
	baseline += l.trickled(h.Route)
	// A baseline takes seconds to learn. Meanwhile the false alarms stand in for it.
	lately := min(l.unexplained/recently.Seconds()/max(l.fleetRate, 1), floorRate/10) * l.trainLength
	ratio, alarm := floorRate*l.trainLength/(max(baseline, lately)+believed), false
	count := func(link topology.LinkID, p float32) {
		c := &l.links[link]
		if c.odds, c.at = l.oddsAt(link, h.At), max(c.at, h.At); c.odds == 0 {
			c.hits = c.hits[:0]
		}
		gain := math.Log1p(ratio * float64(p))
		if h.Retest { // a repeat that stays clean costs nothing, since it may have fallen between a fault's bursts
			gain = max(gain-floorRate*float64(h.FollowUp), gain/2)
		}
		c.odds, c.hits = min(c.odds+gain, 2*overBaseline), append(c.hits[max(0, len(c.hits)+1-keptHits):], h)
		alarm = alarm || c.odds >= l.bar && now >= c.restUntil
	}
	l.eachCounted(h, count)
	l.countBits(h, baseline+believed)
	if alarm && !queued(h) && believed < floorRate*l.trainLength/2 {
		l.alarms = append(l.alarms, h)
	}
}

// eachCounted visits the links that a hit speaks against.
func (l *Loop) eachCounted(h *pool.Hit, visit func(topology.LinkID, float32)) {
	if h.Route.Way.Narrow() {
		l.Fabric.Each(h.Route, visit)
	} else {
		l.Fabric.HostLinks(h.Route, visit)
	}
}

// accounted reports whether a route crosses a link that a finding names.
func (l *Loop) accounted(r route.Route) (crossed bool) {
	if len(l.faulty) > 0 && r.Way.Narrow() {
		l.Fabric.Each(r, func(link topology.LinkID, p float32) {
			crossed = crossed || l.faulty[link] && (p >= 0.5 || !l.faint(link))
		})
	}
	return crossed
}

// queued reports whether a hit shows a full queue, which a test would only feed.
func queued(h *pool.Hit) bool {
	q := h.Queue
	return q != nil && (q.Tail || q.Runs > 1) && h.Class() != infer.Few && q.Wait > api.Held(q.Quiet)
}

// spent reports whether tests in vain have used up the budget, although the bar is at its highest.
func (l *Loop) spent() bool { return l.bar >= mostBar }

func (l *Loop) oddsAt(link topology.LinkID, t api.Instant) float64 {
	return l.worn(link, &l.links[link], t)
}

// worn returns what a link's traffic has left of a counter by t.
func (l *Loop) worn(link topology.LinkID, c *counter, t api.Instant) float64 {
	const leastExposed = 0.25 // it takes a look through the link's surveys to know better
	seen := 1.0
	if !l.Fabric.HostLink(link) { // only traced warnings speak for it, so only that share of its traffic speaks against it
		seen *= max(1-l.untraced, 0.25)
	}
	wear := seen * floorRate * l.trainLength * max(float64(l.loads[link]), 1) * max(t.Sub(c.at).Seconds(), 0)
	if c.odds <= leastExposed*wear {
		return 0
	}
	return max(c.odds-l.exposedShare(link)*wear, 0)
}

// takeAlarms returns the latest first.
func (l *Loop) takeAlarms() (alarms []*pool.Hit) {
	alarms, l.alarms = l.alarms, nil
	slices.Reverse(alarms)
	return alarms[:min(len(alarms), 4*mostTests)]
}

// suspect returns a test of the links on a hit's path that explain it best, or nil if those are being tested or must rest.
func (l *Loop) suspect(h *pool.Hit) *test {
	if h.Removed() || l.accounted(h.Route) || slices.ContainsFunc(l.tests, func(t *test) bool { return t.accounts(l, h) }) || l.believed(h.Route) >= floorRate*l.trainLength/2 {
		return nil
	}
	var links []topology.LinkID
	l.Fabric.Each(h.Route, func(link topology.LinkID, _ float32) {
		if slices.Contains(l.links[link].hits, h) {
			links = append(links, link)
		}
	})
	odds := func(link topology.LinkID) float64 { return l.oddsAt(link, h.At) }
	slices.SortStableFunc(links, func(a, b topology.LinkID) int { return cmp.Compare(odds(b), odds(a)) })
	if len(links) == 0 || odds(links[0]) < l.bar {
		return nil
	}
	best := odds(links[0])
	links = slices.DeleteFunc(links, func(link topology.LinkID) bool { return odds(link) < best-closeBehind || l.faulty[link] })
	if slices.ContainsFunc(links, l.underTest) {
		return nil
	}
	links = slices.DeleteFunc(links, func(link topology.LinkID) bool { return l.now < l.links[link].restUntil })
	if links = links[:min(len(links), mostSuspects)]; len(links) == 0 {
		return nil
	}
	return &test{leads: map[route.Site]float64{}, suspects: links, tested: slices.Clone(links), alarm: h.Route, waiting: l.now, heavy: h.Class() != infer.Few}
}

// accounts reports whether a test under way has found a fault on a hit's path.
func (t *test) accounts(l *Loop, h *pool.Hit) bool {
	return slices.ContainsFunc(t.causes, func(b Belief) bool {
		return float64(l.Fabric.Crosses(b.Site, h.Route))*b.Rate >= floorRate*l.trainLength/2
	})
}

// explained takes note of a named place.
func (l *Loop) explained(place []topology.LinkID) {
	for _, link := range place {
		l.faulty[link] = true
	}
	if len(place) > 0 {
		l.takeBack(place[0])
	}
}

// takeBack takes a link's hits from all the counters on their paths.
func (l *Loop) takeBack(link topology.LinkID) {
	for _, h := range slices.Clone(l.links[link].hits) {
		l.Fabric.Each(h.Route, func(other topology.LinkID, _ float32) {
			c := &l.links[other]
			if i := slices.Index(c.hits, h); i >= 0 && other != link {
				c.odds -= c.odds / float64(len(c.hits))
				c.hits = slices.Delete(c.hits, i, i+1)
			}
		})
	}
}

// end takes back the charge for a test that found a fault, and rests the links of one that named none. What it found is believed while they rest,
// so that one fault which it cannot name does not have every link around it tested.
func (l *Loop) end(t *test) {
	const weight = 1.0 / 8
	if t.fullSize {
		l.endFullSize(t)
		return
	}
	if t.named != nil || t.causes != nil {
		l.owe(-1)
	} else {
		l.testCost += weight * (max(t.sent, witnessProbes) - l.testCost)
		l.unexplained += float64(min(len(l.links[t.tested[0]].hits), 3))
	}
	if t.named == nil {
		for _, link := range t.tested {
			l.rest(link)
		}
	}
	for _, b := range t.causes {
		if links := l.Fabric.Members(b.Site); len(links) > 0 {
			l.believe(b, l.rest(links[0]))
		}
	}
}

// rest keeps a link from being tested, for twice as long as the last time.
func (l *Loop) rest(link topology.LinkID) time.Duration {
	c := &l.links[link]
	if l.now >= c.restUntil {
		if c.rest = min(2*c.rest, lastRest); c.rest == 0 || l.now.Sub(c.restUntil) > 2*c.rest {
			c.rest = firstRest
		}
		c.restUntil = l.now.Add(c.rest)
	}
	return c.rest
}

// routine returns the hits that a link's counter rests on, that are still hits, and that go on until the given time without a pause.
func (l *Loop) routine(link topology.LinkID, until api.Instant) []*pool.Hit {
	hits := slices.DeleteFunc(slices.Clone(l.links[link].hits), func(h *pool.Hit) bool {
		return h.Removed() || l.Fabric.Crosses(route.LinkSite(link), h.Route) == 0
	})
	slices.SortStableFunc(hits, pool.ByTime)
	for i, h := range slices.Backward(hits) {
		if until.Sub(h.At) > SpellGap {
			return hits[i+1:]
		}
		until = min(until, h.At)
	}
	return hits
}
