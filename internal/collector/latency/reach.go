package latency

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A sender's rack is to blame for what goes unanswered if it fails worseBy times as often as the rack that it sends to.
// When one of three racks is cut off, that is twice.
const worseBy = 1.5

type visits struct{ all, unanswered float64 }

func (v visits) failing() float64 { return v.unanswered / max(v.all, 1) }

func (v *visits) add(more visits) { v.all, v.unanswered = v.all+more.all, v.unanswered+more.unanswered }

func (s *series) visits(now time.Duration) visits {
	s.advance(now)
	unanswered := float64(s.unanswered[0] + s.unanswered[1])
	return visits{float64(s.answered[0]+s.answered[1]) + unanswered, unanswered}
}

// eachPair locks the matrix for one row at a time. It gives each pair of two racks, with all the visits of its sender.
func (m *Matrix) eachPair(now time.Duration, take func(to int, pair, sender visits)) {
	for from := range m.rows {
		m.mu.Lock()
		if r := m.rows[from]; r != nil {
			sender := r.all.visits(now)
			for to := range r.pairs {
				if to != from {
					take(to, r.pairs[to].visits(now), sender)
				}
			}
		}
		m.mu.Unlock()
	}
}

// reach judges each rack by what the others get from it, since a dead one says nothing itself.
// A rack that is cut off gets no answers from anyone, and that does not count against them.
func (m *Matrix) reach(states map[topology.DeviceID]string, now time.Duration) []api.RackReach {
	received, own := make([]visits, len(m.names)), make([]visits, len(m.names))
	m.eachPair(now, func(to int, pair, _ visits) { received[to].add(pair) })
	m.eachPair(now, func(to int, pair, sender visits) {
		if pair.unanswered == 0 || sender.failing() <= worseBy*received[to].failing() {
			own[to].add(pair)
		}
	})
	silent, running := make([]bool, len(m.names)), make([]bool, len(m.names))
	for host, rack := range m.byHost {
		switch states[host] {
		case "silent":
			silent[rack] = true
		case "probing", "starting", "paused":
			running[rack] = true
		}
	}
	reach := []api.RackReach{}
	for rack, v := range own {
		if v.all > 0 {
			reach = append(reach, api.RackReach{Rack: rack, Reached: 1 - v.failing()})
		} else if silent[rack] && !running[rack] { // the others have stopped trying
			reach = append(reach, api.RackReach{Rack: rack})
		}
	}
	return reach
}
