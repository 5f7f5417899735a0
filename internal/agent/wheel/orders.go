package wheel

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// Whatever the orders say, every planned five-tuple keeps sending, and nothing else lasts.
const (
	leastWeight, mostWeight = 1.0 / 8, 8
	longestOrder            = time.Minute
	mostUnplanned           = 64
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
	if order.New != nil {
		return cmp.Or(w.byTuple[order.New.Tuple], w.addUnplanned(*order.New))
	}
	i, found := slices.BinarySearchFunc(w.tuples, order.ID, func(t *tuple, id api.MapID) int {
		return cmp.Compare(t.id, id)
	})
	if !found {
		return nil
	}
	return w.tuples[i]
}

// addUnplanned returns nil if add does, or if there are too many.
func (w *Wheel) addUnplanned(spec api.MappedTuple) *tuple {
	unplanned := 0
	for _, t := range w.tuples {
		if !t.planned() {
			unplanned++
		}
	}
	if unplanned >= mostUnplanned {
		return nil
	}
	spec.Origin = cmp.Or(spec.Origin, api.OriginOrdered)
	return w.add(spec)
}

// raise gives a five-tuple, which may be nil, an order's rate.
func (w *Wheel) raise(t *tuple, order *api.MapOrder) {
	if t == nil || order.Rate <= 0 {
		return
	}
	next := raise{float64(order.Rate), w.now.Add(min(order.For, longestOrder))}
	outdone := func(r raise) bool { return r.trains <= next.trains && r.until <= next.until }
	t.raises = slices.DeleteFunc(t.raises, outdone)
	t.raises, w.stale = append(t.raises, next), true
	if t.stage == stopped {
		t.stage = sending
	}
}

func (w *Wheel) obey(t *tuple, order *api.MapOrder) {
	if order.Weight > 0 {
		t.weight, w.stale = min(max(float64(order.Weight), leastWeight), mostWeight), true
	}
	w.raise(t, order)
	if order.Trace > api.TraceRoutine {
		t.target.Want(order.Trace, w.now)
	}
	for range min(order.Beside, mostUnplanned) {
		w.drawn++
		spec := t.MappedTuple
		spec.Tuple = w.ports.Slot(t.Tuple.Src, t.Tuple.Dst, uint32(rotation.Mix(w.drawn))).Tuple
		spec.Origin = api.OriginBeside
		w.raise(w.addUnplanned(spec), order)
	}
}
