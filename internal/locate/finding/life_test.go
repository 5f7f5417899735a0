package finding_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/row/rowtest"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

const pagesAndCloses = "open warning harm, open critical loss, closed critical loss"

func firstHit(hits []*row.Hit) *row.Hit {
	return slices.MinFunc(hits, func(a, b *row.Hit) int { return cmp.Compare(a.At, b.At) })
}

func TestAFaultIsOneFindingWithItsCountsRateAndOnset(t *testing.T) {
	r := newRig(t)
	r.drop(3e-4, 12*second, 16*second)
	r.run(30 * second)
	f := r.only(pagesAndCloses)
	if *f.Link != r.top.API(r.uplink()) || f.Hits != len(r.reported) || f.Ending != api.UnderTraffic {
		t.Errorf("%v has %d of %d hits, and ended %q", f.Link, f.Hits, len(r.reported), f.Ending)
	}
	if f.LossRateLow > 3e-4 || f.LossRateHigh < 3e-4 || f.LossRateHigh > 3*f.LossRateLow {
		t.Errorf("its rate is from %g to %g", f.LossRateLow, f.LossRateHigh)
	}
	w, on := f.Witnesses[len(f.Witnesses)-1], wall(rowtest.Start.Add(12*second))
	if !w.FirstLoss.Equal(firstHit(r.reported).Wall) || w.OnsetEarliest.After(on) || on.Sub(w.OnsetEarliest) > second {
		t.Errorf("it began at %v, but a witness says %+v", on, w)
	}
	for _, h := range r.reported {
		if !f.HarmedHosts.HasAny(h.Tuple.Src) || !f.HarmedHosts.HasAny(h.Tuple.Dst) {
			t.Fatalf("it lacks a host of %v", h.Tuple)
		}
	}
}

func TestItsFiveTuplesIsolateTheLink(t *testing.T) {
	r := newRig(t)
	r.drop(1e-3, second, 3*second)
	r.run(8 * second)
	f, crossed := r.only(""), map[topology.LinkID]int{}
	for _, own := range r.fleet.Rows {
		for _, l := range own.Path.Certain {
			if slices.Contains(f.Tuples, own.Tuple) {
				crossed[l]++
			} else if slices.Contains(f.CleanTuples, own.Tuple) {
				crossed[l] -= 100
			}
		}
	}
	for l, n := range crossed {
		if isolated := n == len(f.Tuples); isolated != (l == r.uplink()) || len(f.Tuples) == 0 {
			t.Errorf("%d of %d five-tuples cross %v", n, len(f.Tuples), r.top.API(l))
		}
	}
	if len(f.Paths) == 0 || !slices.Contains(f.Paths[0].Devices, f.Link.ToDevice) {
		t.Errorf("its paths are %v", f.Paths)
	}
}

func TestATrickleOnlyWarns(t *testing.T) {
	r := newRig(t)
	r.drop(5e-5, 12*second, 0)
	r.run(120 * second)
	r.only("open warning loss")
}

func TestATrickleThatGetsWorsePagesWithTheTimeOfTheRise(t *testing.T) {
	r := newRig(t)
	r.drop(4e-5, 0, 0)
	r.drop(3e-4, 60*second, 62*second)
	r.run(70 * second)
	f := r.only("open warning loss, open critical loss")
	if off := f.Witnesses[0].FirstLoss.Sub(wall(rowtest.Start.Add(60 * second))); off.Abs() > second/2 {
		t.Errorf("its first loss is %v from the rise", off)
	}
}

func TestHarmThatReturnsIsASecondSpell(t *testing.T) {
	r := newRig(t)
	r.drop(1e-3, second, 3*second)
	r.drop(1e-3, 30*second, 32*second)
	r.run(36 * second)
	f := r.only(pagesAndCloses + ", open critical loss")
	if len(f.Spells) != 2 || f.Spells[1].From.Sub(f.Spells[0].Until) < 27*second || f.From != firstHit(r.reported).At {
		t.Errorf("it is from %d, with the spells %v", f.From, f.Spells)
	}
}

func TestOnlyWatchedTimeClosesAFinding(t *testing.T) {
	r := newRig(t)
	r.drop(1e-3, second, 3*second)
	r.drop(1e-3, 100*second, 102*second)
	r.run(6 * second)
	r.paused = true
	r.run(93 * second)
	r.paused = false
	r.run(20 * second)
	if f := r.only(pagesAndCloses); f.Hits != len(r.reported) || f.From != firstHit(r.reported).At {
		t.Errorf("it has %d of %d hits, from %d", f.Hits, len(r.reported), f.From)
	}
}

func TestHarmIsWithdrawnIfItsProbesArrive(t *testing.T) {
	r := newRig(t)
	r.late = true
	r.drop(1e-3, second, 3*second)
	r.run(15 * second)
	r.only("open warning harm, withdrawn warning harm")
}

func TestAShortlistNarrowsUnderItsID(t *testing.T) {
	r := newRig(t)
	r.decide = func(faults []watch.Fault) []watch.Fault {
		if len(faults) > 0 && r.fleet.Now.Sub(rowtest.Start) < 7*second {
			faults[0].Sharp = false
			faults[0].Links = slices.Sorted(slices.Values([]topology.LinkID{r.uplink(), r.hostLink()}))
		}
		return faults
	}
	r.drop(1e-3, second, 0)
	r.run(10 * second)
	if f := r.only("open critical loss"); len(r.versions[0].Suspects) != 2 || f.Link == nil {
		t.Errorf("it went from %v to %v", r.versions[0].Links(), f.Links())
	}
}

func TestADeadCablePagesOnlyIfRoutesStayOnIt(t *testing.T) {
	for lasts, want := range map[time.Duration]string{
		2 * second: "open warning loss",
		8 * second: "open warning loss, open critical loss",
	} {
		t.Run(lasts.String(), func(t *testing.T) {
			r := newRig(t)
			r.drop(1, second, second+lasts, r.uplink(), r.top.Links[r.uplink()].Reverse)
			r.run(second + lasts)
			for _, own := range r.fleet.Rows {
				own.Path = row.Path{} // no trace shows the cable any more
			}
			r.fleet.Index()
			r.run(5 * second)
			if f := r.only(want); len(f.Links()) != 2 || len(f.Unreachable) == 0 {
				t.Errorf("it gives %v, and %v as unreachable", f.Links(), f.Unreachable)
			}
		})
	}
}

func TestAFullQueueIsCongestion(t *testing.T) {
	r := newRig(t)
	r.amend = func(h *row.Hit) {
		h.Queue = &api.Queue{Wait: time.Millisecond, Delay: time.Millisecond, Runs: 1, Tail: true}
	}
	r.drop(1e-2, second, 0)
	r.run(8 * second)
	r.only("open warning harm, open warning congestion")
}

func TestAHostWithUnseenDropsAppearsBesideItsLink(t *testing.T) {
	r := newRig(t)
	r.unseen = "an XDP program"
	r.drop(1e-2, second, 0, r.hostLink())
	r.run(5 * second)
	if f := r.only(""); f.Host != f.Link.FromDevice {
		t.Errorf("%v has the host %q", f.Link, f.Host)
	}
}

func TestDelayOnAHostsLinkIsTheHosts(t *testing.T) {
	r := newRig(t)
	r.fleet.Add(rowtest.Fault{Links: []topology.LinkID{r.hostLink()}, Kind: api.Delay, Rate: 1e-2, From: second})
	r.run(5 * second)
	if len(r.saved) > 0 || !slices.Contains(r.trouble, r.top.API(r.hostLink()).FromDevice) {
		t.Errorf("there are %d findings, and trouble at %v", len(r.saved), r.trouble)
	}
}

func TestWithoutATopologyAFindingOpensAndClosesWithItsOnset(t *testing.T) {
	r := newRig(t)
	r.flat = true
	r.elect()
	r.drop(3e-4, second, 3*second)
	r.run(20 * second)
	f := r.only("open critical loss, closed critical loss")
	if f.Cause != api.Unlocated || f.Witnesses[0].OnsetEarliest.After(wall(rowtest.Start.Add(second))) {
		t.Errorf("its cause is %q, and a witness says %+v", f.Cause, f.Witnesses[0])
	}
}

func TestANewLeaderCountsNothingTwice(t *testing.T) {
	for _, at := range []time.Duration{2 * second, 5 * second, 25 * second} {
		for _, foreign := range []bool{false, true} {
			t.Run(fmt.Sprint(at, foreign), func(t *testing.T) {
				r := newRig(t)
				r.drop(1e-3, second, 8*second)
				r.run(at)
				if api.Unmarshal(r.saved[0].Checkpoint, new(map[string]any)) == nil {
					t.Error("release 0.4.0 would take the checkpoint for its own")
				}
				if foreign {
					r.saved[0].Checkpoint, _ = api.Marshal(map[string]int{"Numbering": 1})
				}
				r.elect()
				r.run(30*second - at)
				if f := r.only(pagesAndCloses); f.Hits != len(r.reported) || f.From != firstHit(r.reported).At {
					t.Errorf("it has %d of %d hits, from %d", f.Hits, len(r.reported), f.From)
				}
			})
		}
	}
}

func TestAFindingStaysOpenWhileANewLeaderHasYetToFindItsFault(t *testing.T) {
	r := newRig(t)
	r.drop(3e-4, second, 0)
	r.run(2 * second)
	r.elect()
	r.decide = func([]watch.Fault) []watch.Fault { return nil }
	r.run(30 * second)
	r.only("open warning harm, open critical loss")
}

func TestAFloorFaultThatWasNamedJustBeforeAFailoverPages(t *testing.T) {
	r := newRig(t)
	r.drop(3e-4, second, 3*second)
	r.run(2 * second)
	r.elect()
	r.decide = func([]watch.Fault) []watch.Fault { return nil }
	r.run(10 * second)
	if f := r.only(""); f.Severity != api.Critical || f.Hits != len(r.reported) {
		t.Errorf("it is %s, with %d of %d hits", f.Severity, f.Hits, len(r.reported))
	}
}

func TestEveryFlipIsCountedOnceThroughManyFailovers(t *testing.T) {
	for _, rate := range []float64{4e-6, 1e-3} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			r := newRig(t)
			r.amend = func(h *row.Hit) { h.Flips = []api.Flip{{Layer: "payload", Offset: 9, Count: 1}} }
			r.fleet.Add(rowtest.Fault{
				Links: []topology.LinkID{r.uplink()}, Kind: api.Corruption, Rate: rate,
				From: second, Until: 20 * second,
			})
			for term := range 7 {
				r.run(time.Duration(term)*second + step)
				r.elect()
			}
			r.run(20 * second)
			flips := 0
			for _, f := range r.saved {
				for _, flip := range f.AllFlips() {
					flips += flip.Count
				}
			}
			if flips != len(r.reported) || flips == 0 {
				t.Errorf("the findings have %d of %d flips", flips, len(r.reported))
			}
		})
	}
}

func TestAFindingWhoseCableIsGoneClosesAsItWas(t *testing.T) {
	r := newRig(t)
	gone := &api.Link{FromDevice: "a", FromPort: "1", ToDevice: "b", ToPort: "1"}
	r.saved = []api.Finding{{
		ID: "f", State: api.Open, Kind: api.Loss, Severity: api.Warning, Link: gone, Hits: 9,
		From: rowtest.Start - 1, Until: rowtest.Start,
	}}
	r.paused = true
	r.elect()
	r.run(12 * second)
	if f := r.only("closed warning loss"); f.ID != "f" || *f.Link != *gone || f.Hits != 9 {
		t.Errorf("it is now %+v", f)
	}
}
