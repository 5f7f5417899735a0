package finding

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

// fault opens a finding whose hits are in the pool, with the rate of a fault that harms so many trains a second.
func (d *desk) fault(link string, perSecond float64, hits ...[]*pool.Hit) *finding {
	const trainsPerSecond = 500
	all := slices.Concat(hits...)
	for _, h := range all {
		d.Losses.Add(h)
	}
	f := d.finding(d.place(link), all)
	f.perSecond, f.perTrain, f.during = perSecond, perSecond/trainsPerSecond, f.total.during
	return f
}

func TestAFindingBeginsWithItsFaultsFirstLoss(t *testing.T) {
	const overOtherHost = "host-0-0-0-1>tor-0-0-0>agg-0-0-0>tor-0-0-1>host-0-0-1-0"
	floor := func(d *desk) *finding { return d.fault(uplink, 15, d.hits(overUplink, 30, 1, 10)) }
	for name, c := range map[string]struct {
		want  float64
		setUp func(*desk) *finding
	}{
		"a test lost it": {9.8, func(d *desk) *finding {
			d.TestLost(d.hits(overUplink, 1, 1, 9.8)[0])
			return floor(d)
		}},
		"a test lost several, long before its next loss": {10, func(d *desk) *finding {
			d.TestLost(d.hits(overUplink, 1, 1, 9.3)[0])
			d.TestLost(d.hits(overUplink, 1, 1, 9.35)[0])
			return floor(d)
		}},
		"one of its hits tells of more lost than sent": {9.8, func(d *desk) *finding {
			d.TestLost(d.hits(overUplink, 1, 1, 9.8)[0])
			f := floor(d)
			f.hits[9].Harmed = f.hits[9].Sent + 2
			return f
		}},
		"a test lost one elsewhere": {10, func(d *desk) *finding {
			d.TestLost(d.hits(overSibling, 1, 1, 9.8)[0])
			return floor(d)
		}},
		"it may as well be another fault's, and went to that": {9.85, func(d *desk) *finding {
			d.fault(hostLink, 15, d.hits(overSibling, 30, 1, 9), d.hits(overUplink, 1, 1, 9.85))
			return d.fault(uplink, 15, d.hits(overOtherHost, 30, 1, 10))
		}},
		"a test lost one to another fault on the path": {10, func(d *desk) *finding {
			d.fault(hostLink, 15, d.hits(overSibling, 30, 1, 9))
			d.TestLost(d.hits(overUplink, 1, 1, 9.8)[0])
			return d.fault(uplink, 15, d.hits(overOtherHost, 30, 1, 10))
		}},
		"it went to a finding whose place it did not cross": {9.7, func(d *desk) *finding {
			d.fault(sibling, 15, d.hits(overSibling, 30, 1, 9), d.hits(overUplink, 1, 1, 9.7))
			return floor(d)
		}},
		"chance left a long gap after it": {9.4, func(d *desk) *finding {
			return d.fault(uplink, 15, d.hits(overUplink, 1, 1, 9.4), d.hits(overUplink, 30, 1, 10))
		}},
		"it has hits of a fainter fault on its way": {10, func(d *desk) *finding {
			d.fault(hostLink, 15, d.hits(overSibling, 30, 1, 8), d.hits(overSibling, 30, 1, 10))
			return d.fault(uplink, 400, d.hits(overUplink, 10, 1, 8), d.hits(overUplink, 800, 40, 10))
		}},
		"it has a blip that any link of its group may have had": {10, func(d *desk) *finding {
			blip := d.hits(overUplink, 20, 128, 5)
			for i, h := range blip {
				h.At, h.Outdated = at(5+0.002*float64(i)), true
			}
			return d.fault(uplink, 500, blip, d.hits(overUplink, 1000, 128, 10))
		}},
		"a train that left before it was held up on the way to it": {10, func(d *desk) *finding {
			held := d.hits(overUplink, 1, 1, 9.7)
			held[0].Queue = &api.Queue{Wait: time.Second}
			return d.fault(uplink, 15, held, d.hits(overUplink, 30, 1, 10))
		}},
		"one host's earlier probes were held back until it was dead": {10, func(d *desk) *finding {
			return d.fault(uplink, 400, d.hits(overOtherHost, 150, 1, 8), d.hits(overUplink, 800, 128, 10))
		}},
		"its first burst took one train, which no verdict has": {8.5, func(d *desk) *finding {
			bursts := d.hits(overUplink, 100, 8, 10)
			for i, h := range bursts {
				h.At = at(10 + float64(i/20) + 0.001*float64(i%20))
			}
			d.Losses.Add(d.hits(overUplink, 1, 8, 8.5)[0])
			return d.fault(uplink, 25, bursts)
		}},
		"its first hits went to an earlier fault on the path, as if that was back": {9.45, func(d *desk) *finding {
			first := slices.Concat(d.hits(overUplink, 1, 1, 9.45), d.hits(overUplink, 1, 1, 9.5), d.hits(overUplink, 1, 1, 9.6), d.hits(overUplink, 1, 1, 9.7))
			d.fault(hostLink, 15, d.hits(overSibling, 30, 1, 2), first)
			return floor(d)
		}},
		"likewise, and all of that one's traffic crosses it": {9.45, func(d *desk) *finding {
			first := slices.Concat(d.hits(overUplink, 1, 1, 9.45), d.hits(overUplink, 1, 1, 9.5), d.hits(overUplink, 1, 1, 9.6), d.hits(overUplink, 1, 1, 9.7))
			d.fault(downlink, 15, d.hits(overUplink, 30, 1, 2), first)
			return floor(d)
		}},
		"its port got worse": {8, func(d *desk) *finding {
			return d.fault(uplink, 400, d.hits(overUplink, 30, 1, 8), d.hits(overUplink, 800, 40, 10))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			if off := d.began(c.setUp(d)).Sub(at(c.want)); off != 0 {
				t.Errorf("the start is %v off", off)
			}
		})
	}
}

func TestALaterFaultOnItsPortLeavesAFindingsStart(t *testing.T) {
	d := newDesk(t)
	hits := d.hits(overUplink, 30, 1, 10)
	for _, h := range hits[:3] {
		h.Outdated, h.Route = true, h.Route.Untraced()
	}
	f := d.standing(uplink, hits)
	f.shown = &api.Finding{From: d.began(f)}
	for _, h := range d.hits(overUplink, 1000, 128, 22) {
		d.Losses.Add(h)
		d.give(h, f)
	}
	f.perSecond, f.perTrain = 500, 1
	if off := d.began(f).Sub(at(10)); off != 0 {
		t.Errorf("the start is %v off", off)
	}
}

func TestALateWordOfATestsLossUpdatesItsFinding(t *testing.T) {
	d := newDesk(t)
	f := d.fault(uplink, 15, d.hits(overUplink, 30, 1, 10))
	f.shown, f.Changed = &api.Finding{From: d.began(f)}, false
	loss := d.hits(overUplink, 1, 1, 9.8)[0]
	loss.Arrived = loss.At.Add(30 * time.Second)
	if d.TestLost(loss); !f.Changed {
		t.Error("the finding keeps its start")
	}
}
