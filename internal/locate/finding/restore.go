package finding

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/seam"
)

// A new leader starts from the published findings, and reads the last reports again. Each hit that a finding
// has counted goes back to that finding. The others are weighed as if they were new.

// inherited is what a Tracker has taken over from former leaders.
type inherited struct {
	owners   map[hitKey][]*finding // of the listed hits that have yet to be read again
	unlisted []*finding
	// flipsThrough is the last report whose flips version 0.1 has put in findings.
	flipsThrough uint64
}

// Restore takes over a finding from a former leader.
func (t *Tracker) Restore(saved *api.Finding) {
	if saved.Kind == api.Corruption && saved.Checkpoint == nil { // version 0.1 published all flips together
		t.flipsThrough = max(t.flipsThrough, saved.Through)
	}
	if saved.State == api.Withdrawn {
		return
	}
	kind := saved.Kind
	if kind == api.Unknown || kind == api.Congestion || kind == api.Harm {
		kind = api.Loss
	}
	f := t.open(kind, t.placeIn(saved), saved.Until)
	f.Record, f.shown, f.through, f.past, f.stale = publish.RecordOf(saved), saved, saved.Through, tallyOf(saved), true
	f.past.trains = max(f.past.trains, 1-min(saved.Hits, 1)) // version 0.1 has findings without hits
	f.estimate = estimate{perProbe: saved.LossRate, low: saved.LossRateLow, high: saved.LossRateHigh, n: float64(f.past.trains), at: saved.Until}
	f.grade = grade{critical: saved.Graded() == api.Critical, congested: saved.Kind == api.Congestion}
	if f.early = saved.Kind == api.Harm; saved.Pending.Hits > 0 {
		f.SentAt = saved.Until.Add(reportLag) // an update before those are reported would count too few
	}
	if t.resume(f, saved.Checkpoint); f.unlisted {
		t.unlisted = append(t.unlisted, f)
	}
	f.prediction = prediction{place: t.placeIn(saved), confirmed: saved.Confirmed}
	if f.displaced = t.displaces(saved); f.displaced {
		f.place, f.sealed = place{}, true
		return
	}
	f.tested = interval.Of(saved.From, saved.Until)
	f.vetting = vetting{proposed: f.place, public: t.placeIn(saved), tested: f.vetting.tested, passed: f.vetting.passed}
	if f.within(&f.vetting.public) && f.vetting.public.within(&f.place) {
		f.vetting.public, f.vetting.proven = f.place, t.Fabric == nil || t.pinned(&f.place)
	}
}

// Resume is called before anything is weighed. A shortlist gets as long to be narrowed as if it were new.
func (t *Tracker) Resume(now api.Instant) {
	for _, f := range t.all {
		if f.since, f.prediction.since = now, now; f.Published == api.Open {
			t.unwatched(f, f.shown.Until, now)
		}
		if f.vetting.passed != 0 { // the reports that it waited for were held up too
			f.vetting.passed = now
		}
	}
}

// Reread comes before the first report, and says which that is.
func (t *Tracker) Reread(first uint64) {
	t.owners = map[hitKey][]*finding{}
	for _, f := range t.all {
		for _, m := range f.departed {
			if m.key.seq(f.through) >= first {
				t.owners[m.key] = append(t.owners[m.key], f)
			}
		}
	}
}

// FlipsThrough returns the last report, up to the given one, whose flips are all in published findings.
func (t *Tracker) FlipsThrough(seq uint64) uint64 {
	for _, h := range t.loose {
		if h.Kind == api.Corruption && h.Owner == 0 {
			seq = min(seq, h.Seq-1)
		}
	}
	for _, f := range t.all {
		if f.kind == api.Corruption && f.unsent != 0 && len(f.hits) > 0 {
			seq = min(seq, f.unsent-1)
		}
	}
	return seq
}

// slipping reports whether a finding has unpublished hits that a new leader would soon not read again.
// A storm's finding is costly to publish, so it also counts on the reports of ReplayLeast being read.
func (f *finding) slipping(p *publish.Publisher) bool {
	const storm = 1000
	return f.Changed && f.shown != nil && p.Seq > f.shown.Through+seam.ReplayReports/2 && (len(f.hits) < storm || p.Now.Sub(f.SentAt) > seam.ReplayLeast/2)
}

// reclaim gives a hit that is read again back to the finding that has counted it, so that it does not count twice.
func (t *Tracker) reclaim(h *pool.Hit) bool {
	f := t.listedOwner(h)
	if f == nil {
		f = t.likelyOwner(h)
	}
	switch {
	case f == nil:
		return false
	case f.sealed, len(f.links) > 0 && !h.Mapped(): // a load has changed its way since
		if h.Counted = true; !h.Mapped() && t.Fabric != nil {
			t.noteRacks(f, h)
			t.noteWay(f, h)
		}
	default:
		changed, unsent := f.Changed, f.unsent
		f.past.add(h, -1)
		f.stale = true
		t.give(h, f)
		f.Changed, f.unsent, f.reclaimed = changed, unsent, append(f.reclaimed, keyOf(h))
	}
	return true
}

func (t *Tracker) listedOwner(h *pool.Hit) *finding {
	if len(t.owners) == 0 {
		return nil
	}
	key := keyOf(h)
	owners := t.owners[key]
	if len(owners) == 0 {
		return nil
	}
	if t.owners[key] = owners[1:]; len(owners) == 1 {
		delete(t.owners, key)
	}
	return t.byNumber[owners[0].number]
}

// likelyOwner goes by a hit's time and path, among the findings that do not list theirs.
func (t *Tracker) likelyOwner(h *pool.Hit) (best *finding) {
	const unsure = 1e-4
	var most float64
	for _, f := range t.unlisted {
		if f.settled || h.Seq > f.through || f.kind != h.Kind || !interval.Of(f.shown.From, f.shown.Until).Widen(interval.Grain).Holds(h.At) ||
			f.past.trains < h.Count() || !f.past.holds(h) {
			continue
		}
		p := unsure
		if len(f.links) > 0 && h.Mapped() {
			if p = float64(t.crosses(&f.place, h.Route)); h.Class() != infer.Few || h.Kind != api.Loss { // routes may have moved before its trace
				p = max(p, unsure*float64(t.crosses(&f.place, h.Route.Untraced())))
			}
		}
		if p *= max(f.perProbe, t.Critical); p > most {
			best, most = f, p
		}
	}
	return best
}

// trimDeparted forgets the departed hits that are back in the pool, or that no leader will read again.
func (f *finding) trimDeparted(saved api.Instant) {
	if len(f.reclaimed) > 0 {
		slices.SortFunc(f.departed, func(a, b mention) int { return cmp.Compare(a.key, b.key) })
		slices.Sort(f.reclaimed)
		back := f.reclaimed
		f.departed = slices.DeleteFunc(f.departed, func(m mention) bool {
			i, found := slices.BinarySearch(back, m.key)
			if found {
				back = back[i+1:]
			}
			return found
		})
	}
	if f.departed, f.reclaimed = slices.DeleteFunc(f.departed, func(m mention) bool { return m.old(saved) }), nil; len(f.departed) == 0 {
		f.departed = nil
	}
}
