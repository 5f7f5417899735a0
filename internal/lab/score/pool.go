package score

import (
	"fmt"
	"io"
	"math"

	"dropsight/internal/render"
)

// Pool adds up the scores of many runs. Its zero value is empty.
type Pool struct {
	Runs, Spoilt int
	// Tally leaves out spoilt runs.
	Tally
	// Grave has every grave failure, of spoilt runs too, after the name of its run.
	Grave []string
	// These count runs with any, spoilt ones too.
	WrongPlaces, WrongConfirmed, FalsePages, UnpagedAsCongestion, WrongKinds, Misgraded int

	floor floors
	pairs PairTally
}

// floors are the figures of the due faults of 0.03% for 2 s. A miss takes for ever.
type floors struct {
	seconds, paged        []float64
	inTime                int
	timed, firstLossRight int
}

// Add adds a run.
func (p *Pool) Add(s *Score) {
	p.Runs++
	for _, failure := range s.Grave {
		p.Grave = append(p.Grave, s.Name+": "+failure)
	}
	p.WrongPlaces += min(len(s.WrongPlaces), 1)
	p.WrongConfirmed += min(s.WrongConfirmed, 1)
	p.FalsePages += min(len(s.FalsePages), 1)
	p.UnpagedAsCongestion += min(len(s.UnpagedAsCongestion), 1)
	p.WrongKinds += min(s.WrongKinds, 1)
	p.Misgraded += min(s.Misgraded, 1)
	if s.Spoilt() {
		p.Spoilt++
		return
	}
	p.Tally.Add(s.Tally)
	p.pairs.Add(s.Pairs)
	for _, f := range s.Faults {
		if f.Binding && f.Floor {
			p.floor.add(&f)
		}
	}
}

func (p *floors) add(f *Fault) {
	orNever := func(seconds *float64) float64 {
		if seconds == nil {
			return math.Inf(1)
		}
		return *seconds
	}
	p.seconds, p.paged = append(p.seconds, orNever(f.Seconds)), append(p.paged, orNever(f.PagedSeconds))
	p.inTime += count(f.InTime)
	if f.FirstLossErrorMS != nil {
		p.timed++
		p.firstLossRight += count(*f.FirstLossErrorMS <= onsetMS)
	}
}

// Share returns the part of the due faults that were placed in time. Misses by chance count as misses.
func (p *Pool) Share() float64 { return share(p.InTime, p.Due) }

func share(part, whole int) float64 {
	if whole == 0 {
		return 1
	}
	return float64(part) / float64(whole)
}

// Print writes the grave failures, and then the totals.
func (p *Pool) Print(w io.Writer) {
	for _, failure := range p.Grave {
		fmt.Fprintln(w, "-", render.Inert(failure))
	}
	of := func(part, whole int) string {
		return fmt.Sprintf("%d of %d (%.2f%%)", part, whole, 100*share(part, whole))
	}
	fmt.Fprintf(w, "Wrong places  %d of %d runs; in %d a wrong place was confirmed\n", p.WrongPlaces, p.Runs, p.WrongConfirmed)
	fmt.Fprintf(w, "Pages         %d runs page without a fault; %d leave a silent fault unpaged as congestion\n", p.FalsePages, p.UnpagedAsCongestion)
	fmt.Fprintf(w, "Grades        %d runs give a faulty place the wrong kind; %d have a wrong severity, or a finding about nothing\n", p.WrongKinds, p.Misgraded)
	fmt.Fprintf(w, "Faults        %d due: %s\n", p.Due, p.Tally)
	fmt.Fprintf(w, "Placed        %s in time and with the right severity; %s of those that overlap nothing\n", of(p.InTime, p.Due), of(p.AloneInTime, p.Alone))
	fmt.Fprintf(w, "              %d placed but late or wrong in a detail; %d missed by chance alone\n", p.Flawed, p.ByChance)
	if f := &p.floor; len(f.seconds) > 0 {
		fmt.Fprintf(w, "Floor faults  %s in time; placed after %s; paged after %s\n", of(f.inTime, len(f.seconds)), spread(f.seconds), spread(f.paged))
		fmt.Fprintf(w, "              first_loss within 50 ms in %s\n", of(f.firstLossRight, f.timed))
	}
	fmt.Fprintf(w, "Loss ranges   %s held the true rate\n", of(p.RangesHeld, p.Ranges))
	if p.pairs != (PairTally{}) {
		fmt.Fprintln(w, "Pairs        ", p.pairs)
	}
}

// spread gives the median and the slowest 10% and 1%.
func spread(seconds []float64) string {
	at := func(share float64) string {
		if v := percentile(seconds, share); v != nil {
			return fmt.Sprintf("%.2f s", *v)
		}
		return "never"
	}
	return fmt.Sprintf("p50 %s, p90 %s, p99 %s", at(0.5), at(0.9), at(0.99))
}
