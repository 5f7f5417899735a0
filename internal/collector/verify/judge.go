package verify

import (
	"fmt"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// cleanBelow is the most loss that a clean link may hide: a third of the least that findings promise to show.
	cleanBelow = 1e-4
	// The fabric's measured background weighs as much as a control with this many probes.
	backgroundProbes = 1_000_000
	mostFlips        = 16
)

// evidence is the flows that bear on one direction.
type evidence struct {
	*test
	link             topology.LinkID
	across, controls []*flow
	back             []*flow // across the reverse link
}

// judge says what the flows show of one direction. Clean comes last: whatever is in doubt is Untested.
func (t *test) judge(d *direction) api.LinkTest {
	e := &evidence{test: t, link: d.link}
	d.tooFew = false
	var dead []*flow
	for _, f := range t.chosen() {
		switch {
		case !f.counted || f.moved:
		case t.beside(f) && f.vouched:
			e.controls = append(e.controls, f)
		case f.aim == d && t.across(f):
			e.across = append(e.across, f)
		case t.across(f) && f.vouched:
			e.back = append(e.back, f)
		case f.aim == d && t.vanished(f):
			dead = append(dead, f)
		}
	}
	tried := len(e.across)
	e.leaveOutDoubtful()
	result := tally(t.Topology.API(d.link), e.across)
	conclude := func(outcome api.Outcome, format string, args ...any) api.LinkTest {
		result.Outcome, result.Summary = outcome, fmt.Sprintf(format, args...)
		return result
	}
	ends := t.Topology.Links[d.link]
	if t.unstable() {
		result = tally(result.Link, nil)
		return conclude(api.Untested, "five-tuples changed their paths at this cable: routes are moving, or packets are sprayed")
	}
	blamed, cleared := e.weighDead(d, dead)
	switch {
	case blamed:
		result = tally(result.Link, slices.Concat(e.across, dead))
		return conclude(api.Harmed, "%s, and traces end at %s: this link or %s drops everything on some five-tuples", counts(result), t.name(ends.From), t.name(ends.To))
	case tried == 0 && !cleared:
		return conclude(api.Untested, "no probes could be traced across it, and some vanish after %s, on this link or another", t.name(ends.From))
	case tried == 0:
		return conclude(api.Untested, "%s", t.whyNone(d))
	case len(e.across) == 0:
		return conclude(api.Untested, "the hosts dropped probes themselves, or the switches stopped answering traces; try again")
	}

	loss, flips := e.weigh(lostTrains, t.Background), e.weigh(corrupt, 0)
	if !loss.harmed {
		result.LossRateHigh = min(result.LossRateHigh, bound(e.samples(lostProbes, t.Background), linkSite(d.link), loss.causes))
	}
	causes := slices.Concat(loss.causes, flips.causes)
	ownSwitch := slices.IndexFunc(causes, func(s site) bool { return s.device == ends.From || s.device == ends.To })
	switch {
	case t.congested(d, result):
		return conclude(api.Untested, "%s, but it has congestion, and a full queue drops probes too; test it when that finding has closed", counts(result))
	case loss.harmed || flips.harmed || e.onlyItFlips():
		return conclude(api.Harmed, "%s%s", counts(result), e.twinNote())
	case loss.unconfirmed != "" || flips.unconfirmed != "":
		d.tooFew = true
		return conclude(api.Untested, "%s, but the fault may as well be at %s", counts(result), max(loss.unconfirmed, flips.unconfirmed))
	case ownSwitch >= 0:
		return conclude(api.Untested, "%s, but %s harms probes on its other links too", counts(result), e.describe(causes[ownSwitch]))
	case slices.ContainsFunc(e.across, func(f *flow) bool { return f.caught.Corrupt > 0 && !e.crossesAny(f, flips.causes) }):
		return conclude(api.Untested, "%s, too few to tell where on their paths", counts(result))
	case slices.ContainsFunc(e.across, func(f *flow) bool { return f.caught.Detoured }):
		return conclude(api.Untested, "%s, but some came with another TTL: routes moved, or a bit of it was flipped", counts(result))
	case !cleared:
		return conclude(api.Untested, "%s, but other five-tuples vanish after %s, on this link or another", counts(result), t.name(ends.From))
	case d.repeats < leastRepeats && slices.ContainsFunc(e.across, func(f *flow) bool { return t.chance(f.trace.Untraced(), d.link) < sure }):
		return conclude(api.Untested, "%s, but too few traces were answered to be sure of the way; try again", counts(result))
	case e.missesHarmed(d):
		return conclude(api.Untested, "%s, but none of the five-tuples that were harmed before could be sent across it; try again", counts(result))
	case t.Slow[d.link]:
		return conclude(api.Untested, "%s, but probes come late there; test it when that finding has closed", counts(result))
	case result.LossRateHigh > t.stratum.mostHidden, result.Sent < t.stratum.least:
		d.tooFew = true
		return conclude(api.Untested, "%s", t.tooFew(result))
	}
	return conclude(api.Clean, "%s%s, so under %s", counts(result), e.excuse(result, causes), rate(result.LossRateHigh))
}

// missesHarmed reports whether five-tuples that were harmed before may still cross a suspected link, and none of them is in the evidence.
func (e *evidence) missesHarmed(d *direction) bool {
	crosses := func(f *flow) bool { return f.harmed && f.aim == d && e.chance(f.trace.Route, d.link) > 0 }
	suspected := e.Suspected[d.link] || e.hasVictims
	return suspected && (d.victimsAway || slices.ContainsFunc(e.flows, crosses)) && !slices.ContainsFunc(e.across, crosses)
}

// leaveOutDoubtful drops flows that could make the link look better or worse than it is.
func (e *evidence) leaveOutDoubtful() {
	// Hosts need not vouch if nothing was lost. But keeping only those of their flows that lost nothing would flatter the link.
	hostsLost := slices.ContainsFunc(e.across, func(f *flow) bool { return !f.vouched && f.lost() > 0 })
	e.across = slices.DeleteFunc(e.across, func(f *flow) bool {
		switch {
		case f.caught.Corrupt > 0 && !f.vouched:
			f.sent.Probes, f.sent.Trains = f.caught.Probes, f.caught.Trains // its flips count all the same
			return false
		case hostsLost && !f.vouched:
			return true
		}
		// A lossy link loses traces too.
		return !e.crossed(f.after, e.link) && f.lost()+f.caught.Corrupt == 0
	})
}

// weighDead looks at flows that were lost after the link's near end.
// They blame the link if they had no other way to go, but for ways that are ruled out, and no one host accounts for them. They clear it if they had one that no trace crossed.
func (e *evidence) weighDead(d *direction, dead []*flow) (blamed, cleared bool) {
	var only []*flow
	other := 0
	for _, f := range dead {
		all := e.exits(f.trace, e.link)
		exits := slices.DeleteFunc(slices.Clone(all), func(l topology.LinkID) bool { return len(all) > 1 && e.seen[l] })
		if slices.Equal(exits, []topology.LinkID{e.link}) && (len(all) == 1 || e.rulesOut(all)) {
			only = append(only, f)
		} else if len(exits) > 0 && !slices.Contains(exits, e.link) {
			other++
		}
	}
	blamed, d.unplaced = len(only) >= 2 && !e.hostAccounts(only), nil
	hadNoChoice := func(f *flow) bool { return len(e.exits(f.trace, e.link)) == 1 }
	if blamed && !e.Faulty[e.link] && !slices.ContainsFunc(only, hadNoChoice) {
		d.unplaced = only
	}
	return blamed, other == len(dead)
}

// rulesOut reports whether traces across the link's siblings show that lost flows took the link.
// A drained link beside a sibling that drops some five-tuples looks the same, so something else must say that routes use the cable.
func (e *evidence) rulesOut(siblings []topology.LinkID) bool {
	back := e.Topology.Links[e.link].Reverse
	vanished := slices.DeleteFunc(e.chosen(), func(f *flow) bool {
		return f.aim == nil || f.aim.link != back || !e.vanished(f) || len(e.exits(f.trace, back)) > 1
	})
	named := slices.ContainsFunc(siblings, func(l topology.LinkID) bool { return e.Faulty[l] })
	return e.Faulty[e.link] || (e.seen[back] || len(vanished) >= 2) && (!named || e.Suspected[e.link])
}

// vanished reports whether most of a flow was lost, and its trace ended at its link's near end.
func (t *test) vanished(f *flow) bool {
	return f.counted && !f.moved && f.vouched && t.dark(f) && 2*f.caught.Probes < f.sent.Probes
}

// hostAccounts reports whether all but one of some lost flows have one sender, or one receiver, that nothing shows to be connected.
// A switch that cannot reach a host may spend its answers on saying so, and the traces towards that host then end before it.
func (e *evidence) hostAccounts(lost []*flow) bool {
	for _, hostOf := range [...]func(*flow) topology.DeviceID{e.sender, e.receiver} {
		for _, suspect := range lost[:2] {
			host := hostOf(suspect)
			others := slices.DeleteFunc(slices.Clone(lost), func(f *flow) bool { return hostOf(f) == host })
			works := slices.ContainsFunc(e.flows, func(f *flow) bool { return hostOf(f) == host && f.counted && f.caught.Probes > 0 })
			if len(others) < 2 && !works {
				return true
			}
		}
	}
	return false
}

// tally adds up flows. LossRateHigh holds all their loss against the link.
func tally(link api.Link, flows []*flow) api.LinkTest {
	r := api.LinkTest{Link: link, LossRateHigh: 1}
	for _, f := range flows {
		r.Sent, r.Lost, r.Corrupt = r.Sent+f.sent.Probes, r.Lost+f.lost(), r.Corrupt+f.caught.Corrupt
		r.Flips = append(r.Flips, f.caught.Flips[:min(len(f.caught.Flips), mostFlips-len(r.Flips))]...)
	}
	if r.Sent > 0 {
		all := linkSite(0)
		r.LossRateHigh = bound([]sample{{map[site]float64{all: 1}, float64(r.Sent), float64(r.Lost)}, {probes: 1e15}}, all, nil)
	}
	return r
}
