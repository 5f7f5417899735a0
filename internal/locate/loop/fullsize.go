package loop

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// Bit errors that cost the floor's share of 1,500-byte packets take a ninth of that from routine probes, which is too faint for
// an ordinary test. So each link has a second counter, for such a fault. A link that stands out there is tested with full-size probes.
// That test is judged like any other, and a round of it sends no more bytes.

const (
	floorBytes = 1500
	// A counter must pass leastBitsBar. Each test in vain raises the bar by 1, until the budget has paid for it, which takes at least bitsBarFalls.
	leastBitsBar, bitsBarFalls = 6, 10 * time.Second
	// Its hits must span leastSpan, so that a heavier fault has had its ordinary test.
	leastSpan = time.Second
	// Fewer probes fit into a round, so the test may have fullSizeRounds times as many.
	fullSizeRounds = 2
	// It also gets more looks at a link that is only somewhat lossy, so it must clear overHarmless by so much more.
	fullSizeMargin = 2
)

// bitErrors is the state of the search for faults that go by the bit.
type bitErrors struct {
	links []counter
	alarm *pool.Hit     // the latest that took a counter past the bar
	paid  api.Instant   // when the bar is back at its least
	falls time.Duration // in which it falls by 1
}

func (l *Loop) bitsBar() float64 {
	return leastBitsBar + max(l.bits.paid.Sub(l.now).Seconds(), 0)/max(l.bits.falls, bitsBarFalls).Seconds()
}

// meanBytes returns the mean IP length of routine probes.
func (l *Loop) meanBytes() float64 {
	const headers = 28
	_, payload := rotation.Means(int(math.Round(l.trainLength/rotation.MeanTrain)), l.MTU-headers)
	return payload + headers
}

// addBits adds to a counter a hit that crossed its link with chance p, and that a healthy fabric gives with the chance usual.
func (l *Loop) addBits(c *counter, link topology.LinkID, h *pool.Hit, p float32, usual float64) {
	if own, trickles := l.trickleOn(link); own.Fresh {
		usual = max(usual-own.Rate*float64(p), l.Baseline(h.Route))
	} else if trickles { // tests without end would make it page by chance
		c.odds, c.hits = 0, nil
		return
	}
	perTrainByte := floorRate / floorBytes * l.trainLength
	c.odds -= perTrainByte * l.probeBytes * max(float64(l.loads[link]), 1) * max(h.At.Sub(c.at).Seconds(), 0)
	if c.odds <= 0 {
		c.odds, c.hits = 0, c.hits[:0]
	}
	c.odds = min(c.odds+math.Log1p(perTrainByte*float64(h.Size)*float64(p)/usual), 2*overBaseline)
	c.at, c.hits = max(c.at, h.At), append(c.hits[max(0, len(c.hits)+1-keptHits):], h)
}

// countBits takes a warning that no finding accounts for.
func (l *Loop) countBits(h *pool.Hit, usual float64) {
	if l.Learnt == nil || h.Retest || h.Class() != infer.Few {
		return
	}
	bar := l.bitsBar()
	l.eachCounted(h, func(link topology.LinkID, p float32) {
		c := &l.bits.links[link]
		l.addBits(c, link, h, p, usual)
		if c.odds >= bar && h.At.Sub(c.hits[0].At) >= leastSpan {
			l.bits.alarm = h
		}
	})
}

// recountBits takes out of a link's counter the hits that have since arrived after all, or gone to a finding.
func (l *Loop) recountBits(link topology.LinkID) {
	c := &l.bits.links[link]
	hits := slices.SortedStableFunc(slices.Values(c.hits), pool.ByTime)
	c.odds, c.at, c.hits = 0, 0, nil
	own, _ := l.trickleOn(link)
	for _, h := range hits {
		if !h.Removed() && (h.Owner == 0 || own.Fresh) {
			usual := l.Baseline(h.Route) + l.trickled(h.Route) + l.believed(h.Route)
			l.addBits(c, link, h, l.Fabric.Crosses(route.LinkSite(link), h.Route), usual)
		}
	}
}

// suspectBits returns a full-size test of the links that stand out on the alarm's path, or nil. Only one runs at a time.
func (l *Loop) suspectBits() *test {
	h := l.bits.alarm
	l.bits.alarm = nil
	if h == nil || !l.Learnt() || h.Removed() || l.accounted(h.Route) || l.testsFullSize() {
		return nil
	}
	var links []topology.LinkID
	l.eachCounted(h, func(link topology.LinkID, _ float32) { links = append(links, link) })
	if slices.ContainsFunc(links, l.underTest) {
		l.bits.alarm = h // it waits for that test
		return nil
	}
	for _, link := range links {
		l.recountBits(link)
	}
	slices.SortStableFunc(links, func(a, b topology.LinkID) int { return cmp.Compare(l.bits.links[b].odds, l.bits.links[a].odds) })
	least := max(l.bitsBar(), l.bits.links[links[0]].odds-closeBehind)
	links = slices.DeleteFunc(links, func(link topology.LinkID) bool {
		c := &l.bits.links[link]
		return c.odds < least || l.faulty[link] || !l.likeBitErrors(link, c.hits)
	})
	if len(links) == 0 {
		return nil
	}
	return l.fullSizeTest(links[:min(len(links), mostSuspects)], h.Route)
}

func (l *Loop) fullSizeTest(links []topology.LinkID, alarm route.Route) *test {
	return &test{leads: map[route.Site]float64{}, suspects: links, tested: slices.Clone(links), alarm: alarm, waiting: l.now, fullSize: true}
}

// likeBitErrors reports whether a link's hits, in order of time, may be those of faint bit errors. A test in vain takes hosts
// and traces from the others, so it is not worth one if they are a heavier fault's, may all come late, or are all short.
func (l *Loop) likeBitErrors(link topology.LinkID, hits []*pool.Hit) bool {
	const shortUpTo = 127
	if len(hits) < leastHarmed {
		return false
	}
	span := hits[len(hits)-1].At.Sub(hits[0].At)
	atFloor := floorRate * l.trainLength * float64(l.loads[link]) * span.Seconds()
	return span >= leastSpan && float64(len(hits)-1) < atFloor/2 && !hits[0].Pending() &&
		slices.ContainsFunc(hits, func(h *pool.Hit) bool { return h.Size > shortUpTo })
}

// endFullSize raises the bar after a test that named nothing.
func (l *Loop) endFullSize(t *test) {
	slog.Debug("full-size test", "rounds", t.rounds, "bytes", int(t.sent*l.probeBytes), "named", len(t.named), "bar", l.bitsBar())
	if t.named != nil {
		return
	}
	owed := l.bitsBar() - leastBitsBar + 1
	l.bits.falls = max(bitsBarFalls, time.Duration(t.sent/max(budgetShare*l.fleetRate, 1))*time.Second)
	l.bits.paid = l.now.Add(time.Duration(owed * float64(l.bits.falls)))
	for _, link := range t.tested {
		c := &l.bits.links[link]
		c.odds, c.hits = 0, nil // the next test takes new evidence
	}
}

// stretched returns what a number of rounds is for this test.
func (t *test) stretched(rounds int) int {
	if t.fullSize {
		return fullSizeRounds * rounds
	}
	return rounds
}

// burst returns a row's order. Its probes are reckoned in those of the routine mix.
func (l *Loop) burst(r *row) api.Burst {
	if r.fullSize() {
		return api.Burst{Tuple: r.Tuple, Probes: int(math.Ceil(r.probes * l.probeBytes / float64(l.MTU))), FullSize: true}
	}
	return api.Burst{Tuple: r.Tuple, Probes: int(r.probes)}
}

func (r *row) fullSize() bool { return r.test != nil && r.test.fullSize }

// warned returns the routine hits that led to a trial, up to the given time or later.
func (tr *trial) warned(until api.Instant) []*pool.Hit {
	if !tr.fullSize {
		return tr.routine(tr.link, until)
	}
	hits := slices.SortedStableFunc(slices.Values(tr.bits.links[tr.link].hits), pool.ByTime)
	return slices.DeleteFunc(hits, func(h *pool.Hit) bool {
		return h.Removed() || tr.Fabric.Crosses(route.LinkSite(tr.link), h.Route) == 0
	})
}

// tooFaint reports whether a trial's losses could be the baseline's, or a harmless link's. last is the time of its last warning.
func (tr *trial) tooFaint(last api.Instant) bool {
	margin, warnings := 0.0, tr.oddsAt(tr.link, last)
	if tr.fullSize {
		margin, warnings = fullSizeMargin, tr.bits.links[tr.link].odds
	}
	return tr.overHarmless() < overHarmless+margin || tr.floorOdds(0)+min(warnings, overBaseline/2) < overBaseline
}
