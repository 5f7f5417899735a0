package locate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
)

// A short train that crosses a heavy fault often loses only a probe or two, as a faint fault's trains do.
func TestAFaintFaultDoesNotBeginWithItsNeighboursLosses(t *testing.T) {
	for _, rate := range []float64{0.01, 0.1} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			eachSeed(t, on(t, narrow), func(r rig) {
				heavy := r.drop("agg-0-0-0>spine-0-0-0", 5*sec, 8*sec, rate)
				faint := r.drop("agg-0-1-1>tor-0-1-0", 8*sec, 2*sec, 2*floor)
				r.run(25 * sec)
				r.exactly(deadline, heavy, faint)
				if early := faint.At - r.named(faint, deadline).From.Sub(origin); early > 20*ms {
					r.Errorf("it begins %v before the fault:%s", early, r.summary())
				}
			})
		})
	}
}

// The replayed traces are those of harmed trains, so a new leader has not heard the healthy switches answer.
func TestAFailoverKeepsNeighboursApart(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		heavy := r.drop("agg-0-0-0>spine-0-0-0", 5*sec, 14*sec, 0.01)
		faint := r.drop("agg-0-1-1>tor-0-1-0", 8*sec, 2*sec, 2*floor)
		r.At(9*sec, r.Failover)
		r.At(16*sec, r.Failover)
		r.run(32 * sec)
		r.exactly(deadline, heavy, faint)
	})
}

func TestFlipsInSiblingsStayApartAcrossAFailover(t *testing.T) {
	eachSeed(t, on(t, uneven), func(r rig) {
		one := r.flip(r.link("tor-0-2-1>agg-0-2-1"), 5*sec, 2*sec, 0.01, 70)
		other := r.flip(r.link("tor-0-2-1>agg-0-2-4"), 5500*ms, 2*sec, 0.01, 70)
		r.At(10*sec, r.Failover)
		r.run(25 * sec)
		r.counted(one, other)
		r.exactly(deadline, one, other)
	})
}

func TestATrainLostInADrainLeavesAFaintFaultsRateAlone(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop(tiers[4], 5*sec, 6*sec, floor)
		r.drop(tiers[4], 11500*ms, 10*ms, 1)
		r.run(25 * sec)
		if f := r.named(fault, deadline); f.LossRate > 3*floor {
			r.Errorf("the rate is %.2g:%s", f.LossRate, r.summary())
		}
	})
}

func TestOldLossesOfARemovedHostAreNotReportedAgain(t *testing.T) {
	topo := build(t, narrow)
	d := newDesk(t, topo)
	addr := func(name string) (a api.Tuple) {
		id, _ := topo.Named(name)
		a.Src = topo.Devices[id].Addrs[0]
		return a
	}
	for i := range 6 {
		tuple := api.Tuple{Src: addr(victim).Src, Dst: addr("host-0-0-0-0").Src, SrcPort: uint16(29000 + i), DstPort: 28672}
		d.report("host-0-0-0-0", api.Report{Hits: []api.Hit{{Kind: api.Loss, Tuple: tuple, At: at(d.now - 2*sec), Sent: 128, Harmed: 1}}})
		d.wait(3 * sec)
	}
	d.wait(15 * sec)
	d.expect()
	lines := slices.DeleteFunc(strings.Split(string(topo.CSV()), "\n"), func(line string) bool { return strings.Contains(line, victim+",") })
	d.topo = parse(t, strings.Join(lines, "\n"))
	delete(d.beats, victim)
	d.failover()
	d.wait(15 * sec)
	d.expect()
}

func TestALinkThatIsDeadOneWayIsNotTakenForACable(t *testing.T) {
	eachTier(t, on(t, uneven), tiers[3:], func(r rig, link string) {
		fault := r.drop(link, 8*sec, 10*sec, 1)
		r.run(14 * sec)
		r.pages(r.named(fault, 6*sec))
	})
}
