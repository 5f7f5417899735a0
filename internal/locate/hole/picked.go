package hole

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/route"
)

// Any one lost five-tuple of a pair of hosts may have taken a dead link on its paths. But a link on a part of them cannot cut the pair off.
// Weights only raise the question. It is settled against rack-mates, which have the same paths, whatever routes do.

const (
	// A pair is checked if the dead links had under unheardByChance of taking all of its unheard trains, and for checkFor after that.
	unheardByChance, checkFor = 1e-4, 8 * time.Second
	mostChecked               = 4
	// A check draws up to checkRows five-tuples of the pair in a volley, and mostCheckRows in all. Rack-mates get as many.
	checkRows, mostCheckRows = 24, 96
	// pickedByChance is the chance under which the pair fares worse than they do.
	pickedByChance = 1e-4
)

// A cutPair has lost more trains in a row than dead links account for.
type cutPair struct {
	route route.Route
	at    api.Instant
}

// A check sets five-tuples of such a pair against its rack-mates' in the same volleys.
type check struct {
	route      route.Route
	own, mates []*row
}

func samePair(a, b route.Route) bool { return a.Src == b.Src && a.Dst == b.Dst }

// arrived reports whether a row that has had its outcome ever got through.
func (r *row) arrived() bool { return r.revived || r.lost == 0 && !r.gone }

// deadLink reports whether the outage is a link or a cable that takes everything.
func (o *Outage) deadLink() bool { return o.Site.Kind <= route.Cable && o.Grain == deduce.All }

// deadLinks returns those of some outages that are on, one for each site.
func deadLinks(outages []*Outage) (dead []*Outage) {
	for _, o := range outages {
		if !o.over && o.deadLink() && !slices.ContainsFunc(dead, func(d *Outage) bool { return d.Site == o.Site }) {
			dead = append(dead, o)
		}
	}
	return dead
}

// outruns reports whether dead links that are on lie on a lead's paths, but on too few to have taken all of its unheard trains.
func (l Lead) outruns(outages []*Outage) bool {
	if l.Unheard == 0 {
		return false
	}
	var share float64
	for _, o := range deadLinks(outages) {
		share += o.Takes(l.Route)
	}
	return share > 0 && math.Pow(share, float64(l.Unheard)) < unheardByChance
}

// noteCut keeps the pairs of the leads that outrun the dead links. It reports whether one is new, and no other outage accounts for it.
func (h *Hunter) noteCut(leads []Lead) (news bool) {
	h.cut = slices.DeleteFunc(h.cut, func(c cutPair) bool { return h.now.Sub(c.at) > checkFor })
	for _, l := range leads {
		if !l.outruns(h.outages) {
			continue
		}
		if i := slices.IndexFunc(h.cut, func(c cutPair) bool { return samePair(c.route, l.Route) }); i >= 0 {
			h.cut[i].at = h.now
		} else if len(h.cut) < mostChecked {
			h.cut = append(h.cut, cutPair{l.Route, h.now})
			news = news || !slices.ContainsFunc(h.known, func(o *Outage) bool { return !o.deadLink() && o.Takes(l.Route) >= route.Certain })
		}
	}
	return news
}

// seemCut returns a lead for each pair of hosts that has lost a volley's worth of the five-tuples drawn for it, and has had none delivered.
func (q *inquiry) seemCut() (leads []Lead) {
	lost, delivered := map[deduce.Group]int{}, map[deduce.Group]bool{}
	for _, r := range q.rows {
		if r.arrived() {
			delivered[deduce.Pair.Of(q.fabric, r.Route)] = true
		}
	}
	for _, r := range q.rows {
		if pair := deduce.Pair.Of(q.fabric, r.Route); r.Lost && !r.gone && !r.Reported && r.Surveyed == nil && !delivered[pair] {
			if lost[pair]++; lost[pair] == checkRows {
				leads = append(leads, Lead{Tuple: r.tuple, Route: r.Route.Untraced(), Unheard: checkRows})
			}
		}
	}
	return leads
}

// spared reports whether one of the pair's five-tuples has arrived.
func (k *check) spared() bool {
	return slices.ContainsFunc(k.own, (*row).arrived)
}

// picked reports whether the pair has lost every five-tuple, and chance cannot have given all that arrived to its rack-mates.
// Only mates count that lost some too: where switches hash addresses alone, a dead link does cut pairs off.
func (k *check) picked() bool {
	var lost, arrived float64
	for _, r := range k.mates {
		if r.lost > 0 {
			lost++
		} else if !r.gone && slices.ContainsFunc(k.mates, func(m *row) bool { return m.lost > 0 && samePair(m.Route, r.Route) }) {
			arrived++
		}
	}
	chance := 1.0
	for range count(k.own, func(r *row) bool { return r.lost > 0 }) {
		lost++
		chance *= lost / (lost + arrived)
	}
	return chance < pickedByChance && !k.spared()
}

// open reports whether more five-tuples could tell.
func (k *check) open() bool { return len(k.own) < mostCheckRows && !k.spared() && !k.picked() }

// markPicked tells the deduction of the pairs that are picked. Their rows count again, if a dead link had enough without them.
func (q *inquiry) markPicked() {
	for _, k := range q.checks {
		picked := k.picked()
		for _, r := range q.rows {
			if samePair(r.Route, k.route) && r.Picked != picked {
				r.Picked, r.spare, r.moot = picked, false, false
			}
		}
	}
}

// addChecks draws five-tuples for the open checks.
func (c *chooser) addChecks() {
	ends := c.fabric.Ends
	mate := func(end route.EndID) route.EndID {
		mates := c.fabric.Racks[ends[end].Rack].Ends
		i := slices.IndexFunc(mates, func(m route.EndID) bool {
			return ends[m].Host != ends[end].Host && c.fabric.Network(ends[m].Addr) == c.fabric.Network(ends[end].Addr) && c.room(m) > 0
		})
		if i < 0 {
			return end
		}
		return mates[i]
	}
	draw := func(rows *[]*row, src, dst route.EndID) {
		if r := c.drawRow(src, dst); r != nil {
			*rows = append(*rows, r)
			c.shoot(r, 0)
		}
	}
	for _, p := range c.cut {
		if !slices.ContainsFunc(c.checks, func(k *check) bool { return samePair(k.route, p.route) }) {
			c.checks = append(c.checks, &check{route: p.route})
		}
	}
	for _, k := range c.checks {
		src, dst := mate(k.route.Src), mate(k.route.Dst)
		if src == k.route.Src && dst == k.route.Dst || !k.open() {
			continue
		}
		for range checkRows {
			draw(&k.own, k.route.Src, k.route.Dst)
			draw(&k.mates, src, dst)
		}
	}
}

// picksPair reports whether the outage rests on a pair that a check has shown to be picked.
func (o *Outage) picksPair() bool {
	return count(o.rows, func(r *row) bool { return r.Picked }) >= leastDrawn
}

// addSendersSwitch makes a suspect of a filter in the switch by which a picked pair's five-tuples enter, unless a later switch has answered for one.
// The dead link accounts for the answers that are missing, which would otherwise point there.
func (o *Outage) addSendersSwitch() {
	i := slices.IndexFunc(o.rows, func(r *row) bool { return r.Picked })
	if !o.picksPair() || slices.ContainsFunc(o.rows, func(r *row) bool { return r.Picked && r.Reached > 1 }) {
		return
	}
	for _, d := range o.fabric.Racks[o.rows[i].Route.Way.From].Switches {
		site := route.Site{Kind: route.Switch, Device: d}
		if c := (deduce.Cause{Site: site, Grain: deduce.Pair, Answers: true}); site != o.Site && !slices.Contains(o.causes, c) {
			o.addRivals([]deduce.Cause{c})
		}
	}
}
