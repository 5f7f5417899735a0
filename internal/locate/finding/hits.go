package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// recentFor is for how long after its arrival a hit may change its finding. No decision looks back further.
const recentFor = 75 * time.Second

// An entry is a recent hit. At most one finding owns it.
type entry struct {
	*row.Hit
	arrived api.Instant // 0 until the next step
	owner   *finding
	cause   *cause // that gave it to its owner, if one did
	// final says that it has been seen in a report, and saved that a published finding counts it.
	final, saved bool
	// inherited says that a former leader has counted it. It is still evidence, but adds to no count.
	inherited bool
}

func (e *entry) during() interval.Interval { return interval.Of(e.At, max(e.At, e.Until)) }
func (e *entry) trains() int               { return max(e.Trains, 1) }
func (e *entry) pending() bool             { return e.State == row.Provisional }
func (e *entry) faint() bool               { return e.Harmed <= 2*e.trains() }
func (e *entry) hasPath() bool             { return len(e.Path.Certain)+len(e.Path.Possible) > 0 }

// crossing returns the chance that a path crosses the likeliest of some sorted links.
func crossing(path *row.Path, links []topology.LinkID) (most float64) {
	for l, chance := range path.Links {
		if _, listed := slices.BinarySearch(links, l); listed {
			most = max(most, chance)
		}
	}
	return most
}

// Hit takes note of a hit that is new or has changed.
func (b *Book) Hit(h *row.Hit) {
	e := b.entries[h]
	if e == nil {
		e = &entry{Hit: h}
		b.entries[h], b.recent = e, append(b.recent, e)
	}
	b.news = append(b.news, e)
}

func (b *Book) takeNews() {
	for _, e := range b.news {
		e.arrived = cmp.Or(e.arrived, b.now)
		if f := e.owner; f != nil {
			f.messy, f.Changed = true, true
			if e.State == row.TakenBack {
				f.takenBack += e.trains()
				b.release(e)
			}
		}
		if e.State == row.Final && !e.final {
			b.takeReported(e)
		}
	}
	clear(b.news)
	b.news = b.news[:0]
}

func (b *Book) takeReported(e *entry) {
	e.final = true
	if b.reclaim(e) {
		return
	}
	if e.Kind == api.Corruption {
		b.unsaved = append(b.unsaved, e)
	}
	b.loose[0] = append(b.loose[0], waiting{e, b.now})
}

func (b *Book) owner(h *row.Hit) *finding {
	if e := b.entries[h]; e != nil {
		return e.owner
	}
	return nil
}

// give makes a hit a finding's.
func (b *Book) give(e *entry, f *finding) {
	if e.owner == f {
		return
	}
	b.release(e)
	e.owner, f.hits = f, append(f.hits, e)
	f.brief.add(e)
	f.messy, f.Changed = true, true
	// A flip that leaves one saved finding must be in another at once.
	f.Urgent = f.Urgent || e.saved && e.Kind == api.Corruption
}

func (b *Book) release(e *entry) {
	if f := e.owner; f != nil {
		f.messy, f.Changed = true, true
		f.released++
		f.robbed = f.robbed || e.saved && e.State != row.TakenBack && f.stands()
	}
	e.owner, e.cause = nil, nil
}

// disown takes from a finding those of its hits that it has no more claim to.
func (b *Book) disown(f *finding, lost func(*entry) bool) {
	for _, e := range filter(f.hits, func(e *entry) bool { return e.owner == f && lost(e) }) {
		b.release(e)
		if e.final && !e.inherited {
			b.loose[0] = append(b.loose[0], waiting{e, b.now})
		}
	}
}

// tidy returns a finding's recent hits, oldest first, and brings its summary up to date.
func (f *finding) tidy() []*entry {
	if !f.messy {
		return f.hits
	}
	seen := make(map[*entry]bool)
	f.hits = slices.DeleteFunc(f.hits, func(e *entry) bool {
		again := seen[e] // it was lost and given back
		if f.released > 0 {
			seen[e] = true
		}
		return e.owner != f || again
	})
	slices.SortStableFunc(f.hits, func(a, b *entry) int { return cmp.Compare(a.At, b.At) })
	f.brief, f.messy, f.released = f.past.summary, false, 0
	for _, e := range f.hits {
		f.brief.add(e)
	}
	return f.hits
}

// retireHits adds the hits that are no longer recent to their findings' tallies, a few seconds' worth at a time.
func (b *Book) retireHits() {
	const batch = 5 * time.Second
	if len(b.recent) == 0 || b.now.Sub(b.recent[0].arrived) < recentFor+batch {
		return
	}
	owners := map[*finding]bool{}
	for len(b.recent) > 0 && b.now.Sub(b.recent[0].arrived) >= recentFor {
		e := b.recent[0]
		if e.owner != nil {
			owners[e.owner] = true
			if e.State == row.Final {
				e.owner.past.add(e)
			}
		}
		delete(b.entries, e.Hit)
		e.owner, b.recent[0] = nil, nil
		b.recent = b.recent[1:]
	}
	for f := range owners {
		f.hits = slices.DeleteFunc(f.hits, func(e *entry) bool { return e.owner != f })
		f.messy = true
	}
	b.outages.forget(b.now)
}

// contested reports whether the fault of another finding may have caused one of f's hits.
func (b *Book) contested(f *finding, e *entry) bool {
	for l := range e.Path.Links {
		for _, other := range b.byLink[l] {
			if other != f && other.mayHaveCaused(e, b.now) && 10*other.chanceOf(e) >= f.chanceOf(e) &&
				!slices.Contains(f.where.Links, l) {
				return true
			}
		}
	}
	return false
}

// chanceOf returns the chance that a finding's fault does harm like a hit's to a train that meets it.
func (f *finding) chanceOf(e *entry) float64 {
	return max(f.rate.PerTrain, 1e-6) * f.brief.shareLike(e)
}

func (f *finding) mayHaveCaused(e *entry, now api.Instant) bool {
	on := f.brief.during.Widen(max(f.rate.reach(), 2*interval.Grain))
	if now.Sub(on.Until) < reportLag { // its end is not known yet
		on.Until = now
	}
	return f.kind == e.Kind && f.brief.trains > 0 && on.Holds(e.At)
}

// surest returns a sample of a finding's hits. It leaves out the contested ones, unless few would be left.
func (b *Book) surest(f *finding, hits []*entry) []*entry {
	const sample, enough = 1024, 16
	hits = spread(hits, sample)
	sure := filter(hits, func(e *entry) bool { return !b.contested(f, e) })
	if 2*len(sure) > len(hits) || len(sure) >= enough {
		return sure
	}
	return hits
}
