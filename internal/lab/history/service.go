package history

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The timeline may slip back by less than the accuracy of an onset.
	maxSlip = 50 * time.Millisecond
	// It cannot know how long all nodes were down, but a leap of half the smallest clock step is not that.
	maxLeap = 15 * time.Second
	// Shorter times without an acknowledgement are not kept.
	minGap = 10 * time.Millisecond
)

// gaps returns the times under load in which no upload was acknowledged.
func (h *History) gaps() (gaps []Span) {
	times := []time.Duration{h.Load.Start, h.Load.End}
	for _, u := range h.Uploads {
		if u.Acked && u.End > h.Load.Start && u.End < h.Load.End {
			times = append(times, u.End)
		}
	}
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		if gap := (Span{times[i-1], times[i]}); gap.Length() >= minGap {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

func (v *Verdict) checkService(h *History) {
	for i, r := range h.Rounds {
		served := func(u Upload) bool { return u.Acked && u.Start > r.Start && u.End < r.End }
		if r.Survivable && !slices.ContainsFunc(h.Uploads, served) {
			v.fail(Unavailable, "nothing was saved during round %d, %v", i, r.Faults)
		}
		if slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Overstayed }) {
			v.fail(Unavailable, "the leader did not hand over in round %d, %v", i, r.Faults)
		}
		if r.Well == 0 {
			v.fail(Unavailable, "the nodes were not all well %s after round %d, %v", Patience, i, r.Faults)
		}
	}
	if len(h.Final) < h.Nodes {
		v.fail(Unavailable, "only %d of %d nodes answered at the end", len(h.Final), h.Nodes)
	}
	for id, s := range h.sendings() {
		if s.acked == nil {
			v.fail(Unavailable, "report %s, first sent at %s, was never acknowledged", id, s.first)
		}
	}
}

// checkTimeline compares each reading with the latest one that had come back before it was asked for.
func (v *Verdict) checkTimeline(readings []Reading) {
	byEnd := slices.SortedFunc(slices.Values(readings), func(a, b Reading) int { return cmp.Compare(a.End, b.End) })
	for _, r := range byEnd {
		i, _ := slices.BinarySearchFunc(byEnd, r.Start, func(r Reading, t time.Duration) int { return cmp.Compare(r.End, t) })
		if i == 0 {
			continue
		}
		earlier := byEnd[i-1]
		moved := r.Now.Sub(earlier.Now)
		ahead, behind := moved-(r.End-earlier.Start), (r.Start-earlier.End)-moved
		v.TimelineErrorMS = max(v.TimelineErrorMS, ahead.Milliseconds(), behind.Milliseconds())
		if moved < -maxSlip || ahead > maxLeap {
			v.fail(Timeline, "it moved by %s between (%s) and (%s)", moved, earlier.Call, r.Call)
		}
	}
}
