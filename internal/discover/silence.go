package discover

import (
	"fmt"
	"maps"
	"slices"

	"dropsight/internal/api"
)

// A silent hop may only be rate-limited. If it stays silent, it hides a switch that never answers or a dead cable.

const (
	// enoughTries of one five-tuple show that a silence lasts.
	enoughTries = 3
	// So many five-tuples are followed up, of those that fell silent after each switch.
	examinedSilences = 16
	// One five-tuple's silence may be a fault of its own.
	enoughSilences = 2
)

// A silence is the first hop of a five-tuple that no try has had an answer from.
type silence struct {
	*walk
	hop     int
	tries   int
	deadEnd bool // no later hop has answered either
}

// tries returns the walks of each five-tuple.
func (m *Map) tries() map[api.Tuple][]*walk {
	tries := make(map[api.Tuple][]*walk, len(m.walks))
	for i := range m.walks {
		tries[m.walks[i].Tuple] = append(tries[m.walks[i].Tuple], &m.walks[i])
	}
	return tries
}

// silenceOf reports the first hop at which all of some walks of one five-tuple are silent, and the switch before it.
func (m *Map) silenceOf(walks []*walk) (s silence, after node, found bool) {
	w, goal := walks[0], m.of(walks[0].dst.leaf)
	after = m.of(w.src.leaf)
	for hop := 1; after != goal; hop++ {
		answered := func(w *walk) bool { return hop < len(w.nodes) && w.nodes[hop] != silent }
		i := slices.IndexFunc(walks, answered)
		if v := m.graph[after]; i < 0 && v != nil && v.out[goal] != nil {
			break // the receiver's leaf is next, and every trace to its rack competes for its answers
		} else if i < 0 {
			goesOn := slices.ContainsFunc(walks, func(w *walk) bool { return hop < len(w.nodes) })
			return silence{w, hop, len(walks), !goesOn}, after, w.Asked&(1<<hop) != 0
		}
		after = m.of(walks[i].nodes[hop])
	}
	return s, after, false
}

// silences returns those that still stand after each new switch, among the first few that there were.
func (m *Map) silences(counts func(*walk) bool) map[node][]silence {
	standing, examined, tries := map[node][]silence{}, map[node]int{}, m.tries()
	for i := range m.walks {
		w := &m.walks[i]
		if w.repeat || !w.repeatable() || !w.src.located() || !w.dst.located() || !counts(w) {
			continue
		}
		_, first, found := m.silenceOf([]*walk{w})
		if !found || !m.isNew(first) || examined[first] == examinedSilences {
			continue
		}
		examined[first]++
		if s, after, stands := m.silenceOf(tries[w.Tuple]); stands && m.isNew(after) && m.graph[after] != nil {
			standing[after] = append(standing[after], s)
		}
	}
	return standing
}

// unexplainedSilence looks for a way that traffic takes and that the map lacks.
// It adds the dead cables that it can place.
func (m *Map) unexplainedSilence() (doubt string) {
	m.findDeadCables(m.silences(func(*walk) bool { return true }))
	// A cable that is dead either way also takes the answers to the hosts below it.
	var cut []node
	for s, v := range m.graph {
		for next, l := range v.out {
			oneWay := l.sightings == 0 || m.graph[next].out[s].sightings == 0
			if oneWay && !l.known && m.graph.cabled(s, next) && v.tier < m.graph[next].tier {
				cut = append(cut, s)
			}
		}
	}
	behind := m.graph.under(cut...)
	silences := m.silences(func(w *walk) bool { return !behind[m.of(w.src.leaf)] && !behind[m.of(w.dst.leaf)] })
	for _, after := range slices.Sorted(maps.Keys(silences)) {
		if len(silences[after]) >= enoughSilences {
			doubt = fmt.Sprintf("some traces get no answer from the switch after %s", m.label(after))
			for _, s := range silences[after] {
				m.again = append(m.again, s.Tuple)
			}
		}
	}
	return doubt
}

// findDeadCables joins a switch after which traces fall silent on their way up
// with the one at which they end on their way down to it.
func (m *Map) findDeadCables(silences map[node][]silence) {
	lasting := func(after node, fits func(silence) bool) bool {
		n := 0
		for _, s := range silences[after] {
			if s.tries >= enoughTries && fits(s) {
				n++
			}
		}
		return n >= enoughSilences
	}
	suspects := slices.Sorted(maps.Keys(silences))
	for _, lower := range suspects {
		v, below := m.graph[lower], m.graph.under(lower)
		leaving := func(s silence) bool { return s.hop == v.tier && !below[m.of(s.dst.leaf)] }
		coming := func(s silence) bool { return s.deadEnd && below[m.of(s.dst.leaf)] && !below[m.of(s.src.leaf)] }
		if !lasting(lower, leaving) {
			continue
		}
		uppers := slices.DeleteFunc(slices.Clone(suspects), func(upper node) bool {
			return m.graph[upper].tier != v.tier+1 || v.out[upper] != nil || !lasting(upper, coming)
		})
		if len(uppers) == 1 {
			m.graph.link(lower, uppers[0]).dead, m.graph.link(uppers[0], lower).dead = true, true
		}
	}
}
