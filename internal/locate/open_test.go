package locate_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

// These tests show promises that the locator does not keep. Each runs on one fleet.

func oneFleet(t *testing.T, cfg sim.Config) rig {
	t.Parallel()
	return newRig(t, cfg)
}

// mistimed runs floor faults one after another, and returns an error if any one's time, as read from a witness, is over 50 ms from the true one.
func (r rig) mistimed(on []string, what string, read func(api.Witness) time.Time, truth func(*sim.Fault) time.Duration) error {
	var faults []*sim.Fault
	var links []topology.LinkID
	for i, link := range on {
		fault := r.drop(link, 15*sec+time.Duration(i)*3*sec, 2*sec, floor)
		faults, links = append(faults, fault), append(links, fault.Link)
	}
	r.run(56 * sec)
	r.blamesOnly(links...)
	off := slices.DeleteFunc(slices.Clone(faults), func(fault *sim.Fault) bool {
		w := r.named(fault, deadline).Witnesses[0]
		return (r.TrueTime(w.Receiver, read(w)) - truth(fault)).Abs() <= 50*ms
	})
	if len(off) == 0 {
		return nil
	}
	return fmt.Errorf("%s is over 50 ms off for %d of %d faults", what, len(off), len(faults))
}

func TestOnsetIsWithin50msOfTheSwitchOn(t *testing.T) {
	r := oneFleet(t, on(t, uneven))
	known.Expect(t, "onset-late", "^onset is over 50 ms off for [1-7] of 12",
		r.mistimed(numbered("tor-0-2-1>agg-0-2-%d", 12), "onset", func(w api.Witness) time.Time { return w.Onset }, func(f *sim.Fault) time.Duration { return f.At }))
}

func TestFirstLossIsWithin50msOnANoisyFabric(t *testing.T) {
	var uplinks []string
	for i := range 12 {
		uplinks = append(uplinks, fmt.Sprintf("tor-0-%d-%d>agg-0-%[1]d-%[3]d", i%3, i/3%2, i/6))
	}
	cfg := on(t, narrow)
	cfg.Background = 3e-5
	r := oneFleet(t, cfg)
	known.Expect(t, "first-loss-blurred", "^first_loss is over 50 ms off for [1-7] of 12",
		r.mistimed(uplinks, "first_loss", func(w api.Witness) time.Time { return w.FirstLoss }, func(f *sim.Fault) time.Duration { return f.First }))
}

// reported checks that a finding which stands names or lists a fault's link.
func (r rig) reported(fault *sim.Fault) {
	if link := r.topo.API(fault.Link); !slices.ContainsFunc(r.Findings(), func(f api.Finding) bool { return f.State != api.Withdrawn && slices.Contains(f.Links(), link) }) {
		r.Errorf("%s is in no finding:%s", link, r.summary())
	}
}

// No test is ordered here, as on a leader that is short of time, so the search has to find it.
func TestAFloorFaultInSeriesWithAHeavierOneIsReported(t *testing.T) {
	r := oneFleet(t, on(t, narrow))
	heavy, faint := r.drop("tor-0-0-0>agg-0-0-1", 8*sec, 6*sec, 0.01), r.drop("host-0-0-0-0>tor-0-0-0", 10*sec, 2*sec, floor)
	r.run(10*sec + deadline)
	r.blamesOnly(heavy.Link, faint.Link)
	r.named(heavy, deadline)
	known.Expect(t, "unreported", "is in no finding", r.failure(func(r rig) { r.reported(faint) }))
}

func TestACableThatDiesOneWayFirstIsOnlyAWarning(t *testing.T) {
	r := oneFleet(t, on(t, narrow))
	first := r.drop("tor-0-0-0>agg-0-0-1", 8*sec, 3*sec, 1)
	r.LinkDown(first.Link, 10500*ms, 500*ms, time.Minute, false)
	r.run(8*sec + deadline)
	r.blamesOnly(first.Link, r.topo.Links[first.Link].Reverse)
	r.reported(first)
	known.Expect(t, "wrong-severity", "^it paged", r.failure(rig.neverPages))
}

func TestAFaultIsNamedInTimeWhileLeadersKeepChanging(t *testing.T) {
	r := oneFleet(t, on(t, narrow))
	fault := r.drop(tiers[2], 8*sec, 2*sec, floor)
	r.stop(r.Kill, "host-0-1-0-0", 7*sec, time.Hour)
	for at := 8 * sec; at < 28*sec; at += 400 * ms {
		r.run(at)
		r.Failover()
	}
	r.run(40 * sec)
	r.blamesOnly(fault.Link)
	r.named(fault, 32*sec)
	known.Expect(t, "late-under-strain", "was not named within 15s", r.failure(func(r rig) { r.soon(deadline, fault) }))
}
