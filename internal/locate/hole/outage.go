package hole

import (
	"maps"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// A place needs leastDrawn lost five-tuples that were drawn at random. Reported ones may be the few that a fault picks.
	leastDrawn = 3
	// One that picks its victims can be made to fit more, and needs leastChoosy.
	leastChoosy = 8
)

// An Outage is a total loss that an inquiry has met.
type Outage struct {
	deduce.Cause
	// Rivals are the other sites that the measurements leave possible.
	Rivals []route.Site
	// Filtered says that its site is a link, which the answers of the switch before it have crossed. That switch is then a rival.
	Filtered bool
	// On is from the first volley that it is known to have harmed, to the last one or the first that it spared.
	On interval.Interval
	// Last is when a volley last met it.
	Last api.Instant
	// Confirmed says that its probes were lost, and not only late.
	Confirmed bool
	// Reproduced says that a later inquiry, on other five-tuples, has found no place but this one.
	Reproduced bool
	// Lost is how many five-tuples it took, of the Tried.
	Lost, Tried int

	fabric  *route.Fabric
	causes  []deduce.Cause                          // its own, and then its rivals
	groups  map[deduce.Group]bool                   // that it is known to take, or to spare
	rows    []*row                                  // that only it accounts for, in the order in which they joined
	likes   [deduce.Tuple + 1]map[deduce.Group]bool // the groups of those at each grain, once needed
	dead    []*Outage                               // the dead links beside which it picks a pair. They have findings of their own, and are no rivals
	doubted bool                                    // see doubt.go
	steady  bool                                    // the deduction before the last had its site too
	watching
}

// Takes returns the chance that the outage takes a train on a route, wherever among its rivals it is.
func (o *Outage) Takes(r route.Route) (p float64) {
	const untried, mostRivals = 0.5, 32
	switch takes, known := o.groups[o.Grain.Of(o.fabric, r)]; {
	case takes || o.Grain == deduce.All || o.Grain == deduce.Tuple:
		p = float64(o.fabric.Crosses(o.Site, r))
	case !known && (o.Grain == deduce.Pair || o.Grain == deduce.ToEnd && o.takesSeveral(r.Way.To)):
		p = untried * float64(o.fabric.Crosses(o.Site, r))
	}
	for _, c := range o.causes[1:min(len(o.causes), mostRivals)] {
		if q := float64(o.fabric.Crosses(c.Site, r)); q > p && c.Grain != deduce.Tuple && o.hasGroup(c.Grain, r) {
			p = q
		}
	}
	return p
}

// clouds reports whether a route may meet the outage, and that is a placed black hole for its destination.
// Its loss would be no news, and might be taken for another outage's.
func (o *Outage) clouds(r route.Route) bool {
	return !o.over && (o.Grain == deduce.ToRack || o.Grain == deduce.ToEnd) && o.groups[o.Grain.Of(o.fabric, r)] && o.fabric.Crosses(o.Site, r) > 0 && o.decided()
}

// hasGroup reports whether one of its rows is like a route at some grain.
func (o *Outage) hasGroup(g deduce.Grain, r route.Route) bool {
	if o.likes[g] == nil {
		o.likes[g] = map[deduce.Group]bool{}
		for _, own := range o.rows {
			o.likes[g][g.Of(o.fabric, own.Route)] = true
		}
	}
	return o.likes[g][g.Of(o.fabric, r)]
}

// Led reports whether a route's hosts had reported a loss on a five-tuple that the outage takes, as it does all of theirs.
func (o *Outage) Led(r route.Route) bool {
	return o.Takes(r.Untraced()) >= route.Certain && slices.ContainsFunc(o.rows, func(led *row) bool { return led.Reported && led.Route.Src == r.Src && led.Route.Dst == r.Dst })
}

// takesSeveral reports whether an outage that picks hosts has picked more than one of a rack's.
func (o *Outage) takesSeveral(rack int32) bool {
	return count(o.fabric.Racks[rack].Ends, func(end route.EndID) bool { return o.groups[deduce.ToEnd.Of(o.fabric, route.Route{Dst: end})] }) > 1
}

// addRivals needs the outage's rows. A switch that answered for those, and may have filtered them afterwards, is suspect by the ports that they left by.
func (o *Outage) addRivals(rivals []deduce.Cause) {
	o.causes = append(o.causes, rivals...)
	for _, rival := range rivals {
		sites := []route.Site{rival.Site}
		if rival.Answers {
			sites = nil
			for _, l := range o.fabric.Devices[rival.Site.Device].Out {
				if slices.ContainsFunc(o.rows, func(r *row) bool { return o.fabric.Crosses(route.LinkSite(l), r.Route) > 0 }) {
					sites = append(sites, route.LinkSite(l))
				}
			}
		}
		for _, s := range sites {
			if s != o.Site && !slices.Contains(o.Rivals, s) && !slices.ContainsFunc(o.dead, func(d *Outage) bool { return d.Site == s }) {
				o.Rivals = append(o.Rivals, s)
			}
		}
	}
}

// Sites returns the outage's site, or for a switch that picks its victims one for each rack or host that they were meant for.
func (o *Outage) Sites() (sites []route.Site) {
	by, picks := map[deduce.Grain]route.By{deduce.ToRack: route.ToRack, deduce.ToEnd: route.ToEnd, deduce.Pair: route.ToEnd}[o.Grain]
	if !picks || o.Site.Kind != route.Switch {
		return []route.Site{o.Site}
	}
	for _, r := range o.rows {
		if s := (route.Site{Kind: route.Switch, Device: o.Site.Device, Scope: r.Route.Scope(by)}); !slices.Contains(sites, s) {
			sites = append(sites, s)
		}
	}
	return sites
}

func (o *Outage) drawn() int { return count(o.rows, func(r *row) bool { return !r.Reported }) }

// total reports whether it is known to take every five-tuple of its groups.
// Traces get through a fault that picks five-tuples by their length, so such a one may be anywhere.
func (o *Outage) total() bool {
	return o.steady && !o.doubted && o.Grain != deduce.Tuple && o.drawn() >= leastDrawn && (o.Grain == deduce.All || o.drawn() >= leastChoosy)
}

// decided reports whether more volleys could not narrow its place.
func (o *Outage) decided() bool { return o.total() && o.twinned() }

// twinned reports whether it has no rivals but twins.
func (o *Outage) twinned() bool {
	return !slices.ContainsFunc(o.Rivals, func(s route.Site) bool {
		return s.Kind != o.Site.Kind || s.Kind > route.Cable || !slices.ContainsFunc(o.fabric.Members(s), func(l topology.LinkID) bool {
			return slices.Contains(o.fabric.Twins(o.Site.Link), l)
		})
	})
}

// placeable reports whether it is a dead link, cable or switch, or a switch's black hole, and enough is known to say so.
func (o *Outage) placeable() bool {
	return o.total() && (o.Site.Kind == route.Switch || o.Site.Kind <= route.Cable && o.Grain <= deduce.Family || len(o.Rivals) > 0)
}

// absorb takes in what a later inquiry found at the same site.
func (o *Outage) absorb(later *Outage) {
	if !later.decided() {
		return
	}
	if later.Grain == o.Grain {
		maps.Copy(o.groups, later.groups)
	} else {
		o.Cause, o.causes, o.groups = later.Cause, later.causes, later.groups
	}
	o.rows, o.likes, o.On, o.Last = later.rows, later.likes, o.On.Join(later.On), max(o.Last, later.Last)
}
