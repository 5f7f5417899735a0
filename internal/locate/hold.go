package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// Faults that are not yet convicted would count as background, and so hide each other.
// A stark excess is therefore held out of it for a while. Nothing more may be held than
// that excess: each background hit held lowers the background, and brings on the next hold.
const (
	holdScore, holdExcess = 8, 3
	holdHits              = 5 // fewer come together by chance, while the background is still taken for none
	clump                 = 10 * time.Millisecond
	holdTime              = 8 * time.Second
)

func (x *excess) stark() bool {
	return len(x.clues) >= holdHits && min(x.current, x.standing) >= holdScore && x.times >= holdExcess
}

// hold takes x, an excess at s, out of the background if it is stark.
func (p *pool) hold(s site, x excess, now api.Instant) {
	if !x.stark() {
		return
	}
	var held, scattered []clue
	for i, c := range x.clues {
		if i > 0 && c.At.Sub(x.clues[i-1].At) < clump || i+1 < len(x.clues) && x.clues[i+1].At.Sub(c.At) < clump {
			held = append(held, c)
		} else {
			scattered = append(scattered, c)
		}
	}
	if len(held) > 0 { // a burst must not take the background hits around it along
		x = p.assess(s, scattered)
	}
	if x.stark() {
		held = append(held, filter(x.clues, func(c clue) bool { return float64(c.At%997)/997 >= 1/x.times })...)
	}
	for _, c := range held {
		if c.loose && now.Sub(c.arrived) < holdTime {
			p.setLoose(c.hit, false)
			p.held = append(p.held, c.hit)
		}
	}
}

// release returns to the background the hits that were held and are still not explained.
func (p *pool) release(now api.Instant) {
	p.held = slices.DeleteFunc(p.held, func(h *hit) bool {
		p.setLoose(h, h.pooled && now.Sub(h.arrived) >= holdTime)
		return !h.pooled || h.loose
	})
}
