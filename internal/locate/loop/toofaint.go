package loop

import (
	"math"
	"slices"

	"dropsight/internal/topology"
)

// Bit errors that are on from the start become a part of the baseline, so their link's second counter may never stand out.
// Ordinary tests still single that link out, and find it too faint.

const tooFaint = "too faint" // a trial's doubt

// retestFullSize returns a full-size test of the link that an ordinary test has left as too faint, or nil.
// Its hits must go on and lean to long probes, and no earlier test in vain may be unpaid.
func (l *Loop) retestFullSize(t *test) *test {
	if len(t.faint) != 1 || t.fullSize || l.bits.paid > l.now || l.testsFullSize() {
		return nil
	}
	link := t.faint[0]
	hits, leaning := l.bits.links[link].hits, 0.0
	for _, h := range hits {
		leaning += math.Log(float64(h.Size) / l.probeBytes)
	}
	if len(hits) < leastHarmed || leaning <= 0 || l.now.Sub(hits[len(hits)-1].At) > 2*leastSpan || l.faulty[link] {
		return nil
	}
	return l.fullSizeTest([]topology.LinkID{link}, t.alarm)
}

func (l *Loop) testsFullSize() bool {
	return slices.ContainsFunc(l.tests, func(t *test) bool { return t.fullSize })
}
