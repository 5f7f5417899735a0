package loop

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// measured ends a round. It returns the rows that both hosts vouch for, and whose paths are known.
func (l *Loop) measured(r *round) (rows []*row) {
	l.release(r)
	for _, row := range r.rows {
		if row.at = r.began; row.sent != nil {
			l.retrace(row)
		}
	}
	for _, row := range r.rows {
		if row.forTrace || row.sent == nil || row.counted == nil || !row.sent.Vouched || !row.counted.Vouched || row.count().Due == 0 || row.count().Detoured || row.astray || !row.confirmed && l.stale(&row.Path) {
			continue
		}
		if !row.fullSize() { // the search compares these with routine trains
			l.Surveys.Counted(survey.Count{
				Route: row.Route, During: interval.Of(r.began, r.began.Add(roundLength)),
				Trains: float64(row.count().Due), Short: float64(row.count().Short), Baseline: l.Baseline(row.Route),
			})
		}
		if rows = append(rows, row); row.count().Short > 0 {
			row.firstLoss = r.began.Add(roundLength * time.Duration(row.count().FirstShort) / time.Duration(row.count().Due))
		}
	}
	return rows
}

// release ends a round's tasks. A host that has given no result is left out for a while.
func (l *Loop) release(r *round) {
	for _, id := range r.tasks {
		if p := l.posted[id]; p != nil {
			l.hosts[p.host].absent = l.now.Add(absentFor)
		}
		delete(l.posted, id)
	}
	l.free(r)
}

// free lets other rounds have a round's hosts, once it has sent.
func (l *Loop) free(r *round) {
	for _, row := range r.rows {
		sender, receiver := l.endsOf(row)
		l.hosts[sender].sends -= row.held
		l.hosts[receiver].receives -= row.held
		row.held = 0
	}
}

// retrace compares the trace that followed a row with its survey. A row that has moved takes the new path,
// if the move was known before the round. Otherwise it may have come in the middle of it.
func (l *Loop) retrace(r *row) {
	trace := r.sent.Paths[r.sentAt]
	trace.At = l.now.Add(-linger)
	l.asked.refund(l, r, trace)
	after, _ := l.Fabric.Trace(r.Tuple, &trace)
	if r.astray = after.Conflict != nil; r.astray {
		return
	}
	fresh := &survey.Path{Tuple: r.Tuple, Trace: trace, Route: after.Route, Chosen: true}
	if r.survey == nil {
		l.scouted(r, fresh)
		return
	}
	at, moved := l.Fabric.Fork(r.Route, after.Route)
	if i := slices.IndexFunc(r.Route.Way.Links, func(c route.Crossing) bool { return after.Way.P(c.Link) == 0 }); i >= 0 && !moved {
		at, moved = l.Fabric.Links[r.Route.Way.Links[i].Link].From, true
	}
	complete := len(after.Way.Links) <= len(r.Route.Way.Links)
	if r.confirmed = complete && !moved; r.ask != 0 && (complete || moved) {
		l.Surveys.Add(fresh)
	}
	if !moved {
		for _, earlier := range l.rows { // those lie between two traces that agree
			switch {
			case !r.confirmed || earlier.Tuple != r.Tuple || l.stale(&earlier.Path):
			case len(after.Way.Links) < len(earlier.Route.Way.Links):
				earlier.Path, earlier.sites, earlier.confirmed = *fresh, l.sitesOn(after.Route), false
			default:
				earlier.confirmed = true
			}
		}
		return
	}
	r.survey.Moved = true
	l.moved.note(at, interval.Of(r.Trace.At, trace.At))
	if r.astray = !complete || l.moved[at] > r.at; !r.astray {
		r.Path, r.sites, r.confirmed = *fresh, l.sitesOn(after.Route), true
	}
}

// note takes in that a switch has moved a five-tuple at some time in a span. One move accounts for all spans that hold it.
func (m moves) note(at topology.DeviceID, during interval.Interval) {
	if during.From >= m[at] {
		m[at] = during.Until
	}
}

// exact reports whether a route is known but for parallel links.
func (l *Loop) exact(r route.Route) bool {
	return !slices.ContainsFunc(r.Way.Links, func(c route.Crossing) bool { return l.Fabric.BundleP(r.Way, c.Link) < route.Certain })
}

// stale reports whether a switch on a path has moved five-tuples since it was traced, or may have.
func (l *Loop) stale(p *survey.Path) bool {
	return p.Route.Traced() && slices.ContainsFunc(p.Route.Way.Links, func(c route.Crossing) bool {
		at := l.Fabric.Links[c.Link].From
		return p.Trace.At < l.moved[at] || l.now.Sub(p.Trace.At) > freshFor && l.unsettled(at)
	})
}

// unsettled reports whether a switch has lately moved five-tuples. It may move them back without a sign.
func (l *Loop) unsettled(at topology.DeviceID) bool {
	return l.moved[at] != 0 && l.now.Sub(l.moved[at]) < movesBack || l.Unsettled != nil && l.Unsettled(at)
}

func (l *Loop) anyUnsettled() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(l.moved)), l.unsettled)
}

// moves holds, for each switch that has moved five-tuples, a time by which it last had.
type moves map[topology.DeviceID]api.Instant

func (r *row) count() *api.BurstCount { return &r.counted.Counted[r.countedAt] }

// covered reports whether both hosts' drop counters were fresh enough to speak for the round.
func (r *row) covered() bool { return r.sent.Covered && r.counted.Covered }
