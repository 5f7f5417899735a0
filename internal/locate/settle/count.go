package settle

import (
	"math"
	"time"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/rate"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// EnoughHits give a better rate than the one that a link was settled with.
	EnoughHits = 50
	// A rate is a mean over about memory, or over the last remembered hits if those took less.
	memory, remembered = 20 * time.Second, 400
	// It starts afresh when a count differs from it by changeFactor, and by changeDeviations standard deviations.
	changeFactor, changeDeviations = 1.5, 5
)

// A Count is of the rotation's trains across a link.
type Count struct {
	Seconds, Trains float64
	// Hits are the link's share of the harmed trains, and Harmed their lost probes.
	Hits, Harmed float64
	// Certain are those of the hits that surely crossed the link. Sole are those for which no other is a likely cause.
	Certain float64
	Sole    rate.Sample
}

// Believed returns the part of the hits that is taken to be the link's own. Untraced hits are shared out by the links'
// rates, so a faint fault beside a heavy one would draw ever more. The loss within its sole hits checks that.
func (c Count) Believed() float64 {
	if c.Sole.Trains == 0 || c.Trains == 0 {
		return 1
	}
	all := rate.Count{Probes: c.Trains * c.Sole.Sent / c.Sole.Trains, Trains: c.Hits, Harmed: c.Harmed}
	checked := all
	checked.Disputed, checked.Sure = c.Harmed-c.Sole.Harmed, c.Sole
	return min(checked.Range().Rate/all.Range().Rate, 1)
}

// chance returns that of a train across the link being harmed.
func (c Count) chance() float64 { return min(c.Believed()*c.Hits/c.Trains, 1) }

// faded returns a part of a count, with another added.
func (c Count) faded(part float64, add Count) Count {
	return Count{
		Seconds: part*c.Seconds + add.Seconds, Trains: part*c.Trains + add.Trains,
		Hits: part*c.Hits + add.Hits, Harmed: part*c.Harmed + add.Harmed, Certain: part*c.Certain + add.Certain,
		Sole: rate.Sample{
			Trains: part*c.Sole.Trains + add.Sole.Trains,
			Sent:   part*c.Sole.Sent + add.Sole.Sent,
			Harmed: part*c.Sole.Harmed + add.Sole.Harmed,
		},
	}
}

// count goes by an account's held hits that begin during some time. It leaves out the trains.
func (l *Ledger) count(a *Account, during interval.Interval) Count {
	c := Count{Seconds: during.Length().Seconds()}
	for _, h := range a.held {
		if h.Retest || h.Harmed == 0 || h.At < during.From || h.At >= during.Until {
			continue
		}
		trains := float64(h.Count())
		c.Hits, c.Harmed = c.Hits+trains, c.Harmed+float64(h.Harmed)
		if l.fabric.Crosses(route.LinkSite(a.Link), h.Route) < route.Certain {
			continue
		}
		if c.Certain += trains; l.soleCause(a, h) {
			c.Sole.Trains += trains
			c.Sole.Sent += float64(h.Sent)
			c.Sole.Harmed += float64(h.Harmed)
		}
	}
	return c
}

// soleCause reports whether the other settled links on a hit's route harm far fewer trains than an account's does.
func (l *Ledger) soleCause(a *Account, h *pool.Hit) bool {
	const farFewer = 8
	others := 0.0
	l.fabric.Each(h.Route, func(link topology.LinkID, p float32) {
		if other := l.byLink[link]; other != nil && other != a {
			others += other.Rate * float64(p)
		}
	})
	return farFewer*others <= a.Rate
}

// learn takes a count into the rate, and reports whether it did.
// One with more hits than trains shows only that the trains are not known yet.
func (a *Account) learn(c Count) bool {
	if c.Hits > 1.5*c.Trains {
		return false
	}
	differs := func(hits, due float64) bool {
		return max(hits, due) > changeFactor*min(hits, due) && math.Abs(hits-due) > changeDeviations*math.Sqrt(due)
	}
	kept := math.Exp(-max(c.Seconds/memory.Seconds(), c.Hits/remembered))
	changed := a.Recent.Trains > 0 && differs(c.Hits, c.Trains*a.Recent.Hits/a.Recent.Trains) || a.fellShort(c)
	if changed {
		kept = 0
	}
	a.Recent = a.Recent.faded(kept, c)
	if a.certain = a.Recent.Certain / a.Recent.Trains; a.Recent.Hits >= EnoughHits || changed {
		a.Rate = a.Recent.chance()
	}
	return true
}
