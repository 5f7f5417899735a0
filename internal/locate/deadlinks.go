package locate

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A dead link lets no trace through, so it is dark, and its cut loses as many trains as all its dark links carry.

const (
	// deadFor is how long a cut must have lost trains for its links to be judged by their loads.
	deadFor = 600 * time.Millisecond
	// deadShare is the part of a dead link's planned load that is reported lost, at least.
	deadShare = 1 - loadError
)

// judgeCuts names the dead links of each cut that has lost more than its findings account for.
func (l *Locator) judgeCuts() {
	for _, c := range l.cuts.all {
		if c.forget(l.now); len(c.lost) == 0 || l.now < c.due {
			continue
		}
		if quiet := l.now.Sub(c.lost[len(c.lost)-1].arrived); quiet < leadLife {
			c.due = l.now.Add(max(retry, quiet/4, time.Duration(len(c.lost))*50*time.Microsecond))
			l.judgeCut(c)
		}
	}
}

func (l *Locator) judgeCut(c *cut) {
	hits := l.lostIn(c)
	if len(hits) == 0 {
		return
	}
	lost := l.chartOf(hits)
	load := l.meanLoad(c.links, l.now)
	known := filter(c.links, func(s site) bool {
		return l.holeAt(s, window{hits[len(hits)-1].At, l.now}.widen(spanSlack)) != nil
	})
	// First look for one link more than is known. Then see whether the known ones are still the dead ones.
	for n := max(len(known)+1, 2); n >= max(len(known), 1) && (n > 1 || len(known) > 0); n-- {
		whole, ok := lost.above((float64(n)-0.5)*load, deadFor)
		// A link that died later than the others is dark only in the last part.
		for w := whole; ok && w.length() >= deadFor; w.from = w.from.Add(w.length() / 2) {
			if dead := l.deadIn(c, hits, w, lost.perSecond(w)); len(dead) >= n {
				l.convictDead(c, dead, hits, l.darkSince(dead, w, whole))
				return
			}
		}
	}
}

// lostIn returns c's hits, but for those that a finding has placed elsewhere.
func (l *Locator) lostIn(c *cut) []*hit {
	here := map[*episode]bool{nil: true}
	return filter(c.lost, func(h *hit) bool {
		e := h.owner
		if _, ok := here[e]; !ok {
			here[e] = !e.convicted || slices.ContainsFunc(e.sites, func(s site) bool { return l.cuts.of[s] == c })
		}
		return here[e] && h.channel == hole && h.Harmed > 0
	})
}

func (l *Locator) chartOf(hits []*hit) chart {
	w := hits[0].window()
	for _, h := range hits {
		w = w.join(h.window())
	}
	w.from = max(w.from, w.until.Add(-3*cutMemory))
	return newChart(hits, w)
}

// holeAt returns the finding that names s for lost trains during w, or nil.
func (l *Locator) holeAt(s site, w window) *episode {
	for _, e := range l.episodes.bySite[s] {
		if e.named && e.spanNear(hole, w, 0) != nil {
			return e
		}
	}
	return nil
}

// deadIn returns the links of c that were dead during w, in which it lost so many probes a second.
// It is nil unless the loss takes them all.
func (l *Locator) deadIn(c *cut, hits []*hit, w window, lost float64) []site {
	during := w.widen(-grain)
	hits, _ = l.fabric.sample(slices.SortedStableFunc(slices.Values(filter(hits, func(h *hit) bool { return w.meets(h.window()) })), byTime))
	through := passShare(hits)
	used := filter(c.links, func(s site) bool { return !l.withdrawn(s, w) })
	dark := filter(used, func(s site) bool { return l.darkness(s, c.links, during, through) >= 0 })
	carried := func(links []site) float64 {
		blind, sum := l.blindTo(hits, w), 0.0
		for _, s := range links {
			seen, _ := blind.seen(s)
			sum += l.fabric.load(s, w.until) * seen
		}
		return sum * float64(len(c.links)) / float64(len(used))
	}
	if len(dark) == 0 || lost < deadShare*carried(dark) || !l.evenlyLost(c, hits) || l.tracedPast(c, dark, hits, w) {
		return nil
	}
	if len(dark) == len(used) {
		if l.surfacing(hits) { // the other direction's gaps may be yet to come
			return nil
		}
		return l.cutOff(c, w)
	}
	return filter(dark, func(s site) bool { return l.diesAt(s, c, hits, during, through) })
}

// tracedPast reports whether several of hits were traced during w over links of c that are neither dark nor named.
// Some other fault then has a part in c's loss.
func (l *Locator) tracedPast(c *cut, dark []site, hits []*hit, w window) bool {
	const several = 5
	return len(filter(hits, func(h *hit) bool {
		return h.traced() && w.widen(-grain).holds(h.Path.At) && slices.ContainsFunc(h.likely, func(cr crossing) bool {
			return cr.weight >= certain && l.cuts.of[cr.site] == c && !slices.Contains(dark, cr.site) && l.holeAt(cr.site, w) == nil
		})
	})) >= several
}

// evenlyLost reports whether hits are spread over the racks under c, as they are if the fault is in c.
func (l *Locator) evenlyLost(c *cut, hits []*hit) bool {
	byRack, most := map[topology.DeviceID]int{}, 0
	for _, h := range hits {
		tor := l.fabric.torOf(h.dst)
		if c.up {
			tor = l.fabric.torOf(h.src)
		}
		byRack[tor]++
		most = max(most, byRack[tor])
	}
	return len(c.racks) == 1 || 4*most < 3*len(hits)
}

// diesAt reports whether traces came as far as s during w, and no further. Otherwise s may be dark by chance,
// because of a fault before it, or because the switch that it leads to is dead.
func (l *Locator) diesAt(s site, c *cut, hits []*hit, w window, through float64) bool {
	const leastTraces = 3
	peers := l.fabric.peers(s)
	lit := slices.ContainsFunc(peers, func(peer site) bool { return l.darkness(peer, c.links, w, through) < 0 })
	if !lit {
		peers = c.links
	}
	needed := litMargin - 1 + math.Log(float64(len(c.links))) // one of many is dark by chance
	if len(filter(hits, func(h *hit) bool { return h.traced() && w.holds(h.Path.At) && h.likely.weight(s) >= certain })) >= enoughLost {
		needed = 0 // on the way down, the switch before a link tells which it is
	}
	reached := c.up && lit || within(l.seen.ends[s], w) >= leastTraces
	return reached && l.darkness(s, peers, w, through) > needed &&
		l.sighted(l.fabric.switchSite(l.fabric.Links[s].To), w) > 0
}

// disuse is the log of the odds that routing had left s out before w: traces had long crossed only its peers.
func (l *Locator) disuse(s site, w window) float64 {
	if l.cuts.of[s] == nil || l.sighted(s, window{w.from, w.until.Add(2 * time.Second)}) > 0 {
		return 0
	}
	return l.darkness(s, l.fabric.peers(s), window{l.seen.last(topology.LinkID(s), w.from) + 1, w.from}, 0)
}

// withdrawn reports whether s may well have been out of use during w, and so must not be blamed for being dark.
func (l *Locator) withdrawn(s site, w window) bool { return l.disuse(s, w) > litMargin-1 }

// cutOff returns the links of c that are to blame when it lost everything during w, and no trace could show where.
// That takes a ToR's uplinks in one direction, while its rack and its pod got on.
func (l *Locator) cutOff(c *cut, w window) []site {
	r := c.racks[0]
	local := func(h *hit) bool { return h.level == 0 && slices.Contains(r.hosts, h.dst) }
	if c.level > 1 || len(r.hosts) < 2 || slices.ContainsFunc(l.lostWhole(w.widen(-grain)), local) || l.lostShare(c.opposite, w) > 0.25 || l.lostShare(c.above, w) > 0.75 {
		return nil
	}
	if running := len(l.running(r)); len(c.links) >= running && l.rackVisits(r, w) < 3 {
		if running > 1 {
			l.listRack(c, w)
		}
		return nil
	}
	return filter(c.links, func(s site) bool { return l.sighted(s, w.widen(closeAfter)) > 0 })
}

// listRack gives c's hits to a shortlist of c and the hosts' links under it, which lose the same trains but for the few within the rack.
func (l *Locator) listRack(c *cut, w window) {
	sites := c.links
	for _, id := range c.racks[0].hosts {
		link := l.fabric.Devices[id].In[0]
		if c.up {
			link = l.fabric.Links[link].Reverse
		}
		sites = union(sites, []site{site(link)})
	}
	e := l.continuedBy(hole, &verdict{excess: excess{window: w}, leader: sites[0], suspects: sites, tied: sites, lasting: true})
	if e == nil {
		e = l.episodes.open(api.Loss, l.now)
	}
	if !e.named {
		l.episodes.place(e, sites)
		e.convicted, e.final, e.channel = true, true, hole
		l.sweep(l.pools[hole], e, e.addSpan(span{window: w, channel: hole, load: l.meanLoad(c.links, w.until) * float64(len(c.links)), usual: cleanRate, least: 0.01}))
	}
}

// lostShare is the part of its probes that c, which may be nil, lost during w.
func (l *Locator) lostShare(c *cut, w window) float64 {
	if c == nil {
		return 0
	}
	return newChart(c.lost, w).perSecond(w) / (l.meanLoad(c.links, w.until) * float64(len(c.links)))
}

// rackVisits is how often the hosts of r turned to probing each other during w, at least.
func (l *Locator) rackVisits(r rack, w window) float64 {
	const longestVisit = 6 * 128 // probes
	if len(r.hosts) < 2 {
		return 0
	}
	a, b := l.fabric.Probed(r.hosts[0]), l.fabric.Probed(r.hosts[1])
	if len(a) == 0 || len(b) == 0 {
		return 0
	}
	pairs := float64(len(l.running(r)) * (len(l.running(r)) - 1))
	return pairs * l.fabric.epochAt(w.until).plan.Rate(a[0], b[0]) * w.length().Seconds() / longestVisit
}

// darkSince stretches w, in which the links were dark, back through whole for as long as they were.
func (l *Locator) darkSince(dead []site, w, whole window) window {
	from := whole.from
	for _, s := range dead {
		if seen := l.seen.last(topology.LinkID(s), w.from); seen > whole.from.Add(2*grain) {
			from = max(from, seen)
		}
	}
	return window{from, w.until}
}

// convictDead gives each of the dead links a finding, and deals the hits of w out among them.
func (l *Locator) convictDead(c *cut, dead []site, hits []*hit, w window) {
	if len(dead) == 1 && l.holeAt(dead[0], w) != nil {
		return
	}
	hits = filter(hits, func(h *hit) bool { return w.widen(grain).meets(h.window()) && h.movable() })
	slices.SortStableFunc(hits, byTime)
	dealt := map[site][]*hit{}
	for _, h := range hits {
		among := dead
		if h.traced() {
			r := l.fabric.routeOf(h.Tuple, h.Path)
			among = filter(dead, func(s site) bool { return r.weight(s) > 0 })
		}
		if len(among) > 0 { // by lot, so that the next deal leaves it where it is
			s := among[int(math.Abs(float64(h.At%1009+api.Instant(h.Tuple.SrcPort))))%len(among)]
			dealt[s] = append(dealt[s], h)
		}
	}
	for _, s := range dead {
		if len(dealt[s]) == 0 {
			continue
		}
		e := l.nameHole(s, w, "No trace got across this link, and its group lost as many trains as all such links carry.")
		sp := e.addSpan(span{window: window{dealt[s][0].At, w.until}, channel: hole, load: l.fabric.load(s, w.until), usual: l.pools[hole].standing[c.level]})
		for _, h := range dealt[s] {
			if h.owner != e {
				l.take(l.pools[hole], e, sp, h)
			}
		}
		l.sweep(l.pools[hole], e, sp)
	}
}

// nameHole returns the episode that names s for a black hole during w. It may have been a shortlist, or be new.
func (l *Locator) nameHole(s site, w window, reason string) *episode {
	e := l.continuedBy(hole, &verdict{excess: excess{window: w}, leader: s, suspects: []site{s}, lasting: true})
	if e == nil {
		e = l.episodes.open(api.Loss, l.now)
	}
	if !e.named {
		l.episodes.place(e, []site{s})
		e.convicted, e.final, e.channel, e.reason = true, false, hole, reason
		l.name(e)
	}
	return e
}
