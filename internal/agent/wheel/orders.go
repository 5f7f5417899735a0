package wheel

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// Whatever the orders say, every planned five-tuple keeps sending, and nothing else lasts.
const (
	leastWeight, mostWeight = 1.0 / 8, 8
	longestOrder            = time.Minute
	mostOrdered             = 64
)

// Steer carries out the locator's orders. It ignores those for five-tuples that it does not have, or cannot reach.
func (w *Wheel) Steer(s api.Steering, now api.Instant) {
	w.now = now
	if s.Retell {
		w.Retell()
		w.news.urgent = true
	}
	for _, order := range s.Orders {
		if t := w.subject(&order); t != nil {
			w.obey(t, &order)
		}
	}
}

// subject finds or adds the five-tuple that an order is for.
func (w *Wheel) subject(order *api.MapOrder) *tuple {
	if order.New == nil {
		i, found := slices.BinarySearchFunc(w.tuples, order.ID, func(t *tuple, id api.MapID) int {
			return cmp.Compare(t.id, id)
		})
		if !found {
			return nil
		}
		return w.tuples[i]
	}
	ordered := 0
	for _, t := range w.tuples {
		if t.Origin == api.OriginOrdered {
			ordered++
		}
	}
	known := w.byTuple[order.New.Tuple]
	if known != nil || ordered >= mostOrdered {
		return known
	}
	spec := *order.New
	spec.Origin = api.OriginOrdered
	return w.addFor(spec, 0, min(order.For, longestOrder))
}

func (w *Wheel) obey(t *tuple, order *api.MapOrder) {
	if order.Weight > 0 {
		t.weight, w.stale = min(max(float64(order.Weight), leastWeight), mostWeight), true
	}
	if order.Rate > 0 {
		t.wanted, w.stale = float64(order.Rate), true
		t.until = max(t.until, w.now.Add(min(order.For, longestOrder)))
		if t.stage == stopped {
			t.stage = sending
		}
	}
	if order.Trace > api.TraceRoutine {
		t.target.Want(order.Trace, w.now)
	}
	if order.Dismiss && !t.planned() {
		w.dismiss(t)
	}
}

func (w *Wheel) dismiss(t *tuple) {
	if t.Origin == api.OriginAdopted {
		w.adoptions.restUntil = w.now.Add(restFor)
	}
	for _, gone := range append([]*tuple{t}, t.trial.beside...) {
		if gone.stage < stopped {
			w.expire(gone)
		}
	}
}
