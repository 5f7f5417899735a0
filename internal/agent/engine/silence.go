package engine

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/unvouched"
)

// A dead cable silences a next hop too. But it loses probes while the kernel still uses the neighbour entry, however
// briefly that is, and the entry's failure adds nothing to that loss. See journal/judging-silent-gateways-again.md.

const (
	// asksFor is how long the kernel by default goes on using a neighbour that it asks in vain.
	asksFor = 3 * time.Second
	// leastMissed visits show a loss, and enoughVisits show what share of them a leg loses.
	leastMissed, enoughVisits = 6, 64
)

// judgeSilentGateway takes a reading in which a gateway that used to answer does not.
func (e *Engine) judgeSilentGateway(g unvouched.Gateway, a *address, d *doubt) verdict {
	e.lookBack(g, a, d, asksFor)
	after := e.visitsBy(g, max(d.lately(), a.down), d.seen)
	reached := after.Reached()
	wayDied := endsDead(d.before) && (d.heardOn || a.cutAtOnce && a.cutAt == a.heardRouted)
	d.avoided = d.avoided || clean(after)
	switch {
	case clean(reached) && d.avoided:
		return notHostsFault
	case len(d.before) == 0:
		return e.judgeUnwatched(g, a, d)
	case len(reached) > 0 && reached.Missed()*4 < after.Missed():
		// The kernel picks a leg for each peer, so those behind this one are never reached.
		return judgeLeg(d, d.before, after)
	case len(reached) > 0:
		return judgeLeg(d, d.before.Reached(), reached)
	case g.Legs == 1 && !wayDied && e.sender.Outcomes(g.Own, nil, d.lately(), d.seen).Acked() > 0:
		return hostsFault // the cable carries visits that do not need this gateway
	case endsDead(d.before) && d.heardOn:
		return notHostsFault
	case a.heardRouted > d.since:
		return hostsFault
	case endsDead(d.before), !d.before.Misses(4) && a.deaf(d.seen):
		return eithersFault // the cable is dead both ways, or all peers have lost their gateways too
	case d.age() <= time.Second+resolving: // it may yet turn out to be deaf
		return undecided
	}
	return hostsFault
}

// noteCut looks at how an address lost its routed peers. A dead link takes all at once, and their own gateways one by one.
func (e *Engine) noteCut(a *address) {
	if a.cutAt != a.heardRouted && e.sender.Missed() > a.heardRouted {
		visits := e.sender.Outcomes(a.addr, nil, a.heardRouted.Add(-time.Second), a.heardRouted).Routed()
		a.cutAt, a.cutAtOnce = a.heardRouted, !visits.Misses(3)
	}
}

func clean(visits sender.Outcomes) bool {
	return len(visits) >= enoughVisits && !visits.Misses(enoughVisits/2)
}

// lookBack notes what happened in a time before a next hop fell silent. The last acks of that time come after it.
func (e *Engine) lookBack(g unvouched.Gateway, a *address, d *doubt, length time.Duration) {
	if d.age() <= resolving {
		drops := e.sender.Drops.Of(g.Own).ToMost()
		d.before = e.visitsBy(g, max(d.usable.Add(-length), a.down), d.usable).Where(func(o sender.Outcome) bool {
			_, dropped := drops.During(o.Ended, o.Ended)
			return !dropped
		})
		d.heardOn = a.heardRouted > d.usable
	}
	stalled := e.host.woke > d.usable && d.since.Sub(d.usable) > asksFor
	if a.down > d.usable || stalled && g.Last != nil { // it may have another cable now, or one that has died since
		d.before = nil
	}
}

// judgeUnwatched takes a gateway that fell silent while no probes were sent, as in a pause or an outage.
func (e *Engine) judgeUnwatched(g unvouched.Gateway, a *address, d *doubt) verdict {
	switch {
	case d.seen.Sub(max(d.since, a.down)) <= asksFor, e.plan.Paused:
		return undecided
	case d.blamed:
		return hostsFault
	case d.usable.Sub(a.down) <= asksFor: // a cable that comes back dead does this
		return eithersFault
	case !a.deaf(d.seen):
		return e.judgeByCalls(g, d)
	case d.seen.Sub(e.gaps.Last()) <= asksFor: // peers have yet to learn that the pause is over
		return undecided
	}
	return eithersFault
}

// judgeLeg takes the visits before and since one of several gateways fell silent. Their shares are not known.
func judgeLeg(d *doubt, earlier, after sender.Outcomes) verdict {
	const sigmas = 3
	share := func(visits sender.Outcomes) float64 { return float64(visits.Missed()) / float64(len(visits)) }
	if len(after) < enoughVisits && d.age() <= asksFor {
		return undecided
	}
	before := lossyEnd(earlier, share(after)/2)
	if before.Missed() < leastMissed {
		return hostsFault
	}
	both := share(slices.Concat(before, after))
	spread := math.Sqrt(both * (1 - both) * (1/float64(len(before)) + 1/float64(len(after))))
	earlier = earlier[:len(earlier)-len(before)]
	// A few visits may look like the later ones by chance, if others were being missed all along.
	if share(after)-share(before) > sigmas*spread || len(before) < len(earlier) && share(earlier) > share(after)/8 {
		return hostsFault
	}
	return notHostsFault
}

// lossyEnd returns the visits from the one at which more than a share of them began to be missed.
func lossyEnd(visits sender.Outcomes, share float64) sender.Outcomes {
	first, excess, most := len(visits), 0.0, 0.0
	for i, o := range slices.Backward(visits) {
		excess -= share
		if o.Missed {
			excess++
		}
		if excess > most {
			first, most = i, excess
		}
	}
	return visits[first:]
}

// endsDead reports whether more of the last visits were missed in a row than those before them can explain.
func endsDead(visits sender.Outcomes) bool {
	const chance = 1e-5
	first := len(visits)
	for first > 0 && visits[first-1].Missed {
		first--
	}
	earlier := visits[max(0, first-enoughVisits):first]
	usual := float64(earlier.Missed()+1) / float64(len(earlier)+2)
	return first == 0 || math.Pow(usual, float64(len(visits)-first)) < chance
}

// judgeSilentPeer takes a reading in which a peer's own entry has failed. Most often that peer is dead.
func (e *Engine) judgeSilentPeer(g unvouched.Gateway, a *address, d *doubt) verdict {
	e.lookBack(g, a, d, unvouched.Memory)
	heard, routed := e.sender.Watch(g.Own, g.Peers[0], d.seen)
	switch {
	case len(d.before) > 0 && !d.before[len(d.before)-1].Reached:
		return notHostsFault
	case len(d.before) > 0 && d.age() <= resolving: // it may yet be heard
		return undecided
	case heard < d.since:
		return notHostsFault
	case !routed && d.seen.Sub(heard) > asksFor: // it has died since. A router would answer for it all the same
		return notHostsFault
	case d.seen.Sub(a.down) <= asksFor:
		return undecided
	}
	return hostsFault
}
