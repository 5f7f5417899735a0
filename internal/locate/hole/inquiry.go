package hole

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// An inquiry has leastVolleys to usualVolleys. One that still lacks answers from switches goes on to mostVolleys, slowly enough for them to have more.
	leastVolleys, usualVolleys, mostVolleys, slowly = 5, 12, 20, 300 * time.Millisecond
	// Surveys are believed while keptPerMoved of those traced again hold for each that does not.
	keptPerMoved = 10
	// These are the chances that one is then wrong.
	staleSurvey, staleIfNoneMoved = 0.2, 0.04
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
	found       []*Outage      // by the last deduction
	strays      []*row         // lost, and badly explained by those
	over        []*Outage      // that ended meanwhile
	unlikely    []deduce.Cause // see tooWide
	checks      []*check
}

// asking is a host that asks a switch.
type asking struct{ host, of topology.DeviceID }

type row struct {
	deduce.Row
	tuple      api.Tuple
	path       *api.Path   // the answers that count
	first      int         // the volley that it joined
	lost       int         // the volleys in a row that have lost it, up to the last
	gone       bool        // it has arrived after being lost, or its hosts no longer vouch
	revived    bool        // it has arrived after being lost, or only just
	spare      bool        // it is lost, and others are repeated in its place
	moot       bool        // and it tells no more than they do
	left       *route.Way  // its survey's way, if it has been traced on another
	surveyedAt api.Instant // if it has a survey
	// The last trace of a lost row, which does not count yet.
	latest    api.Path
	latestMum []topology.DeviceID
}

// expected returns its route as surveyed, or else as traced.
func (r *row) expected() route.Route {
	surveyed := r.Route
	surveyed.Way = cmp.Or(r.Surveyed, r.Route.Way)
	return surveyed
}

func newInquiry(h *Hunter) *inquiry {
	return &inquiry{Hunter: h, fabric: h.loop.Fabric, tried: map[api.Tuple]bool{}, answers: map[asking]int{}, answeredOver: map[topology.LinkID][]int{}}
}

// next takes the outcomes of a volley, and orders another if that can tell more.
func (q *inquiry) next(outcomes []loop.Outcome, leads []Lead) bool {
	if len(q.volleys) > 0 {
		q.heedReturns()
		q.take(outcomes)
		q.retire()
		q.noteCut(append(q.seemCut(), leads...))
		q.markPicked()
		lost := slices.ContainsFunc(q.rows, func(r *row) bool { return r.lost > 0 })
		if q.deduce(); !lost || q.flickers() || q.spent() || q.settled() {
			return false
		}
	}
	var shots []loop.Shot
	if q.flying, shots = q.choose(leads); len(shots) == 0 {
		return false
	}
	q.volleys = append(q.volleys, q.loop.Fire(shots, q.starves(), q.now))
	return true
}

// outdated reports whether a drain has ended since a row's survey, or has taken a link of that.
func (q *inquiry) outdated(r *row) bool {
	return q.returned(r.Route, interval.Of(r.surveyedAt, q.now)) ||
		slices.ContainsFunc(r.Surveyed.Links, func(c route.Crossing) bool { return c.P >= route.Certain && q.fabric.Weight(c.Link) == 0 })
}

func (q *inquiry) returned(r route.Route, v interval.Interval) bool {
	return q.loop.Returned != nil && q.loop.Returned(r, v)
}

// heedReturns lays again the rows that were laid before a drained link on their way was seen to be back.
func (q *inquiry) heedReturns() {
	lately := interval.Of(q.volleys[0].Began().Add(-api.UnansweredAtLast), q.now)
	for _, r := range q.rows {
		if r.Route.Prior.Version != q.fabric.Version() && q.returned(r.Route, lately) {
			r.Route = q.fabric.Reweigh(r.Route, r.tuple, r.path)
		}
	}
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
			} else if o.Lost && !a.IsValid() && o.Trace.Asked&(1<<ttl) != 0 {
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
			r.revived = o.Scant
			q.lay(r, o.Trace)
		default:
			r.lost, r.gone, r.revived = 0, true, o.Arrived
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
			r.Surveyed, r.left, q.moved = nil, r.Surveyed, q.moved+1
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
		for _, r := range q.rows { // a spare one is not sent again, and would be left to another outage
			if r.spare && o.Takes(r.Route) > 0 || slices.Contains(o.rows, r) {
				r.lost, r.gone = 0, true
			}
		}
		if o.over = true; o.decided() || len(q.volleys) >= usualVolleys/2 {
			o.On.Until, q.over = q.now, append(q.over, o)
		}
	}
	for _, o := range q.found {
		o.doubted = o.doubted || o.over && slices.ContainsFunc(q.found, o.wouldSwallow)
	}
}

// counted returns the rows whose outcomes count.
func (q *inquiry) counted() []*row {
	return slices.DeleteFunc(slices.Clone(q.rows), func(r *row) bool { return r.gone || r.moot || r.first == len(q.volleys)-1 })
}

// evidence returns what is known of some rows.
func (q *inquiry) evidence(rows []*row) []deduce.Row {
	stale := staleSurvey
	if q.moved == 0 && q.kept >= 2*keptPerMoved {
		stale = staleIfNoneMoved
	}
	compared := 0 // the latest volley that has rows to set against the lost ones
	for _, r := range rows {
		if !r.Lost {
			compared = r.first
		}
	}
	evidence := make([]deduce.Row, len(rows))
	for i, r := range rows {
		e := &evidence[i]
		*e = r.Row
		if e.Round, e.Stale = r.first, stale; r.Lost { // its fault may have begun in the middle of its first
			e.Round = min(r.first+1, compared)
		}
		if q.kept < keptPerMoved*q.moved || r.Surveyed != nil && q.outdated(r) {
			e.Surveyed = nil
		}
	}
	return evidence
}

// deduce explains the rows that count.
func (q *inquiry) deduce() {
	var known []deduce.Cause
	for _, o := range q.outages {
		if !o.over || q.now.Sub(o.Last) < unwatchedFor && o.Site.Kind == route.Switch && o.Grain != deduce.All { // a route change may have seemed to end it
			known = append(known, o.causes...)
		}
	}
	rows, before := q.counted(), q.found
	faults, strays := deduce.Explain(q.fabric, q.evidence(rows), deduce.Prior{Known: known, Unlikely: q.unlikely})
	q.found, q.strays = nil, nil
	for _, i := range strays {
		q.strays = append(q.strays, rows[i])
	}
	for _, fault := range faults {
		o := q.outageOf(withinOneSwitch(withVictimsPorts(q.fabric, fault, rows)), rows)
		o.steady = slices.ContainsFunc(before, func(b *Outage) bool {
			return b.Site == o.Site || slices.Contains(b.Rivals, o.Site) && b.drawn() >= leastDrawn
		})
		q.found = append(q.found, o)
	}
	for _, o := range q.found {
		wide := q.tooWide(o)
		o.doubted, q.unlikely = len(wide) > 0 || q.doubts(o), append(q.unlikely, wide...)
		q.heedAnswers(o, q.answered(o))
		slog.Debug("Hole", "site", q.fabric.Label(o.Site), "grain", o.Grain, "answers", o.Answers, "volley", len(q.volleys)-1,
			"lost", o.Lost, "drawn", o.drawn(), "of", len(rows), "doubted", o.doubted, "picked", o.picksPair(), "rivals", q.fabric.Label(o.Rivals...))
	}
}

// withinOneSwitch puts a fault at its switch if its only rivals are that switch and its sides.
func withinOneSwitch(f deduce.Fault) deduce.Fault {
	causes := append([]deduce.Cause{f.Cause}, f.Rivals...)
	whole := slices.IndexFunc(causes, func(c deduce.Cause) bool { return c.Site.Kind == route.Switch && c.Grain != deduce.Tuple })
	if whole >= 0 && !slices.ContainsFunc(causes, func(c deduce.Cause) bool { return c.Site.Kind <= route.Cable || c.Site.Device != f.Site.Device }) {
		f.Cause, f.Rivals = causes[whole], nil
	}
	return f
}

func (q *inquiry) outageOf(fault deduce.Fault, rows []*row) *Outage {
	o := &Outage{Cause: fault.Cause, Last: q.volleys[len(q.volleys)-1].Began(), Tried: len(rows), fabric: q.fabric, causes: []deduce.Cause{fault.Cause}, groups: map[deduce.Group]bool{}}
	for _, r := range rows {
		if !r.Lost && q.fabric.Crosses(o.Site, r.Route) >= route.Certain {
			o.groups[o.Grain.Of(q.fabric, r.Route)] = false
		}
	}
	for _, i := range fault.Rows {
		o.rows, o.groups[o.Grain.Of(q.fabric, rows[i].Route)] = append(o.rows, rows[i]), true
	}
	if o.picksPair() {
		o.dead = deadLinks(q.outages)
	}
	o.addRivals(o.oneWay(fault.Rivals, q.rows))
	o.addSendersSwitch()
	o.Lost, o.On = len(o.rows), interval.Of(q.volleys[o.rows[0].first].Began(), q.now)
	// A reported row may have been another fault's, so it cannot show that this one loses probes for good.
	if drawn := slices.DeleteFunc(slices.Clone(o.rows), func(r *row) bool { return r.Reported }); len(drawn) >= leastDrawn {
		volley := drawn[leastDrawn-1].first
		o.unconfirmed, o.early = q.volleys[volley], slices.DeleteFunc(drawn, func(r *row) bool { return r.first > volley })
	}
	return o
}

// answered reports whether the switch before an outage's link has answered a volley over it, between two that met the outage.
func (q *inquiry) answered(o *Outage) bool {
	return slices.ContainsFunc(q.answeredOver[o.Site.Link], func(volley int) bool { return o.rows[0].first < volley && volley < len(q.volleys)-1 })
}

// flickers reports whether the loss is only of some trains, as by chance or by their length. The search is better at that.
func (q *inquiry) flickers() bool {
	return len(q.volleys) >= leastVolleys && count(q.rows, func(r *row) bool { return r.revived && r.first > 0 }) > count(q.rows, func(r *row) bool { return r.Lost && !r.gone }) &&
		len(q.over) == 0 && !slices.ContainsFunc(q.found, (*Outage).total)
}

// starves reports whether the first volleys have left a switch's black hole in dispute, which only its answers can settle.
// One that may be dead altogether would give none.
func (q *inquiry) starves() bool {
	return len(q.volleys) >= leastVolleys && slices.ContainsFunc(q.found, func(o *Outage) bool {
		return !o.twinned() && slices.ContainsFunc(o.causes, func(c deduce.Cause) bool {
			return picksHosts(c) && !slices.Contains(o.causes, deduce.Cause{Site: c.Site})
		})
	})
}

func picksHosts(c deduce.Cause) bool {
	return c.Site.Kind == route.Switch && c.Grain != deduce.All && c.Grain != deduce.Tuple
}

// spent reports whether the inquiry has had its volleys.
func (q *inquiry) spent() bool {
	return len(q.volleys) == mostVolleys || len(q.volleys) >= usualVolleys && !slices.ContainsFunc(q.found, func(o *Outage) bool {
		return picksHosts(o.Cause) && !o.decided()
	})
}

// outcomes returns those of the last volley, once it is time for the next.
func (q *inquiry) outcomes() ([]loop.Outcome, bool) {
	last := q.volleys[len(q.volleys)-1]
	if len(q.volleys) >= usualVolleys && q.now.Sub(last.Began()) < slowly {
		return nil, false
	}
	return q.loop.Outcomes(last, q.now)
}

// settled reports whether every outage is placed, and accounts for nearly all that is lost.
func (q *inquiry) settled() bool {
	news := count(q.rows, func(r *row) bool {
		return r.lost > 0 && !r.Lost && !accounted(q.found, Lead{Tuple: r.tuple, Route: r.Route})
	})
	return len(q.volleys) >= leastVolleys && len(q.found) > 0 && len(q.strays)+news <= 1 && !slices.ContainsFunc(q.found, func(o *Outage) bool { return !o.decided() })
}

func count[T any](items []T, test func(T) bool) (n int) {
	for _, item := range items {
		if test(item) {
			n++
		}
	}
	return n
}
