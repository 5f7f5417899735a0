package analysis

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/locate/seam"
)

// An election decides no evidence. So while the analysis is behind, a note says from when on the evidence is undecided.
// The next leader begins with that lag, and reads those reports again.

const behindNote = "collector/behind"

// undecidedFrom returns the time in the note, or 0 if the analysis was keeping up.
func undecidedFrom(tx *kv.Tx) api.Instant {
	if note := store.Note(tx, behindNote); len(note) > 0 {
		return api.Instant(kv.Number(note))
	}
	return 0
}

// inheritLag starts the term's progress, and returns the time in the note.
func (a *Analysis) inheritLag() api.Instant {
	// If the store cannot be read, the first locator fails for the same cause.
	noted, _ := term.View(a.Term, func(tx *kv.Tx) (api.Instant, error) { return undecidedFrom(tx), nil })
	if noted != 0 {
		a.advance(noted)
	} else {
		a.advance(a.Timeline.Now())
	}
	return noted
}

// keepLagNoted runs for the term, beside the locator, since that may be stuck.
func (a *Analysis) keepLagNoted(noted api.Instant) {
	for clock.Sleep(a.Ctx, time.Second) {
		var from api.Instant
		now := a.Timeline.Now()
		a.mu.Lock()
		if a.progress.lag(now) > notableLag {
			from = a.progress.decided
		}
		a.mu.Unlock()
		if from == noted {
			continue
		}
		if a.Change(store.Change{Notes: map[string][]byte{behindNote: kv.Key("", uint64(from))}}) == nil {
			noted = from
		}
	}
}

// lastDecided returns the last report that is known to be decided, of those that a former locator has read.
func lastDecided(tx *kv.Tx, located uint64) (uint64, error) {
	from := undecidedFrom(tx)
	if from == 0 || located == 0 {
		return located, nil
	}
	last, _, err := store.Reports(tx, store.ReportQuery{After: located - 1, Limit: 1})
	if err != nil || len(last) == 0 {
		return located, err
	}
	// Hits are weighed with those just before them. Findings list the hits that they count only for so long.
	from = max(from.Add(-seam.ReplayLeast), last[0].Saved.Add(-seam.Replay))
	_, newest := store.Tail(tx, 0)
	after, _ := store.Tail(tx, newest.Sub(from))
	return min(after, located), nil
}
