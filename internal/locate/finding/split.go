package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// split returns a verdict for each of several links that one verdict shows to be at fault, or nil.
func (t *Tracker) split(v infer.Verdict, hits []*pool.Hit, now api.Instant) (parts []infer.Verdict) {
	// A link does not stand if it would have lost far more than it carried, but its group may.
	if !v.Stands && v.Rate[infer.Whole] > 1 && v.Score >= infer.Defaults().Threshold {
		v.Stands, v.Proven = true, true
	}
	if !v.Stands || v.Misfit {
		return nil
	}
	links := t.allOf(&v, hits)
	if links == nil {
		links = t.deadSiblings(&v, now)
	}
	if len(links) == 0 {
		return nil
	}
	n, total := float64(len(links)), v.Total()
	v.Rivals, v.Hits, v.Exposure = nil, v.Hits/n, v.Exposure*max(total, 1)/n
	for c := range v.Rate {
		v.Rate[c] /= max(total, 1)
	}
	for _, l := range links {
		v.Site = route.LinkSite(l)
		parts = append(parts, v)
	}
	return parts
}

// allOf returns the links of a verdict's site if each is at fault: those of a switch's side if so many trains were harmed
// that none can be spared or if traces show each, and those of a cable that is up, and loses only some trains.
func (t *Tracker) allOf(v *infer.Verdict, hits []*pool.Hit) []topology.LinkID {
	const up, enough = 0.25, 20
	f := t.Fabric
	links := t.inUse(v.Site)
	outside := func(s route.Site) bool { return s.Kind != route.Link || !f.Has(v.Site, s.Link) }
	each := v.Site.Kind == route.Cable && v.Total() < up && v.Hits >= enough && v.Hull().Length() > time.Second && len(v.Rivals) == 0 ||
		v.Site.Kind > route.Everywhere && v.Total() >= 1-0.5/max(float64(len(links)), 1) && t.Meter.Crossed(v.Site, v.Hull().Widen(-settling)) == 0 ||
		v.Site.Kind > route.Everywhere && t.tracedOverEach(v, links, hits)
	if !each || len(links) == 0 || t.inSeries(v.Site, v.Hull()) != nil || slices.ContainsFunc(v.Rivals, outside) {
		return nil
	}
	if v.Site.Kind == route.Cable || !v.Hole() {
		return links
	}
	return t.withoutIdle(links, v.Hull())
}

// tracedOverEach reports whether there are so few links that each can have a finding, and each has its part of the verdict's traced hits.
func (t *Tracker) tracedOverEach(v *infer.Verdict, links []topology.LinkID, hits []*pool.Hit) bool {
	const few, enough = 2, 12
	if len(links) > few || t.Untraced || !staysInUse(v) {
		return false
	}
	counts, all := make([]int, len(links)), 0
	eachDuring(hits, v.On, 0, func(k int) {
		for i, l := range links {
			if h := hits[k]; !h.Retest && v.Rate[h.Class()] > 0 && t.Fabric.Crosses(route.LinkSite(l), h.Taken()) >= route.Certain {
				counts[i], all = counts[i]+1, all+1
			}
		}
	})
	return len(links) > 0 && slices.Min(counts) >= max(enough, all/(2*len(links)))
}

// deadSiblings returns the members of an ECMP group that traces have stopped crossing, if the verdict's
// whole trains are more than one of them carries, and about what they all do. Lost trains seldom show which they took.
func (t *Tracker) deadSiblings(v *infer.Verdict, now api.Instant) []topology.LinkID {
	const most = 0.7
	sides := []route.Site{v.Site}
	if v.Site.Kind == route.Link {
		sides = t.Fabric.Around(v.Site.Link)
	}
	during := v.Hull()
	for _, side := range sides {
		if side.Kind != route.Upwards && side.Kind != route.FromAbove || side.Scope.By != route.All {
			continue // its links do not share their traffic
		}
		dead := slices.DeleteFunc(t.inUse(side), func(l topology.LinkID) bool { return t.crossed(during.Widen(-settling), l) > 0 })
		dead = t.withoutIdle(dead, during)
		known := t.namedDead(dead, during)
		same := v.Site == side && len(known) == len(dead) || v.Site != side && slices.Contains(known, v.Site.Link)
		if same && len(known) > 1 && 2*v.Rate[infer.Whole] > v.Total() {
			return known // it is more of a fault that has been split already
		}
		carried := 0.0
		for _, l := range dead {
			carried += t.Meter.PresumedTrains(route.LinkSite(l), during)
		}
		outside := func(s route.Site) bool { return s != side && (s.Kind != route.Link || !t.Fabric.Has(side, s.Link)) }
		if len(dead) > 1 && (v.Site == side || slices.Contains(dead, v.Site.Link)) && !slices.ContainsFunc(v.Rivals, outside) &&
			v.Rate[infer.Whole]*t.Meter.PresumedTrains(v.Site, during) > most*carried && t.stopped(dead, during, now) && t.inSeries(side, during) == nil {
			return dead
		}
	}
	return nil
}

// withoutOwnCables returns a dead switch's rivals, less those of its cables that could not have taken its trains alone.
// Several of them at one moment are the switch's doing.
func (t *Tracker) withoutOwnCables(v *infer.Verdict) []route.Site {
	const dead, alone = 0.75, 0.8
	if v.Site != (route.Site{Kind: route.Switch, Device: v.Site.Device}) || v.Rate[infer.Whole] < dead {
		return v.Rivals
	}
	all := t.Meter.PresumedTrains(v.Site, v.Hull())
	return slices.DeleteFunc(slices.Clone(v.Rivals), func(s route.Site) bool {
		link := &t.Fabric.Links[s.Link]
		return s.Kind == route.Cable && (link.From == v.Site.Device || link.To == v.Site.Device) && t.Meter.PresumedTrains(s, v.Hull()) < alone*min(v.Rate[infer.Whole], 1)*all
	})
}

// withoutOwnGroup returns a link's rivals, less a side of its switch of which each link has a verdict. It is at fault either way.
func (t *Tracker) withoutOwnGroup(v *infer.Verdict, all []infer.Verdict) []route.Site {
	if v.Site.Kind != route.Link || t.Untraced {
		return v.Rivals
	}
	spared := func(l topology.LinkID) bool {
		return !slices.ContainsFunc(all, func(w infer.Verdict) bool {
			return w.Site == route.LinkSite(l) && w.Stands && !w.Continues && staysInUse(&w) && w.Hull().Meets(v.Hull())
		})
	}
	return slices.DeleteFunc(slices.Clone(v.Rivals), func(s route.Site) bool {
		return s.Kind > route.Everywhere && t.Fabric.Has(s, v.Site.Link) && !slices.ContainsFunc(t.inUse(s), spared)
	})
}

// staysInUse reports whether a fault is faint. Routes move off a link that loses more, and its traces then show its siblings.
func staysInUse(v *infer.Verdict) bool {
	const faint = 0.25
	return v.Rate[infer.Few] >= v.Total()/2 && v.Total() <= faint
}

// namedDead returns those of the links that findings name as black holes around v.
func (t *Tracker) namedDead(links []topology.LinkID, v interval.Interval) []topology.LinkID {
	return slices.DeleteFunc(slices.Clone(links), func(l topology.LinkID) bool {
		return t.latest(api.Loss, func(f *finding) bool {
			return f.form == oneLink && f.has(l) && f.total.hole() && f.total.during.Widen(time.Second).Meets(v)
		}) == nil
	})
}

// inSeries returns the lower side of a switch whose upper side is blamed, unless traces show that it worked during v.
// If it is dead, nothing crosses the upper side either. A rack's switch has many links below it, and traces do not count them.
func (t *Tracker) inSeries(upper route.Site, v interval.Interval) []route.Site {
	kind, ok := map[route.Kind]route.Kind{route.Upwards: route.FromBelow, route.FromAbove: route.Downwards}[upper.Kind]
	lower := route.Site{Kind: kind, Device: upper.Device}
	if !ok || slices.ContainsFunc(t.Fabric.Members(lower), t.Fabric.HostLink) || t.Meter.Crossed(lower, v.Widen(-settling)) > 0 {
		return nil
	}
	return []route.Site{lower}
}

// stopped reports whether traces crossed each of the links just before v, so often that their absence since is no chance.
func (t *Tracker) stopped(links []topology.LinkID, v interval.Interval, now api.Instant) bool {
	const several = 5
	silence := v.Widen(-settling)
	for silence.Until.Add(reportLag) < now && t.crossed(interval.Of(silence.Until, silence.Until.Add(time.Second)), links...) == 0 {
		silence.Until = silence.Until.Add(time.Second) // the fault has outlasted the hits that have come in
	}
	earlier := 4 * time.Second
	if t.crossed(interval.Of(v.From.Add(-earlier), v.From), links...) < several*len(links) { // too few to tell, between two rounds of surveys
		earlier *= 3
	}
	before := interval.Of(v.From.Add(-earlier), v.From.Add(settling))
	return time.Duration(t.crossed(before, links...))*silence.Length() >= several*earlier*time.Duration(len(links)) &&
		!slices.ContainsFunc(links, func(l topology.LinkID) bool { return t.crossed(before, l) == 0 })
}

func (t *Tracker) crossed(v interval.Interval, links ...topology.LinkID) (traces int) {
	for _, l := range links {
		traces += t.Meter.Crossed(route.LinkSite(l), v)
	}
	return traces
}

func (t *Tracker) inUse(s route.Site) []topology.LinkID {
	return slices.DeleteFunc(t.Fabric.Members(s), func(l topology.LinkID) bool { return t.Fabric.Weight(l) == 0 })
}
