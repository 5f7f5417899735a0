package term

import (
	"cmp"
	"context"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

const (
	retainPeriod = 250 * time.Millisecond
	// Running time is committed in steps of a 64th of the shorter age limit, and at least this often.
	maxAgeStep = 5 * time.Minute
)

// Retain counts the time by which data ages, and removes what has passed the limits of retention.
// behind gives how long the oldest evidence has waited for the locator.
func (t *Term) Retain(
	limits store.Retention, fabric func(context.Context) (*topology.Topology, error), behind func() time.Duration,
) {
	r := retainer{Term: t, limits: limits, fabric: fabric}
	t.unread.room.Store(limits.ReportBytes)
	step := min(limits.ReportAge/64, limits.FindingAge/64, maxAgeStep)
	var ran time.Duration
	for last, wait := clock.Read(), retainPeriod; clock.Sleep(t.Ctx, wait); {
		t.DateGaps()
		now := clock.Read()
		ran, last, wait = ran+elapsed(last, now), now, retainPeriod
		if ran > step && t.Change(store.Change{Ran: ran}) == nil {
			ran = 0
		}
		change, err := r.due(now.Mono, behind())
		if err == nil && (change.Prune != nil || change.Notes != nil) && t.Change(change) == nil {
			wait = retainPeriod / 5
		}
	}
}

// retainer is what Retain keeps between its turns.
type retainer struct {
	*Term
	limits   store.Retention
	fabric   func(context.Context) (*topology.Topology, error)
	sorter   store.Sorter
	readings readings
	noted    time.Duration // when those were last saved
}

// due returns the change to make now, which may be empty.
func (r *retainer) due(now, behind time.Duration) (change store.Change, err error) {
	// Hits are weighed with those just before them.
	lagging := behind + seam.ReplayLeast
	decidedAfter := max(api.FoundWithin, lagging)
	due, err := View(r.Term, func(tx *kv.Tx) (*store.Prune, error) {
		totals, totalsErr := store.ReadTotals(tx)
		holdsUp, err := r.unread.HoldsUp(tx, r.limits)
		if err := cmp.Or(totalsErr, err); err != nil {
			return nil, err
		}
		r.unread.holdsUp.Store(holdsUp)
		if r.readings == nil {
			r.readings = inheritReadings(store.Note(tx, readingsNote), now)
		}
		r.readings.add(now, totals.Located, decidedAfter)
		r.unread.decided.Store(new(r.readings[0].Located))
		return r.limits.Due(tx)
	})
	if due == nil || err != nil {
		return change, err
	}
	if now-r.noted >= time.Second {
		change.Notes, r.noted = map[string][]byte{readingsNote: r.readings.encode(now)}, now
	}
	outlook := store.Outlook{
		Format: r.Format(), Decided: r.readings.by(now - decidedAfter), Weighed: r.readings.by(now - lagging),
	}
	if lagging > api.FoundWithin {
		outlook.WaitingSince = r.Timeline.Now().Add(-lagging)
	}
	ctx, cancel := context.WithTimeout(r.Ctx, retainPeriod)
	defer cancel()
	outlook.Topology, _ = r.fabric(ctx) // without one, all harm in a finding's time counts as its own
	change.Prune, err = View(r.Term, func(tx *kv.Tx) (_ *store.Prune, err error) {
		if outlook.Unread, err = r.unread.Bytes(tx); err != nil {
			return nil, err
		}
		return r.sorter.Due(tx, r.limits, outlook)
	})
	return change, err
}

// elapsed is the time between two turns of Retain, as far as both clocks agree and that is likely.
func elapsed(from, to clock.Reading) time.Duration {
	return max(min(to.Mono-from.Mono, to.Wall.Sub(from.Wall), 10*retainPeriod), 0)
}

// Stored says how far back the saved reports reach.
func (t *Term) Stored(ctx context.Context) (api.Stored, error) {
	reach, err := Read(ctx, t, store.ReadReach)
	gaps, gapsErr := t.Gaps(ctx)
	now, wall := t.Timeline.Now(), t.Wall()
	onWall := func(at api.Instant) time.Time {
		if at == 0 {
			return time.Time{}
		}
		since := wall.Add(at.Sub(now) + time.Second).Truncate(time.Second) // rounded up, since what is earlier may be gone
		if len(gaps) > 0 && since.Before(gaps[len(gaps)-1].To) {
			return gaps[len(gaps)-1].To
		}
		return since
	}
	return api.Stored{AllSince: onWall(reach.All), RareSince: onWall(reach.Rare), Gaps: gaps}, cmp.Or(err, gapsErr)
}
