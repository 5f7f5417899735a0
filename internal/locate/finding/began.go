package finding

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A finding's first hit need not be its fault's first loss. That may have been a test's, or have gone to another finding,
// and the first hit may be another fault's. So the start is found afresh, as the change point of all loss across the place.

const (
	// The start is sought from so long before the first hit to so long after.
	seekBefore, seekAfter = time.Second, 15 * time.Second
	// A fault is on once the odds for that, as a natural log, reach onFrom. One that comes and goes needs only backFrom.
	onFrom, backFrom = 14, 6
	// These are the chances that a cause without a finding took a train, as shares of the fault's own:
	// if the train is the finding's or surely crossed its place, and otherwise.
	unknownSure, unknownElse = 5e-6, 1e-3
	// bunch is the time in which trains are sent at once.
	bunch = 20 * time.Millisecond

	keptTestLosses = 1 << 14
)

// TestLost takes in a train that a test has lost probes of. It is no hit, and counts nowhere.
func (t *Tracker) TestLost(h *pool.Hit) {
	h.Retest = true // its five-tuple was chosen
	old := 0
	for old < len(t.testLosses) && (h.Arrived.Sub(t.testLosses[old].Arrived) > pool.Horizon || len(t.testLosses)-old >= keptTestLosses) {
		old++
	}
	t.testLosses = append(t.testLosses[old:], h)
	for _, f := range t.all {
		if f.kind == api.Loss && f.shown != nil && interval.Of(f.shown.From.Add(-seekBefore), f.shown.From).Holds(h.At) && t.crosses(&f.place, h.Route) > 0 {
			f.Changed = true
		}
	}
}

// began returns when a finding's fault took its first probe. Once that was published for a first spell that stood by itself,
// no later spell makes it later: that one may be of another rate and sort, and the finding has only one.
func (t *Tracker) began(f *finding) api.Instant {
	at := t.seekStart(f)
	if f.early && len(f.warnings) > 0 && f.warnings[0].At > f.tested.From { // they came after the test's losses, so they are a later fault's
		at = min(at, f.tested.From)
	}
	switch {
	case len(f.hits) == 0:
	case f.firstEnd == 0 && t.stands(f) && len(f.hits) >= enoughHits:
		f.datedFrom = f.hits[0]
	case f.datedFrom == f.hits[0] && f.firstEnd != 0 && f.shown != nil:
		at = min(at, f.shown.From)
	}
	return at
}

func (t *Tracker) seekStart(f *finding) api.Instant {
	during := f.recount().during
	switch {
	case f.past.trains > 0 && f.shown != nil && (len(f.hits) == 0 || f.past.during.From <= f.hits[0].At):
		return f.shown.From // the hits that it went by are gone
	case f.kind != api.Loss || f.perSecond == 0 || f.congested || f.surge != 0 || len(f.hits) == 0 || len(f.sites) == 0:
		return during.From
	}
	s := onset{Tracker: t, own: newSource(f), rerouted: t.unsettled(f)}
	s.lull = s.own.longestLull()
	v := interval.Of(during.From.Add(-max(seekBefore, min(2*s.lull, seekAfter/3))), min(during.Until, during.From.Add(seekAfter)))
	if blips := s.blips(); blips > 0 {
		during.From, v.From = f.hits[blips].At, max(f.hits[blips].At.Add(-seekBefore), f.hits[blips-1].At.Add(settling))
	}
	for _, g := range t.all {
		// Dense faults that begin together are timed together, whichever of them has the first hit.
		if g.recount().during.From.Sub(during.From).Abs() < settling && min(f.perSecond, g.perSecond)*settling.Seconds() > surely {
			continue
		}
		if g != f && !g.shadowed() && g.kind != api.Corruption && g.Published != api.Withdrawn && g.perTrain > 0 && !g.empty() && len(g.hits) > 0 && g.total.during.Widen(time.Second).Meets(v) {
			s.others = append(s.others, newSource(g))
		}
	}
	at := s.earliestLike(cmp.Or(s.changePoint(v), during.From))
	return cmp.Or(s.earlierFault(at), at)
}

// An onset is the search for the start of one finding's fault.
type onset struct {
	*Tracker
	own    source
	others []source
	lull   time.Duration // the longest in its harm, if it comes and goes
	// rerouted says that routes changed on its way, so a trace may show another path than its train took.
	rerouted bool
}

// changePoint returns the likeliest first loss of the fault's first spell in v, or 0 if none stands out.
// Each loss raises the odds by how much likelier the fault makes it, and they fall at the pace at which losses were due.
func (s *onset) changePoint(v interval.Interval) (first api.Instant) {
	f := s.own.finding
	pace := s.own.pace
	enough, alone := onFrom+pace*bunch.Seconds(), math.Inf(1)
	if s.lull > 0 { // a burst may take just one train
		enough, alone = enough-onFrom+backFrom, math.Exp(backFrom)
	}
	mostlyHeld := 2*count(s.own.typical, heldUp) > len(s.own.typical)
	const roundLasts = 150 * time.Millisecond
	odds, last, round := math.Inf(-1), v.From, api.Instant(0)
	for from := v.From; from <= v.Until; from = from.Add(time.Second) {
		for _, h := range s.lossesDuring(interval.Of(from, min(from.Add(time.Second)-1, v.Until))) {
			// The pace counts neither tests nor retests, and other findings' rates are rough. So such losses must leave no doubt.
			ratio := s.ratio(h)
			if ratio == 0 || heldUp(h) && !mostlyHeld || ratio < surely && (h.Retest || h.Owner != f.number && h.At < f.hits[0].At) {
				continue
			}
			if tested := h.Retest && h.Owner == 0 && h.At < f.hits[0].At; tested && h.At.Sub(round) < roundLasts {
				continue // whatever took one of a round's probes took more
			} else if tested {
				ratio, round = min(ratio, 1/unknownElse), h.At
			}
			if odds, last = odds-pace*h.At.Sub(last).Seconds()+math.Log1p(ratio), h.At; odds < math.Log(ratio) {
				odds, first = math.Log(ratio), h.At
			}
			if odds >= enough || ratio >= alone {
				return first
			}
		}
	}
	return 0
}

// earliestLike returns the earliest loss shortly before the likeliest start that surely crossed the place or is the finding's, and may well be the fault's too.
// Of two such times the earlier does less harm, since people look for the cause before it.
func (s *onset) earliestLike(likeliest api.Instant) (first api.Instant) {
	const within, unlikely = 500 * time.Millisecond, -5 // odds against the likeliest, as a natural log
	const nearTie = -1                                  // for one in the earlier half of that time, or whose path is in doubt
	const unlike = 1e-3                                 // the share of the fault's hits that have such harm
	first, gain := likeliest, 0.0
	for _, h := range slices.Backward(s.lossesDuring(interval.Of(likeliest.Add(-within), likeliest-1))) {
		doubtful := s.own.reach(s.Fabric, h) < route.Certain
		if doubtful && h.Owner != s.own.number || heldUp(h) || s.own.chance(h) < unlike*min(s.own.perTrain, 1) {
			continue
		}
		ratio := min(s.ratio(h), surely)
		if h.Retest && ratio < surely { // a test of the other fault was bound to lose some
			continue
		}
		odds := gain + math.Log(ratio) - s.own.pace*likeliest.Sub(h.At).Seconds()
		if odds > nearTie || odds > unlikely && !doubtful && likeliest.Sub(h.At) <= within/2 {
			first = h.At
		}
		if !doubtful {
			gain += math.Log1p(ratio)
		}
	}
	return first
}

// heldUp reports whether a loss's train was delayed. Its time is when it left, which may be long before it met the fault.
func heldUp(h *pool.Hit) bool { return h.Queue != nil && h.Queue.Wait > settling }

// blips returns how many of the finding's first hits may be any passing trouble's: they are from spells that are far shorter
// than the next, and that nothing ties to its place.
func (s *onset) blips() (n int) {
	const lull, shorter, ties = 300 * time.Millisecond, 8, 2
	hits, longest := s.own.hits, time.Duration(0)
	for n < len(hits) {
		spell, next, tied := hits[n].During(), n, 0
		for ; next < len(hits) && hits[next].At.Sub(spell.Until) < lull; next++ {
			if spell = spell.Join(hits[next].During()); tied < ties && s.own.reach(s.Fabric, hits[next]) >= route.Certain {
				tied++
			}
		}
		if length := spell.Length() + interval.Grain; length > shorter*longest && n > 0 {
			return n
		} else if longest = max(longest, length); tied == ties || s.own.perSecond*lull.Seconds() < onFrom {
			return 0
		}
		n = next
	}
	return 0
}

// lossesDuring returns the hits and the tests' losses, in order of time.
func (s *onset) lossesDuring(v interval.Interval) []*pool.Hit {
	hits := s.Losses.During(v)
	for _, h := range s.testLosses {
		if v.Holds(h.At) {
			hits = append(hits, h)
		}
	}
	slices.SortStableFunc(hits, pool.ByTime)
	return hits
}

// ratio returns the odds that a loss is the fault's, if that was on.
func (s *onset) ratio(h *pool.Hit) float64 {
	f, reach := s.own.finding, s.own.reach(s.Fabric, h)
	if reach == 0 && s.rerouted && s.unaccounted(h) && h.Mapped() && !h.Retest {
		const moved = 0.3
		reach = moved * float64(s.Fabric.Crosses(f.sites[0], h.Route.Untraced()))
	}
	if reach == 0 {
		return 0
	}
	otherwise := s.rivalChance(h)
	if h.Owner == f.number || reach >= route.Certain {
		otherwise += unknownSure * f.perTrain
	} else {
		otherwise += unknownElse * f.perTrain
	}
	if h.Owner != f.number && s.Losses.Noisy(h) { // the search has weighed its own against the baseline
		otherwise += s.Losses.Baseline(h)
	}
	return reach * s.own.chance(h) / otherwise
}

// unaccounted reports whether no finding that may be published has a hit.
func (t *Tracker) unaccounted(h *pool.Hit) bool {
	g := t.byNumber[h.Owner]
	return g == nil || g.shadowed()
}

// shadowed reports whether a finding is held back because others may have caused all of its hits.
func (f *finding) shadowed() bool { return f.Published == "" && f.vetting.covered }

// rivalChance returns the chance that the other findings' faults gave a train such a loss.
func (s *onset) rivalChance(h *pool.Hit) (chance float64) {
	for _, c := range s.others {
		reach := c.reach(s.Fabric, h)
		if reach == 0 || c.kind == api.Delay && !h.Pending() { // until it is reported, a late probe looks lost
			continue
		}
		chance += reach * c.chance(h) * s.on(c, h)
	}
	return chance
}

// on returns the chance that another fault was on at the time of a loss. It goes by that one's other hits around then,
// and half as many as are due will do. If they are few and all crossed the place, although its hits seldom do, they are not its own.
func (s *onset) on(c source, h *pool.Hit) float64 {
	const due, few = 4, 32 // on either side, and in all
	const coincidence = 0.01
	pace := max(c.pace, 1)
	near := interval.At(h.At).Widen(max(time.Duration(due/pace*float64(time.Second)), settling))
	index := func(at api.Instant) int {
		i, _ := slices.BinarySearchFunc(c.hits, at, func(h *pool.Hit, at api.Instant) int { return cmp.Compare(h.At, at) })
		return i
	}
	around := c.hits[index(near.From):index(near.Until)]
	others, crosses := len(around), func(h *pool.Hit) bool { return s.own.reach(s.Fabric, h) >= route.Certain }
	if h.Owner == c.number {
		others--
	}
	outside := max(c.total.during.From.Sub(h.At), h.At.Sub(c.total.during.Until), bunch) - bunch
	chance := min(float64(others)/(pace*near.Length().Seconds()/2), math.Exp(-pace*outside.Seconds()))
	if len(around) <= few && count(around, crosses) == len(around) {
		chance *= math.Pow(float64(count(c.typical, crosses)+1)/float64(len(c.typical)+1), float64(others))
	}
	// Nor is it likely to have come back, for a few hits, just as the place began to lose them too.
	if len(around) > 0 && len(around) <= few && 2*count(around, crosses) > len(around) && c.briefReturn(index(near.From)) {
		chance *= coincidence
	}
	return chance
}

// briefReturn reports whether a hit, by its index, is from a later spell than the fault's first, and one with too few hits to stand by itself.
func (c source) briefReturn(i int) bool {
	first, last := i, i
	for first > 0 && last-first < enoughHits && c.hits[first].At.Sub(c.hits[first-1].At) < seekBefore {
		first--
	}
	for last+1 < len(c.hits) && last-first < enoughHits && c.hits[last+1].At.Sub(c.hits[last].At) < seekBefore {
		last++
	}
	return first >= enoughHits && last-first < enoughHits
}

// earlierFault returns the first of the finding's hits before a time, if those can only be its place's, and go on for a while.
// Its rate is then that of a later, heavier fault there.
func (s *onset) earlierFault(before api.Instant) api.Instant {
	const most, nearlyAll, byChance = 32, 0.9, 0.01
	var sure []*pool.Hit // one for each moment
	hits := s.own.hits
	for ; len(hits) > 0 && hits[0].At < before; hits = hits[1:] {
		h := hits[0]
		if len(sure) < most && (sure == nil || h.At.Sub(sure[len(sure)-1].At) > interval.Grain) && !heldUp(h) &&
			s.own.reach(s.Fabric, h) >= route.Certain && s.rivalChance(h) < unknownElse*s.Critical*float64(h.Sent) {
			sure = append(sure, h)
		}
	}
	later := spread(hits, 2*most)
	// They are another link's, if nearly all crossed it although the place's traffic does not.
	if len(sure) < leastMoments || slices.ContainsFunc(s.shared(sure), func(l topology.LinkID) bool {
		crosses := func(h *pool.Hit) bool { return h.Mapped() && s.Fabric.Crosses(route.LinkSite(l), h.Taken()) > 0 }
		n, k := float64(len(sure)), float64(count(sure, crosses))
		return k >= nearlyAll*n && binomial(n, k, min(float64(count(later, crosses)+1)/float64(len(later)+2), k/(n+1))) < byChance
	}) {
		return 0
	}
	return sure[0].At
}

// longestLull returns the longest gap between the hits, or 0 unless they have more long ones than a steady fault leaves.
func (c source) longestLull() (longest time.Duration) {
	const long, times = 7, 5 // such a gap is due once in e⁷
	lulls := 0
	for i, h := range c.hits[1:] {
		if gap := h.At.Sub(c.hits[i].At); c.hits[i].At >= c.during.From && gap > settling && c.pace*gap.Seconds() > long {
			lulls, longest = lulls+1, max(longest, gap)
		}
	}
	if due := float64(len(c.hits)) * math.Exp(-max(long, c.pace*settling.Seconds())); float64(lulls) < 2+math.Floor(times*due) {
		return 0
	}
	return longest
}

// A source is a finding's fault, as far as it tells which losses are its own.
type source struct {
	*finding
	pace    float64 // hits a second. Merged trains count once
	typical []*pool.Hit
	chances map[trainHarm]float64
}

// trainHarm is the probes that one train lost, and had.
type trainHarm struct{ lost, sent int }

func harmOf(h *pool.Hit) trainHarm {
	lost := max(h.Harmed/h.Count(), 1)
	return trainHarm{lost, max(h.Sent/h.Count(), lost)}
}

func newSource(f *finding) source {
	const some = 31
	pace := f.perSecond * min(float64(len(f.hits))/float64(max(f.total.trains-f.past.trains, 1)), 1)
	hits := f.hits
	if whole := filter(spread(hits, 8*some), func(h *pool.Hit) bool { return 4*h.Harmed > h.Sent }); f.total.hole() && len(whole) > 0 {
		hits = whole
	}
	return source{f, pace, spread(hits[len(hits)/(some+1):], some), map[trainHarm]float64{}}
}

// reach returns the chance that a loss's train crossed the likeliest of the sites.
func (c source) reach(fabric *route.Fabric, h *pool.Hit) (p float64) {
	const mostSites = 4
	if !h.Mapped() {
		return 0
	}
	if len(c.sites) == 0 {
		return 1
	}
	for _, site := range c.sites[:min(len(c.sites), mostSites)] {
		p = max(p, float64(fabric.Crosses(site, h.Taken())))
	}
	return p
}

// chance returns how likely the fault is to take as many probes of a train that crosses it.
func (c source) chance(h *pool.Hit) float64 {
	const odd = 1e-3 // the share of its hits that are like no others
	harm := harmOf(h)
	chance, known := c.chances[harm]
	if !known {
		var alike, length float64
		for _, like := range c.typical {
			alike, length = alike+harm.given(harmOf(like))/float64(len(c.typical)), length+float64(harmOf(like).sent)/float64(len(c.typical))
		}
		if chance = min(c.perTrain, 1); !c.total.hole() { // a short train is spared more often
			chance = 1 - math.Pow(1-chance, float64(harm.sent)/length)
		}
		chance *= alike + odd/float64(harm.sent)
		c.chances[harm] = chance
	}
	return chance
}

// given returns the chance of this harm from a fault that has done another: after the first probe, each is lost at that one's rate.
func (h trainHarm) given(other trainHarm) float64 {
	const prior = 0.1
	rate := (float64(other.lost-1) + prior) / (float64(other.sent-1) + 2*prior)
	n, k := float64(h.sent-1), float64(min(h.lost, h.sent)-1)
	return binomial(n, k, rate)
}
