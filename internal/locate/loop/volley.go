package loop

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// A volley's senders take one tick. Its receivers count for volleyLength, which allows for a sender that got its task late.
const volleyLength = 80 * time.Millisecond

// shotProbes are enough for some to get through all but a total loss.
const shotProbes = 16

// A Shot is one short train on a five-tuple, and then a trace of some hops. A host sends its shots' traces in their order.
type Shot struct {
	Tuple api.Tuple
	Route route.Route
	Ask   uint16 // as Path.Asked
}

// An Outcome is what became of a Shot.
type Outcome struct {
	// Arrived says that some of the train did. Lost says that none did, and that both hosts vouch for that. It may be neither.
	Arrived, Lost bool
	// Scant says that most of it did not.
	Scant bool
	Trace api.Path
}

// A Volley is a round that only asks which five-tuples get through. It belongs to no test of a link.
type Volley struct {
	round
	number   uint16 // marks its probes
	patience time.Duration
}

// Shots returns how many shots a host can send in one volley, and how many it can receive.
func (l *Loop) Shots(id topology.DeviceID, now api.Instant, silence time.Duration) int {
	const most = 128 // a receiver counts twice as many five-tuples at once, and a link's test may want the host too
	if h := &l.hosts[id]; now.Sub(h.heard) <= silence {
		return min(int(h.spare/shotProbes/2), most)
	}
	return 0
}

// Fire orders a volley. See api.Task for hush.
func (l *Loop) Fire(shots []Shot, hush bool, now api.Instant) *Volley {
	v := newVolley(shots, shotProbes, uint16(l.random.Uint32()), now)
	l.post(&v.round, api.Task{TraceWait: traceWait, Hush: hush}, api.Task{For: volleyLength, Back: patience}, v.number)
	return v
}

// Recount asks whether the shots of an earlier volley, which were lost then, have arrived since.
func (l *Loop) Recount(shots []Shot, of *Volley, now api.Instant) *Volley {
	v := newVolley(shots, 0, of.number, now)
	v.patience = time.Second // receivers tell a count only once
	l.post(&v.round, api.Task{}, api.Task{Back: now.Sub(of.began) + patience}, v.number)
	return v
}

func newVolley(shots []Shot, probes float64, number uint16, now api.Instant) *Volley {
	v := &Volley{round: round{began: now}, number: number, patience: volleyLength + patience}
	for _, s := range shots {
		v.rows = append(v.rows, &row{Path: survey.Path{Tuple: s.Tuple, Route: s.Route}, probes: probes, ask: s.Ask})
	}
	return v
}

// Began returns when the volley was ordered.
func (v *Volley) Began() api.Instant { return v.began }

// Outcomes returns one for each shot, once the volley is over.
func (l *Loop) Outcomes(v *Volley, now api.Instant) (outcomes []Outcome, over bool) {
	if v.awaited > 0 && now.Sub(v.began) < v.patience {
		return nil, false
	}
	for _, id := range v.tasks {
		delete(l.posted, id)
	}
	for _, r := range v.rows {
		var o Outcome
		left := r.probes == 0
		if r.sent != nil {
			o.Trace, left = r.sent.Paths[r.sentAt], r.sent.Vouched && r.sent.Sent[r.sentAt].Probes > 0
		}
		if r.counted != nil {
			o.Arrived = r.count().Probes > 0
			o.Scant = o.Arrived && r.sent != nil && 2*r.count().Probes < r.sent.Sent[r.sentAt].Probes
			o.Lost = !o.Arrived && left && r.counted.Vouched
		}
		outcomes = append(outcomes, o)
	}
	return outcomes, true
}
