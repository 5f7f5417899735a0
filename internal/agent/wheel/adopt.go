package wheel

import (
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// A fault that picks five-tuples may touch none of the planned ones. So one that is harmed in the large wheel is mapped
// for a trial. If it is harmed again it stays for longer, with others between the same hosts to compare it with.
const (
	adoptedRate          = 8 // trains/s
	trialFor, adoptedFor = time.Second, 8 * time.Second
	harmsToStay          = 2
	besideEach           = 2
	mostAdopted          = 6
	mostPerPeer          = 2
	// restFor is how long no partial loss is adopted once the locator has dismissed some.
	restFor = 20 * time.Second
)

// trial is the state of an adopted five-tuple.
type trial struct {
	harms  int
	harmed api.Instant // when the latest harmed train left
	beside []*tuple
}

type adoptions struct {
	// A healthy fabric loses single probes, so few of those are worth a trial.
	faint, heavy, whole *rate.Limiter
	restUntil           api.Instant
	drawn               uint64
}

func newAdoptions(seed uint32) adoptions {
	return adoptions{
		faint: rate.NewLimiter(0.1, 3), heavy: rate.NewLimiter(0.5, 3), whole: rate.NewLimiter(1, 4),
		drawn: uint64(seed) << 32,
	}
}

// Harmed takes a receiver's question about a train of either wheel.
// It returns the target that has the train's traces, or nil if there will be none.
func (w *Wheel) Harmed(train *sender.Window, ask wire.Ask, now api.Instant) *trace.Target {
	w.now = now
	whole := ask.Urgency == wire.Whole
	var target *trace.Target
	if !ask.Brief {
		target = w.Traces.Once(train.Tuple, train.DSCP(), train.Route, whole, train.Sent, now)
	}
	t := w.byTuple[train.Tuple]
	switch {
	case t != nil && t.Flow == train.Flow():
		w.harmedAgain(t, train, ask)
	case train.Flow() != nil:
	case whole:
		w.adopt(train, w.adoptions.whole)
	case ask.Missing == 0, ask.Queued, now < w.adoptions.restUntil: // more probes would only fill a queue
	case ask.Urgency == wire.Faint:
		w.adopt(train, w.adoptions.faint)
	default:
		w.adopt(train, w.adoptions.heavy)
	}
	return target
}

func (w *Wheel) adopt(train *sender.Window, budget *rate.Limiter) {
	adopted, toPeer := 0, 0
	for _, t := range w.tuples {
		if t.Origin != api.OriginAdopted || t.stage > sending {
			continue
		}
		adopted++
		if t.Tuple.Dst == train.Tuple.Dst {
			toPeer++
		}
	}
	if adopted >= mostAdopted || toPeer >= mostPerPeer || w.limits.Extra == 0 || w.byTuple[train.Tuple] != nil ||
		!budget.AllowN(w.now.Time(), 1) {
		return
	}
	w.addFor(api.MappedTuple{
		Tuple: train.Tuple, Size: train.Size() + wire.Overhead(train.Tuple.Src), DSCP: train.DSCP(), OneClass: true,
		Origin: api.OriginAdopted,
	}, adoptedRate, trialFor)
}

// addFor maps a five-tuple on top of the plan. It returns nil if add does.
func (w *Wheel) addFor(spec api.MappedTuple, trains float64, lasts time.Duration) *tuple {
	t := w.add(spec)
	if t != nil {
		t.wanted, t.lasts = trains, lasts
	}
	return t
}

// harmedAgain takes harm to a train of the small wheel.
func (w *Wheel) harmedAgain(t *tuple, train *sender.Window, ask wire.Ask) {
	whole := ask.Urgency == wire.Whole
	t.target.Route = train.Route
	if whole {
		t.Lost(train.Sent)
	}
	lost := whole || ask.Missing > 0 && !ask.Queued
	if t.Origin != api.OriginAdopted || t.stage != sending || !lost || train.Sent <= t.trial.harmed {
		return
	}
	t.trial.harms++
	t.trial.harmed = train.Sent
	if t.trial.harms != harmsToStay {
		return
	}
	t.until = w.now.Add(adoptedFor)
	for range besideEach {
		w.adoptions.drawn++
		spec := t.MappedTuple
		spec.Tuple = w.ports.Slot(t.Tuple.Src, t.Tuple.Dst, uint32(rotation.Mix(w.adoptions.drawn))).Tuple
		spec.Origin = api.OriginBeside
		if beside := w.addFor(spec, adoptedRate, adoptedFor); beside != nil {
			t.trial.beside = append(t.trial.beside, beside)
		}
	}
}
