package timeline

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// The monotonic clock of a paused virtual machine may stand still. Its wall clock then steps ahead as it wakes,
// and agents' readings are ahead by as much. Neither alone moves the timeline.
const (
	// A wall clock that gains less than this on the timeline between two looks has not stepped.
	leastStep = 100 * time.Millisecond
	// An agent's reading may have been on its way for this long.
	oldestWitness = 5 * time.Second
)

// steadiness is how the wall clocks stood to the timeline before this node's last step ahead, if that was within stepPatience.
type steadiness struct {
	own, group time.Duration // skews
	at         time.Duration // on clock.Mono; 0 if never noted
}

func (t *Timeline) noteSteady(now clock.Reading) {
	if own := t.skewOf(now); t.steady.at == 0 || own-t.steady.own < leastStep || now.Mono-t.steady.at > stepPatience {
		t.steady = steadiness{own, t.wall.skew, now.Mono}
	}
}

// catchUp moves the timeline ahead by a step of this node's wall clock, as far as an agent's reading bears that out.
func (t *Timeline) catchUp(witness api.Instant, now clock.Reading) {
	step, ahead := t.skewOf(now)-t.steady.own, witness.Sub(t.offset.Add(now.Mono))
	if t.steady.at == 0 || ahead <= agree || ahead > step+agree {
		return
	}
	leap := min(step, ahead+oldestWitness)
	t.offset = t.offset.Add(leap)
	t.wall.skew = max(t.wall.skew-leap, t.steady.group) // it may have taken the step already
}
