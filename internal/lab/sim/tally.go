package sim

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/agent/tally"
	"dropsight/internal/api"
)

// steady is the share by which a rate may change within a span.
const steady = 0.05

// flows is the history of what an agent sends, or hears.
type flows []steadyFlow

// steadyFlow lasts until the next. Rates are per second.
type steadyFlow struct {
	from           api.Instant
	vouched        bool
	trains, probes float64
}

func (fs *flows) set(next steadyFlow) {
	if n := len(*fs); n > 0 {
		if last := (*fs)[n-1]; last.vouched == next.vouched && math.Abs(last.probes-next.probes) <= steady*last.probes {
			return
		}
	}
	for len(*fs) > 1 && next.from.Sub((*fs)[1].from) > api.TallyMemory {
		*fs = (*fs)[1:]
	}
	*fs = append(*fs, next)
}

// disown takes back the time from the given one.
func (fs *flows) disown(from api.Instant) {
	*fs = append(slices.DeleteFunc(*fs, func(f steadyFlow) bool { return f.from >= from }), steadyFlow{from: from})
}

func (fs flows) spans(from, until api.Instant, offset time.Duration) (spans []api.Span) {
	until = until.Add(-until.Sub(0) % tally.Step)
	for i, f := range fs {
		s := api.Span{From: max(f.from, from), Until: until}
		if i+1 < len(fs) {
			s.Until = min(until, fs[i+1].from)
		}
		if seconds := s.Until.Sub(s.From).Seconds(); f.vouched && seconds > 0 {
			s.From, s.Until = s.From.Add(offset), s.Until.Add(offset)
			s.Trains, s.Probes = int64(f.trains*seconds), int64(f.probes*seconds)
			spans = append(spans, s)
		}
	}
	return spans[max(0, len(spans)-tally.MaxSpans):]
}

// setRates notes what the agent sends and hears from now on.
func (a *agent) setRates() {
	f := a.shard
	sent, heard := steadyFlow{from: f.now, vouched: a.running()}, steadyFlow{from: f.now, vouched: !a.wasBlind(span{f.Now(), f.Now()})}
	sent.trains, sent.probes = f.traffic.sends(a)
	if f.Now() >= a.deafUntil {
		heard.trains, heard.probes = f.traffic.gets(a)
	}
	a.sent.set(sent)
	a.heard.set(heard)
}

// tally covers the time from the given one. It has heard nothing past a harmed train that is not yet settled.
func (a *agent) tally(from api.Instant, settled func(*train) bool) []api.Tally {
	return a.tallyUpTo(from, a.shard.now, settled)
}

// tallyUpTo is tally, for an agent that has heard nothing past a moment either.
func (a *agent) tallyUpTo(from, heard api.Instant, settled func(*train) bool) []api.Tally {
	now := a.shard.now
	a.setRates()
	a.unsettled = slices.DeleteFunc(a.unsettled, func(t *train) bool { return t.told && t.reported || now.Sub(t.sent) > closeFor+giveUp })
	sent := now.Add(-ackWait - time.Duration(a.plan.Visit+1)*tick)
	heard = min(heard, sent)
	for _, t := range a.unsettled {
		if !settled(t) {
			heard = min(heard, t.sent-1)
		}
	}
	return []api.Tally{{Addr: a.addr, Sent: a.sent.spans(from, sent, a.offset), Heard: a.heard.spans(from, heard, a.offset)}}
}
