package fabric

import (
	"math"
	"time"
)

// countedRate spreads a flip that has only a count over many trains, yet spends it quickly.
const countedRate = 1.0 / 64

// Chance returns the probability that f harms a packet which it applies to.
func (f Fault) Chance() float64 {
	switch {
	case f.Do == "link_down":
		return 1
	case f.Rate > 0:
		return f.Rate
	case f.Do == "flip":
		return countedRate
	}
	return 1
}

// Millis converts one of a fault's times.
func Millis(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

// Change returns the Harm.Change of the packets that f harms.
func (f Fault) Change() string {
	if f.Do == "link_down" || f.Do == "blackhole" || f.Do == "congest" {
		return "drop"
	}
	return f.Do
}

// MovesRoutes reports whether routes avoid f's cables once they have converged.
func (f Fault) MovesRoutes() bool { return f.Do == "link_down" || f.Do == "drain" }

// DropChance returns the probability that Rate or PerBit drops a packet of that IP length.
func (p Params) DropChance(bytes float64) float64 {
	return p.Rate + (1-p.Rate)*(1-math.Pow(1-p.PerBit, 8*bytes))
}

// LongestWaitMS returns how long a fault can hold a packet.
func (p Params) LongestWaitMS() float64 { return p.MS + p.JitterMS + p.HoldMS + p.QueueMS }
