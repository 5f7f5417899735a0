package locate_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
	"dropsight/internal/locate"
)

func TestAFindingEndsByWhatWasMeasured(t *testing.T) {
	ends := func(r rig, state api.State, ending api.Ending) {
		r.Helper()
		if f := r.losses(tiers[2])[0]; f.State != state || f.Ending != ending {
			r.Errorf("it is %s and ended %q:%s", f.State, f.Ending, r.summary())
		}
	}
	eachCase(t, on(t, narrow), map[string]func(r rig){
		"repaired": func(r rig) {
			r.drop(tiers[2], 5*sec, 3*sec, 0.003)
			r.run(22 * sec)
			ends(r, api.Closed, api.UnderTraffic)
		},
		"drained": func(r rig) {
			r.LinkDown(r.drop(tiers[2], 5*sec, time.Hour, 0.003).Link, 9*sec, 0, time.Hour, true)
			r.run(35 * sec)
			ends(r, api.Closed, api.Drained)
		},
		"nobody probes for a while": func(r rig) {
			r.drop(tiers[2], 5*sec, 10*sec, 0.003)
			r.stop(r.Pause, "host-", 9*sec, 30*sec)
			r.run(33 * sec)
			ends(r, api.Open, "")
			r.run(45 * sec)
			ends(r, api.Closed, api.UnderTraffic)
		},
	})
}

func TestAFaultThatIsNotWatchedKeepsItsFindingOpen(t *testing.T) {
	lasting := func(link string, unwatched func(r rig)) func(r rig) {
		return func(r rig) {
			fault := r.drop(link, 5*sec, time.Hour, floor)
			unwatched(r)
			r.run(105 * sec)
			r.named(fault, 6*sec)
			if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Host == "" && v.State != api.Open }) || r.fabricFindings() != 1 {
				r.Errorf("want one, that stays open:%s", r.summary())
			}
		}
	}
	eachCase(t, on(t, narrow), map[string]func(r rig){
		"its rack is paused":        lasting(tiers[2], func(r rig) { r.stop(r.Pause, "host-0-2-1", 12*sec, 90*sec) }),
		"its host is killed":        lasting(tiers[1], func(r rig) { r.stop(r.Kill, "host-0-1-0-1", 12*sec, 90*sec) }),
		"the fleet is paused":       lasting(tiers[2], func(r rig) { r.stop(r.Pause, "host-", 12*sec, 90*sec) }),
		"its receivers are cut off": lasting(tiers[3], func(r rig) { r.stop(r.CutOff, "host-0-1-1", 12*sec, 90*sec) }),
		"all are cut off from a new leader": lasting(tiers[2], func(r rig) {
			r.At(12*sec, func() { r.cutOffAll(90 * sec) })
			r.At(40*sec, r.Failover)
		}),
	})
}

// A new leader's reports may begin between a visit and its peer's word that only the acknowledgements were lost.
func TestAVisitFromBeforeTheReportsThatAreReadAgainIsNoLoss(t *testing.T) {
	for skipped, want := range map[time.Duration]bool{5 * sec: true, 19 * sec: false} {
		d := newDesk(t, build(t, narrow))
		d.locator.Skip(at(skipped))
		address := func(name string) netip.Addr {
			id, _ := d.topo.Named(name)
			return d.topo.Devices[id].Addrs[0]
		}
		const sender = "host-0-0-0-0"
		always := []api.Span{{From: at(0), Until: at(d.now), Trains: 6000, Probes: 600_000}}
		var visits []api.Unanswered
		for i := range 8 {
			tuple := api.Tuple{Src: address(sender), Dst: address(victim), SrcPort: uint16(i)}
			visits = append(visits, api.Unanswered{Tuple: tuple, Trains: 6, Sent: 600, At: at(8*sec + time.Duration(i)*sec)})
		}
		d.report(victim, api.Report{Tallies: []api.Tally{{Addr: address(victim), Sent: always, Heard: always}}})
		d.report(sender, api.Report{Unanswered: visits, Tallies: []api.Tally{{Addr: address(sender), Sent: always, Heard: always}}})
		if d.wait(12 * sec); (len(d.findings) > 0) != want {
			t.Errorf("having skipped the reports up to %v, it has %d findings", skipped, len(d.findings))
		}
	}
}

func TestWithoutATopologyAFindingClosesOnlyOnceItsHostsHaveProbed(t *testing.T) {
	d := newDesk(t, build(t, narrow))
	d.locator = locate.New(nil, locate.Options{}, nil)
	tuple := api.Tuple{Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("198.18.0.2")}
	probe := func(from, until time.Duration) {
		spans := []api.Span{{From: at(from), Until: at(until), Trains: 1000}}
		d.beats[victim].Tallies = []api.Tally{{Addr: tuple.Src, Sent: spans}, {Addr: tuple.Dst, Heard: spans}}
	}
	lose := func() {
		for range 10 {
			tuple.SrcPort++
			d.report(victim, api.Report{Hits: []api.Hit{{Kind: api.Loss, Tuple: tuple, Trains: 1, Sent: 64, Harmed: 1, At: at(d.now)}}})
			d.wait(300 * ms)
		}
	}
	probe(0, d.now+3*sec)
	lose()
	d.wait(90 * sec)
	d.expect("open loss  unlocated")
	probe(d.now, time.Hour)
	lose()
	d.wait(5 * time.Minute)
	d.expect("closed loss  unlocated")
}
