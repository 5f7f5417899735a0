package score

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// inseparable reports whether no five-tuple between live hosts could tell a from b, on the routes of any moment of the fault.
func (j *judge) inseparable(f *fault, a, b api.Link) bool {
	if a == b || slices.Contains(j.twins[a], b) {
		return true
	}
	carried := false
	for _, twins := range j.twinsDuring(f) {
		if twins[a] == nil && twins[b] == nil {
			continue
		}
		if carried = true; !slices.Contains(twins[a], b) {
			return false
		}
	}
	return carried
}

// twinsDuring returns the twins for each set of routes and live hosts that a fault saw.
func (j *judge) twinsDuring(f *fault) []map[api.Link][]api.Link {
	if f.twins != nil {
		return f.twins
	}
	type absence struct {
		*Event
		during Span
	}
	var absences []absence
	moments := []time.Time{f.active.Start}
	for i := range j.Events {
		a := absence{&j.Events[i], j.Events[i].blindness(0)}
		if a.Fault().MovesRoutes() {
			a.during = Span{a.Converged(), a.End}
		} else if !a.Blinds() {
			continue
		}
		if a.Event != f.Event && a.during.overlaps(f.active) {
			absences, moments = append(absences, a), append(moments, a.during.Start, a.during.End)
		}
	}
	for _, t := range moments {
		if t.Before(f.active.Start) || t.After(f.active.Start) && !t.Before(f.active.End) {
			continue
		}
		var withdrawn []api.Link
		var absent []string
		for _, a := range absences {
			if !t.Before(a.during.Start) && t.Before(a.during.End) {
				withdrawn, absent = append(withdrawn, a.Links...), append(absent, a.Hosts...)
			}
		}
		f.twins = append(f.twins, j.Scenario.TwinsWithout(withdrawn, absent))
	}
	return f.twins
}

// exact reports whether no five-tuple could tell any of the links from the fault's link, cable or switch.
func (j *judge) exact(f *fault, links []api.Link) bool {
	own := []api.Link{f.link}
	if f.wholeSwitch() {
		own = bothWays(f.Links)
	} else if f.Do == "link_down" {
		own = bothWays(own)
	}
	return !slices.ContainsFunc(links, func(l api.Link) bool {
		return !slices.Contains(own, l) && !slices.ContainsFunc(own, func(o api.Link) bool { return j.inseparable(f, o, l) })
	})
}
