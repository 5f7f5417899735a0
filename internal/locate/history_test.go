package locate_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestFailoverKeepsTheFinding(t *testing.T) {
	for _, at := range []time.Duration{7300 * ms, 8300 * ms, 12 * sec, 25 * sec} {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			eachSeed(t, on(t, uneven), func(r rig) {
				fault := r.drop(tiers[3], 5*sec, 4*sec, 2*floor)
				r.At(at, r.Failover)
				r.run(45 * sec)
				r.exactly(6*sec, fault)
				f := r.named(fault, 6*sec)
				r.timed(fault, f)
				if f.State != api.Closed || f.Harmed > fault.Probes || f.Harmed < fault.Probes*9/10 {
					r.Errorf("%s with %d of %d probes", f.State, f.Harmed, fault.Probes)
				}
			})
		})
	}
}

func TestFailoverInALongFault(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop(tiers[2], 5*sec, 150*sec, floor)
		r.At(120*sec, r.Failover)
		r.run(150 * sec)
		r.exactly(6*sec, fault)
		r.timed(fault, r.named(fault, 6*sec))
		if len(r.Saved) > 60 {
			r.Errorf("the finding was written %d times", len(r.Saved))
		}
	})
}

// linkFindings leaves out the labels of hosts that were cut off.
func (r rig) linkFindings() (n int) {
	for _, f := range r.Findings() {
		if f.Host == "" {
			n++
		}
	}
	return n
}

func TestLateReportsJoinTheirFinding(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop(tiers[2], 5*sec, 4*sec, 2*floor)
		for i, d := range r.topo.Devices {
			if strings.HasPrefix(d.Name, "host-0-0") {
				r.CutOff(r.device(d.Name), time.Hour+time.Duration(i)*100*ms)
			}
		}
		r.run(time.Hour + time.Minute)
		r.blamesOnly(fault.Link)
		r.timed(fault, r.named(fault, 15*sec))
		if r.linkFindings() != 1 {
			r.Errorf("want one:%s", r.summary())
		}
	})
}

// The first witness to come back has hits that all cross its own link too.
func TestLateReportsMakeAFindingOfTheirOwn(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop("agg-0-1-0>tor-0-1-1", 5*sec, 3*sec, 0.002)
		for i := range 3 {
			r.CutOff(r.device(fmt.Sprint("host-0-1-1-", i)), time.Duration(100+8*i)*sec)
		}
		r.run(140 * sec)
		r.blamesOnly(fault.Link)
		f := r.named(fault, 130*sec)
		if r.timed(fault, f); f.State != api.Closed || r.linkFindings() != 1 {
			r.Errorf("want one closed finding:%s", r.summary())
		}
	})
}
