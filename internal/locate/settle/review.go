package settle

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

// A link's losses are credited to its finding only once they show that its fault went on. Until then they are held,
// and counted again at each review, so late reports do no harm. If they show that it did not, the search gets them.

const (
	// ReportedAfter is the age at which the losses of a moment have been reported.
	ReportedAfter = 3*time.Second + api.SettledWait

	// A fault goes on if it has leastHits hits, and at least half of those that its rate predicts.
	leastHits = 8
	// It has ended if it has had fewer for leastLull, at odds of endedOdds. A faint one is released after longestLull.
	leastLull, longestLull = ReportedAfter + time.Second, 20 * time.Second
	endedOdds              = 10
	// If manyShort links, and a quarter of all, seem to end together, their reports may be late. That takes jointLull.
	manyShort, jointLull = 4, 8 * time.Second
	// mostReleased bounds the releases of one review, so that the search is never given all faults at once.
	mostReleased = 4
)

// An Entry is what a review has to say of one account.
type Entry struct {
	*Account
	// Hits are for the link's finding to count or, if the link is Released, for the search.
	Hits []*pool.Hit
	// Counted is what the review has added to the link's rate, if anything.
	Counted  Count
	Released bool
}

// Traffic is what a review has to go by.
type Traffic struct {
	// Until is the time up to which losses have been reported.
	Until api.Instant
	// Load returns a link's trains a second at about that time.
	Load func(topology.LinkID) float64
	// Watch says how many trains crossed a link in some time, as far as both of their hosts have vouched for them.
	Watch func(topology.LinkID, interval.Interval) exposure.Sight
	// Least is the rate under which a fault is too faint to be told from the baseline by counting.
	Least float64
	// Late says that many reports may still be on their way. A lack of hits then releases no link.
	Late bool
	// Disputed links have harm of another sort too, and are released at once.
	Disputed map[topology.LinkID]bool
}

// Review compares each account's hits with its rate. Call it about once a second.
func (l *Ledger) Review(t Traffic) (entries []Entry) {
	counts, short := make([]Count, len(l.accounts)), 0
	for i, a := range l.accounts {
		if counts[i] = l.watch(a, t); a.fellShort(counts[i]) {
			short++
		}
	}
	together, lull, released := short >= manyShort && 4*short >= len(l.accounts), leastLull, 0
	if together {
		lull = jointLull
	}
	for i, a := range l.accounts {
		e, c := Entry{Account: a}, counts[i]
		ended := !a.wentOn(c) && a.watched.Length() >= lull && a.ended(c, t)
		if a.wentOn(c) || ended && l.stillLoses(a, t.Least) {
			a.credited, a.watched, a.trains, ended = t.Until, interval.At(t.Until), 0, false
			if !t.Late && !together && a.learn(c) {
				e.Counted = c
			}
		}
		mayRelease := !t.Late && released < mostReleased
		if e.Released = (ended || a.Rate < t.Least) && mayRelease || t.Disputed[a.Link]; e.Released {
			released, l.byLink[a.Link], e.Hits = released+1, nil, a.takeHeld(math.MaxInt64)
		} else {
			e.Hits = a.takeHeld(a.credited)
		}
		entries = append(entries, e)
	}
	l.accounts = slices.DeleteFunc(l.accounts, func(a *Account) bool { return !l.Has(a.Link) })
	l.tracing.turn(t.Until)
	return entries
}

// watch adds the time up to a review to what the account has watched, and returns the count of all that time.
func (l *Ledger) watch(a *Account, t Traffic) Count {
	if a.watched.From == 0 { // a new leader may not have read the earlier reports
		a.watched = interval.At(max(a.credited, t.Until.Add(-time.Second)))
	}
	if t.Until > a.watched.Until {
		a.trains += t.Load(a.Link) * t.Until.Sub(a.watched.Until).Seconds()
		a.watched.Until = t.Until
	}
	c := l.count(a, a.watched)
	c.Trains = a.trains
	return c
}

// wentOn reports whether a link has had half of the hits that are due. The same must hold for those that certainly
// crossed it, since it would go on drawing the untraced hits of other faults.
func (a *Account) wentOn(c Count) bool {
	return c.Hits >= a.Rate*c.Trains/2 && c.Certain >= max(leastHits, a.certain*c.Trains/2)
}

// ended reports whether a link that lacks hits was watched meanwhile, or routes have left it. A host that has stopped,
// or cannot report, gives no hits either. It may have vouched for the first seconds without reporting their losses.
func (a *Account) ended(c Count, t Traffic) bool {
	if !a.fellShort(c) && a.watched.Length() < longestLull && c.Trains > 0 {
		return false
	}
	sight := t.Watch(a.Link, interval.Of(max(a.watched.From.Add(ReportedAfter), t.Until.Add(-longestLull)), t.Until))
	c.Trains = sight.Trains
	return sight.Bypassed || a.fellShort(c) || a.watched.Length() >= longestLull && a.Rate*sight.Trains > 1
}

// stillLoses reports whether a link that has fallen short of its rate has gone on at a lower one. It goes by the
// latter half of the time, and by the losses that no other settled link can have caused.
func (l *Ledger) stillLoses(a *Account, least float64) bool {
	latter := l.count(a, interval.Of(a.watched.Middle(), a.watched.Until))
	return latter.Sole.Trains >= max(leastHits, least*a.trains/2)
}

// fellShort reports whether a link has surely had under half of the hits that are due, or of the certain ones.
func (a *Account) fellShort(c Count) bool {
	short := func(hits, due float64) bool { return hits < due/2 && surprise(hits, due) >= endedOdds }
	return short(c.Hits, a.Rate*c.Trains) || short(c.Certain, a.certain*c.Trains)
}
