package uplink

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

const (
	// An exchange this short always sets the anchor.
	shortTrip = 2 * time.Millisecond
	// An anchor's error is taken to grow by this share of its age.
	ageing = 100e-6

	// Drift is measured over up to maxExchanges with one leader, that span at least leastSpan.
	maxExchanges = 32
	leastSpan    = 4 * time.Second
	// No clock drifts by more than maxDrift. A measurement within fineDrift is good whatever its value.
	maxDrift  = 0.01
	fineDrift = 25e-6
)

// exchange says that the timeline read now at some moment between sent and received.
type exchange struct {
	sent, received time.Duration
	now            api.Instant
	leader         string
}

// anchor maps clock.Mono to the fleet timeline.
type anchor struct {
	Mono    time.Duration
	Instant api.Instant
	Error   time.Duration // how far off Instant may be
	Gain    float64       // what the timeline gains on Mono in a unit of time
}

func (a anchor) at(mono time.Duration) api.Instant {
	age := mono - a.Mono
	return a.Instant.Add(age + time.Duration(float64(age)*a.Gain))
}

// timeline follows the fleet timeline from exchanges with the leader. It does no I/O.
type timeline struct {
	anchor
	anchored   bool
	recent     []exchange
	driftPPM   *float64
	driftUnder int // as in api.Heartbeat
}

// observe takes in an exchange. It reports whether the anchor is new and rough, so that another exchange would help.
func (t *timeline) observe(e exchange) (rough bool) {
	t.measureDrift(e)
	half := (e.received - e.sent) / 2
	middle := e.sent + half
	predicted := t.at(middle)
	uncertainty := t.Error + time.Duration(float64(middle-t.Mono)*ageing)
	// Even a slow exchange proves bounds. The prediction moves only as far as they demand.
	bounded := min(max(predicted, e.now.Add(-half)), e.now.Add(half))
	stepped := !t.anchored || bounded.Sub(predicted).Abs() > uncertainty+shortTrip

	t.Mono, t.anchored = middle, true
	if stepped || half <= max(shortTrip/2, uncertainty) {
		t.Instant, t.Error = e.now, half
	} else {
		t.Instant, t.Error = bounded, uncertainty
	}
	return stepped && half > shortTrip
}

// measureDrift bounds the gain by what all recent exchanges allow. The bounds are hard, so a true gain of zero
// always lies within them, and no amount of delay can show a healthy clock as drifting.
func (t *timeline) measureDrift(e exchange) {
	if len(t.recent) > 0 && t.recent[0].leader != e.leader {
		t.recent = t.recent[:0] // a failover steps the timeline a little
	}
	if t.recent = append(t.recent, e); len(t.recent) > maxExchanges {
		t.recent = slices.Delete(t.recent, 0, 1)
	}
	low, high, n := gainBounds(t.recent)
	t.recent = slices.Delete(t.recent, 0, len(t.recent)-n)
	if n < 4 || e.sent-t.recent[0].received < leastSpan {
		return
	}
	t.driftUnder = int(math.Ceil(max(-low, high) * 1e6))
	gain, margin := (low+high)/2, (high-low)/2
	if margin <= max(fineDrift, math.Abs(gain)/3) {
		t.Gain, t.driftPPM = gain, new(-gain/(1+gain)*1e6)
	} else if t.Gain < low || t.Gain > high {
		t.Gain, t.driftPPM = min(max(0, low), high), nil
	}
}

// gainBounds returns the least and the greatest steady gain that fit the last n exchanges.
// n is as large as any gain allows: it stops at a step of the timeline, or a change of rate.
func gainBounds(exchanges []exchange) (low, high float64, n int) {
	const rounding = 2 * time.Microsecond
	low, high = -maxDrift, maxDrift
	for i, a := range slices.Backward(exchanges) {
		l, h := low, high
		for _, b := range exchanges[i+1:] {
			elapsed := b.now.Sub(a.now)
			l = max(l, float64(elapsed)/float64(b.received-a.sent+rounding)-1)
			if least := b.sent - a.received - rounding; least > 0 {
				h = min(h, float64(elapsed)/float64(least)-1)
			}
		}
		if l > h {
			break
		}
		low, high, n = l, h, n+1
	}
	return low, high, n
}
