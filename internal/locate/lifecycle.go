package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// firstDelay is how long a shortlist waits to be published, in case it narrows to one site.
// A finding from a backlog waits too, since its start may lie in an older part.
const firstDelay = time.Second

// stateOf says what e's finding should be now. It is empty while there should be none.
func (l *Locator) stateOf(e *episode) api.State {
	switch {
	case e.state == api.Withdrawn || len(e.spans) == 0:
		return e.state
	case e.state == "" && (e.empty() || !l.ripe(e)):
		return ""
	case e.empty():
		return api.Withdrawn
	case l.now.Sub(e.window().until) > e.quietToClose():
		if e.state == api.Open && l.now.Sub(l.took) < closeAfter {
			return api.Open // agents are still finding this leader
		}
		return api.Closed
	}
	return api.Open
}

// empty reports whether e's evidence has been recalled, or has moved to other findings.
func (e *episode) empty() bool {
	return e.trains+e.pending.Hits <= 0 && len(e.silent) == 0 || e.recalled > 0 && e.recalled >= 9*e.trains ||
		e.path && e.kind == api.Corruption && len(e.flips) == 0
}

// ripe reports whether e is ready to be published for the first time.
func (l *Locator) ripe(e *episode) bool {
	age := l.now.Sub(e.since)
	if e.path {
		return age >= pathDelay
	}
	if _, ok := l.delayedAtHost(e); ok {
		return false
	}
	placed := e.named || e.channel != hole && l.fabric.onePlace(e.sites)
	return e.convicted && (age >= firstDelay || placed && e.since.Sub(e.window().from) < longestWait)
}

// quietToClose is the time without harm that shows e's fault to be gone. A weak or flapping fault needs longer.
func (e *episode) quietToClose() time.Duration {
	length := e.window().length()
	weak := 15 * length / time.Duration(max(e.trains, 15))
	flapping := 3 * length / time.Duration(len(e.spans)+1)
	if len(e.spans) < 3 {
		flapping = 0
	}
	return min(max(closeAfter, weak, flapping), e.gap())
}

// faultFindings returns the findings about the fabric that have changed.
func (l *Locator) faultFindings() (findings []api.Finding) {
	// Corruption findings go out together. Then every flip up to their Through is in one of them
	// and no later flip is, which lets the next leader carry on the counts exactly.
	flush := slices.ContainsFunc(l.episodes.all, func(e *episode) bool {
		return e.kind == api.Corruption && e.due(l.stateOf(e), l.now) && l.stateOf(e) != ""
	})
	for _, e := range l.episodes.all {
		state := l.stateOf(e)
		forced := flush && e.kind == api.Corruption && e.changed && len(e.spans) > 0 && (state != "" || len(e.flips) > 0)
		if forced && state == "" {
			state = api.Open
		}
		if state == "" || !forced && !e.due(state, l.now) {
			continue
		}
		findings = append(findings, l.describe(e, state))
		if state == api.Withdrawn {
			l.episodes.place(e, nil)
			e.changed, e.convicted = false, false
		}
	}
	return findings
}
