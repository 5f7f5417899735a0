package watch_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/row/rowtest"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

const step = 100 * time.Millisecond

var small = clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}, {4, 4}}}, ECMP: 2, AggUplinks: 2}

// rig steps a watch over a fleet, and keeps all that it says.
type rig struct {
	*topology.Topology
	fleet *rowtest.Fleet
	watch *watch.Watch
	said  []saying
	sick  topology.DeviceID // a switch that is at fault
	// busy is the time that the steps took, and slowest that of one.
	busy, slowest time.Duration
}

type saying struct {
	watch.Fault
	at time.Duration
}

func newRig(t testing.TB, spec clos.Spec, background float64, seed uint64) *rig {
	top := clostest.Topology(t, spec)
	r := &rig{Topology: top, fleet: rowtest.New(top, 32, seed), watch: watch.New(top), sick: place.NoDevice}
	rng := rand.New(rand.NewPCG(seed, 1))
	for l := 0; l < len(top.Links) && background > 0; l++ {
		const spread = 1.15
		r.lose(topology.LinkID(l), min(background/6*math.Exp(spread*(rng.NormFloat64()-spread/2)), 5e-5), 0, 0)
	}
	return r
}

func (r *rig) lose(l topology.LinkID, rate float64, from, until time.Duration) {
	r.fleet.Add(rowtest.Fault{Links: []topology.LinkID{l}, Rate: rate, From: from, Until: until})
}

// path returns the links of one of the longest paths.
func (r *rig) path() []topology.LinkID {
	byLength := func(a, b *row.Row) int { return len(a.Path.Certain) - len(b.Path.Certain) }
	return slices.MaxFunc(r.fleet.Rows, byLength).Path.Certain
}

func (r *rig) run(d time.Duration) {
	for range d / step {
		r.step(r.fleet.Play(step))
	}
}

func (r *rig) step(hits []*row.Hit) {
	began := time.Now()
	for _, h := range hits {
		r.watch.Hit(h)
	}
	for _, f := range r.watch.Step(r.fleet, r.fleet.Now) {
		f.Hits = nil
		r.said = append(r.said, saying{f, r.fleet.Now.Sub(rowtest.Start)})
	}
	r.busy += time.Since(began)
	r.slowest = max(r.slowest, time.Since(began))
}

// naming returns the sayings that name a link.
func (r *rig) naming(l topology.LinkID) (found []saying) {
	for _, s := range r.said {
		if len(s.Links) == 1 && s.Links[0] == l && !s.Gone {
			found = append(found, s)
		}
	}
	return found
}

// wrong returns the faults that ever lost over 0.01% at a place without any of the links.
func (r *rig) wrong(faulty ...topology.LinkID) (ids []int) {
	for _, s := range r.said {
		right := slices.ContainsFunc(s.Links, func(l topology.LinkID) bool {
			return slices.Contains(faulty, l) || r.Links[l].To == r.sick
		})
		right = right && (s.Device == place.NoDevice || s.Device == r.sick)
		if !right && s.Rate > place.Floor/3 && !slices.Contains(ids, s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

func TestALastingFaultIsNamedConfirmedAndSettled(t *testing.T) {
	r := newRig(t, small, 1e-5, 1)
	l := r.path()[1]
	r.lose(l, 3e-4, 5*time.Second, 25*time.Second)
	r.run(20 * time.Second)
	named := r.naming(l)
	if len(named) == 0 || named[0].at > 8*time.Second {
		t.Fatalf("it was not named in 3 s: %v", r.said)
	}
	if first, last := named[0], named[len(named)-1]; first.Confirmed || !last.Confirmed || first.ID != last.ID {
		t.Errorf("it should keep its id, and be confirmed only by later trains: %+v, then %+v", first, last)
	}
	if !slices.Contains(r.watch.Settled(), l) {
		t.Error("it has not settled")
	}
	r.run(15 * time.Second)
	if slices.Contains(r.watch.Settled(), l) {
		t.Error("it is still expected 10 s after its end")
	}
}

func TestTheBaselineIsLearntBesideAFault(t *testing.T) {
	r := newRig(t, small, 0, 1)
	for l := range r.Links {
		r.lose(topology.LinkID(l), 1e-4/6, 0, 0)
	}
	r.lose(r.path()[2], 0.01, 0, 0)
	r.run(time.Second)
	if _, learnt := r.watch.Background(); learnt {
		t.Error("the background is known after a second")
	}
	r.run(29 * time.Second)
	if loss, learnt := r.watch.Background(); !learnt || loss < 0.7e-4 || loss > 1.3e-4 {
		t.Errorf("the background is %.2g (%v), not 1e-4", loss, learnt)
	}
	if ids := r.wrong(r.path()[2]); ids != nil {
		t.Errorf("background loss gave the faults %v", ids)
	}
}

func TestATrickleDoesNotTakeItsNeighboursFault(t *testing.T) {
	for seed := range uint64(5) {
		r := newRig(t, clos.Spec{Hosts: [][][]int{{{6}, {6}, {6}}}, ECMP: 2, AggUplinks: 2}, 0, seed)
		optic, trickle := r.path()[3], r.path()[4]
		r.lose(trickle, 5e-5, 0, 0)
		r.lose(optic, 3e-4, 30*time.Second, 38*time.Second)
		r.run(42 * time.Second)
		if len(r.naming(optic)) == 0 || len(r.naming(trickle)) == 0 {
			t.Errorf("seed %d: the fault was named %d times, and the trickle %d",
				seed, len(r.naming(optic)), len(r.naming(trickle)))
		}
		for _, s := range r.naming(trickle) {
			if s.at > 30*time.Second && s.Rate > 1e-4*place.MeanTrain {
				t.Errorf("seed %d: at %v the trickle has a loss of %.2g", seed, s.at, s.Rate/place.MeanTrain)
			}
		}
	}
}

func TestAFaultThatGetsWorseKeepsItsPlace(t *testing.T) {
	r := newRig(t, small, 0, 1)
	l := r.path()[1]
	r.lose(l, 5e-4, 0, 0)
	r.lose(l, 0.01, 15*time.Second, 0)
	r.run(19 * time.Second)
	named := r.naming(l)
	if len(named) == 0 || named[len(named)-1].Rate < 0.6 || r.wrong(l) != nil {
		t.Errorf("its rate did not rise to 69%% of the trains: %+v", r.said[len(r.said)-1])
	}
}

func TestAFaultThatHasEndedDoesNotTakeTheNextOnItsPaths(t *testing.T) {
	found := 0
	for seed := range uint64(10) {
		r := newRig(t, clos.Spec{Hosts: [][][]int{{{4}, {4}, {4}}}, ECMP: 2, AggUplinks: 2}, 0, seed)
		first, next := r.path()[1], r.path()[2]
		r.lose(first, 1e-3, 4*time.Second, 6*time.Second)
		r.lose(next, 1e-3, 6*time.Second, 8*time.Second)
		r.run(16 * time.Second)
		found += min(len(r.naming(next)), 1)
	}
	if found < 8 {
		t.Errorf("the second fault was named %d times in 10", found)
	}
}

func TestAFlappingLinkIsOneFault(t *testing.T) {
	r := newRig(t, small, 0, 1)
	l := r.path()[2]
	r.fleet.Add(rowtest.Fault{Links: []topology.LinkID{l}, Rate: 1, Period: 2 * time.Second, On: time.Second / 5})
	r.run(25 * time.Second)
	if len(r.naming(l)) == 0 || slices.ContainsFunc(r.said, func(s saying) bool { return s.ID != r.said[0].ID }) {
		t.Errorf("got %+v", r.said)
	}
	if !slices.Contains(r.watch.Settled(), l) {
		t.Error("it has not settled")
	}
}

func TestLateEvidenceIsDecidedForItsOwnTime(t *testing.T) {
	r := newRig(t, small, 0, 1)
	l := r.path()[4]
	r.lose(l, 0.001, 5*time.Second, 7*time.Second)
	r.run(4 * time.Second)
	r.step(r.fleet.Play(40 * time.Second))
	r.run(time.Second)
	named := r.naming(l)
	if len(named) == 0 || named[0].During.From.Sub(rowtest.Start).Round(time.Second) != 5*time.Second {
		t.Errorf("got %+v", r.said)
	}
}

func TestAFaultWhoseRowsComeLateIsFound(t *testing.T) {
	r := newRig(t, small, 0, 1)
	l := r.path()[4]
	r.lose(l, 0.001, 4*time.Second, 5*time.Second)
	for other := range r.Links { // this starts every counter anew
		r.lose(topology.LinkID(other), 2e-4, 10*time.Second, 10100*time.Millisecond)
	}
	r.run(4 * time.Second)
	for told := r.fleet.Now; r.fleet.Now.Sub(told) < 7*time.Second; {
		hits := r.fleet.Play(step)
		for _, untold := range r.fleet.Rows {
			untold.During.Until = rowtest.Start
		}
		r.step(hits)
	}
	r.run(5 * time.Second)
	if len(r.naming(l)) == 0 {
		t.Error("it was not named")
	}
}

func TestAFaultJustBeforeTheStartIsFound(t *testing.T) {
	r := newRig(t, small, 0, 1)
	l := r.path()[4]
	r.lose(l, 3e-4, 2*time.Second, 4*time.Second)
	r.step(r.fleet.Play(4 * time.Second))
	r.run(5 * time.Second)
	if len(r.naming(l)) == 0 {
		t.Errorf("got %+v", r.said)
	}
}

func TestAFaultWhoseHitsAreTakenBackIsGone(t *testing.T) {
	r := newRig(t, small, 0, 1)
	r.lose(r.path()[4], 0.003, 3*time.Second, 4*time.Second)
	r.run(5 * time.Second)
	var hits []*row.Hit
	for _, harmed := range r.fleet.Rows {
		hits, harmed.Hits = append(hits, harmed.Hits...), nil
	}
	for _, h := range hits {
		h.State = row.TakenBack
	}
	r.step(hits)
	r.run(2 * time.Second)
	if len(r.said) < 2 || !r.said[len(r.said)-1].Gone {
		t.Errorf("got %+v", r.said)
	}
}

// livedIn plays standing faults from 1e-5 to 1e-2, five bursts a second, and from 10 s on two floor faults a second.
// Nothing steers probes here, so those last 4 s. It returns how long each took to be named, and the wrong places.
func (r *rig) livedIn(standing, floors int, seed uint64) (waits []time.Duration, wrong []int) {
	rng := rand.New(rand.NewPCG(seed, 2))
	var links []topology.LinkID
	for _, l := range rng.Perm(len(r.Links)) {
		if r.fleet.Load(topology.LinkID(l)) > 250 {
			links = append(links, topology.LinkID(l))
		}
	}
	for _, l := range links[floors : floors+standing] {
		r.lose(l, 1e-5*math.Pow(1000, rng.Float64()), 0, 0)
	}
	start := func(i int) time.Duration { return 10*time.Second + time.Duration(i)*time.Second/2 }
	for i, l := range links[:floors] {
		r.lose(l, 3e-4, start(i), start(i)+4*time.Second)
	}
	end, faulty := start(floors)+7*time.Second, floors+standing
	for at := time.Duration(0); at < end; at += time.Second / 5 {
		r.lose(links[faulty], 0.1, at, at+30*time.Millisecond)
		faulty++
	}
	r.run(end)
	for i, l := range links[:floors] {
		if named := r.naming(l); len(named) > 0 {
			waits = append(waits, named[0].at-start(i))
		}
	}
	slices.Sort(waits)
	return waits, r.wrong(links[:faulty]...)
}

func TestALivedInFleet(t *testing.T) {
	spec := clos.Spec{Hosts: [][][]int{slices.Repeat([][]int{{8, 8, 8}}, 3)}, ECMP: 4, AggUplinks: 2}
	var runs [2]string
	for i := range runs {
		r := newRig(t, spec, 1e-5, 1)
		waits, wrong := r.livedIn(4, 12, 1)
		if len(waits) < 11 || wrong != nil {
			t.Fatalf("%d of 12 floor faults were named, and the faults %v are wrong", len(waits), wrong)
		}
		for _, s := range r.said {
			runs[i] += fmt.Sprintln(s.at, s.ID, s.Links, s.Rate, s.Odds)
		}
	}
	if runs[0] != runs[1] {
		t.Error("the same evidence gave different answers")
	}
}

// BenchmarkLivedIn plays 4,000 hosts with 200 standing faults, and a switch that loses 5%.
func BenchmarkLivedIn(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		r := newRig(b, clos.Tessaloop(), 1e-5, seed)
		r.sick = r.Links[r.path()[1]].To
		r.fleet.Add(rowtest.Fault{Links: r.Devices[r.sick].In, Rate: 0.05})
		waits, wrong := r.livedIn(200, 40, seed)
		b.ReportMetric(float64(len(waits)), "named/40")
		b.ReportMetric(float64(len(wrong)), "wrong")
		b.ReportMetric(waits[len(waits)/2].Seconds(), "median-s")
		b.ReportMetric(r.busy.Seconds()/r.fleet.Now.Sub(rowtest.Start).Seconds(), "busy")
		b.ReportMetric(r.slowest.Seconds(), "slowest-step-s")
	}
}
