package linkloss

import (
	"math"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

const (
	period    = 30 * time.Second
	flowRate  = 100 // probes/s
	flowCount = 20_000
)

var began = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// fleet loses probes on a fixed set of five-tuples.
type fleet struct {
	*surveytest.Fleet
	flows    []played.Flow
	rates    []float64
	findings []api.Finding
	meter    *Meter
}

func newFleet(t *testing.T, spec clos.Spec, seed uint64) *fleet {
	f := &fleet{Fleet: surveytest.New(t, spec, seed)}
	f.meter, f.rates = NewMeter(f.Fabric.Topology), make([]float64, len(f.Fabric.Links))
	for range flowCount {
		w := f.Draw()
		f.flows = append(f.flows, w)
		for _, l := range w.Links {
			f.rates[l] += flowRate
		}
	}
	return f
}

// play returns the counts of so many periods, through their stored form. Every second report is sampled.
func (f *fleet) play(from time.Time, periods int, loss func(topology.LinkID) float64) (stored Stretch) {
	const weight = 2
	var sum Stretch
	cumulative, total := make([]float64, len(f.flows)), 0.0
	for i, w := range f.flows {
		for _, l := range w.Links {
			total += loss(l) * flowRate * period.Seconds() / weight
		}
		cumulative[i] = total
	}
	for n := range time.Duration(periods) {
		var r api.SavedReport
		for at := f.Random.ExpFloat64(); at < total; at += f.Random.ExpFloat64() {
			i, _ := slices.BinarySearch(cumulative, at)
			w := f.flows[i]
			r.Hits = append(r.Hits, api.Hit{Kind: api.Loss, Tuple: w.Tuple, Trains: 1, Sent: 64, Harmed: 1, Path: f.True.Trace(w, 0)})
		}
		counts := f.meter.Measure(Period{period, []api.SavedReport{r}, weight, f.rates, f.findings})
		sum = sum.Plus(Stretch{from.Add(n * period), from.Add((n + 1) * period), counts})
	}
	must.Do(stored.Decode(sum.Encode()))
	return stored
}

// outstanding returns the rates of the links that stand out, in a step for each hour.
func (f *fleet) outstanding(hours ...Stretch) map[topology.LinkID][]float64 {
	s := NewSeries(f.Fabric.Topology, began, began.Add(time.Duration(len(hours))*time.Hour), time.Hour)
	for _, hour := range hours {
		s.Add(hour)
	}
	rates := map[topology.LinkID][]float64{}
	for link, counts := range s.Outstanding() {
		for _, c := range counts {
			rates[link] = append(rates[link], float64(c.Harm/c.Seconds))
		}
	}
	return rates
}

var (
	narrow = clos.Spec{Hosts: [][][]int{{{2, 2, 2}}}, ECMP: 2}
	wide   = clos.Spec{Hosts: [][][]int{{{4, 4, 4}, {4, 4, 4}}}, ECMP: 4, AggUplinks: 2}
)

func TestOnlyAFaintlyLossyLinkStandsOutAndHasItsRate(t *testing.T) {
	const hour = int(time.Hour / period)
	for name, c := range map[string]struct {
		spec             clos.Spec
		link             string
		rate, background float64
	}{
		"an uplink":             {wide, "tor-0-0-0>agg-0-0-1", 2e-6, 0},
		"an uplink amid noise":  {wide, "tor-0-0-0>agg-0-0-1", 2e-6, 1e-7},
		"a host's link":         {wide, "tor-0-0-0>host-0-0-0-1", 2e-6, 1e-7},
		"one of two uplinks":    {narrow, "tor-0-0-0>agg-0-0-1", 3e-7, 0},
		"noise alone":           {wide, "tor-0-0-0>agg-0-0-1", 0, 3e-7},
		"noise, on short paths": {narrow, "tor-0-0-0>agg-0-0-1", 0, 3e-7},
	} {
		f := newFleet(t, c.spec, 1)
		faulty := f.Link(c.link)
		loss := func(times float64) func(topology.LinkID) float64 {
			return func(l topology.LinkID) float64 {
				if l == faulty {
					return c.background + times*c.rate
				}
				return c.background
			}
		}
		got := f.outstanding(f.play(began, hour, loss(1)), f.play(began.Add(time.Hour), hour, loss(4)))
		t.Log(name, got)
		if want := min(1, int(math.Ceil(c.rate))); len(got) != want || want == 1 && got[faulty] == nil {
			t.Errorf("%s: these stand out: %v", name, got)
			continue
		}
		for i, rate := range got[faulty] {
			if want := loss(float64(1 + 3*i))(faulty); math.Abs(rate/want-1) > 0.25 {
				t.Errorf("%s: hour %d has %.2g, want %.2g", name, i, rate, want)
			}
		}
	}
}

func TestTheLossOfAFindingIsLeftToIt(t *testing.T) {
	f := newFleet(t, narrow, 1)
	faulty := f.Link("tor-0-0-0>agg-0-0-1")
	f.findings = []api.Finding{{Kind: api.Loss, State: api.Open, Link: new(f.Fabric.API(faulty))}}
	day := f.play(began, 10, func(l topology.LinkID) float64 {
		if l == faulty {
			return 1e-4
		}
		return 0
	})
	if slices.ContainsFunc(day.Counts, func(c Count) bool { return c.Harm > 0 }) || len(day.Counts) != len(f.rates)-1 {
		t.Errorf("%+v", day.Counts)
	}
}

// BenchmarkPeriod times a period of 3,990 hosts with a full sample and a full window.
func BenchmarkPeriod(b *testing.B) {
	spec := clos.Spec{Hosts: [][][]int{make([][]int, 3)}, ECMP: 16, AggUplinks: 4}
	for i := range 3 * 70 {
		spec.Hosts[0][i%3] = append(spec.Hosts[0][i%3], 19)
	}
	f := newFleet(&testing.T{}, spec, 1)
	var r api.SavedReport
	for _, w := range f.flows[:2500] {
		r.Hits = append(r.Hits, api.Hit{Kind: api.Loss, Tuple: w.Tuple, Trains: 1, Sent: 64, Harmed: 1, Path: f.True.Trace(w, 0)})
	}
	p := Period{period, []api.SavedReport{r}, 1, slices.Repeat([]float64{36_000}, len(f.rates)), nil}
	for range window {
		f.meter.Measure(p)
	}
	for b.Loop() {
		f.meter.Measure(p)
	}
}
