package hole

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// A place needs leastDrawn lost five-tuples that were drawn at random. Reported ones may be the few that a fault picks.
	leastDrawn = 3
	// lostAfter is how long a probe may be late.
	lostAfter = 2100 * time.Millisecond
	// Receivers keep their counts for longer than recountFor.
	recountFor = 10 * time.Second
	// An outage is watched on so many of its five-tuples, less often as it ages.
	watched                = 8
	leastWatch, mostWatch  = 200 * time.Millisecond, 2 * time.Second
	unwatchedFor, watchAge = 5 * time.Second, 16
)

// An Outage is a total loss that an inquiry has met.
type Outage struct {
	deduce.Cause
	// Rivals are the other sites that the measurements leave possible.
	Rivals []route.Site
	// On is from the first volley that it is known to have harmed, to the last one or the first that it spared.
	On interval.Interval
	// Last is when a volley last met it.
	Last api.Instant
	// Confirmed says that its probes were lost, and not only late.
	Confirmed bool
	// Lost is how many five-tuples it took, of the Tried.
	Lost, Tried int

	fabric      *route.Fabric
	groups      map[deduce.Group]bool // that it is known to take, or to spare
	rows        []*row
	over        bool
	steady      bool         // the deduction before the last had its site too
	unconfirmed *loop.Volley // that lost the early rows
	early       []*row
	recount     *loop.Volley
	volley      *loop.Volley
}

// Takes returns the chance that the outage takes a train on a route.
func (o *Outage) Takes(r route.Route) float64 {
	const untried = 0.5
	takes, known := o.groups[o.Grain.Of(o.fabric, r)]
	p := float64(o.fabric.Crosses(o.Site, r))
	if p == 0 && r.Traced() && slices.ContainsFunc(o.Rivals, func(s route.Site) bool { return o.fabric.Crosses(s, r) > 0 }) {
		p = float64(o.fabric.Crosses(o.Site, r.Untraced()))
	}
	switch {
	case takes || o.Grain == deduce.All || o.Grain == deduce.Tuple:
		return p
	case !known && (o.Grain == deduce.Pair || o.Grain == deduce.ToEnd && o.takesSeveral(r.Way.To)):
		return untried * p
	}
	return 0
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
			if s != o.Site && !slices.Contains(o.Rivals, s) {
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

// decided reports whether more volleys could not narrow its place.
func (o *Outage) decided() bool {
	return o.steady && o.drawn() >= leastDrawn && o.Grain != deduce.Tuple && !slices.ContainsFunc(o.Rivals, func(s route.Site) bool {
		return s.Kind != o.Site.Kind || s.Kind > route.Cable || !slices.ContainsFunc(o.fabric.Members(s), func(l topology.LinkID) bool {
			return slices.Contains(o.fabric.Twins(o.Site.Link), l)
		})
	})
}

// placeable reports whether it is a dead link, cable or switch, or a switch's black hole, and enough is known to say so.
// Traces get through a fault that picks five-tuples by their length, so such a one may be anywhere.
func (o *Outage) placeable() bool {
	return o.steady && o.drawn() >= leastDrawn && o.Grain != deduce.Tuple && (o.Site.Kind == route.Switch || o.Site.Kind <= route.Cable && o.Grain <= deduce.Family || len(o.Rivals) > 0)
}

// absorb takes in what a later inquiry found at the same site.
func (o *Outage) absorb(later *Outage) {
	if !later.decided() {
		return
	}
	if later.Grain == o.Grain {
		maps.Copy(o.groups, later.groups)
	} else {
		o.Cause, o.groups = later.Cause, later.groups
	}
	o.rows, o.On, o.Last = later.rows, o.On.Join(later.On), max(o.Last, later.Last)
}

// watch confirms an outage, and finds out when it ends. It reports whether the outage is still of use.
func (h *Hunter) watch(o *Outage) bool {
	if !o.Confirmed && o.recount == nil && h.now.Sub(o.unconfirmed.Began()) >= lostAfter {
		o.recount = h.loop.Recount(shots(pool.Spread(o.early, 2*watched)), o.unconfirmed, h.now)
	}
	if arrived, lost, over := h.tally(&o.recount); over {
		slog.Debug("Hole recount", "site", o.fabric.Label(o.Site), "arrived", arrived, "lost", lost)
		if o.Confirmed = lost > 0; arrived > 0 || !o.Confirmed && h.now.Sub(o.unconfirmed.Began()) > recountFor {
			return false
		}
	}
	var began api.Instant
	if o.volley != nil {
		began = o.volley.Began()
	}
	if arrived, lost, over := h.tally(&o.volley); over && arrived+lost > 0 {
		if o.On.Until, o.over = h.now, arrived >= lost; !o.over {
			o.Last = began
		}
	}
	unseen := h.now.Sub(o.On.Until)
	if o.over = o.over || unseen > unwatchedFor; !o.over && o.volley == nil && unseen >= min(max(o.On.Length()/watchAge, leastWatch), mostWatch) {
		o.volley = h.loop.Fire(shots(pool.Spread(o.rows, watched)), h.now)
	}
	return !o.over || unseen < pool.Horizon
}

// tally counts the outcomes of a volley and drops it, if there is one that is over.
func (h *Hunter) tally(v **loop.Volley) (arrived, lost int, over bool) {
	if *v == nil {
		return 0, 0, false
	}
	outcomes, over := h.loop.Outcomes(*v, h.now)
	if over {
		*v = nil
	}
	return count(outcomes, func(o loop.Outcome) bool { return o.Arrived }), count(outcomes, func(o loop.Outcome) bool { return o.Lost }), over
}

func shots(rows []*row) (shots []loop.Shot) {
	for _, r := range rows {
		shots = append(shots, loop.Shot{Tuple: r.tuple, Route: r.Route})
	}
	return shots
}
