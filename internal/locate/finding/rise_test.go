package finding

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

// weigh gives a finding a verdict on its link, which carries 1,000 trains a second, and grades it.
func (d *desk) weigh(f *finding, hits []*pool.Hit) {
	slices.SortStableFunc(hits, pool.ByTime)
	v := verdict(f.sites[0], float64(len(hits))/2000, hits)
	rate, now := float64(harmedIn(hits))/(2000*128), v.Hull().Until.Add(reportLag)
	d.take(f, hits, nil)
	d.update(f, &v, estimate{
		perProbe: rate, low: rate / 2, high: 2 * rate, sustained: rate, perTrain: v.Total(),
		perSecond: v.Hits / 2, n: v.Hits, probes: 2000 * 128, during: v.Hull(), at: now,
	}, hits)
	d.regrade(f, now)
}

func (d *desk) standingWarning() *finding {
	hits := queued(d.hits(overUplink, 10, 1, 0), api.Queue{Runs: 1})
	f := d.finding(d.place(uplink), hits)
	d.weigh(f, hits)
	f.Published, f.shown = api.Open, &api.Finding{Kind: api.Loss}
	f.vetting = vetting{proposed: f.place, public: f.place, proven: true}
	return f
}

func queued(hits []*pool.Hit, queue api.Queue) []*pool.Hit {
	queue.Quiet = 50 * time.Microsecond
	for _, h := range hits {
		h.Queue = &queue
	}
	return hits
}

func asWarnings(hits []*pool.Hit) []*pool.Hit {
	for _, h := range hits {
		h.Seq = 0
	}
	return hits
}

func TestAStandingWarningPagesOnlyForSilentLoss(t *testing.T) {
	full := api.Queue{Runs: 1, Tail: true, Wait: 5 * time.Millisecond, Delay: 5 * time.Millisecond}
	for name, c := range map[string]struct {
		lost           int
		queue          api.Queue
		pending, pages bool
	}{
		"single losses":         {1, api.Queue{Runs: 1}, false, true},
		"bursts":                {20, api.Queue{Runs: 1}, false, true},
		"probes that may come":  {1, api.Queue{Runs: 1}, true, false},
		"tails at a full queue": {20, full, false, false},
	} {
		d := newDesk(t)
		f := d.standingWarning()
		rise := queued(d.hits(overUplink, 80, c.lost, 10), c.queue)
		if c.pending {
			asWarnings(rise)
		}
		if d.weigh(f, append(rise, queued(d.hits(overUplink, 10, 1, 10), api.Queue{Runs: 1})...)); f.critical != c.pages {
			t.Errorf("%s: critical is %t", name, f.critical)
		}
	}
}

func TestATestOfAStandingWarningPagesOnceItsWarningsAreFinal(t *testing.T) {
	for _, lost := range []bool{true, false} {
		d := newDesk(t)
		f, link := d.standingWarning(), d.link(uplink)
		warnings := asWarnings(d.hits(overUplink, 8, 1, 3))
		d.Prove(d.Losses, loop.Proof{
			Link: link, Links: []topology.LinkID{link}, Hits: warnings, Until: at(5),
			Tuples: 6, Trains: 500, Short: 50, Probes: 56_000, Missing: 56,
		}, at(5))
		if d.regrade(f, at(5)); f.critical {
			t.Fatal("it pages while the probes may still come")
		}
		for i, h := range warnings {
			if lost || i == 0 {
				h.Seq = 1000
			}
		}
		if d.regrade(f, at(8)); f.critical != lost {
			t.Errorf("the probes were lost: %t; critical is %t", lost, f.critical)
		}
	}
}

func TestATrickleLeavesHeavierLossToAListThatHasItsLink(t *testing.T) {
	for lost, kept := range map[int]bool{1: true, 30: false} {
		d := newDesk(t)
		f, hits, list := d.standingWarning(), d.hits(overUplink, 8, lost, 3), d.place(downlink, uplink)
		if d.take(f, hits, nil); (len(d.unnamed(hits, &list)) == 0) != kept {
			t.Errorf("trains that lost %d probes are kept: %t", lost, !kept)
		}
	}
}

func TestALongListForATrickleOnANoisyFabricIsNoFinding(t *testing.T) {
	for name, c := range map[string]struct {
		rate, usual float64
		ripe        bool
	}{"noisy": {3e-5, 2, false}, "clean": {3e-5, 0, true}, "at the floor": {3e-4, 2, true}} {
		d := newDesk(t)
		f := d.finding(d.place(uplink, downlink, sibling, hostLink, "agg-0-0-1>tor-0-0-1"), d.hits(overUplink, 20, 1, 0))
		f.vetting.public, f.estimate = f.place, estimate{perProbe: c.rate, perSecond: 10, usual: c.usual, n: 20}
		if d.ripe(f, at(10)) != c.ripe {
			t.Errorf("%s: it is published: %t", name, !c.ripe)
		}
	}
}
