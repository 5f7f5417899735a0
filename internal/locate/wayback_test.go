package locate_test

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/sim"
)

// The inquiry does not tell the way back from a black hole in the switch that it leaves.
func TestAWayBackThatIsListedWithItsSwitchKeepsItsLinksFinding(t *testing.T) {
	long(t)
	t.Parallel()
	r := newRig(t, withTests(t))
	first := r.drop("tor-0-2-1>agg-0-2-1", 8*sec, 45*sec, 1)
	back := r.Inject(sim.Fault{Link: r.topo.Links[first.Link].Reverse, At: 38 * sec, For: 15 * sec, Rate: 1})
	r.run(62 * sec)
	r.blamesOnly(first.Link, back.Link)
	known.Expect(t, "only-listed", "^2 findings, want 1", r.failure(func(r rig) { r.count(1) }))
}

func TestACableThatDiedOneWayFirstKeepsItsOneFindingThroughAFailover(t *testing.T) {
	t.Parallel()
	r := newRig(t, withTests(t))
	first := r.drop("agg-0-1-0>tor-0-1-1", 8*sec, 40*sec, 1)
	back := r.Inject(sim.Fault{Link: r.topo.Links[first.Link].Reverse, At: 16 * sec, For: 32 * sec, Rate: 1})
	r.run(27 * sec)
	r.count(1)
	r.Failover()
	r.run(36 * sec)
	r.blamesOnly(first.Link, back.Link)
	if f := r.count(1)[0]; f.State != api.Open || f.Severity != api.Critical {
		t.Errorf("it does not page:%s", r.summary())
	}
}

// With no inquiry, the link is not yet known to be dead still when the verdict on its way back is due.
func TestAWayBackThatTheSearchReachesFirstKeepsItsLinksFinding(t *testing.T) {
	t.Parallel()
	cfg := on(t, leafSpine)
	cfg.Seed = 7
	r := newRig(t, cfg)
	first := r.drop("agg-0-0-1>tor-0-0-2", 8*sec, 60*sec, 1)
	back := r.Inject(sim.Fault{Link: r.topo.Links[first.Link].Reverse, At: 16 * sec, For: 52 * sec, Rate: 1})
	r.run(27 * sec)
	r.blamesOnly(first.Link, back.Link)
	known.Expect(t, "only-listed", "^2 findings, want 1", r.failure(func(r rig) { r.count(1) }))
}
