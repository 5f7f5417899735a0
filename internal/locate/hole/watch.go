package hole

import (
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

const (
	// lostAfter is how long a probe may be late.
	lostAfter = 2100 * time.Millisecond
	// Receivers keep their counts for longer than recountFor.
	recountFor = 10 * time.Second
	// An outage is watched on so many of its five-tuples, less often as it ages.
	// If they surely led to a switch, it goes on while one is lost for each stillLost that arrive, since a route change moves most.
	stillLost              = 6
	watched                = 16
	leastWatch, mostWatch  = 200 * time.Millisecond, 2 * time.Second
	unwatchedFor, watchAge = 5 * time.Second, 16
)

// watching is what becomes of an outage after its inquiry.
type watching struct {
	over            bool
	unconfirmed     *loop.Volley // that lost the early rows
	early           []*row
	recount, volley *loop.Volley // under way, or nil
}

// watch confirms an outage, and finds out when it ends. It reports whether the outage is still of use.
func (h *Hunter) watch(o *Outage) bool {
	if !o.Confirmed && o.recount == nil && h.now.Sub(o.unconfirmed.Began()) >= lostAfter {
		o.recount = h.loop.Recount(shots(pool.Spread(o.early, watched)), o.unconfirmed, h.now)
	}
	if arrived, lost, over := h.tally(&o.recount); over {
		slog.Debug("Hole recount", "site", o.fabric.Label(o.Site), "arrived", arrived, "lost", lost)
		if o.Confirmed = lost > 0; arrived > 0 || !o.Confirmed && h.now.Sub(o.unconfirmed.Began()) > recountFor {
			return false
		}
	}
	var began api.Instant
	if o.volley != nil {
		began = o.volley.Began()
	}
	if arrived, lost, over := h.tally(&o.volley); over && arrived+lost > 0 {
		if o.On.Until, o.over = h.now, o.ends(arrived, lost, h.besideAnother(o)); !o.over {
			o.Last = began
		}
	}
	h.heedAnswers(o, false)
	unseen := h.now.Sub(o.On.Until)
	if o.over = o.over || unseen > unwatchedFor; !o.over && o.volley == nil && unseen >= min(max(o.On.Length()/watchAge, leastWatch), mostWatch) {
		o.volley = h.loop.Fire(shots(o.watched()), false, h.now)
	}
	return !o.over || unseen < pool.Horizon
}

// ends reports whether an outage is over, given how many of its watched rows arrive.
// A link that routes have left is crossed by nothing that could clear it, and the rows that stay lost may be another outage's.
// So may those of a dead switch, if there is another. If it is still dead, the next inquiry finds it again.
func (o *Outage) ends(arrived, lost int, another bool) bool {
	const few = 2
	if o.Site.Kind <= route.Cable {
		return arrived >= min(lost, few)
	}
	return arrived >= lost && (arrived >= stillLost*lost || len(o.surest()) < leastDrawn || another && o.Grain == deduce.All)
}

// besideAnother reports whether routes may move an outage's watched rows into another that is on.
func (h *Hunter) besideAnother(o *Outage) bool {
	return slices.ContainsFunc(slices.Concat(h.outages, h.known), func(other *Outage) bool {
		return !other.over && other.Site != o.Site && slices.ContainsFunc(o.watched(), func(r *row) bool { return other.Takes(r.Route.Untraced()) > 0 })
	})
}

// Over reports whether the outage has been seen to end.
func (o *Outage) Over() bool { return o.over }

// surest returns the rows that a trace or a survey shows to lead to its site. The others may be another outage's.
func (o *Outage) surest() []*row {
	return slices.DeleteFunc(slices.Clone(o.rows), func(r *row) bool {
		return max(o.fabric.Crosses(o.Site, r.Route), o.fabric.Crosses(o.Site, r.expected())) < 0.5*route.Certain
	})
}

func (o *Outage) watched() []*row {
	rows := o.surest()
	if len(rows) < leastDrawn {
		rows = append(rows, pool.Spread(slices.DeleteFunc(slices.Clone(o.rows), func(r *row) bool { return slices.Contains(rows, r) }), watched-len(rows))...)
	}
	return pool.Spread(rows, watched)
}

// tally counts the outcomes of a volley and drops it, if there is one that is over.
func (h *Hunter) tally(v **loop.Volley) (arrived, lost int, over bool) {
	if *v == nil {
		return 0, 0, false
	}
	outcomes, over := h.loop.Outcomes(*v, h.now)
	if over {
		*v = nil
	}
	return count(outcomes, func(o loop.Outcome) bool { return o.Arrived }), count(outcomes, func(o loop.Outcome) bool { return o.Lost }), over
}

func shots(rows []*row) (shots []loop.Shot) {
	for _, r := range rows {
		shots = append(shots, loop.Shot{Tuple: r.tuple, Route: r.Route})
	}
	return shots
}
