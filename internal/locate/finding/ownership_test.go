package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

func TestALongerListDoesNotUndoWhatIsKnown(t *testing.T) {
	const toSpine, fromSpine = "agg-0-0-0>spine-0-0-0", "spine-0-0-0>agg-0-1-0" // with two pods, these carry the same probes
	for name, c := range map[string]struct {
		known []string
		lost  int
	}{"a name": {[]string{toSpine}, 1}, "a dead link's name": {[]string{toSpine}, 128}, "the shortest list": {[]string{toSpine, fromSpine}, 1}} {
		d := newDesk(t)
		hits := d.hits(hostLink+">agg-0-0-0>spine-0-0-0>agg-0-1-0>tor-0-1-0>host-0-1-0-0", 20, c.lost, 0)
		f := d.finding(d.place(c.known...), hits)
		if got := d.findingFor(api.Loss, d.place(uplink, toSpine, fromSpine), hits, nil, at(5)); got != f || len(f.links) != len(c.known) {
			t.Errorf("%s became %d links, in finding %d", name, len(got.links), got.number)
		}
	}
}

func TestTroubleThatCannotBeNamedAndComesBackIsOneFinding(t *testing.T) {
	for later, same := range map[float64]bool{8: true, 40: false} {
		d := newDesk(t)
		f := d.finding(d.place(uplink, downlink), d.hits(overUplink, 20, 1, 0))
		if got := d.findingFor(api.Loss, d.place(uplink, downlink), d.hits(overUplink, 20, 1, later), nil, at(later+3)); (got == f) != same {
			t.Errorf("after %g s it is finding %d", later, got.number)
		}
	}
}

func TestAFindingThatLosesMostHitsKeepsThoseThatOnlyItExplains(t *testing.T) {
	for apart, kept := range map[int]int{3: 0, 10: 10} {
		d := newDesk(t)
		shared := d.hits(overUplink, 90, 1, 0)
		own := d.hits(hostLink+">agg-0-0-0>spine-0-0-0>agg-0-1-0>tor-0-1-0>host-0-1-0-0", apart, 1, 0)
		g := d.finding(d.place(uplink), slices.Concat(shared, own))
		if d.take(d.open(api.Loss, d.place(downlink), at(3)), shared, nil); g.recount().trains != kept {
			t.Errorf("of %d hits that avoid the other link, it keeps %d", apart, g.total.trains)
		}
	}
}

func TestAVerdictOnABlackHolesOwnHitsMayNarrowItsList(t *testing.T) {
	d := newDesk(t)
	own, others := d.hits(overUplink, 40, 128, 0), d.hits(overUplink, 40, 128, 0)
	f := d.finding(d.place(uplink, downlink), own)
	f.critical, f.perTrain = true, 1
	v := &infer.Verdict{Site: route.LinkSite(d.link(uplink)), On: []interval.Interval{interval.Of(at(0), at(2))}}
	v.Rate[infer.Whole] = 1
	if d.accounting(api.Loss, v, own) != nil || d.accounting(api.Loss, v, others) != f {
		t.Error("the list must account for new hits on its way, but not stand in the way of a verdict on its own")
	}
}

func TestAFaultDoesNotBeginWithALossInTheMiddleOfAnother(t *testing.T) {
	standing := claimant{sure: []api.Instant{at(0), at(4), at(8)}}
	for seconds, want := range map[float64]bool{0.1: false, 4: true, 9: false} {
		if standing.inTheMiddle(at(seconds)) != want {
			t.Errorf("at %g s, want %t", seconds, want)
		}
	}
	fresh := claimant{sure: []api.Instant{at(4.01), at(5), at(6)}}
	if beside, alone := fresh.wasOn(at(4), true, true), fresh.wasOn(at(4), true, false); beside > 1e-6 || alone != 1 {
		t.Errorf("just before its first sure hit, its odds are %g beside a standing fault and %g alone", beside, alone)
	}
}

func TestAFollowUpMayLoseFewerProbesThanTheFaultsOtherTrains(t *testing.T) {
	d := newDesk(t)
	h, v := d.hits(overUplink, 1, 1, 0)[0], &infer.Verdict{Site: route.LinkSite(d.link(uplink))}
	v.Rate[infer.Most] = 1
	if d.chance(v, h) != 0 {
		t.Error("a fault that takes most of each train is given a single loss")
	}
	if h.Retest = true; d.chance(v, h) == 0 {
		t.Error("it cannot have caused a follow-up's loss")
	}
	v.Rate = [infer.Classes]float64{infer.Some: 1}
	if h.Retest = false; d.chance(v, h) == 0 {
		t.Error("a fault that takes a few probes of each train can never take just one")
	}
}

func TestOnlyAFaintFindingsHitsAreFaint(t *testing.T) {
	for rate, want := range map[float64]bool{2e-5: true, 3e-4: false} {
		d := newDesk(t)
		hits := d.hits(overUplink, 20, 1, 0)
		if d.finding(d.place(uplink), hits).perProbe = rate; d.Faint(hits[0]) != want {
			t.Errorf("at %g, want %t", rate, want)
		}
	}
}

func TestRoutesAreUnsettledForAWhileAfterACableWentDown(t *testing.T) {
	for traced, want := range map[float64]bool{10: true, 50: false} {
		d := newDesk(t)
		d.finding(d.place(uplink), d.hits(overUplink, 20, 128, 0))
		h := d.hits(overSibling, 1, 128, traced+1)[0]
		if h.Before.At = at(traced); d.Unsettled(h) != want {
			t.Errorf("for a trace at %g s, want %t", traced, want)
		}
	}
}

func flipped(hits []*pool.Hit, bit uint8) []*pool.Hit {
	for _, h := range hits {
		h.Kind, h.Flips = api.Corruption, []api.Flip{{Layer: "payload", Offset: 70, Bit: bit, Count: 1}}
	}
	return hits
}

func TestAStrayFlipJoinsAFindingOnlyIfThatHasItsBit(t *testing.T) {
	for bit, joins := range map[uint8]bool{3: true, 4: false} {
		d := newDesk(t)
		f, h := d.finding(d.place(uplink), flipped(d.hits(overUplink, 5, 1, 0), 3)), flipped(d.hits(overUplink, 1, 1, 1), bit)[0]
		if d.lodge(h, at(4)); (h.Owner == f.number) != joins || f.total.holds(h) != joins {
			t.Errorf("a flip of bit %d went to finding %d", bit, h.Owner)
		}
	}
}

func TestTwoUnansweredVisitsGetAFindingAndTwoLostTrainsDoNot(t *testing.T) {
	for _, unanswered := range []bool{false, true} {
		d := newDesk(t)
		hits := slices.Concat(d.hits(overUplink, 1, 128, 0), d.hits(overUplink, 1, 128, 5))
		hits[0].Unanswered, hits[1].Unanswered = unanswered, unanswered
		if d.LodgePairs(hits, at(20)); (hits[0].Owner != 0) != unanswered {
			t.Errorf("unanswered %t: they went to finding %d", unanswered, hits[0].Owner)
		}
	}
}
