package watch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// pace is what a counter looks for.
type pace uint8

const (
	prompt pace = iota // a fault from the floor up, as it happens
	late               // the same, in evidence that was held up
	slow               // a trickle, over a minute or so
)

// rate returns the share of trains that such a fault harms.
func (p pace) rate() float64 {
	if p == slow {
		return place.Floor / 8
	}
	return place.Floor
}

// counter has the odds for a fault on one link, beside the known ones: hits add to them, and the link's traffic
// wears them down. It goes by paths and loads that may be stale, so it only says where and when to look.
type counter struct {
	channel
	link   topology.LinkID
	odds   float64           // just after the latest hit
	during interval.Interval // of the hits that they rest on
	hits   [4]*row.Hit       // the latest few of those, newest first
	trains float64           // how many those are
	weight float64           // the odds, had they no limit

	awake           bool
	touched, looked api.Instant // by the latest news, and the latest decision
	vain            int         // decisions in a row that found nothing
}

// channel is one set of counters.
type channel struct {
	kind api.Kind
	pace pace
}

type counters struct {
	links int
	of    map[channel][]counter // by link, made when first needed
	awake []*counter            // those that stir
}

func newCounters(links int) counters { return counters{links: links, of: map[channel][]counter{}} }

// count adds a hit to the counters of its links. One that has been counted on this path only keeps them awake.
func (cs *counters) count(w *Watch, h *row.Hit, fresh bool) {
	faults := w.fromFaults(h)
	if faults > 0.5 {
		return
	}
	paces := []pace{prompt, slow}
	if w.now.Sub(timeOf(h).Until) > 2*lag {
		paces[0] = late
	}
	if h.Kind != api.Loss {
		paces = paces[:1]
	}
	for _, p := range paces {
		healthy, rate := w.baseline.chance(h, p == slow), p.rate()
		if p == slow { // a clean fabric shows fainter ones
			rate = min(rate, max(rate/3, 20*w.baseline.mean))
		} else if w.baseline.age < lag { // by the time that it is learnt, these hits will be gone
			healthy = min(healthy, quiet/10)
		}
		all, expected := cs.in(channel{h.Kind, p}), healthy+faults
		for l, chance := range h.Path.Links {
			c := &all[l]
			gain := math.Log1p(chance * rate * max(0, 1-expected) / expected)
			if fresh {
				cs.wear(c, timeOf(h), rate*max(w.rows.Load(l), 10))
				c.add(h, gain)
			}
			if c.stirs() && gain > 0.1 {
				cs.wake(c, w.now)
			}
		}
	}
}

func (cs *counters) in(ch channel) []counter {
	if cs.of[ch] == nil {
		cs.of[ch] = make([]counter, cs.links)
		for l := range cs.of[ch] {
			cs.of[ch][l] = counter{channel: ch, link: topology.LinkID(l)}
		}
	}
	return cs.of[ch]
}

// wear lowers a counter's odds for the time between its hits and one more, and starts it anew if none are left.
func (cs *counters) wear(c *counter, hit interval.Interval, perSecond float64) {
	worn := perSecond * (c.during.Join(hit).Length() - c.during.Length() - hit.Length()/2).Seconds()
	if worn < c.odds && c.hits[0] != nil {
		c.odds -= max(worn, 0)
		return
	}
	// The rows of the hits that it had may be yet to come, so they now count as late.
	if c.pace == prompt && c.awake && c.odds >= seedOdds {
		heir := &cs.in(channel{c.kind, late})[c.link]
		heir.odds, heir.weight, heir.during, heir.hits, heir.vain = c.odds, c.weight, c.during, c.hits, 0
		cs.wake(heir, c.touched)
	}
	c.reset()
	c.during = hit
}

func (c *counter) add(h *row.Hit, gain float64) {
	c.during = c.during.Join(timeOf(h))
	c.trains += float64(max(h.Trains, 1))
	c.weight += gain * float64(max(h.Trains, 1))
	c.odds = min(c.odds+gain*float64(max(h.Trains, 1)), mostOdds)
	if gain > 0.1 || c.hits[0] == nil {
		copy(c.hits[1:], c.hits[:])
		c.hits[0] = h
	}
}

// stirs reports whether the odds call for more probes, or for a decision.
func (c *counter) stirs() bool {
	return c.odds >= suspectOdds && c.pace != slow || c.odds >= 2*seedOdds
}

func (c *counter) reset() { c.odds, c.trains, c.weight, c.vain, c.hits = 0, 0, 0, 0, [4]*row.Hit{} }

func (cs *counters) wake(c *counter, now api.Instant) {
	if !c.awake {
		cs.awake = append(cs.awake, c)
	}
	c.awake, c.touched = true, now
}

// retract clears the counters on the paths of a fault's hits whose latest hits it explains.
func (cs *counters) retract(k *known) {
	links := map[topology.LinkID]bool{}
	for _, h := range k.Hits {
		for l := range h.Path.Links {
			links[l] = true
		}
	}
	for ch, all := range cs.of {
		for l := range links {
			if ch.kind == k.Kind && all[l].explainedBy(k) {
				all[l].reset()
			}
		}
	}
}

func (c *counter) explainedBy(k *known) bool {
	hits, explained := 0, 0
	for ; hits < len(c.hits) && c.hits[hits] != nil; hits++ {
		if h := c.hits[hits]; k.on(timeOf(h)) && k.Chance(h) > c.pace.rate()/4 {
			explained++
		}
	}
	return 4*explained >= 3*hits
}

// suspected returns the share of trains that one of a hit's links was losing, if that looks like a fault.
func (cs *counters) suspected(rows row.Source, h *row.Hit) (most float64) {
	all := cs.of[channel{api.Loss, prompt}]
	if all == nil {
		return 0
	}
	for _, l := range h.Path.Certain {
		c := &all[l]
		rate := c.trains / (max(rows.Load(l), 10) * (c.during.Length() + interval.Grain).Seconds())
		if c.odds >= seedOdds && c.trains >= 8 && rate > 0.7*place.Floor && c.during.Holds(h.At) {
			most = max(most, min(rate, 1))
		}
	}
	return most
}

// seeds returns the counters that call for a decision, the heaviest first.
func (cs *counters) seeds(now api.Instant) (seeds []*counter) {
	cs.awake = slices.DeleteFunc(cs.awake, func(c *counter) bool {
		c.awake = c.stirs() && now.Sub(c.touched) < patience
		return !c.awake
	})
	for _, c := range cs.awake {
		if c.due(now) {
			seeds = append(seeds, c)
		}
	}
	slices.SortStableFunc(seeds, func(a, b *counter) int {
		return cmp.Or(cmp.Compare(a.pace, b.pace), cmp.Compare(b.weight/float64(1+b.vain), a.weight/float64(1+a.vain)))
	})
	return seeds
}

func (c *counter) due(now api.Instant) bool {
	least, pause := float64(seedOdds), 100*time.Millisecond<<min(c.vain/2, 4)
	switch c.pace {
	case late: // the other hits of that time are in no counter any more
		least /= 2
	case slow:
		least, pause = 2*least, 4*time.Second<<min(c.vain, 4)
	}
	if c.touched <= c.looked {
		pause = max(pause, 3*now.Sub(c.touched)/5)
	}
	return c.odds >= least && now.Sub(c.looked) >= pause && (c.pace != slow || c.during.Length() > 2*lag)
}

// outstanding returns the counters of loss whose links should have more probes now, the likeliest first.
func (cs *counters) outstanding(w *Watch) (found []*counter) {
	for _, c := range cs.awake {
		const unseen = 150 * time.Millisecond // for which no hits are in yet
		worn := c.pace.rate() * max(w.rows.Load(c.link), 100) * (w.now.Sub(c.during.Until) - unseen).Seconds()
		if c.channel == (channel{api.Loss, prompt}) && c.odds-max(worn, 0) > suspectOdds {
			found = append(found, c)
		}
	}
	slices.SortStableFunc(found, func(a, b *counter) int { return cmp.Compare(b.odds, a.odds) })
	return found
}

func timeOf(h *row.Hit) interval.Interval { return interval.Of(h.At, max(h.At, h.Until)) }
