package locate

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/topology"
)

// eliminate strikes off suspects that the hits cannot tell apart, but other traces can. It says how.
func (l *Locator) eliminate(c channel, e *episode, suspects []site) (left []site, reason string) {
	if c == hole {
		if left := l.dark(e, suspects); len(left) > 0 && len(left) < len(suspects) {
			return left, "Traces die here, and the other members of the group were seen carrying traffic meanwhile."
		}
	} else if left := l.mute(e, suspects); len(left) > 0 && len(left) < len(suspects) {
		return left, "No switch answered at this hop, and its siblings do answer."
	}
	return suspects, ""
}

// dark returns the suspects that no trace crossed during a black hole.
// That proves something only if the hole takes a link's whole load. One that takes a few five-tuples leaves its link alive.
func (l *Locator) dark(e *episode, suspects []site) []site {
	const edge = 2 * grain
	var longest *span
	for _, sp := range e.spans {
		if sp.channel == hole && (longest == nil || sp.length() > longest.length()) {
			longest = sp
		}
	}
	if longest == nil {
		return suspects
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
	// byChance is the number of live members that so many sightings would leave unseen.
	byChance := func(sightings int) float64 {
		members := float64(len(suspects))
		return members * math.Pow(1-1/members, float64(sightings))
	}
	during := longest.widen(-edge)
	left, sightings := unseen(during)
	if lost := longest.rate() * e.trainLength(); lost < 0.8 && byChance(sightings) > 0.02 || lost < 0.4 && byChance(sightings) > 1e-4 {
		left = suspects
	}
	if len(left) > 1 { // a link that routing has withdrawn stays dark after the loss ends
		during.until = during.until.Add(2 * time.Second)
		if later, sightings := unseen(during); len(later) > 0 && byChance(sightings) <= 1e-4 {
			return later
		}
	}
	return left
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

// mute returns the suspects that touch a switch that never answers, if that is why e's traces all skip a hop.
func (l *Locator) mute(e *episode, suspects []site) []site {
	traced := filter(e.hits, (*hit).traced)
	return filter(suspects, func(s site) bool {
		// Had the hits crossed s, each of its switches would have had this many chances to answer.
		odds := 0.0
		for _, d := range l.fabric.ends(s) {
			if !l.fabric.Devices[d].Host {
				odds -= float64(l.snubs(d, traced)) * math.Log(l.seen.reticence(d))
			}
		}
		return odds < clearMargin || slices.ContainsFunc(traced, func(h *hit) bool { return h.likely.weight(s) >= certain })
	})
}

// snubs counts the senders that asked at d's hop and got no answer. It is 0 if d ever answered one of hits.
// Senders count once each, because a switch may limit its answers to each of them.
func (l *Locator) snubs(d topology.DeviceID, hits []*hit) int {
	askers := map[topology.DeviceID]bool{}
	for _, h := range hits[:min(len(hits), 64)] {
		w, _ := l.fabric.walk(h.Tuple, h.Path)
		if w == nil {
			continue
		}
		for i, stage := range w.stages {
			if w.answers[i] == d {
				return 0
			}
			if unanswered(h.Path, i) && slices.ContainsFunc(stage, func(c topology.Crossing) bool { return w.Links[c.Link].To == d && w.crossed(i, c) > 0 }) {
				askers[h.src] = true
			}
		}
	}
	return len(askers)
}
