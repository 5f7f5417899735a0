package locate

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/topology"
)

// eliminate strikes off suspects that e's hits cannot tell apart, but other traces can.
func (l *Locator) eliminate(e *episode, suspects []site) []site {
	by, reason := l.mute, "No switch answered at this hop, and the others there do answer."
	if e.channel == hole {
		by, reason = l.dark, "Traces die here, while the other members of the group were seen carrying traffic."
	}
	left := by(e, suspects)
	if len(left) == 0 || len(left) == len(suspects) {
		return suspects
	}
	e.reason = reason
	return left
}

// dark returns the suspects that no trace crossed during a black hole.
// That proves something only if the hole takes a link's whole load. One that takes a few five-tuples leaves its link alive.
func (l *Locator) dark(e *episode, suspects []site) []site {
	const edge = 2 * grain
	longest := e.longestHole()
	if longest == nil || leaks(e.hits) || e.sparesMost(longest) {
		return suspects
	}
	during := e.unbroken(longest.window).widen(-edge)
	if used := filter(suspects, func(s site) bool { return l.disuse(s, longest.window) < clearMargin }); len(used) > 0 {
		suspects = used
	}
	if through := passShare(e.hitsIn(hole, during)); through > 0 { // a few traces get across the fault too
		left := filter(suspects, func(s site) bool { return l.darkness(s, l.fabric.peers(s), during, through) > -litMargin })
		return filter(suspects, func(s site) bool {
			return slices.ContainsFunc(left, func(other site) bool { return other == s || l.fabric.twins(s, other) })
		})
	}
	unseen := func(w window) (left []site, sightings int) {
		for _, s := range suspects {
			n := l.sighted(s, w)
			if sightings += n; n == 0 {
				left = append(left, s)
			}
		}
		return left, sightings
	}
	// misleads: so many sightings could well leave a healthy member unseen, and show a faulty one that drops this share of five-tuples.
	misleads := func(sightings int, share float64) bool {
		members := float64(len(suspects))
		return share < 0.8 && members*math.Pow(1-1/(members-share), float64(sightings)) > 0.005
	}
	left, sightings := unseen(during)
	if misleads(sightings, longest.rate()*e.trainLength()) {
		left = suspects
	}
	// A link that routing has withdrawn stays dark after the loss ends.
	// But one that was plainly dark is not cleared by coming back, and nor is a host's, which is never withdrawn.
	if len(left) > 1 && !slices.ContainsFunc(left, func(s site) bool {
		_, hostLink := l.fabric.hostAt(s)
		return hostLink || l.darkness(s, l.fabric.peers(s), during, 0) > litMargin
	}) {
		during.until = during.until.Add(2 * time.Second)
		if later, sightings := unseen(during); len(later) > 0 && !misleads(sightings, 0) {
			return later
		}
	}
	return left
}

// leaks reports whether so many of the probes of hits arrived that traces get across their fault too.
func leaks(hits []*hit) bool {
	sent, harmed := 0, 0
	for _, h := range hits {
		sent, harmed = sent+h.Sent, harmed+h.Harmed
	}
	return 4*harmed < 3*sent
}

// sparesMost reports whether sp lasted while most trains got through. No dead link does that,
// so a dark suspect is one that routing does not use.
func (e *episode) sparesMost(sp *span) bool {
	return sp.length() > minLength && sp.rate()*e.trainLength() < 0.25
}

// longestHole is nil if e lost no trains whole.
func (e *episode) longestHole() (longest *span) {
	for _, sp := range e.spans {
		if sp.channel == hole && (longest == nil || sp.length() > longest.length()) {
			longest = sp
		}
	}
	return longest
}

// sighted counts the traces that got through s during w.
func (l *Locator) sighted(s site, w window) (n int) {
	if !l.fabric.isSwitch(s) {
		return l.seen.count(topology.LinkID(s), w)
	}
	for _, in := range l.fabric.Devices[l.fabric.switchAt(s)].In {
		n += l.seen.count(in, w)
	}
	return n
}

// mute strikes off the suspects whose switches answer traces, if e's traces keep skipping a hop where another switch never does.
func (l *Locator) mute(e *episode, suspects []site) []site {
	const enough = 3 // senders
	snubs := l.snubs(e.hits[:min(len(e.hits), keptFirst)])
	for _, h := range filter(e.hits, (*hit).traced) { // a switch that answered for some hits was only out of replies for the rest
		for _, hop := range h.Path.Hops {
			if d, ok := l.fabric.Owner(hop); ok && h.Harmed >= heavyLoss {
				delete(snubs, d)
			}
		}
	}
	return filter(suspects, func(s site) bool {
		return !slices.ContainsFunc(l.fabric.ends(s), func(d topology.DeviceID) bool { return snubs[d] >= enough })
	})
}

// snubs counts, for each switch that answers traces, the senders whose hits went through it or a switch that
// never answers, and got no answer. Only a sender's first few traces count, as a switch may limit its answers to each.
func (l *Locator) snubs(hits []*hit) map[topology.DeviceID]int {
	const unlimited = 3
	traces, snubbed := map[topology.DeviceID]int{}, map[[2]topology.DeviceID]bool{}
	counts := map[topology.DeviceID]int{}
	for _, h := range hits {
		if traces[h.src]++; traces[h.src] > unlimited || !h.mapped {
			continue
		}
		w, _ := l.fabric.walk(h.Tuple, h.Path)
		for i, stage := range w.stages[:len(w.stages)-1] {
			possible := filter(stage, func(c topology.Crossing) bool { return unanswered(h.Path, i) && w.crossed(i, c) > 0 })
			if !slices.ContainsFunc(possible, func(c topology.Crossing) bool { return !l.seen.answers[w.Links[c.Link].To] }) {
				continue
			}
			for _, c := range possible {
				if pair := [2]topology.DeviceID{h.src, w.Links[c.Link].To}; l.seen.answers[pair[1]] && !snubbed[pair] {
					snubbed[pair] = true
					counts[pair[1]]++
				}
			}
		}
	}
	return counts
}
