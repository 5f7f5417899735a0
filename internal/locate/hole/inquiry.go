package hole

import (
	"log/slog"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	mostVolleys = 12
	// Surveys are believed while keptPerMoved of those traced again hold for each that does not.
	keptPerMoved = 10
)

// An inquiry's first volley only asks whether the leads are still lost. Each later one repeats the lost five-tuples, and adds new ones.
// What a volley shows counts once the next has shown that the loss went on.
type inquiry struct {
	*Hunter
	fabric  *route.Fabric
	rows    []*row
	tried   map[api.Tuple]bool
	volleys []*loop.Volley
	flying  []*row // in the last of them
	answers map[asking]int
	// answeredOver has the volleys in which a switch's own answers must have left it by a link.
	answeredOver map[topology.LinkID][]int
	// Surveyed five-tuples that have kept their paths, and that have not.
	kept, moved int
	found       []*Outage // by the last deduction
	over        []*Outage // that ended meanwhile
}

// asking is a host that asks a switch.
type asking struct{ host, of topology.DeviceID }

type row struct {
	deduce.Row
	tuple api.Tuple
	path  *api.Path // the answers that count
	first int       // the volley that it joined
	lost  int       // the volleys in a row that have lost it, up to the last
	gone  bool      // it has arrived after being lost, or its hosts no longer vouch
	spare bool      // it is lost, and others are repeated in its place
	// The last trace of a lost row, which does not count yet.
	latest    api.Path
	latestMum []topology.DeviceID
}

func newInquiry(h *Hunter) *inquiry {
	return &inquiry{Hunter: h, fabric: h.loop.Fabric, tried: map[api.Tuple]bool{}, answers: map[asking]int{}, answeredOver: map[topology.LinkID][]int{}}
}

// next takes the outcomes of a volley, and orders another if that can tell more.
func (q *inquiry) next(outcomes []loop.Outcome, leads []Lead) bool {
	if len(q.volleys) > 0 {
		q.take(outcomes)
		q.retire()
		lost := slices.ContainsFunc(q.rows, func(r *row) bool { return r.lost > 0 })
		if q.deduce(); !lost || len(q.volleys) == mostVolleys || q.settled() {
			return false
		}
	}
	var shots []loop.Shot
	if q.flying, shots = q.choose(leads); len(shots) == 0 {
		return false
	}
	q.volleys = append(q.volleys, q.loop.Fire(shots, q.now))
	return true
}

// take files the outcomes of the last volley.
func (q *inquiry) take(outcomes []loop.Outcome) {
	type hop struct {
		host topology.DeviceID
		ttl  int
	}
	later := map[hop][]topology.DeviceID{} // the switches that answered a host's later traces
	for i, r := range slices.Backward(q.flying) {
		o, host := &outcomes[i], q.fabric.Ends[r.Route.Src].Host
		var mum []topology.DeviceID
		for ttl, a := range o.Trace.Hops {
			if d, known := q.fabric.Owner(a); known {
				q.answers[asking{host, d}]++
				if back := q.fabric.Next(d, r.Route.Way.From); len(back) == 1 {
					q.answeredOver[back[0]] = append(q.answeredOver[back[0]], len(q.volleys)-1)
				}
				later[hop{host, ttl}] = append(later[hop{host, ttl}], d)
			} else if !a.IsValid() && o.Trace.Asked&(1<<ttl) != 0 {
				mum = append(mum, later[hop{host, ttl}]...)
			}
		}
		switch {
		case o.Lost:
			if r.lost++; r.lost > 1 {
				r.Lost, r.Mum = true, append(r.Mum, r.latestMum...)
				q.lay(r, r.latest)
			}
			r.latest, r.latestMum = o.Trace, mum
		case o.Arrived && r.lost == 0:
			r.Mum = mum
			q.lay(r, o.Trace)
		default:
			r.lost, r.gone = 0, true
		}
	}
}

// lay adds answers to a row's. Those that contradict the topology or each other leave it useless.
func (q *inquiry) lay(r *row, more api.Path) {
	path, fits := &more, true
	if r.path != nil {
		path, fits = q.fabric.Combine(r.path, path)
	}
	t, _ := q.fabric.Trace(r.tuple, path)
	if !fits || t.Conflict != nil || t.Stranger.IsValid() {
		r.lost, r.gone = 0, true
		return
	}
	if r.Surveyed != nil && t.Traced() {
		if _, forks := q.fabric.Fork(t.Route, route.Route{Way: r.Surveyed}); forks {
			r.Surveyed, q.moved = nil, q.moved+1
		} else if !r.Lost {
			q.kept++
		}
	}
	r.path, r.Route, r.Reached = path, t.Route, t.Reached
}

// retire sets aside the outages whose five-tuples get through again. What was last deduced of them stands.
func (q *inquiry) retire() {
	for _, o := range q.found {
		if gone := count(o.rows, func(r *row) bool { return r.gone }); 2*gone < count(o.rows, func(r *row) bool { return !r.spare || r.gone }) {
			continue
		}
		for _, r := range o.rows {
			r.lost, r.gone = 0, true
		}
		if o.over = true; o.decided() {
			o.On.Until, q.over = q.now, append(q.over, o)
		}
	}
}

// deduce explains the rows that count.
func (q *inquiry) deduce() {
	last := len(q.volleys) - 1
	rows := slices.DeleteFunc(slices.Clone(q.rows), func(r *row) bool { return r.gone || r.first == last })
	evidence := make([]deduce.Row, len(rows))
	compared := 0 // the latest volley that has rows to set against the lost ones
	for _, r := range rows {
		if !r.Lost {
			compared = r.first
		}
	}
	for i, r := range rows {
		if evidence[i], evidence[i].Round = r.Row, r.first; r.Lost { // its fault may have begun in the middle of its first
			evidence[i].Round = min(r.first+1, compared)
		}
		if q.kept < keptPerMoved*q.moved {
			evidence[i].Surveyed = nil
		}
	}
	var known []deduce.Cause
	for _, o := range q.outages {
		if !o.over && o.decided() {
			known = append(known, o.Cause)
		}
	}
	before := q.found
	q.found = nil
	for _, fault := range deduce.Explain(q.fabric, evidence, known) {
		o := &Outage{Cause: fault.Cause, fabric: q.fabric, groups: map[deduce.Group]bool{}, Last: q.volleys[last].Began(), Tried: len(rows)}
		for _, r := range rows {
			if !r.Lost && q.fabric.Crosses(o.Site, r.Route) >= route.Certain {
				o.groups[o.Grain.Of(q.fabric, r.Route)] = false
			}
		}
		for _, i := range fault.Rows { // they are in the order in which they joined
			o.rows, o.groups[o.Grain.Of(q.fabric, rows[i].Route)] = append(o.rows, rows[i]), true
		}
		o.addRivals(fault.Rivals)
		// A link that carries its switch's answers is not dead. The switch may filter what it forwards.
		if meanwhile := func(v int) bool { return o.rows[0].first < v && v < last }; o.Site.Kind == route.Link && slices.ContainsFunc(q.answeredOver[o.Site.Link], meanwhile) {
			o.addRivals([]deduce.Cause{{Site: route.Site{Kind: route.Switch, Device: q.fabric.Links[o.Site.Link].From}}})
		}
		o.Lost, o.On = len(o.rows), interval.Of(q.volleys[o.rows[0].first].Began(), q.now)
		if drawn := slices.DeleteFunc(slices.Clone(o.rows), func(r *row) bool { return r.Reported }); len(drawn) >= leastDrawn {
			o.unconfirmed = q.volleys[drawn[leastDrawn-1].first]
			o.early = slices.DeleteFunc(drawn, func(r *row) bool { return q.volleys[r.first].Began() > o.unconfirmed.Began() })
		}
		o.steady = slices.ContainsFunc(before, func(b *Outage) bool {
			return b.Site == o.Site || slices.Contains(b.Rivals, o.Site) && b.drawn() >= leastDrawn
		})
		q.found = append(q.found, o)
		slog.Debug("Hole", "site", q.fabric.Label(o.Site), "grain", o.Grain, "answers", o.Answers, "volley", last, "lost", o.Lost, "drawn", o.drawn(), "of", len(rows), "rivals", q.fabric.Label(o.Rivals...))
	}
}

// settled reports whether every outage is placed, and accounts for nearly all that is lost.
func (q *inquiry) settled() bool {
	const stray, leastVolleys = 1, 5
	unexplained := 0
	for _, r := range q.rows {
		if r.lost > 0 && !accounted(q.found, Lead{r.tuple, r.Route}) {
			unexplained++
		}
	}
	return len(q.volleys) >= leastVolleys && len(q.found) > 0 && unexplained <= stray && !slices.ContainsFunc(q.found, func(o *Outage) bool { return !o.decided() })
}

func count[T any](items []T, test func(T) bool) (n int) {
	for _, item := range items {
		if test(item) {
			n++
		}
	}
	return n
}
