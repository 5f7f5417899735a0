package locate

import (
	"math"
	"time"

	"dropsight/internal/api"
)

// A span is a time during which an episode's fault was doing harm.
type span struct {
	window
	channel channel
	trains  float64
	load    float64 // probes/s
	usual   float64 // the background
	least   float64 // a known bound on the rate
	credit  float64 // the evidence for the fault having gone on after until
}

// spanSlack is how far out of order hits usually arrive.
const spanSlack = 400 * time.Millisecond

// rate is the fault's hits per probe.
func (sp *span) rate() float64 {
	seen := sp.trains / (sp.load * (sp.length() + grain).Seconds())
	return max(seen-sp.usual, seen/2, sp.least, minBackground)
}

func (sp *span) perSecond() float64 { return sp.rate() * sp.load }

// extend moves the span's end to a hit after it, once that is likelier than the fault having stopped.
// It moves the start only for a hit that surely crossed one of the suspects.
func (sp *span) extend(h *hit, weight float64, sure bool) {
	if h.At > sp.until {
		if sp.credit += sp.support(weight); sp.credit < sp.cost(h.At) {
			return
		}
	}
	if end := h.window().until; end > sp.until {
		sp.until, sp.credit = end, 0
	}
	if sure {
		sp.from = min(sp.from, h.At)
	}
}

// pace is the rate that the fault must keep up to count as going on. It is modest even for
// a heavy fault, whose hits reach us unevenly and leave gaps that the fault does not have.
func (sp *span) pace() float64 {
	const perSecond = 15
	return min(sp.rate(), max(10*sp.usual, perSecond/sp.load))
}

// support is the evidence that a hit gives for the fault, and cost is what the quiet until t takes from it.
func (sp *span) support(weight float64) float64 { return math.Log1p(sp.pace() * weight / sp.usual) }

func (sp *span) cost(t api.Instant) float64 {
	return sp.pace() * sp.load * max(t.Sub(sp.until), sp.from.Sub(t)).Seconds()
}
