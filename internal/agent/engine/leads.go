package engine

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// A train that is lost whole is reported after 2 s or more. The leader is told at once that one may have been, so that it can measure
// the loss while it is on. That is repeated with waits from firstLead to lastLead.
const firstLead, lastLead = 250 * time.Millisecond, 4 * time.Second

type leads struct {
	latest []api.Tuple // to different peers, oldest first
	alarm  backoff
	due    bool
	leaky  api.Instant // the latest train that lost nearly all of its probes
}

// add takes a five-tuple whose train its receiver has missed, or has not acknowledged in time.
func (l *leads) add(t api.Tuple) {
	l.latest = slices.DeleteFunc(l.latest, func(old api.Tuple) bool { return old.Dst == t.Dst })
	l.latest, l.alarm.raised = append(l.latest[max(0, len(l.latest)+1-api.MaxLeads):], t), true
}

func (e *Engine) watchLeads() {
	// The host's own trouble is none, and nor is a link that lets a few probes through, which takes most acks and short trains too.
	if l := &e.leads; e.strained() || e.now.Sub(l.leaky) < lastLead/4 {
		l.latest, l.alarm.raised, l.due = nil, false, false
	} else if l.alarm.due(firstLead, lastLead, e.now) {
		l.due = len(l.latest) > 0
	}
}

// Leads returns the latest five-tuples that may have lost whole trains since the last call.
func (e *Engine) Leads() []api.Tuple {
	latest := e.leads.latest
	e.leads.latest, e.leads.due = nil, false
	return latest
}
