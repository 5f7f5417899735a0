package term

import (
	"cmp"
	"context"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

const (
	retainPeriod = 250 * time.Millisecond
	// Running time is committed in steps of a 64th of the shorter age limit, and at least this often.
	maxAgeStep = 5 * time.Minute
)

// Retain counts the time by which data ages, and removes what has passed the limits of retention.
func (t *Term) Retain(limits store.Retention, fabric func(context.Context) (*topology.Topology, error)) {
	var sorter store.Sorter
	step := min(limits.ReportAge/64, limits.FindingAge/64, maxAgeStep)
	var ran time.Duration
	for last, wait := clock.Read(), retainPeriod; clock.Sleep(t.Ctx, wait); {
		t.DateGaps()
		now := clock.Read()
		ran, last, wait = ran+elapsed(last, now), now, retainPeriod
		if ran > step && t.Change(store.Change{Ran: ran}) == nil {
			ran = 0
		}
		due, err := View(t, limits.Due)
		if due != nil && t.Format() >= store.Format6 {
			ctx, cancel := context.WithTimeout(t.Ctx, retainPeriod)
			cabling, _ := fabric(ctx) // without one, all harm in a finding's time counts as its own
			cancel()
			due, err = View(t, func(tx *kv.Tx) (*store.Prune, error) { return sorter.Due(tx, limits, cabling) })
		}
		if err == nil && due != nil && t.Change(store.Change{Prune: due}) == nil {
			wait = retainPeriod / 5
		}
	}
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
		since := wall.Add(at.Sub(now)).Truncate(time.Second)
		if len(gaps) > 0 && since.Before(gaps[len(gaps)-1].To) {
			return gaps[len(gaps)-1].To
		}
		return since
	}
	return api.Stored{AllSince: onWall(reach.All), RareSince: onWall(reach.Rare), Gaps: gaps}, cmp.Or(err, gapsErr)
}
