package locate_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

// fourWay has four members in each ToR's group, so several can fail and leave a healthy one.
var fourWay = clos.Spec{Hosts: [][][]int{{{6, 4}, {5, 3}, {4, 2}}}, ECMP: 4, AggUplinks: 4}

func numbered(format string, n int) (links []string) {
	for i := range n {
		links = append(links, fmt.Sprintf(format, i))
	}
	return links
}

func TestHeavyLossOnSeveralLinksAtOnce(t *testing.T) {
	for _, c := range []struct {
		rate  float64
		links []string
	}{
		{1, numbered("tor-0-1-0>agg-0-1-%d", 2)},
		{0.8, numbered("tor-0-1-0>agg-0-1-%d", 2)},
		{1, numbered("agg-0-1-%d>tor-0-1-0", 3)},
		{1, numbered("agg-0-1-%d>tor-0-1-0", 4)},
		{1, numbered("agg-0-0-1>spine-0-1-%d", 4)},
		{0.55, numbered("spine-0-1-%d>agg-0-0-1", 2)},
		{1, numbered("tor-0-1-%d>agg-0-1-1", 2)},
		{0.8, numbered("agg-0-%d-1>spine-0-1-0", 2)},
	} {
		t.Run(fmt.Sprint(c.rate, c.links), func(t *testing.T) {
			t.Parallel()
			eachSeed(t, on(t, fourWay), func(r rig) {
				var faults []*sim.Fault
				for _, link := range c.links {
					faults = append(faults, r.drop(link, 8*sec, 2*sec, c.rate))
				}
				r.run(8*sec + deadline)
				var links []topology.LinkID
				for _, fault := range faults {
					links = append(links, fault.Link)
				}
				if r.blamesOnly(links...); c.rate < 1 {
					r.exactly(deadline, faults...)
				}
				for _, f := range r.count(len(faults)) {
					if f.Link == nil {
						r.Fatalf("a shortlist:%s", r.summary())
					}
					// Dead siblings have five-tuples only if a trace of a lost train got across.
					link, _ := r.topo.Find(*f.Link)
					if !slices.Contains(links, link) || len(f.Tuples) == 0 && c.rate < 1 ||
						slices.ContainsFunc(f.Tuples, func(t api.Tuple) bool { return !slices.Contains(r.Path(t), link) }) {
						r.Fatalf("%s is named twice, or has the five-tuples %v", f.Link, f.Tuples)
					}
					links = slices.DeleteFunc(links, func(l topology.LinkID) bool { return l == link })
					if math.Abs(f.LossRate-c.rate) > 0.25 {
						r.Errorf("%s has a loss rate of %.2f", f.Link, f.LossRate)
					}
				}
				if r.soon(deadline, faults...); r.seed == 1 && c.links[1] == "tor-0-1-1>agg-0-1-1" {
					known.Expect(r, "heavy-loss-slow", "was not named within 6s", r.failure(func(r rig) { r.soon(6*sec, faults...) }))
				}
				r.soon(6*sec, faults...)
			})
		})
	}
}

// The few trains that lose over half can point at a link before the three.
func TestHeaviestTrainsOfSiblingsBlameNoOtherLink(t *testing.T) {
	test := func(r rig) {
		var links []topology.LinkID
		for _, link := range numbered("agg-0-0-1>spine-0-1-%d", 3) {
			links = append(links, r.drop(link, 8*sec, 2*sec, 0.45).Link)
		}
		r.run(14 * sec)
		r.blamesOnly(links...)
		r.count(3)
	}
	cfg := on(t, fourWay)
	eachSeed(t, cfg, test)
	cfg.Seed = 2083906767713930145 // on which they once did
	test(newRig(t, cfg))
}

// Half of the group is dark and a third of its trains are lost.
func TestDeadLinkBesideAWithdrawnSibling(t *testing.T) {
	eachSeed(t, on(t, fourWay), func(r rig) {
		r.LinkDown(r.link("tor-0-1-0>agg-0-1-3"), 7*sec, 0, time.Minute, false)
		fault := r.drop("tor-0-1-0>agg-0-1-0", 8*sec, 2*sec, 1)
		r.run(15 * sec)
		r.blamesOnly(fault.Link)
		if f, link := r.count(1)[0], r.topo.API(fault.Link); f.Device != "" || f.Link == nil && !slices.Contains(f.Suspects, link) {
			r.Errorf("%s is not named or listed:%s", link, r.summary())
		}
	})
}

// The senders' answers cross the same link, so most losses are reported late.
func TestLossRateOfAHostLinkThatDropsNearlyAll(t *testing.T) {
	eachTier(t, on(t, narrow), tiers[:2], func(r rig, link string) {
		fault := r.drop(link, 8*sec, 4*sec, 0.95)
		r.run(8*sec + deadline)
		r.exactly(deadline, fault)
		for _, v := range r.Saved {
			if v.LossRate < 0.8 {
				r.Fatalf("a loss rate of %.2f at %v", v.LossRate, v.At)
			}
		}
		known.Expect(r, "heavy-loss-slow", "was not named within 5s", r.failure(func(r rig) { r.soon(5*sec, fault) }))
	})
}

// The cable has half of its upper switch's traffic.
func TestBothDirectionsOfALossyCableAreNamed(t *testing.T) {
	const up, down = "tor-0-0-1>agg-0-0-1", "agg-0-0-1>tor-0-0-1"
	for name, wasDown := range map[string]bool{"out of the blue": false, "soon after it was down": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{{3, 3}, {3, 3}}}, ECMP: 4, AggUplinks: 2}), func(r rig) {
				if wasDown {
					r.LinkDown(r.link(up), 8*sec, sec, 3*sec, false)
				}
				faults := []*sim.Fault{r.drop(up, 16*sec, 3*sec, 0.01), r.drop(down, 16*sec, 3*sec, 0.01)}
				r.run(16*sec + deadline)
				r.blamesOnly(faults[0].Link, faults[1].Link)
				for _, fault := range faults {
					if !slices.ContainsFunc(r.Findings(), func(f api.Finding) bool {
						return f.Severity == api.Critical && f.State != api.Withdrawn && slices.Equal(f.Links(), []api.Link{r.topo.API(fault.Link)})
					}) {
						r.Errorf("%s is not named:%s", r.topo.API(fault.Link), r.summary())
					}
				}
			})
		})
	}
}
