package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// Links have one weight for all times. Once routes have left a dead cable or switch, it seems never to have carried anything,
// and a weighing of its time would give its trains to the siblings. So what was published of it stands.

// concludedAfter the end of a total loss, its reports and retraces are in. Its finding has had concludedAge to narrow by then.
const concludedAfter, concludedAge = 6 * time.Second, 2500 * time.Millisecond

// leftFor is how long a train that was lost whole may wait for a verdict, where routes have changed.
const leftFor = 8 * time.Second

// Unconcluded returns the hits less the whole trains of total losses that have been routed around and published.
// Those of them that no finding has go to that of their loss. It also leaves out those that earlier weighings made nothing of,
// once routes have changed on their way. began is when the first weighing was.
func (t *Tracker) Unconcluded(hits []*pool.Hit, began, now api.Instant) []*pool.Hit {
	for _, f := range t.all {
		if !t.concluded(f, now) {
			continue
		}
		during := f.total.during.Widen(settling)
		hits = slices.DeleteFunc(hits, func(h *pool.Hit) bool {
			if h.Owner != 0 || !h.Whole() || !h.Mapped() || !during.Holds(h.At) || !during.Holds(h.During().Until) {
				return h.Owner == f.number && h.Whole()
			}
			if t.crosses(&f.place, h.Taken()) > 0 {
				t.give(h, f)
				return true
			}
			// Its trace may be from after routes had moved, and it has had its weighings.
			return t.crosses(&f.place, h.Route.Untraced()) > 0 && now.Sub(max(h.Arrived, began)) > concludedAge
		})
	}
	changed := map[*route.Way]bool{}
	return slices.DeleteFunc(hits, func(h *pool.Hit) bool {
		if h.Owner != 0 || !h.Whole() || !h.Mapped() || now.Sub(max(h.Arrived, began)) < leftFor {
			return false
		}
		way := h.Route.Prior
		if _, known := changed[way]; !known {
			changed[way] = slices.ContainsFunc(way.Links, func(c route.Crossing) bool {
				return t.Meter.Unsettled(t.Fabric.Links[c.Link].From, interval.Of(h.At, now))
			})
		}
		return changed[way]
	})
}

func (t *Tracker) concluded(f *finding, now api.Instant) bool {
	if f.succeeded != 0 && f.Published != api.Withdrawn { // or one verdict would cover both faults, with no traffic between them
		return true
	}
	if f.kind != api.Loss || f.Published == "" || f.Published == api.Withdrawn || f.form < shortlist || len(f.sites) == 0 || !f.recount().hole() ||
		now.Sub(f.total.during.Until) < concludedAfter || now.Sub(f.since) < concludedAge {
		return false
	}
	site := f.sites[0]
	return !f.critical || (site.Kind == route.Cable || site.Kind == route.Switch) && slices.ContainsFunc(t.Fabric.Members(site), t.Meter.Avoided)
}
