package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

// A lasting fault has over a minute of hits, and gets more at every step. Only the latest are counted again each time.

// weighedFor is how far a weighing of new hits looks back. Older hits seldom change.
const weighedFor = 8 * time.Second

// firm is the part of a finding's total that newer hits only add to.
type firm struct {
	tally             // of past, and of the first hits
	hits  int         // how many of those
	until api.Instant // the time before which they all are, and no others
	added bool        // later hits have come, gone or changed
}

// touch notes that a hit has come, gone or changed.
func (f *finding) touch(h *pool.Hit) {
	f.Changed, f.firm.added, f.stale = true, true, f.stale || f.firm.hits == 0 || h.At < f.firm.until
}

// recount brings hits and total up to date.
func (f *finding) recount() *tally {
	if !f.stale && !f.firm.added {
		return &f.total
	}
	if f.stale {
		f.firm = firm{tally: f.past.clone()}
	}
	f.hits = f.hits[:f.firm.hits+len(f.tidy(f.hits[f.firm.hits:]))]
	if f.stale || f.hits[len(f.hits)-1].At.Sub(f.firm.until) > 2*weighedFor {
		f.firmUp()
	}
	f.total, f.stale, f.firm.added = f.firm.clone(), false, false
	for i := f.firm.hits; i < len(f.hits); i++ {
		f.countHit(&f.total, i)
	}
	if f.early && f.total.trains == 0 {
		f.total.during = f.tested
	} else if f.early {
		f.total.during.Until = max(f.total.during.Until, f.tested.Until)
	}
	f.total.during.Until = max(f.total.during.Until, f.lostUntil)
	return &f.total
}

// tidy sorts some of a finding's hits in place, and drops those that are no longer its own.
func (f *finding) tidy(hits []*pool.Hit) []*pool.Hit {
	hits = slices.DeleteFunc(hits, func(h *pool.Hit) bool { return h.Owner != f.number || h.Removed() })
	slices.SortStableFunc(hits, pool.ByTime)
	return distinct(hits) // one that went and came back is there twice
}

// firmUp adds the hits that are older than weighedFor to firm.
func (f *finding) firmUp() {
	if len(f.hits) == 0 {
		return
	}
	for f.firm.until = f.hits[len(f.hits)-1].At.Add(-weighedFor); f.hits[f.firm.hits].At < f.firm.until; f.firm.hits++ {
		f.countHit(&f.firm.tally, f.firm.hits)
	}
}

func (f *finding) countHit(in *tally, i int) {
	if in.add(f.hits[i], 1); f.firstEnd == 0 && i > 0 && f.hits[i].At.Sub(f.hits[i-1].At) > time.Second {
		f.firstEnd = f.hits[i-1].At
	}
}

// distinct keeps the first of each item, in place.
func distinct[T comparable](items []T) []T {
	seen := make(map[T]bool, len(items))
	return slices.DeleteFunc(items, func(item T) (twice bool) {
		twice, seen[item] = seen[item], true
		return twice
	})
}
