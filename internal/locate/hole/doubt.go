package hole

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/route"
)

// The deduction takes no account of how many five-tuples are lost, and supposes that each fault is total. Counts cannot name a place,
// but they can show that the explanation is not the whole truth. Such an outage is left to the search.

// doubts reports whether anything speaks against an outage that the inquiry has found.
func (q *inquiry) doubts(o *Outage) bool {
	if o.picksPair() { // a check has shown that the loss is total, and a dead link has a part of its rows
		return false
	}
	// Either way, an engineer is sent to the switch if the link that picks five-tuples is its own.
	choosyRival := func(c deduce.Cause) bool { return c.Grain == deduce.Tuple && !o.adjoins(c.Site) }
	return slices.ContainsFunc(o.causes[1:], choosyRival) || slices.ContainsFunc(q.found, o.sharesPairs) ||
		o.leaks(q.rows, q.found) || o.overflows(q.counted()) || o.hides(q.strays) || o.unshown(q.rows) || o.besideDeadLinks(q.found) ||
		q.kept == 0 && o.restsOnSurveys() && slices.ContainsFunc(q.found, o.couldYield)
}

// tooWide returns those of an outage's causes that should take everything, while only the hosts that reported it lose much.
// Nothing clears a link that routes have left. But if it were in use and dead, other hosts would lose as large a part of what may cross it,
// whatever its weight is.
func (q *inquiry) tooWide(o *Outage) (wide []deduce.Cause) {
	const mostCauses = 16
	// A reported row was chosen for its hosts, and a surveyed one for its path.
	drawn := slices.DeleteFunc(slices.Clone(q.rows), func(r *row) bool {
		return r.Reported || r.Surveyed != nil || r.left != nil || r.gone || r.first <= o.rows[0].first
	})
	for _, c := range o.causes[:min(len(o.causes), mostCauses)] {
		if c.Grain == deduce.All && !slices.Contains(q.unlikely, c) &&
			slices.ContainsFunc([]deduce.Grain{deduce.ToRack, deduce.ToEnd, deduce.Pair}, func(g deduce.Grain) bool { return o.keepsToLeads(c.Site, g, drawn) }) {
			wide = append(wide, c)
		}
	}
	return wide
}

// keepsToLeads reports whether the rows that may cross a site are lost far more often if they are like a reported one of the outage's.
func (o *Outage) keepsToLeads(s route.Site, g deduce.Grain, drawn []*row) bool {
	const fewer, enough = 4, 12
	led := map[deduce.Group]bool{}
	for _, r := range o.rows {
		if r.Reported {
			led[g.Of(o.fabric, r.Route)] = true
		}
	}
	var like, others struct{ due, lost float64 }
	for _, r := range drawn {
		side, lost := &others, r.lost > 0 && o.fabric.Crosses(s, r.Route) > 0
		if led[g.Of(o.fabric, r.Route)] {
			side, lost = &like, lost && (!r.Lost || r.moot || slices.Contains(o.rows, r))
		}
		if side.due += float64(o.fabric.Crosses(s, r.Route.Untraced())); lost {
			side.lost++
		}
	}
	return like.lost >= leastChoosy && like.due > 0 && others.due*like.lost/like.due > max(enough, fewer*others.lost)
}

// restsOnSurveys reports whether nothing but surveys leads an outage's rows to its site, and not to a sibling.
// Where no five-tuple gets through, none shows that routes have moved since those.
func (o *Outage) restsOnSurveys() bool {
	return !slices.ContainsFunc(o.rows, func(r *row) bool { return o.fabric.Crosses(o.Site, r.Route) >= route.Certain })
}

// couldYield reports whether another outage would take all of this one's rows if routes led them there.
func (o *Outage) couldYield(other *Outage) bool {
	return o != other && !slices.ContainsFunc(o.rows, func(r *row) bool { return other.Takes(r.Route) == 0 })
}

// besideDeadLinks reports whether a switch is said to pick hosts, while dead links may have taken nearly all of its rows for all that their traces show.
// Where half of a rack's five-tuples die, some pairs lose every one by chance, and some switches run out of answers.
func (o *Outage) besideDeadLinks(found []*Outage) bool {
	dead := slices.DeleteFunc(slices.Clone(found), func(other *Outage) bool { return !other.deadLink() })
	return picksHosts(o.Cause) && len(dead) > 0 && leastDrawn > count(o.rows, func(r *row) bool {
		return !slices.ContainsFunc(dead, func(link *Outage) bool { return o.fabric.Crosses(link.Site, r.Route) > 0 })
	})
}

// leaks reports whether an outage may only take some five-tuples of its groups: far fewer have stayed lost than it should have taken,
// or half as many have got through again. One that picks pairs of hosts must also be missing from the traces of those pairs' delivered rows.
func (o *Outage) leaks(rows []*row, found []*Outage) bool {
	const fewer, missedBy = 4, 3.5 // times; and the odds against chance
	var due, lost, revived, missed float64
	known := map[deduce.Group]bool{} // by a first lost row, which is no evidence
	for _, r := range rows {
		group, p := o.Grain.Of(o.fabric, r.Route), float64(o.fabric.Crosses(o.Site, r.Route.Untraced()))
		if r.first < o.rows[0].first || !o.groups[group] || p == 0 ||
			slices.ContainsFunc(found, func(other *Outage) bool {
				return other != o && other.Grain != deduce.Tuple && other.Takes(r.Route.Untraced()) >= route.Certain
			}) {
			continue
		}
		if p >= route.Certain {
			missed = missedBy
		} else if r.lost == 0 && !r.gone && min(o.fabric.Crosses(o.Site, r.Route), o.fabric.Crosses(o.Site, r.expected())) == 0 {
			missed -= math.Log1p(-p)
		}
		if !r.Reported && r.Surveyed == nil {
			if due += p; r.lost > 0 && known[group] {
				lost++
			}
		}
		if known[group] = known[group] || r.lost > 0; r.revived && o.fabric.Crosses(o.Site, r.Route) > 0 {
			revived++
		}
	}
	return fewer*(lost+1) < due || 2*revived > float64(len(o.rows)) || o.Grain == deduce.Pair && missed < missedBy
}

// overflows reports whether an outage has far more rows than its site or any rival could have carried, even with a sibling withdrawn.
func (o *Outage) overflows(rows []*row) bool {
	const times, byChance, mostRivals = 2.5, 8, 64
	drawn := func(r *row) bool { return !r.Reported && r.Surveyed == nil }
	lost := float64(count(o.rows, drawn))
	return !slices.ContainsFunc(append([]route.Site{o.Site}, o.Rivals[:min(len(o.Rivals), mostRivals)]...), func(s route.Site) bool {
		due := 0.0
		for _, r := range rows {
			if drawn(r) && o.groups[o.Grain.Of(o.fabric, r.Route)] {
				due += float64(o.fabric.Crosses(s, r.Route.Untraced()))
			}
		}
		return lost <= times*due+byChance
	})
}

// hides reports whether several strays would be taken for the outage's if they were not traced, as a dead sibling's are.
func (o *Outage) hides(strays []*row) bool {
	const several = 3
	link := &o.fabric.Links[o.Site.Link]
	beside := func(x route.Crossing) bool {
		l := &o.fabric.Links[x.Link]
		return l.From == link.From || l.From == link.To || l.To == link.From || l.To == link.To
	}
	// A row without a trace may have gone anywhere, so it counts only if half of its paths pass an end of the link.
	near := func(r route.Route) bool {
		from, to := route.Site{Kind: route.Switch, Device: link.From}, route.Site{Kind: route.Switch, Device: link.To}
		return slices.ContainsFunc(r.Way.Links, beside) &&
			(r.Traced() || max(o.fabric.Crosses(from, r), o.fabric.Crosses(to, r)) >= 0.5*route.Certain)
	}
	return count(strays, func(r *row) bool {
		p := o.Takes(r.Route.Untraced())
		return p > 0 && p < route.Certain && (o.Site.Kind > route.Cable || near(r.Route))
	}) >= several
}

// wouldSwallow reports whether a dead sibling has ended before it could be placed. Few lost trains are traced, so this outage would get that one's too.
func (o *Outage) wouldSwallow(other *Outage) bool {
	return other.over && !other.placeable() && other.Grain == deduce.All && other.drawn() >= leastDrawn && slices.Contains(o.fabric.Siblings(o.Site), other.Site)
}

// unshown reports whether a dead site is blamed only because nothing gets across it, which is as true of one that routes have left.
// It takes lost rows that were traced up to it, or most of those that surveys saw crossing it. A list is doubted only if surveys speak against all of it.
func (o *Outage) unshown(rows []*row) bool {
	const most, enough, mostRivals = 0.6, 4, 16
	if o.twinned() && o.Site.Kind <= route.Cable {
		due, lost := o.surveyed(o.Site, rows)
		return !o.tracedTo(o.Site) && lost < max(most*due, leastDrawn-1)
	}
	return len(o.causes) <= mostRivals && !slices.ContainsFunc(o.causes, func(c deduce.Cause) bool {
		due, lost := o.surveyed(c.Site, rows)
		return c.Grain != deduce.All || o.tracedTo(c.Site) || due < enough || lost >= most*due
	})
}

// tracedTo reports whether some of an outage's rows are known to lead to a site.
func (o *Outage) tracedTo(s route.Site) bool {
	return count(o.rows, func(r *row) bool {
		return o.fabric.Crosses(s, r.Route) >= 0.5*route.Certain && (r.Route.Traced() || s.Kind > route.Cable || o.fabric.HostLink(s.Link))
	}) >= leastDrawn
}

// surveyed returns how many rows surveys saw crossing a site, of those since the outage was met, and how many of those are lost.
func (o *Outage) surveyed(s route.Site, rows []*row) (due, lost float64) {
	for _, r := range rows {
		surveyed := r.Route
		if surveyed.Way = cmp.Or(r.Surveyed, r.left); surveyed.Way == nil || r.gone || r.first < o.rows[0].first {
			continue
		}
		p := float64(o.fabric.Crosses(s, surveyed))
		if due += p; r.lost > 0 && p > 0 {
			lost++
		}
	}
	return due, lost
}

// sharesPairs reports whether an outage that picks pairs of hosts needs another, which is as choosy, for the rest of their lost five-tuples.
// One fault that picks five-tuples looks like that.
func (o *Outage) sharesPairs(other *Outage) bool {
	return o != other && o.Grain == deduce.Pair && other.Grain >= deduce.Pair && slices.ContainsFunc(other.rows, func(r *row) bool {
		_, tried := o.groups[o.Grain.Of(o.fabric, r.Route)]
		p := o.fabric.Crosses(o.Site, r.Route.Untraced())
		return tried && p > 0 && p < route.Certain
	})
}

// adjoins reports whether a site is a link of the outage's switch.
func (o *Outage) adjoins(s route.Site) bool {
	link := &o.fabric.Links[s.Link]
	return o.Site.Kind == route.Switch && s.Kind == route.Link && (link.From == o.Site.Device || link.To == o.Site.Device)
}

// oneWay returns an outage's rivals, less its cable if one direction loses far fewer drawn rows than the other. If it is that cable, it becomes the link.
// Routes leave both directions of a cable alike, so that count needs no weights.
func (o *Outage) oneWay(rivals []deduce.Cause, rows []*row) []deduce.Cause {
	const fewer, enough = 4, 6
	if o.Site.Kind > route.Cable || o.Grain != deduce.All {
		return rivals
	}
	cable := o.fabric.CableSite(o.Site.Link)
	links := o.fabric.Members(cable)
	var due, lost [2]float64
	for _, r := range rows {
		for i, l := range links {
			if p := o.fabric.Crosses(route.LinkSite(l), r.Route.Untraced()); p > 0 && !r.Reported && r.Surveyed == nil && !r.gone && r.first > o.rows[0].first {
				if due[i] += float64(p); r.lost > 0 && o.fabric.Crosses(route.LinkSite(l), r.Route) > 0 {
					lost[i]++
				}
			}
		}
	}
	for dead, link := range links {
		expected := due[1-dead] * min(lost[dead]/max(due[dead], 1), 1)
		if expected >= enough && fewer*lost[1-dead] < expected && (o.Site == cable || o.Site.Link == link) {
			own := slices.DeleteFunc(slices.Clone(o.rows), func(r *row) bool { return o.fabric.Crosses(route.LinkSite(link), r.Route) == 0 })
			if len(own) == 0 {
				break
			}
			if o.Site == cable { // the rivals that the link would have had are not known, but for its twins
				for _, twin := range o.fabric.Twins(link) {
					rivals = append(rivals, deduce.Cause{Site: route.LinkSite(twin)})
				}
			}
			o.Site, o.causes[0].Site, o.rows = route.LinkSite(link), route.LinkSite(link), own
			return slices.DeleteFunc(rivals, func(c deduce.Cause) bool { return c.Site == cable || c.Site == o.Site })
		}
	}
	return rivals
}
