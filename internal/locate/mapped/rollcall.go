package mapped

import (
	"time"

	"dropsight/internal/api"
)

// rollCall keeps a new leader from deciding until the agents have checked in. Before that it has their hits,
// which were saved, and none of their clean trains.
type rollCall struct {
	expected int
	absent   map[string]bool
	answered api.Instant // the latest first answer
	done     bool
}

func (r *rollCall) expect(agent string) {
	if r.absent == nil {
		r.absent = map[string]bool{}
	}
	r.expected++
	r.absent[agent] = true
}

func (r *rollCall) answer(agent string, now api.Instant) {
	if r.absent[agent] {
		r.answered = now
		delete(r.absent, agent)
	}
}

// over reports whether nearly all agents have answered, or the rest seem not to be coming.
func (r *rollCall) over(began, now api.Instant) bool {
	const oneIn, lull, longest = 50, 2 * time.Second, 5 * time.Second
	if len(r.absent) <= r.expected/oneIn || now.Sub(max(began, r.answered)) > lull || now.Sub(began) > longest {
		r.absent, r.done = nil, true
	}
	return r.done
}
