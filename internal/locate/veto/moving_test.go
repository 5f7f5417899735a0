package veto_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/veto"
)

const ownLink = "host-0-0-0-0>tor-0-0-0"

// unanswered is a trace that no switch answered.
func unanswered(h *pool.Hit) { h.Path.Hops = make([]netip.Addr, len(h.Path.Hops)) }

// other returns the claim of another fault with n hits, which are nearby.
func (r *rig) other(link string, rate float64, n int, places ...string) veto.Claim {
	own, o := r.claim.Hits, r.claimOf(link, rate)
	r.claim.Hits = nil
	r.hits(n, nil, append(places, link)...)
	o.Hits, r.claim.Hits = r.claim.Hits, own
	return o
}

// A host's link would harm its traffic over all eight uplinks.
func TestHitsThatKeepToTwoLinksKeepBothListed(t *testing.T) {
	for _, spread := range []bool{false, true} {
		r := newRigOn(t, clos.Spec{Hosts: racks.Hosts, ECMP: 8})
		r.surveys(25)
		r.claim = r.claimOf(ownLink, floor)
		if r.hits(40, unanswered, ownLink, "tor-0-0-1"); spread {
			r.hits(24, nil, ownLink, "tor-0-0-1")
		} else {
			r.hits(12, nil, ownLink, uplink)
			r.hits(12, nil, ownLink, sibling)
		}
		r.stays(uplink, !spread)
		r.stays(sibling, !spread)
	}
}

// Nearly all surveys are one rack's, so they do not say that the hits should be.
func TestHostsThatSurveyFarMoreThanTheyProbeMakeNoHitsLopsided(t *testing.T) {
	const trunk, otherPod, otherRack = "spine-0-0-0>agg-0-2-0", "agg-0-1-0>spine-0-0-0", "tor-0-0-2>agg-0-0-0"
	for _, eager := range []bool{false, true} {
		r := newRigOn(t, clos.Spec{Hosts: [][][]int{{{4, 4, 4}, {4, 4, 4}, {4, 4, 4}}}, ECMP: 2, AggUplinks: 2})
		survey := func(second float64, places ...string) {
			p := r.Path(r.Draw(places...), at(second))
			r.Book.Add(p)
			r.Meter.Survey(route.Trace{Route: p.Route}, at(second))
		}
		for second := 0.0; second < 25; second += 0.02 {
			if survey(second, "!"+trunk); eager || int(second*50)%32 == 0 { // or else routes keep the others off the trunk
				survey(second, trunk, "host-0-0-0-0>tor-0-0-0")
			}
		}
		r.Meter.Weigh(at(0))
		r.claim = r.claimOf(trunk, floor)
		r.hits(16, nil, trunk, otherPod)
		r.hits(10, nil, trunk, otherRack)
		r.hits(4, nil, trunk, "tor-0-0-0>agg-0-0-0")
		r.stays(otherPod, !eager)
	}
}

// The switch that has all the hits stops answering, but the racks' switches go on.
func TestTracesThatLeaveTheSwitchOpenDoNotDiluteThoseThatShowIt(t *testing.T) {
	r := newRigOn(t, clos.Spec{Hosts: racks.Hosts, ECMP: 8})
	r.surveys(25)
	r.claim = r.claimOf(ownLink, floor)
	r.hits(12, nil, ownLink, uplink)
	r.hits(40, func(h *pool.Hit) { h.Path.Hops[1] = netip.Addr{} }, ownLink, uplink)
	r.stays(uplink, true)
}

// All hits cross another finding's link, and only the loads say that there is more harm here.
func TestAfterARouteChangeNoRateSetsAClaimApart(t *testing.T) {
	for _, rerouted := range []bool{false, true} {
		r := newRig(t)
		r.surveys(25)
		r.claim = r.claimOf(downlink, 1)
		r.claim.Rerouted = rerouted
		o := r.other(uplink, floor, 30)
		r.hits(15, nil, uplink, downlink)
		if got := r.Check(r.claim, []veto.Claim{o}, nil); got.Covered != rerouted {
			t.Errorf("rerouted %t: the ruling is %+v", rerouted, got)
		}
	}
}

// A floor fault at a host has been given the hits that a heavy one had just before a rehash, and is taken for all of its rack's links.
func TestABunchOfStrayHitsRefutesNothing(t *testing.T) {
	const toHost = "tor-0-0-1>host-0-0-1-0"
	r := newRig(t)
	r.surveys(10)
	r.claim = r.claimOf(downlink, floor)
	r.larger = []veto.Claim{r.other(sibling, 30*floor, 100)}
	r.hits(20, nil, downlink, toHost)
	r.hits(15, func(h *pool.Hit) { h.At, h.Path.At = at(21), at(21.04) }, uplink, downlink, "!"+toHost)
	r.stays(toHost, true)
}

// The hits that avoid the downlink are all another finding's.
func TestAPeersHitsRefuteNothing(t *testing.T) {
	const toHost = "tor-0-0-2>host-0-0-2-0"
	r := newRig(t)
	r.surveys(25, "!tor-0-0-1", "!agg-0-0-1")
	peer := r.other(toHost, floor, 20)
	r.hits(16, nil, uplink, downlink)
	r.hits(6, nil, uplink, toHost)
	if got := r.Check(r.claim, nil, []veto.Claim{peer}).Suspects; !slices.Contains(got, r.claimOf(downlink, 0).Sites[0]) {
		t.Errorf("the suspects are %v", got)
	}
}

// The earlier traces are from before the other uplink was drained.
func TestEarlierTracesRefuteNothingAgainstFreshOnes(t *testing.T) {
	r := newRig(t)
	r.surveys(25, "!tor-0-0-0")
	r.claim = r.claimOf(ownLink, floor)
	r.hits(10, nil, ownLink, uplink)
	r.hits(10, func(h *pool.Hit) {
		earlier, _ := r.Fleet.Fabric.Trace(h.Tuple, h.Path)
		h.Earlier, h.Before, h.Path = earlier.Route, h.Path, nil
		if h.Before.At = at(10); h.At > at(21) {
			h.At, h.Before.At = at(21.9), at(21.3)
		}
	}, ownLink, sibling)
	r.stays(uplink, true)
}

// The switch's cable to the third rack is drained. So traffic for that rack says nothing of the uplink, although it comes to where that begins.
func TestTrafficThatHasNoRouteBeyondALinkDoesNotClearIt(t *testing.T) {
	for name, change := range map[string]func(*api.Path){"traced": func(*api.Path) {}, "with no answer from the top": func(p *api.Path) { p.Hops[1] = netip.Addr{} }} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for second := 0.0; second < 25; second += 0.1 {
				r.Survey(3, at(second), "!tor-0-0-2")
				p := r.Path(r.Draw(sibling, "tor-0-0-2"), at(second))
				change(&p.Trace)
				trace, _ := r.Fleet.Fabric.Trace(p.Tuple, &p.Trace)
				p.Route = trace.Route
				r.Book.Add(p)
			}
			r.claim = r.claimOf(downlink, floor)
			r.hits(8, nil, uplink, downlink)
			r.stays(uplink, true)
		})
	}
}

// The drain ends just before the fault does.
func TestTrafficThatCameAtTheLastMomentClearsNothing(t *testing.T) {
	r := newRig(t)
	for second := 10.0; second < 25; second += 0.1 {
		if r.Survey(2, at(second), "!tor-0-0-1", "!agg-0-0-1"); second > 21.8 {
			r.Survey(1, at(second), "tor-0-0-2>agg-0-0-1", downlink)
		}
	}
	r.hits(8, nil, uplink, downlink)
	r.stays(downlink, true)
}

// The third rack's hosts listen, but a shaper drops what they send.
func TestTrafficThatNeverLeftClearsNothing(t *testing.T) {
	third := []string{"host-0-0-2-0", "host-0-0-2-1", "host-0-0-2-2", "host-0-0-2-3"}
	r := newRig(t, third...)
	for _, name := range third {
		d := r.Device(name)
		r.Meter.Tallies(d, []api.Tally{{Addr: r.Fleet.Fabric.Devices[d].Addrs[0], Heard: []api.Span{{From: at(0), Until: at(25), Probes: train, Trains: 1}}}}, at(25))
	}
	r.surveys(25)
	r.hits(8, nil, uplink, downlink)
	r.stays(downlink, true)
}

// The claim has three pairs of hosts, so harm to others at its switch would keep that listed.
func TestOnlyHarmThatNothingElseExplainsKeepsASwitchListed(t *testing.T) {
	for name, c := range map[string]struct {
		hits         int
		owned, stays bool
	}{"the baseline's few": {2, false, false}, "another link's": {60, true, false}, "nobody's": {60, false, true}} {
		t.Run(name, func(t *testing.T) {
			r := newRigOn(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2})
			r.surveys(25)
			const toHost = "tor-0-0-1>host-0-0-1-0"
			r.claim = r.claimOf(toHost, floor)
			r.hits(60, nil, toHost)
			if o := r.other(downlink, floor, c.hits, "!"+toHost); c.owned {
				r.larger = []veto.Claim{o}
			}
			r.stays("tor-0-0-1", c.stays)
		})
	}
}

// A black hole that has no place yet takes the third rack's traffic, from just before the fault until just after.
func TestTrafficThatWasLostWholeClearsNothing(t *testing.T) {
	const third = "tor-0-0-2>agg-0-0-1"
	for _, lost := range []int{0, 40} {
		r := newRig(t)
		for second := 10.0; second < 25; second += 0.1 {
			if r.Survey(2, at(second), "!tor-0-0-1", "!agg-0-0-1"); second < 19.5 || second > 22.5 {
				r.Survey(1, at(second), third, downlink)
			}
		}
		r.hits(lost, lostWhole(0), third, downlink)
		r.claim.Hits = nil
		r.hits(8, nil, uplink, downlink)
		r.stays(downlink, lost > 0)
	}
}

// The rack's own traffic would clear its switch, if it came to no harm.
func TestTrafficThatCameToHarmClearsNothing(t *testing.T) {
	for _, harmed := range []int{0, 30} {
		r := newRig(t)
		r.surveys(25)
		r.hits(harmed, nil, "tor-0-0-0", "!agg-0-0-0", "!agg-0-0-1")
		r.claim.Hits = nil
		r.hits(40, nil, uplink)
		r.stays("tor-0-0-0", harmed > 0)
	}
}

// A rack of two hosts gets only a few answers from the switch that has all of its hits.
func TestAFewTracesRefuteASiblingThatNoneCrossed(t *testing.T) {
	for _, crossing := range []int{0, 2} {
		r := newRig(t)
		r.surveys(25, "!tor-0-0-0")
		r.hits(80, unanswered, uplink)
		r.hits(5, nil, uplink)
		r.hits(crossing, nil, sibling)
		r.stays(sibling, crossing > 0)
	}
}

// Routes have moved, but a floor fault has too few hits to leave bunches of them with wrong traces.
func TestAFaintFaultDoesNotAccountForAHeavierOneAfterARouteChange(t *testing.T) {
	r := newRig(t)
	r.surveys(25)
	r.claim.Rerouted = true
	o := r.other(sibling, floor, 30)
	r.hits(90, nil, uplink)
	if got := r.Check(r.claim, []veto.Claim{o}, nil); got.Covered {
		t.Errorf("the ruling is %+v", got)
	}
}

// The uplink was drained until the very end, when the sibling's last hits were traced across it.
func TestALinkThatNoTraceCrossedMeanwhileKeepsItsSiblingListed(t *testing.T) {
	r := newRig(t)
	r.surveys(21.8, "!"+uplink)
	r.claim.Rerouted = true
	r.hits(160, untraced, sibling)
	r.hits(12, func(h *pool.Hit) {
		h.At = at(21.9) + (h.At-at(20))/20
		h.Path.At = h.At.Add(5 * time.Millisecond)
	}, uplink)
	r.stays(sibling, true)
}

// The third rack's uplink was drained for eight seconds around the fault.
func TestSurveysFromFarBeforeAndAfterClearNothingAsTheClaimAges(t *testing.T) {
	r := newRig(t)
	for second := 10.0; second < 40; second += 0.25 {
		if r.Survey(2, at(second), "!tor-0-0-1", "!agg-0-0-1"); second < 17 || second > 25 {
			r.Survey(1, at(second), "tor-0-0-2>agg-0-0-1", downlink)
		}
	}
	r.hits(8, nil, uplink, downlink)
	r.stays(downlink, true)
}

func TestThreeTracesLeadRoundAFaintFault(t *testing.T) {
	r := newRig(t)
	r.surveys(25)
	o := r.other(sibling, floor, 50)
	r.hits(4, nil, uplink)
	if got := r.Check(r.claim, []veto.Claim{o}, nil); got.Covered {
		t.Errorf("the ruling is %+v", got)
	}
}

// A storm has used up the other switch's answers, so the only traces are those of the baseline's hits on the uplink.
func TestTracesThatTheBaselineExplainsRefuteNothingBesideAStorm(t *testing.T) {
	for _, usual := range []float64{0, 15} {
		r := newRig(t)
		r.surveys(25)
		r.claim.Usual = usual
		r.larger = []veto.Claim{r.other("agg-0-0-0>tor-0-0-2", 30*floor, 200, sibling)}
		r.hits(12, nil, uplink, "tor-0-0-1")
		r.hits(40, unanswered, sibling, "tor-0-0-1")
		r.stays(sibling, usual > 0)
	}
}

// A few strays aside, the switch's hits are all one way.
func TestHitsThatNearlyAllComeFromOneRackKeepItsLinkListed(t *testing.T) {
	r := newRig(t)
	r.surveys(25)
	r.claim.Switch, r.claim.Sites, r.claim.Links = true, []route.Site{{Kind: route.Switch, Device: r.Device("agg-0-0-1")}}, nil
	r.hits(50, nil, uplink)
	r.hits(8, nil, "tor-0-0-2>agg-0-0-1")
	r.stays(uplink, true)
}

// The storm has left few answers, and they came at one moment.
func TestOneBunchOfTracesLeadsRoundAStormToAHostsLink(t *testing.T) {
	for _, rerouted := range []bool{false, true} {
		r := newRig(t)
		r.surveys(25)
		r.claim = r.claimOf(ownLink, floor)
		r.claim.Rerouted = rerouted
		o := r.other(sibling, 0.2, 200)
		r.hits(60, unanswered, ownLink, sibling)
		r.hits(6, func(h *pool.Hit) { h.At, h.Path.At = at(21), at(21.04) }, ownLink, uplink)
		if got := r.Check(r.claim, []veto.Claim{o}, nil); got.Covered != rerouted {
			t.Errorf("rerouted %v: the ruling is %+v", rerouted, got)
		}
	}
}

// Only two of many racks send across the link, so its hits all cross their switches.
func TestTwoSendersSwitchesAreNotListedForHavingAllTheHits(t *testing.T) {
	const into = "agg-0-0-1>tor-0-0-0"
	r := newRigOn(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2}}}, ECMP: 2})
	r.surveys(25)
	r.claim = r.claimOf(into, floor)
	r.hits(30, nil, "tor-0-0-1", into)
	r.hits(30, nil, "tor-0-0-2", into)
	r.stays("tor-0-0-1", false)
}
