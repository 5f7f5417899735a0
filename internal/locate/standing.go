package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
)

// A fleet with many standing faults gives far more hits than can be weighed in full. Its pool of losses is then
// Crowded: each fault is sampled by itself, placed ones are only fitted, and tests and follow-ups give way.

// waited returns how long the oldest hit of a pool has waited for this Locator to weigh it, in the store or here.
func (l *Locator) waited(w *weighing) time.Duration {
	present := max(l.now, l.latest)
	return present.Sub(max(min(w.waitingSince(), present), l.publisher.Began)) + l.publisher.Lag
}

// present is the time of the last Step, however far behind the Locator is.
func (l *Locator) present() api.Instant { return max(l.now, l.latest).Add(l.publisher.Lag) }

// late reports whether hits have waited for longer than a pool rests, and this weighing or the last has been slow.
func (l *Locator) late(w *weighing) bool {
	return l.waited(w) > mostRest+2*leastRest && max(l.slow.took, l.present().Sub(l.slow.began)) > time.Second
}

// searchNeedsTime reports whether tests must wait.
// In a crowd the search names a fault for a fraction of a test's cost, and only it pages.
func (l *Locator) searchNeedsTime() bool {
	w := l.pools[0]
	return w.Crowded && (w.postponed || l.waited(w) > time.Second)
}

// hasNoTimeForThePast reports whether a crowd's old hits must do without being weighed again.
func (l *Locator) hasNoTimeForThePast(w *weighing) bool {
	return w.Crowded && l.waited(w) > time.Second && w.WaitingSince() > l.now.Add(-2*before)
}

// readsAhead returns how much of the reports that wait in the store a crowd takes in before it is weighed again.
// Each weighing goes through the seconds before its own too, so short ones would never catch up.
func (l *Locator) readsAhead(w *weighing) time.Duration {
	if !w.Crowded {
		return 0
	}
	return min(l.publisher.Lag, 2*before)
}

// noteCrowd decides whether the losses that are about to be weighed are a crowd's.
// Until findings show that, it takes heavy loss at many switches, or a weighing that has come late.
func (l *Locator) noteCrowd(w *weighing, v interval.Interval, known map[route.Site]infer.Known) {
	l.findings.NotePlaced(known, v)
	lasting := 0
	for _, k := range known {
		if k.Lasting && k.Placed {
			lasting++
		}
	}
	if lasting >= infer.Crowd || w.Crowded || l.late(w) || w.Scattered(l.now, l.findings.MostBaseline()) {
		w.Crowded = w.NoteSpots(v, l.findings.MostBaseline()) || lasting >= infer.Crowd
	}
}

// inheritCrowd tells a new Locator of a crowd before it reads any report again.
func (l *Locator) inheritCrowd() {
	if links := l.findings.Standing(); len(links) >= infer.Crowd {
		l.pools[0].ExpectCrowd(links)
	}
}

// shedsWarnings reports whether a crowd's warnings would hardly be weighed before their reports come.
func (l *Locator) shedsWarnings() bool {
	w := l.pools[0]
	return w.Crowded && !l.testsComeFirst() && l.waited(w) > mostRest
}

// shedsSurvey reports whether a late search beside settled faults is worth more than a routine survey.
// It keeps a third of those, whatever their paths, and all that retrace a five-tuple.
func (l *Locator) shedsSurvey(s *api.Survey) bool {
	const keptOneIn = 3
	routine := s.Lost == nil && s.Before == nil
	return routine && l.shortOfTime && rotation.Mix(uint64(s.Path.At))%keptOneIn != 0
}

// followsInVain reports whether a loss in a crowd is of follow-ups that the pool has turned away. That takes no route to tell.
func (l *Locator) followsInVain(h *pool.Hit) bool {
	if !l.pools[0].Crowded || h.Kind != api.Loss || !h.Follows() || h.Whole() {
		return false
	}
	return slices.ContainsFunc(l.recent.byTuple[keyOf(h.Tuple)], func(first *pool.Hit) bool {
		return first.Unfollowed && first.Tuple == h.Tuple && h.At.Sub(first.At).Abs() < warningLasts
	})
}

// Swamped reports whether standing faults are so many that new ones can go unseen, however well the Locator keeps up.
func (l *Locator) Swamped() bool {
	if s := l.settling.ledger; s.Len() > 0 && l.pools[0].Hides(s.Links(), s.Starved()) {
		return true
	}
	return l.pools[0].Swamped(l.weighedAsOf(api.Loss).Add(-api.FoundWithin))
}
