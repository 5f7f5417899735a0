// Package pool keeps the recent hits of one kind of harm, learns the baseline from them, and makes evidence of them.
package pool

import (
	"cmp"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
)

// A Hit is a reported hit, laid over the topology.
type Hit struct {
	api.Hit
	Agent   string      // who reported it, and whose clock Wall is on
	Seq     uint64      // of its report; 0 while it is only a warning
	Arrived api.Instant // at the leader

	// Route has no ways if the topology does not know the addresses.
	Route route.Route
	// Earlier is the route by a trace from before the hit, if there is one that still holds.
	Earlier route.Route
	// Retrace is where its five-tuple went after the loss, if that has been traced.
	Retrace *infer.Retrace
	// Later is its path by a trace from after the loss, if routes are known not to have moved it.
	Later *Later
	// Withheld says that the last sample left it out, until other trains that were lost whole at its time have been reported.
	Withheld bool
	// Outdated says that routes may have moved between that trace and the hit.
	Outdated bool
	// Retraced says that the trace which followed it shows as much as the earlier one, or another path.
	Retraced bool
	// Reached and Dark are as in infer.Hit, for the trace that followed it.
	Reached, Dark uint8
	// Conflict says that its trace contradicts the topology.
	Conflict bool
	// Unanswered says that it is a visit which its sender reported.
	Unanswered bool
	// Lone says that it was lost whole while the trains beside it got through, and routes stayed as they were.
	Lone bool
	// Blackout says that it was lost whole in a spell too brief for routes to have moved.
	Blackout bool
	// Counted says that a former leader has counted it, in a finding that is not known.
	Counted bool
	// Owner is the number of the finding that counts it, or 0.
	Owner int
	// Awaited says that its likeliest cause is a faulty link whose finding may have to wait.
	Awaited bool
	// InLedger says that a settled link accounts for it, so that it is in no pool.
	InLedger bool
	// Unfollowed says that the hits of its follow-ups are left out.
	Unfollowed bool
	// Contested says that another fault than its owner's could well have caused it.
	Contested bool
	// Shared says that its harm is already in the rates of the faults on its path, whichever finding owns it.
	Shared bool

	class      infer.Class
	trusted    bool    // the trace that followed it shows its path
	length     float32 // of its path, in links of average loss
	lengthAsOf int64   // baseline.learnt, when length was worked out
	removed    bool
	counted    counted
	number     uint64     // in order of arrival
	sampled    *route.Way // the way that it had in its last sample
}

// Later is a trace that is as good as one from the time of its hit, and is dated so.
type Later struct {
	Path  api.Path
	Route route.Route
}

// Pending reports whether the hit is only a warning.
func (h *Hit) Pending() bool { return h.Seq == 0 }

// Follows reports whether the train was part of a follow-up.
func (h *Hit) Follows() bool { return h.Retest && h.Before == nil }

// Mapped reports whether the hit has a route.
func (h *Hit) Mapped() bool { return h.Route.Way != nil }

// Long reports whether its probes were among the longest eighth that the rotation sends.
func (h *Hit) Long() bool { return h.Size >= rotation.LongFrom }

// Removed reports whether the hit has left its pool.
func (h *Hit) Removed() bool { return h.removed }

// SetAside marks a partial loss as the ledger's.
func (h *Hit) SetAside() { h.InLedger, h.class, h.trusted = true, h.classify(), true }

// Count returns how many trains the hit stands for.
func (h *Hit) Count() int { return max(h.Trains, 1) }

// During returns the time of the hit's trains.
func (h *Hit) During() interval.Interval { return interval.Of(h.At, max(h.At, h.Until)) }

// Class returns how the hit is weighed.
func (h *Hit) Class() infer.Class { return h.class }

// Taken returns the route that the hit is taken to have had.
func (h *Hit) Taken() route.Route {
	switch {
	case h.Later != nil:
		return h.Later.Route
	case h.remembered():
		return h.Earlier
	case h.trusted || h.Lone || h.Blackout:
		return h.Route
	}
	return h.Route.Untraced()
}

// TakenBy returns the trace that Taken rests on, if that is traced.
func (h *Hit) TakenBy() *api.Path {
	switch {
	case h.Later != nil:
		return &h.Later.Path
	case h.remembered():
		return h.Before
	}
	return h.Path
}

// remembered reports whether that is the route of a trace from before it.
func (h *Hit) remembered() bool {
	return h.Later == nil && h.Earlier.Traced() && !h.Outdated && (!h.trusted || !h.Retraced)
}

func (h *Hit) classify() infer.Class {
	switch {
	case h.Kind != api.Loss:
		return infer.Few
	case h.Harmed >= h.Sent:
		return infer.Whole
	case h.Harmed <= 2*h.Count():
		return infer.Few
	case 4*h.Harmed <= h.Sent:
		return infer.Some
	}
	return infer.Most
}

// inOrder orders hits by time, and then by arrival.
func inOrder(a, b *Hit) int { return cmp.Or(ByTime(a, b), cmp.Compare(a.number, b.number)) }

// ByTime orders hits.
func ByTime(a, b *Hit) int { return cmp.Compare(a.At, b.At) }

// Spread returns up to n of some items, evenly spaced from the first on.
func Spread[T any](items []T, n int) []T {
	if len(items) <= n {
		return items
	}
	some := make([]T, n)
	for i := range some {
		some[i] = items[i*len(items)/n]
	}
	return some
}
