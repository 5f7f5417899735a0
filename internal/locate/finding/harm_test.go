package finding

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/publish"
	"dropsight/internal/topology"
)

func TestHarmThatATestAndOneReportShowIsNotWithdrawn(t *testing.T) {
	for name, want := range map[string]api.Kind{"reported": api.Loss, "only a warning": api.Harm} {
		d := newDesk(t)
		hits := d.hits(overUplink, 1, 1, 0)
		if want == api.Harm {
			hits[0].Seq = 0
		}
		d.Losses.Add(hits[0])
		link := d.link(uplink)
		d.Prove(d.Losses, loop.Proof{Link: link, Links: []topology.LinkID{link}, Hits: hits, Until: at(0.4), Trains: 400, Short: 16, Probes: 56_000, Missing: 16}, at(0.5))
		f := d.all[0]
		if d.conclude(f, at(0.5).Add(verdictWithin)); !f.early {
			t.Errorf("%s: it is loss while other probes may yet come late", name)
		}
		if d.conclude(f, at(0.5).Add(harmFor-100*time.Millisecond)); f.early != (want == api.Harm) {
			t.Errorf("%s: it is not %s when its time is up", name, want)
		}
	}
}

func TestHarmIsNotDatedByWarningsThatCameAfterItsTestsLosses(t *testing.T) {
	d := newDesk(t)
	link, lastLoss := d.link(uplink), at(0.4)
	d.Prove(d.Losses, loop.Proof{Link: link, Links: []topology.LinkID{link}, Hits: d.hits(overUplink, 32, 40, 1), Until: lastLoss, Trains: 400, Short: 16, Probes: 56_000, Missing: 16}, at(3))
	if out := d.publish(d.all[0], api.Open, &publish.Publisher{Now: at(3)}); out.From > lastLoss {
		t.Errorf("the harm begins %v after the test's last loss", out.From.Sub(lastLoss))
	}
}
