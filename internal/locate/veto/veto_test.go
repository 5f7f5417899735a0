package veto_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/locate/veto"
	"dropsight/internal/topology"
)

// The fault is claimed to be on the uplink, from second 20 to 22.
const (
	uplink, sibling = "tor-0-0-0>agg-0-0-1", "tor-0-0-0>agg-0-0-0"
	downlink        = "agg-0-0-1>tor-0-0-1"
	train           = 64
	floor           = 3e-4 * train
)

var racks = clos.Spec{Hosts: [][][]int{{{4, 4, 4}}}, ECMP: 2}

func at(seconds float64) api.Instant {
	return api.Instant(1000e6).Add(time.Duration(seconds * float64(time.Second)))
}

// rig builds a claim and the measurements around it by hand.
type rig struct {
	*surveytest.Fleet
	veto.Measurements
	pool   *pool.Pool
	claim  veto.Claim
	larger []veto.Claim
}

// newRig has every host vouch for all of the time, but for the deaf ones.
func newRig(t *testing.T, deaf ...string) *rig { return newRigOn(t, racks, deaf...) }

func newRigOn(t *testing.T, spec clos.Spec, deaf ...string) *rig {
	f := surveytest.New(t, spec, 1)
	r := &rig{Fleet: f, Measurements: veto.Measurements{Fabric: f.Fabric, Meter: exposure.New(f.Fabric), Surveys: f.Book}}
	r.Unsettled = func(route.Route) bool { return false }
	r.pool, r.claim = pool.New(api.Loss, f.Fabric, r.Meter), r.claimOf(uplink, floor)
	r.Meter.Advance(at(25), time.Second)
	spans := []api.Span{{From: at(0), Until: at(25), Probes: 25 * 36_000, Trains: 25 * 36_000 / train}}
	for _, host := range f.True.Hosts {
		if d := &f.Fabric.Devices[host]; !slices.Contains(deaf, d.Name) {
			r.Meter.Tallies(host, []api.Tally{{Addr: d.Addrs[0], Sent: spans, Heard: spans}}, at(25))
		}
	}
	return r
}

func (r *rig) claimOf(link string, rate float64) veto.Claim {
	return veto.Claim{Sites: []route.Site{route.LinkSite(r.Link(link))}, Links: []topology.LinkID{r.Link(link)}, During: interval.Of(at(20), at(22)), Rate: rate}
}

// surveys files paths, drawn as by Draw, at a steady pace up to that second.
func (r *rig) surveys(until float64, places ...string) {
	for second := 0.0; second < until; second += 0.1 {
		r.Survey(4, at(second), places...)
	}
}

// hits adds n hits, drawn as by Draw and spread over the fault. Each is traced 40 ms later, unless change says otherwise.
func (r *rig) hits(n int, change func(*pool.Hit), places ...string) {
	for i := range n {
		h := r.hit(r.Draw(places...), at(20+2*(float64(i)+0.5)/float64(n)), change)
		r.claim.Hits, r.claim.Nearby = append(r.claim.Hits, h), append(r.claim.Nearby, h)
	}
	slices.SortFunc(r.claim.Hits, pool.ByTime)
}

func (r *rig) hit(w played.Flow, when api.Instant, change func(*pool.Hit)) *pool.Hit {
	h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: w.Tuple, Trains: 1, Sent: train, Harmed: 1, At: when, Path: r.True.Trace(w, when.Add(40*time.Millisecond))}}
	if change != nil {
		change(h)
	}
	t, _ := r.Fleet.Fabric.Trace(h.Tuple, h.Path)
	if h.Route = t.Route; h.Path != nil {
		h.Reached, h.Dark = uint8(t.Reached), uint8(len(h.Path.Hops)-t.Reached)
	}
	r.pool.Add(h)
	return h
}

// trace has a whole trace, drawn as by Draw, get through.
func (r *rig) trace(second float64, places ...string) {
	w := r.Draw(places...)
	t, _ := r.Fleet.Fabric.Trace(w.Tuple, r.True.Trace(w, at(second)))
	r.Meter.Cross(t, at(second), false)
}

func untraced(h *pool.Hit) { h.Path = nil }

// tracedTogether is as if one route change could have come between each hit and its trace.
func tracedTogether(h *pool.Hit) { h.Path.At = at(22.5) }

// lostWhole also has the trace die after so many switches.
func lostWhole(reached int) func(*pool.Hit) {
	return func(h *pool.Hit) {
		h.Harmed = h.Sent
		copy(h.Path.Hops[reached:], make([]netip.Addr, len(h.Path.Hops)))
	}
}

// suspects returns the ruling's, as "FROM>TO" for a link or a cable and as its name for a switch.
func (r *rig) suspects() (names []string) {
	f := r.Fleet.Fabric
	for _, s := range r.Check(r.claim, r.larger, nil).Suspects {
		name := f.Devices[s.Device].Name
		if s.Kind <= route.Cable {
			name = f.Devices[f.Links[s.Link].From].Name + ">" + f.Devices[f.Links[s.Link].To].Name
		}
		names = append(names, name)
	}
	return names
}

func (r *rig) stays(place string, want bool) {
	r.Helper()
	if got := r.suspects(); slices.Contains(got, place) != want {
		r.Errorf("%s must be a suspect: %t; they are %s", place, want, strings.Join(got, ", "))
	}
}

func TestAClaimThatIsMeasuredAllRoundStands(t *testing.T) {
	r := newRig(t)
	r.surveys(25)
	r.hits(20, nil, uplink)
	if got := r.suspects(); got != nil {
		t.Errorf("the suspects are %q", got)
	}
}

// No survey leaves the rack, so only the hits' own traces speak for the sibling.
func TestASiblingIsRefutedOnlyByTracesThatNoOneRouteChangeExplains(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(*pool.Hit)
		untraced bool
		stays    bool
	}{
		"each is traced at once":      {nil, false, false},
		"all are traced afterwards":   {tracedTogether, false, true},
		"none is traced":              {untraced, false, true},
		"traces do not follow probes": {nil, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.surveys(25, "!tor-0-0-0")
			r.Untraced = c.untraced
			r.hits(20, c.change, uplink)
			r.stays(sibling, c.stays)
		})
	}
}

// No survey leads into the second rack, so nothing but the hits can tell the two links apart.
func TestAStrayHitRefutesNothing(t *testing.T) {
	for _, c := range []struct {
		along, strays int
		noise         float64
		stays         bool
	}{{8, 1, 0, true}, {60, 3, 0, true}, {16, 4, 0, false}, {16, 4, 0.3, true}} {
		r := newRig(t)
		r.surveys(25, "!tor-0-0-1", "!agg-0-0-1")
		r.claim.Noise = c.noise
		r.hits(c.along, nil, uplink, downlink)
		r.hits(c.strays, nil, uplink, "!"+downlink)
		r.stays(downlink, c.stays)
	}
}

// All hits cross the downlink too. Traffic from the third rack clears it, if that is known to have flowed then.
func TestTrafficClearsALinkOnlyIfItFlowedDuringTheFault(t *testing.T) {
	third := []string{"host-0-0-2-0", "host-0-0-2-1", "host-0-0-2-2", "host-0-0-2-3"}
	for name, c := range map[string]struct {
		from, until float64 // of its surveys
		deaf        []string
		stays       bool
	}{
		"throughout":             {10, 25, nil, false},
		"until a little before":  {10, 19.5, nil, true},
		"from a little after":    {22.5, 25, nil, true},
		"but its hosts are down": {10, 25, third, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, c.deaf...)
			for second := 10.0; second < 25; second += 0.1 {
				if r.Survey(2, at(second), "!tor-0-0-1", "!agg-0-0-1"); second >= c.from && second < c.until {
					r.Survey(1, at(second), "tor-0-0-2>agg-0-0-1", downlink)
				}
			}
			r.hits(8, nil, uplink, downlink)
			r.stays(downlink, c.stays)
		})
	}
}

// The third rack's cable to the switch is drained, so the downlink carries the uplink's traffic and no other.
func TestTrafficThatWentRoundALinkDoesNotClearIt(t *testing.T) {
	r := newRig(t)
	r.surveys(25, "!tor-0-0-2>agg-0-0-1", "!agg-0-0-1>tor-0-0-2")
	r.hits(20, nil, uplink, downlink)
	r.stays(downlink, true)
}

func TestASendersLinkIsClearedByItsRackMates(t *testing.T) {
	const own = "host-0-0-0-0>tor-0-0-0"
	for _, deaf := range [][]string{nil, {"host-0-0-0-0"}} {
		r := newRig(t, deaf...)
		r.surveys(25, "!tor-0-0-0")
		r.hits(4, nil, own, uplink)
		r.stays(own, deaf != nil)
	}
}

// The host's other traffic came to no harm, but it has a quarter of the uplink's and cannot have all of its hits by chance.
func TestHitsThatAllShareAnotherLinkKeepItListed(t *testing.T) {
	const own = "host-0-0-0-0>tor-0-0-0"
	r := newRig(t)
	r.surveys(25)
	r.hits(30, nil, own, uplink)
	r.stays(own, true)
}

// A heavy fault is on the sibling. After a rehash, its hits are traced over the uplink.
func TestHitsThatALargerFaultMayHaveCausedAreNoFaultOfTheirOwn(t *testing.T) {
	for _, c := range []struct {
		hits    int
		change  func(*pool.Hit)
		covered bool
	}{{20, tracedTogether, true}, {20, untraced, true}, {4, nil, true}, {20, nil, false}} {
		r := newRig(t)
		r.surveys(25)
		r.hits(50, nil, sibling)
		heavy := r.claimOf(sibling, 10*floor)
		heavy.Hits, r.claim.Hits = r.claim.Hits, nil
		r.hits(c.hits, c.change, uplink)
		if got := r.Check(r.claim, []veto.Claim{heavy}, nil); got.Covered != c.covered {
			t.Errorf("%d hits: the ruling is %+v", c.hits, got)
		}
	}
}

// Each of two links has half of the hits, and their switch is claimed. No other traffic is known to have crossed them.
func TestTwoLinksMayStandForTheirSwitch(t *testing.T) {
	const other = "tor-0-0-2>agg-0-0-1"
	r := newRig(t)
	r.surveys(10)
	r.claim.Switch, r.claim.Sites, r.claim.Links = true, []route.Site{{Kind: route.Switch, Device: r.Device("agg-0-0-1")}}, nil
	r.hits(10, nil, uplink)
	r.hits(10, nil, other)
	r.stays(uplink, true)
	r.stays(other, true)
}

// totalLoss has trains vanish between two racks. Traces from before show that they took the uplink and the downlink.
func totalLoss(t *testing.T, reached int) *rig {
	r := newRig(t)
	r.surveys(10, "!tor-0-0-2")
	r.claim.Whole, r.claim.Rate = true, 1
	r.hits(40, func(h *pool.Hit) {
		h.Before = new(*h.Path)
		h.Before.Hops, h.Before.At = slices.Clone(h.Path.Hops), h.At.Add(-10*time.Millisecond)
		earlier, _ := r.Fleet.Fabric.Trace(h.Tuple, h.Before)
		h.Earlier = earlier.Route
		lostWhole(reached)(h)
	}, uplink, downlink)
	return r
}

func TestTotalLossIsNotBeyondWhereTracesDie(t *testing.T) {
	totalLoss(t, 1).stays(downlink, false)
	totalLoss(t, 2).stays(downlink, true)
}

func TestATraceClearsALinkOnlyWhileTheLossIsTotal(t *testing.T) {
	for _, c := range []struct {
		second, rate float64
		stays        bool
	}{{21, 1, false}, {19, 1, true}, {23, 1, true}, {21, 0.2, true}} {
		r := totalLoss(t, 2)
		r.claim.Rate = c.rate
		r.trace(c.second, "tor-0-0-2>agg-0-0-1", downlink)
		r.stays(downlink, c.stays)
	}
}

// Routes may have moved before the later traces were made.
func TestTheFirstTracesSayWhereTheLossIs(t *testing.T) {
	r := totalLoss(t, 1)
	for _, h := range r.claim.Hits[8:] {
		h.Reached, h.Dark = 3, 0
	}
	r.stays(downlink, false)
}

// A switch without a route answers no trace at all. One that limits its answers gives some throughout.
func TestASwitchThatLimitsItsAnswersHasARoute(t *testing.T) {
	for _, c := range []struct {
		answers func(i int) bool
		stays   bool
	}{{func(i int) bool { return i < 8 || i%5 == 0 }, false}, {func(i int) bool { return i < 8 }, true}} {
		r, i := newRig(t), 0
		r.surveys(10)
		r.claim = r.claimOf(downlink, 1)
		r.claim.Whole = true
		r.trace(21, "agg-0-0-1>tor-0-0-2")
		r.hits(40, func(h *pool.Hit) {
			if c.answers(i) {
				lostWhole(2)(h)
			} else {
				lostWhole(1)(h)
			}
			i++
		}, downlink)
		r.stays("agg-0-0-1", c.stays)
	}
}

// The loss ended because routes left the dead cable, and not because whatever was dead came back.
func TestATraceJustAfterTheLossClearsALinkIfTheCableWentOutOfUse(t *testing.T) {
	for _, inUse := range []bool{false, true} {
		r := totalLoss(t, 2)
		r.claim.Sites[0] = r.Fleet.Fabric.CableSite(r.Link(uplink))
		if r.trace(22.5, "tor-0-0-2>agg-0-0-1", downlink); inUse {
			r.trace(22.6, uplink)
		}
		r.stays(downlink, inUse)
	}
}

// Between two blackouts everything works, so a trace then clears nothing.
func TestATraceBetweenTwoSpellsClearsNothing(t *testing.T) {
	r := totalLoss(t, 2)
	r.claim.Hits = slices.DeleteFunc(r.claim.Hits, func(h *pool.Hit) bool { return h.At > at(20.6) && h.At < at(21.4) })
	r.trace(21, "tor-0-0-2>agg-0-0-1", downlink)
	r.stays(downlink, true)
}

// A hole for some five-tuples spares most traffic wherever it is, so spared traffic clears nothing until many pairs were hit.
func TestAHoleThatHitFewPairsIsNotPlacedByTheTrafficThatItSpared(t *testing.T) {
	for pair, stays := range map[[2]string]bool{{"host-0-0-0-0", "host-0-0-1-0"}: true, {uplink, downlink}: false} {
		r := newRig(t)
		r.surveys(25)
		r.claim.Whole, r.claim.Rate = true, 0.1
		r.hits(8, func(h *pool.Hit) { h.Harmed, h.Lone = h.Sent, true }, pair[0], pair[1], uplink)
		r.stays(downlink, stays)
	}
}

func TestAClaimsOwnHitClearsNoSuspect(t *testing.T) {
	for owner, stays := range map[int]bool{1: true, 0: false} {
		r := newRig(t)
		r.surveys(25, uplink, downlink)
		r.hits(30, func(h *pool.Hit) { h.Owner = 1 }, uplink, downlink)
		r.claim.Nearby = append(r.claim.Nearby, r.hit(r.Draw("tor-0-0-2>agg-0-0-1", downlink), at(21), func(h *pool.Hit) { h.Owner = owner }))
		r.stays(downlink, stays)
	}
}
