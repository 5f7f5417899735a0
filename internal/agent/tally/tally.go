// Package tally counts trains over time, and sums them up as a few spans of steady flow. It does no I/O.
package tally

import (
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

const (
	// Step is the resolution of spans.
	Step = 100 * time.Millisecond
	// MaxSpans is the most that Spans returns. The newest are kept.
	MaxSpans = 12

	slots = int64(api.TallyMemory / Step)
)

// Series is the trains of the last api.TallyMemory. A nil Series counts nothing.
type Series struct {
	end   int64 // the first step that the ring does not hold yet
	steps [slots]struct {
		probes uint32
		trains uint16
		void   bool
	}
}

func stepOf(t api.Instant) int64     { return int64(t.Sub(0) / Step) }
func startOf(step int64) api.Instant { return api.Instant(0).Add(time.Duration(step) * Step) }

// reach makes the ring hold a step, and reports false if that is too old.
func (s *Series) reach(step int64) bool {
	for s.end = max(s.end, step-slots); s.end <= step; s.end++ {
		clear(s.steps[s.end%slots:][:1])
	}
	return step >= max(0, s.end-slots)
}

// Add counts a train, which may be in the past.
func (s *Series) Add(at api.Instant, probes int) {
	if step := stepOf(at); s != nil && s.reach(step) {
		s.steps[step%slots].trains++
		s.steps[step%slots].probes += uint32(probes)
	}
}

// Void leaves a time out of the spans for good.
func (s *Series) Void(from, until api.Instant) {
	if s == nil || !s.reach(stepOf(until)) {
		return
	}
	for step := max(0, stepOf(from), s.end-slots); step <= stepOf(until); step++ {
		s.steps[step%slots].void = true
	}
}

// Spans sums up the time from one instant until another, apart from the gaps. The oldest span comes first.
func (s *Series) Spans(from, until api.Instant, gaps []unvouched.Span) (spans []api.Span) {
	end := stepOf(until)
	s.reach(end - 1)
	first := max(0, stepOf(from), s.end-slots)
	if first >= end {
		return nil
	}
	var sums [slots + 1]uint32
	var void [slots + 1]bool
	n := int(end - first)
	for i := range n {
		step := &s.steps[(first+int64(i))%slots]
		sums[i+1], void[i] = sums[i]+uint32(step.trains), step.void
	}
	for _, g := range gaps {
		for step := max(first, stepOf(g.From)); step <= min(end, stepOf(g.Until)); step++ {
			void[step-first] = true
		}
	}
	f := flow{sums: sums[:n+1], void: void[:n]}
	f.measureNoise()
	for i := 0; i < n; i++ {
		if void[i] {
			continue
		}
		j := f.steadyUntil(i)
		span := api.Span{From: startOf(first + int64(i)), Until: startOf(first + int64(j)), Trains: int64(sums[j] - sums[i])}
		for step := first + int64(i); step < first+int64(j); step++ {
			span.Probes += int64(s.steps[step%slots].probes)
		}
		spans, i = Append(spans, span), j-1
	}
	return spans[max(0, len(spans)-MaxSpans):]
}

// Append adds a span, as part of the last one if it goes on from that at about its rate.
func Append(spans []api.Span, next api.Span) []api.Span {
	if len(spans) > 0 {
		last := &spans[len(spans)-1]
		rate := func(s *api.Span) float64 { return float64(s.Trains) / float64(s.Until-s.From) }
		if last.Until == next.From && alike(rate(last), rate(&next)) {
			last.Until, last.Trains, last.Probes = next.Until, last.Trains+next.Trains, last.Probes+next.Probes
			return spans
		}
	}
	return append(spans, next)
}
