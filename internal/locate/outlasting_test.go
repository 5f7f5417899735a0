package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

// Simulated agents send no volleys, so this is what happens when no inquiry can be made.
func TestADeadCableKeepsItsOneFindingWhileItsRackIsCutOff(t *testing.T) {
	t.Parallel()
	cfg := on(t, clos.Spec{Hosts: [][][]int{{{3, 3, 3}}}, ECMP: 3})
	cfg.Seed = 1
	r := newRig(t, cfg)
	fault := r.drop("tor-0-0-1>agg-0-0-1", 5*sec, time.Hour, 1)
	r.Inject(sim.Fault{Link: r.topo.Links[fault.Link].Reverse, At: 5 * sec, For: time.Hour, Rate: 1})
	r.stop(r.CutOff, "host-0-0-1", 15*sec, 40*sec)
	if r.run(15 * sec); r.fabricFindings() != 1 {
		t.Fatalf("want one before the rack is cut off:%s", r.summary())
	}
	r.run(30 * sec)
	known.Expect(t, "only-listed", "^a further finding", r.failure(func(r rig) {
		if r.fabricFindings() != 1 {
			r.Errorf("a further finding:%s", r.summary())
		}
	}))
}
