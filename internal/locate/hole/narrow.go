package hole

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// In a storm, routine surveys get most of the answers that switches have to give, and are reported a second or so later.
// So an outage's list goes on narrowing after its inquiry.

// Narrow drops the causes that surveys have got past while the outage was on, and reports whether there were any.
// began is when its hits begin. Those may be another fault's, so surveys from before the inquiry count only if they spare the likeliest cause.
func (o *Outage) Narrow(surveys *survey.Book, began api.Instant) bool {
	if len(o.Rivals) == 0 {
		return false
	}
	during := interval.Of(min(began.Add(2*interval.Grain), o.On.From), o.Last)
	if o.picksPair() || o.passed(surveys, o.Cause, during) { // a picked pair's earlier hits may be the dead link's
		during.From = o.On.From.Add(2 * interval.Grain)
	}
	left := slices.DeleteFunc(slices.Clone(o.causes), func(c deduce.Cause) bool { return o.passed(surveys, c, during) })
	if len(left) == len(o.causes) || len(left) == 0 || left[0].Grain == deduce.Tuple {
		return false
	}
	if left[0].Grain != o.Grain {
		clear(o.groups)
		for _, r := range o.rows {
			o.groups[left[0].Grain.Of(o.fabric, r.Route)] = true
		}
	}
	o.Filtered = o.Filtered && left[0].Site == o.Site
	o.Cause, o.causes, o.Rivals = left[0], left[:1], nil
	o.addRivals(left[1:])
	return true
}

// passed reports whether a survey that a cause would have taken got an answer from beyond it.
func (o *Outage) passed(surveys *survey.Book, c deduce.Cause, during interval.Interval) bool {
	f := o.fabric
	links := f.Members(c.Site)
	if c.Answers {
		links = f.Devices[c.Site.Device].Out
	}
	return c.Grain != deduce.Tuple && slices.ContainsFunc(links, func(l topology.LinkID) bool {
		return slices.ContainsFunc(surveys.During(l, during), func(p *survey.Path) bool {
			if p.Trace.Pieced || f.Crosses(route.LinkSite(l), p.Route) < route.Certain || !o.hasGroup(c.Grain, p.Route) {
				return false
			}
			t, _ := f.Trace(p.Tuple, &p.Trace)
			return f.Devices[f.Links[l].From].Host && t.Reached > 0 ||
				slices.ContainsFunc(t.Way.Links, func(x route.Crossing) bool { return x.Link == l && int(x.Into) < t.Reached })
		})
	})
}
