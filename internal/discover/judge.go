package discover

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	// missedOnceIn so many discoveries, a cable that carries an even share is in none of the traces.
	missedOnceIn = 1000
	// lostAfter so many traces towards it, a host that is not placed is taken to have a leaf that does not answer.
	lostAfter = 16
	// The fabric is mapped without such hosts if they are at most one in so many.
	lostOneIn = 10
	// futileAfter so many traces without a leaf, more will show none.
	futileAfter = 400
)

// Some doubts.
const (
	tooFew   = "traces have yet to cover the fabric"
	noLeaves = "traces between hosts show no leaves, " +
		"as in a single rack, inside an overlay, or where switches do not answer"
	unjoined = "traces do not show which addresses are one switch, such as at %s: " +
		"switches must answer from their loopbacks, or from the ports that probes come in by"
)

// judge decides whether the map is whole. A locator that knows only part of a fabric would blame
// that part for the faults of the rest.
func (m *Map) judge() {
	if len(m.graph) == 0 && len(m.walks) >= futileAfter {
		m.Doubt = noLeaves
		return
	}
	if s, found := m.collapsed(); found {
		m.Doubt = fmt.Sprintf(unjoined, m.label(s))
		return
	}
	wanted := m.unplacedHosts()
	racksKnown := len(wanted) == 0
	var thin []node
	for _, s := range m.graph.sorted() {
		stray := m.graph[s].hosts == nil && !m.graph.inFabric(s)
		if !stray && m.changed(s) && !m.wellSampled(s) {
			thin, racksKnown = append(thin, s), racksKnown && m.graph[s].hosts == nil
		}
	}
	for s := range m.graph.under(thin...) {
		for _, h := range m.graph[s].hosts {
			wanted[h] = true
		}
	}
	running := 0
	for _, h := range m.hosts {
		if h.running {
			running++
		}
		if h.running && wanted[h] {
			m.wanted = append(m.wanted, h.addr)
		}
	}
	switch {
	case tooMany(len(m.lost), running) || len(m.graph) == 0 && len(m.wanted) == 0:
		m.Doubt = noLeaves
	case len(m.wanted) > 0 && racksKnown:
		m.Doubt = cmp.Or(m.unjoinedAddress(), tooFew)
	case len(m.wanted) > 0:
		m.Doubt = tooFew
	default:
		m.Doubt = cmp.Or(m.loneSightings(), m.unexplainedSilence(), m.unjoinedAddress(), m.loop())
	}
}

// tooMany reports whether so many hosts are not placed that the fleet is better probed without a map.
func tooMany(unplaced, running int) bool { return unplaced*lostOneIn > running }

// unplacedHosts returns those that need more traces, and notes the lost ones.
func (m *Map) unplacedHosts() map[*host]bool {
	left := map[node]bool{} // leaves that a host has left, as all do when a leaf is replaced
	for _, h := range m.hosts {
		if h.was != silent && m.of(h.was) != m.of(h.leaf) {
			left[m.of(h.was)] = true
		}
	}
	wanted := map[*host]bool{}
	for _, h := range m.hosts {
		stays := h.was != silent && !left[m.of(h.was)]
		switch {
		case stays || h.arrivals >= enoughArrivals || !h.running:
		case h.sought < lostAfter:
			wanted[h] = true
		case h.was == silent:
			m.lost = append(m.lost, h.addr)
		}
	}
	return wanted
}

// changed reports whether traces show more of a switch, or of its neighbours above, than the topology in use has.
func (m *Map) changed(s node) bool {
	for _, l := range m.graph[s].out {
		if !l.known {
			return true
		}
		for n := range l.answers {
			if m.inUse.Owners(m.addresses[n].addr) == nil {
				return true
			}
		}
	}
	return m.isNew(s)
}

// wellSampled reports whether so many five-tuples have crossed a switch's uplinks that one more would have shown.
func (m *Map) wellSampled(s node) bool {
	v := m.graph[s]
	var uplinks, up, down float64
	for next, l := range v.out {
		if back := m.graph[next].out[s]; m.graph[next].tier >= v.tier && m.graph.cabled(s, next) {
			uplinks += float64(max(1, len(l.answers)))
			up, down = up+float64(l.tuples), down+float64(back.tuples)
		}
	}
	if uplinks == 0 {
		return v.hosts == nil
	}
	enough := math.Log(2*uplinks*float64(len(m.graph))*missedOnceIn) / math.Log1p(1/uplinks)
	const oneWay = 4 // routes may keep one direction off a switch
	return min(up, down) >= enough || up+down >= oneWay*enough
}

// loneSightings has the five-tuples traced again that alone have shown a cable.
func (m *Map) loneSightings() (doubt string) {
	repeated := map[*Trace]bool{}
	tries := m.tries()
	for _, s := range m.graph.sorted() {
		for _, next := range m.graph[s].neighbours() {
			w := m.graph[s].out[next].first
			lone := w != nil && !m.graph.cabled(s, next)
			if lone && w.repeatable() && len(tries[w.Tuple]) < enoughTries && !repeated[w.Trace] {
				m.again, repeated[w.Trace] = append(m.again, w.Tuple), true
				doubt = fmt.Sprintf("only one trace shows a cable from %s to %s", m.label(s), m.label(next))
			}
		}
	}
	return doubt
}

func (w *walk) repeatable() bool { return w.src.running && w.dst.running }

// inFabric reports whether a switch has a cable that is certain.
func (g graph) inFabric(s node) bool {
	return slices.ContainsFunc(g[s].neighbours(), func(next node) bool { return g.cabled(s, next) })
}

// collapsed looks for a switch whose uplinks all seem to lead to one other. That is how it looks
// if it answers from the port by which its reply leaves, and its answers have been taken to tell ingress ports.
func (m *Map) collapsed() (s node, found bool) {
	for _, s := range m.graph.sorted() {
		v := m.graph[s]
		above := slices.DeleteFunc(v.neighbours(), func(next node) bool { return m.graph[next].tier <= v.tier })
		if len(above) == 1 && len(v.out[above[0]].answers) > 1 && m.isNew(above[0]) && m.wellSampled(s) {
			return s, true
		}
	}
	return silent, false
}

// unjoinedAddress looks for one that has yet to be joined with the rest of its switch.
func (m *Map) unjoinedAddress() string {
	for _, s := range m.graph.sorted() {
		if m.isNew(s) && m.graph.inFabric(s) && !m.graph.twoWay(s) {
			return fmt.Sprintf(unjoined, m.label(s))
		}
	}
	return ""
}

// loop looks for an address that several leaves answer from, which makes them one.
func (m *Map) loop() string {
	loops := map[node]int{}
	for i := range m.walks {
		if w := &m.walks[i]; w.arrived && m.of(w.src.leaf) == m.of(w.last()) && m.isNew(w.last()) {
			if loops[m.of(w.last())]++; loops[m.of(w.last())] > enoughTries {
				return fmt.Sprintf("several leaves answer from %s", m.addresses[w.last()].addr)
			}
		}
	}
	return ""
}

// label names a switch in a Doubt.
func (m *Map) label(s node) string {
	if !m.isNew(s) {
		return m.inUse.Devices[m.known[s]].Name
	}
	for n := range node(len(m.parent)) {
		if m.addresses[n] != nil && m.of(n) == s {
			return m.addresses[n].addr.String()
		}
	}
	return "a leaf"
}
