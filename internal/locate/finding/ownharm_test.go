package finding

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
)

func TestALaterFaultOfItsSwitchLeavesALinkItsOwnSpell(t *testing.T) {
	d := newDesk(t)
	later := d.hits(overUplink, 200, 1, 8)
	link := d.standing(uplink, inOrder(d.hits(overUplink, 30, 1, 0), later))
	leaf := route.Site{Kind: route.Switch, Device: d.device("tor-0-0-0")}
	f := d.open(api.Loss, place{form: oneSwitch, sites: []route.Site{leaf}, links: d.place(hostLink).links}, at(10))
	if d.take(f, later[5:], nil); link.recount().trains != 30 || f.recount().trains != 200 {
		t.Errorf("the link has %d hits, and the switch %d", link.total.trains, f.total.trains)
	}
}

func TestAListMovesOnlyToALinkThatExplainsItsHarm(t *testing.T) {
	for way, moves := range map[string]bool{overUplink: true, overSibling: false} {
		d := newDesk(t)
		warnings := d.hits(overUplink, 4, 1, 3)
		list := d.finding(d.place(hostLink, uplink, sibling), inOrder(d.hits(way, 100, 1, 0), warnings))
		list.Published = api.Open
		named := d.place(uplink)
		if f := d.findingFor(api.Loss, named, d.hits(overUplink, 20, 1, 3), nil, at(5)); (f == list) != moves {
			t.Errorf("harm over %s: a verdict moves the list: %v", way, f == list)
		}
		list.place = d.place(hostLink, uplink, sibling)
		proof := loop.Proof{Link: named.links[0], Links: named.links, Hits: warnings, Until: at(5), Trains: 100, Short: 3, Probes: 1e4, Missing: 3}
		if d.Prove(d.Losses, proof, at(5)); list.named() != moves {
			t.Errorf("harm over %s: a test moves the list: %v", way, list.named())
		}
	}
}

func TestDelayThatHasAPlaceHoldsUpNoOtherLink(t *testing.T) {
	for placed, held := range map[bool]bool{true: false, false: true} {
		d := newDesk(t)
		late := d.hits(overUplink, 8, 100, 0)
		for _, h := range late {
			h.Kind, h.Delay = api.Delay, time.Second
			d.Delays.Add(h)
		}
		if placed {
			d.finding(d.place("tor-0-0-1>host-0-0-1-0"), late)
		}
		if delay := d.heldUp(d.standing(hostLink, d.hits(overSibling, 30, 1, 0))); delay > 0 != held {
			t.Errorf("the delay is placed: %v; the host's link holds probes up for %v", placed, delay)
		}
	}
}

func TestOtherFaultsLossesDoNotClearATestThatMetDelay(t *testing.T) {
	d := newDesk(t)
	harm := d.standing(hostLink, d.hits(overUplink, 30, 1, 0))
	harm.early, harm.warnings, harm.tested = true, harm.hits, harm.total.during
	late := d.hits(overSibling, 8, 12, 0)
	for _, h := range late {
		h.Kind = api.Delay
	}
	if d.finding(d.place(hostLink), late); !d.testedLate(harm) {
		t.Error("its test counts as loss")
	}
}
