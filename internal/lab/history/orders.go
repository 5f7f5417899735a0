package history

import (
	"slices"
	"time"
)

// straggle is how long a request that got no answer may still be on its way, as in a node that hangs.
const straggle = 15 * time.Second

// Order is one attempt to change how the collectors treat a subject: to pause or resume a host, or to revoke a certificate.
// A subject's orders are given one after another, each until it is confirmed.
type Order struct {
	Call
	Subject   string
	Barred    bool // paused or revoked
	Confirmed bool
}

// Treatment is a node's answer to a subject: its orders said to pause or to probe, or its upload was taken.
type Treatment struct {
	Call
	Subject string
	Barred  bool
}

// checkOrders checks that every node follows an order from the moment that any has confirmed it.
func (v *Verdict) checkOrders(h *History) {
	orders := map[string][]Order{}
	for _, o := range h.Orders {
		if orders[o.Subject] = append(orders[o.Subject], o); o.Confirmed {
			v.Orders++
		}
	}
	for _, t := range h.Treatments {
		o, settled := h.inForce(orders[t.Subject], t.Span)
		if !settled {
			continue
		}
		if v.Treatments++; t.Barred != o.Barred {
			v.fail(Disobeyed, "%s was barred: %t (%s), and then treated otherwise (%s)", t.Subject, o.Barred, o.Call, t.Call)
		}
	}
}

// inForce returns the order that held throughout a span, unless that cannot be known.
func (h *History) inForce(orders []Order, during Span) (last Order, settled bool) {
	for _, o := range orders {
		if o.Confirmed && o.End < during.Start && o.End > last.End {
			last = o
		}
	}
	contrary := func(o Order) bool {
		if !o.Confirmed {
			o.End += straggle
		}
		return o.Barred != last.Barred && o.Start <= during.End && o.End >= last.Start
	}
	return last, last.Confirmed && last.End > h.Upgraded && !h.Undone(last.Call) && !slices.ContainsFunc(orders, contrary)
}

// checkLoads checks that no restart of a node with the first topology file undid a load.
func (v *Verdict) checkLoads(h *History) {
	for _, s := range h.Final {
		if s.Moved != len(h.Loads) {
			v.fail(Lost, "%d cables were moved, and the topology has %d of them (%s)", len(h.Loads), s.Moved, s.Call)
		}
	}
}
