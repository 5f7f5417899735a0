package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
)

// A total loss can show at another place than its finding has, with none of the same hits. It is still one fault, and must not page again.

// elusive reports whether a finding is of a total loss that may well be listed differently next time: it has only a list, or is a switch's for some destinations.
func (t *Tracker) elusive(f *finding) bool {
	if t.stands(f) {
		return f.total.hole() && f.form == oneSwitch && f.picks()
	}
	return f.total.hole() && f.vetting.public.form == shortlist
}

// resumed returns the open finding of such a loss whose place has just been unwatched, if hits at p are more of that loss:
// each of the two places could have taken most of the other's victims.
func (t *Tracker) resumed(p *place, hits []*pool.Hit) *finding {
	during := interval.Of(hits[0].At, hits[len(hits)-1].At)
	return t.latest(hits[0].Kind, func(f *finding) bool {
		if f.Published != api.Open || f.succeeded != 0 || !t.elusive(f) || t.stands(f) && t.pinned(p) || !mostlyWhole(hits) ||
			f.vigil.blind == 0 || !during.Widen(publish.CloseAfter).Holds(f.vigil.blind) || !f.vetting.public.overlaps(p) {
			return false
		}
		var earlier, later []route.Route
		for _, tuple := range f.shown.Tuples {
			if trace, ok := t.Fabric.Trace(tuple, nil); ok {
				earlier = append(earlier, trace.Route)
			}
		}
		for _, h := range filter(spread(hits, 64), (*pool.Hit).Mapped) {
			later = append(later, h.Taken())
		}
		return t.mayTakeMost(p, earlier) && t.mayTakeMost(&f.place, later)
	})
}

// mayTakeMost reports whether some one site of a place is on the way of most routes.
func (t *Tracker) mayTakeMost(p *place, routes []route.Route) bool {
	return slices.ContainsFunc(p.sites, func(s route.Site) bool {
		across := 0
		for _, r := range routes {
			if t.Fabric.Crosses(s, r) > 0 {
				across++
			}
		}
		return 2*across > len(routes)
	})
}

// A lapse is an elusive total loss as it was when its place ceased to be watched.
type lapse struct {
	place    place
	vetting  vetting
	estimate estimate
	shown    *api.Finding
	from     api.Instant
	checked  api.Instant
	absent   map[route.EndID]bool // they could not have been victims
	partly   bool                 // its victims still reached each other on other five-tuples
}

// unwatched notes that nothing can be said of a finding's place, from a time until now.
func (t *Tracker) unwatched(f *finding, from, now api.Instant) {
	const settled = 5 * time.Second // by then its victims have all been reported
	if f.vigil.blind = now; f.lapse != nil {
		from = f.lapse.from
	}
	if f.recount().during.Until <= from && f.succeeded == 0 && t.elusive(f) && f.shown.Until.Sub(f.shown.From) >= settled {
		f.lapse = &lapse{place: f.place, vetting: f.vetting, estimate: f.estimate, shown: f.shown, from: from}
		f.lapse.partly = 2*count(f.hits, unanswered) < len(f.hits)
		f.lapse.absent = t.absent(interval.Of(f.shown.Until.Add(-settled), f.shown.Until.Add(-reportLag)))
	}
}

// absent returns the ends that would not have told of harm during v.
func (t *Tracker) absent(v interval.Interval) map[route.EndID]bool {
	ends := map[route.EndID]bool{}
	for end := range route.EndID(len(t.Fabric.Ends)) {
		if t.Meter.Measures() && !t.Meter.Live(end, v) {
			ends[end] = true
		}
	}
	return ends
}

// partNewcomers has the harm since a lapse weighed again without its finding, if it takes what the loss before the lapse had spared.
// However it came to be taken for more of that loss, it is another fault, and nobody has been told of it.
func (t *Tracker) partNewcomers(f *finding, now api.Instant) {
	was := f.lapse
	if was == nil || f.Published != api.Open || f.recount().during.Until <= was.from || now.Sub(was.checked) < vetEvery {
		return
	}
	was.checked = now
	later := filter(f.hits, func(h *pool.Hit) bool { return h.At > was.from })
	present := filter(later, func(h *pool.Hit) bool { return !was.absent[h.Route.Src] && !was.absent[h.Route.Dst] })
	if cut := was.partly && cutOff(later); !cut && !t.newVictims(was.shown, present) {
		if len(later) > 0 && now.Sub(later[0].Arrived) > pool.Horizon/2 {
			f.lapse = nil
		}
		return
	}
	for _, h := range later {
		t.Changed(h)
		h.Owner = 0
	}
	for _, o := range t.measured.outages {
		if o.finding == f && o.On.Until > was.from {
			o.finding = nil
		}
	}
	t.Losses.Touch(interval.Of(later[0].At, later[len(later)-1].At))
	f.place, f.vetting, f.estimate, f.shown, f.moved = was.place, was.vetting, was.estimate, was.shown, false
	f.upheld, f.lostUntil, f.lapse, f.succeeded = min(f.upheld, was.from), min(f.lostUntil, was.from), nil, was.from
	f.stale, f.Urgent = true, true
}

func unanswered(h *pool.Hit) bool { return h.Unanswered }

// cutOff reports whether only senders have told of a loss, for longer than receivers take to: nothing gets through that could show those a gap.
func cutOff(hits []*pool.Hit) bool {
	const enough, few = 20, 10
	return len(hits) >= enough && hits[len(hits)-1].At.Sub(hits[0].At) >= reportLag && few*(len(hits)-count(hits, unanswered)) < len(hits)
}

// newVictims reports whether hits cut a host off from a rack, or a rack from a host, of which a version of a finding says nothing,
// and so often that it could not have missed them.
func (t *Tracker) newVictims(was *api.Finding, hits []*pool.Hit) bool {
	const moment, leastMissed = 250 * time.Millisecond, 12 // the trains of one visit count once
	if len(was.Unreachable) == 0 || len(was.Unreachable) == maxReaches {
		return false
	}
	f := t.Fabric
	host := func(end route.EndID) string { return f.Devices[f.Ends[end].Host].Name }
	rack := func(end route.EndID) string { return f.Devices[f.Racks[f.Ends[end].Rack].Switches[0]].Name }
	racks := map[string]string{} // by host
	for end := range route.EndID(len(f.Ends)) {
		racks[host(end)] = rack(end)
	}
	toRack, fromRack := map[api.Reach]bool{}, map[api.Reach]bool{}
	for _, r := range was.Unreachable {
		_, from := f.Named(r.From)
		if _, to := f.Named(r.To); !from || !to { // a load may have renamed it
			return false
		}
		toRack[api.Reach{From: r.From, To: cmp.Or(racks[r.To], r.To)}], fromRack[api.Reach{From: cmp.Or(racks[r.From], r.From), To: r.To}] = true, true
	}
	moments, last := map[api.Reach]int{}, map[api.Reach]api.Instant{}
	note := func(r api.Reach, at api.Instant) {
		if at.Sub(last[r]) >= moment {
			moments[r], last[r] = moments[r]+1, at
		}
	}
	for _, h := range hits {
		if !h.Whole() || !h.Mapped() || h.Contested || h.Retest {
			continue
		}
		src, dst := h.Route.Src, h.Route.Dst
		all := api.Reach{From: rack(src), To: rack(dst)}
		if r := (api.Reach{From: host(src), To: all.To}); !toRack[r] && !toRack[all] {
			note(r, h.At)
		}
		if r := (api.Reach{From: all.From, To: host(dst)}); !fromRack[r] && !fromRack[all] {
			note(r, h.At)
		}
	}
	for _, n := range moments {
		if n >= leastMoments && time.Duration(n)*min(was.Until.Sub(was.From), pool.Horizon) >= leastMissed*max(hits[len(hits)-1].At.Sub(hits[0].At), reportLag) {
			return true
		}
	}
	return false
}
