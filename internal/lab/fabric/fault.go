package fabric

import "time"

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
	if f.Do == "link_down" {
		return "drop"
	}
	return f.Do
}
