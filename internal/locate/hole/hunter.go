// Package hole places total loss by measuring it while it is on. It does no I/O and reads no clock.
//
//	hunter.go   five-tuples that were reported lost start an inquiry
//	inquiry.go  agents send one train on each of many five-tuples, volley after volley, and package deduce says where they die
//	choose.go   the five-tuples to add, and the hops to trace
//	outage.go   what an inquiry has found, and which trains that takes
//	doubt.go    the counts that speak against it
//	picked.go   a dead link does not account for a pair of hosts that loses everything
//	filter.go   a link that seems dead may be a filter in the switch before it
//	watch.go    it is confirmed, and watched until it ends
//	again.go    a later inquiry gives a second opinion of its place
//	narrow.go   routine surveys go on clearing its rivals
package hole

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
)

const (
	// An inquiry that has met any loss is followed by a rest, which doubles while the loss goes on.
	firstRest, lastRest = 4 * time.Second, 32 * time.Second
	// Loss that it does not account for waits only for leastRest. That doubles too, after freeTries inquiries in a row have found no new place.
	leastRest, freeTries = 125 * time.Millisecond, 4
	mostOutages          = 64
)

// A Lead is a five-tuple that has lately lost a whole train.
type Lead struct {
	Tuple api.Tuple
	Route route.Route
	// Unheard is how many trains its hosts lost with it while none arrived, or 0.
	Unheard int
}

// A Hunter is not safe for concurrent use.
type Hunter struct {
	loop    *loop.Loop
	inquiry *inquiry // under way, or nil
	outages []*Outage
	known   []*Outage     // all that the last inquiry found, also what it could not place
	filters []api.Instant // by link: when it last lost everything but its switch's answers, or 0
	cut     []cutPair
	ended   api.Instant
	rest    time.Duration
	inVain  int
	draws   uint32
	now     api.Instant
	silence time.Duration
}

// New returns a Hunter that gives its orders through a loop.
func New(l *loop.Loop) *Hunter {
	return &Hunter{loop: l, filters: make([]api.Instant, len(l.Fabric.Links))}
}

// Step moves the hunt on. leads is asked for those that are new since it last was, the latest first.
// A host that has not been heard for the silence takes no part.
func (h *Hunter) Step(now api.Instant, silence time.Duration, leads func() []Lead) {
	h.now, h.silence = now, silence
	h.outages = slices.DeleteFunc(h.outages, func(o *Outage) bool { return !h.watch(o) })
	h.known = slices.DeleteFunc(h.known, func(o *Outage) bool { return o.over })
	if q := h.inquiry; q != nil {
		if outcomes, over := q.outcomes(); over && !q.next(outcomes, leads()) {
			h.end(q)
		}
		return
	}
	rested := now.Sub(h.ended)
	if rested > 2*h.rest {
		h.known, h.rest, h.inVain = nil, 0, 0
	}
	if rested < min(leastRest<<min(max(h.inVain-freeTries, 0), 8), max(h.rest/2, leastRest)) {
		return
	}
	fresh := leads()
	if cut := h.noteCut(fresh); len(fresh) > 0 && (cut || rested >= h.rest || slices.ContainsFunc(fresh, func(l Lead) bool { return !accounted(h.known, l) })) {
		if q := newInquiry(h); q.next(nil, fresh) {
			h.inquiry = q
		}
	}
}

func accounted(outages []*Outage, l Lead) bool {
	return slices.ContainsFunc(outages, func(o *Outage) bool { return o.Takes(l.Route) > 0 })
}

// end takes over what an inquiry has found.
func (h *Hunter) end(q *inquiry) {
	if h.inquiry, h.ended = nil, h.now; len(q.volleys) > 1 {
		h.known, h.rest, h.inVain = q.found, min(max(2*h.rest, firstRest), lastRest), h.inVain+1
		q.reproduce()
	}
	for _, o := range slices.Concat(q.over, q.found) {
		if !o.placeable() {
			continue
		}
		if i := slices.IndexFunc(h.outages, func(old *Outage) bool { return !old.over && old.Site == o.Site && len(old.Rivals) == 0 }); i >= 0 {
			h.outages[i].absorb(o)
			if k := slices.Index(h.known, o); k >= 0 {
				h.known[k] = h.outages[i]
			}
		} else if len(h.outages) < mostOutages {
			if h.outages = append(h.outages, o); o.decided() {
				h.inVain = 0
			}
		}
	}
}

// Outages returns those that are on, or have lately ended. They change with each Step.
func (h *Hunter) Outages() []*Outage { return h.outages }

// Asking reports whether an inquiry is under way.
func (h *Hunter) Asking() bool { return h.inquiry != nil }

// room returns how many shots the host of an end can take in a volley.
func (h *Hunter) room(end route.EndID) int {
	return h.loop.Shots(h.loop.Fabric.Ends[end].Host, h.now, h.silence)
}
