package finding

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/rotation"
)

// Most probes are short, and each class has only a part of them. So the mean over all probes understates a fault
// that picks by length or class. Loss is rated and graded by the traffic that it hits worst.

const (
	// pickOdds, as a natural log, show that a fault picks some traffic. That must also lose pickFactor times as much as the rest.
	pickOdds, pickFactor = 10, 2.5
	// fittedCost comes off the odds of traffic that was given a rate of its own to fit the hits.
	fittedCost = 2
	// These are the bytes that Ethernet adds to an IP packet, that IPv4 and UDP add to a payload, and that IPv6 adds to those.
	frameBytes, headerBytes, ipv6Bytes = 18, 28, 20
)

// worstHit is the traffic that a fault hits worst. The zero value says that it hits all alike.
type worstHit struct {
	Traffic string  // in words
	Factor  float64 // its loss, in multiples of the mean over routine probes
	Tested  float64 // its loss as a test has measured it, while the hits are too few to give the Factor
	Spread  float64 // the standard deviation of the log of either
	odds    float64
}

func (w worstHit) known() bool { return w.Factor > 0 || w.Tested > 0 }

// rateByFullSize gives the mean rate to a finding that a full-size test has opened.
func (t *Tracker) rateByFullSize(f *finding, proof loop.Proof) {
	mean, spread := proof.Routine/t.Meter.TrainLength(-1), math.Exp(2/math.Sqrt(float64(len(proof.Hits))))
	f.perProbe, f.low, f.high, f.perTrain = mean, mean/spread, min(mean*spread, 1), proof.Routine
}

// noteFullSize takes in the rate that a test has measured, if its probes were full-size and lost far more than routine ones.
func (t *Tracker) noteFullSize(f *finding, proof loop.Proof) {
	rate := float64(proof.Missing) / float64(proof.Probes)
	if proof.Routine > 0 && !f.worst.known() && rate > pickFactor*f.perProbe {
		f.worst = worstHit{Traffic: t.fullSize(), Tested: rate, Spread: 1 / math.Sqrt(float64(proof.Short))}
	}
}

func (t *Tracker) fullSize() string { return fmt.Sprintf("packets of %d bytes", t.MTU) }

// worstIsCritical reports whether some traffic is known to lose the critical rate, averaged over floorTime.
func (t *Tracker) worstIsCritical(f *finding) bool {
	low := f.ofWorstHit(f.verdictRate()).Low
	return f.worst.Factor > 0 && f.perProbe > 0 && low*f.sustained/f.perProbe >= t.Critical
}

// findWorstHit brings a finding's worst-hit traffic up to date. An earlier answer stays until the hits at hand could give another.
func (t *Tracker) findWorstHit(f *finding, now api.Instant) {
	const every, most, enough = 250 * time.Millisecond, 2000, 100
	if f.kind != api.Loss || t.Meter == nil || !f.Changed || now.Sub(f.worstSought) < every {
		return
	}
	f.worstSought = now
	hits := filter(spread(f.recountHits(), most), func(h *pool.Hit) bool {
		return h.Count() == 1 && h.Mapped() && !h.Unanswered && !h.Retest
	})
	var worst worstHit
	// A queue holds bytes, so it too takes more of the long trains.
	queued := f.congested || 3*count(hits, overflowed) > len(hits)
	if !queued {
		worst = t.worstOf(hits)
	}
	if worst.known() || queued || len(hits) >= enough || !f.critical && f.worst.Tested == 0 {
		f.worst = worst
	}
}

// overflowed reports whether a train lost more than a single probe, or its last, behind a queue.
func overflowed(h *pool.Hit) bool {
	return h.Queue != nil && shapeOf(h) != single && waited(h) > api.Held(h.Queue.Quiet)
}

// worstOf returns the traffic that best accounts for the hits' lengths and classes.
func (t *Tracker) worstOf(hits []*pool.Hit) worstHit {
	if len(hits) < leastMoments {
		return worstHit{}
	}
	if t.mix.starts == nil {
		t.mix = newSizeMix(t.MTU)
	}
	trainLength := 0.0
	for _, h := range hits {
		trainLength += t.Meter.TrainLength(h.Route.Src) / float64(len(hits))
	}
	candidates := []worstHit{t.bitErrors(hits, trainLength)}
	trains := 0.0
	for i := len(t.mix.starts) - 1; i > 0; i-- {
		from := t.mix.starts[i]
		trains += t.mix.trains[i]
		long := picked(hits, trains, trainLength, func(h *pool.Hit) bool { return t.ipv4Length(h) >= from })
		long.Traffic = fmt.Sprintf("packets of %d bytes or more", from)
		candidates = append(candidates, long)
	}
	for _, dscp := range t.Classes {
		class := picked(hits, 1/float64(len(t.Classes)), trainLength, func(h *pool.Hit) bool { return int(h.DSCP) == dscp })
		class.Traffic = fmt.Sprintf("DSCP %d", dscp)
		candidates = append(candidates, class)
	}
	best := slices.MaxFunc(candidates, func(a, b worstHit) int { return cmp.Compare(a.odds, b.odds) })
	if best.odds < pickOdds {
		return worstHit{}
	}
	return best
}

// ipv4Length returns the length that a hit's probes have in the sizeMix.
func (t *Tracker) ipv4Length(h *pool.Hit) int {
	if h.Tuple.Src.Is6() && h.Size < t.MTU {
		return h.Size - ipv6Bytes
	}
	return h.Size
}

// picked weighs a fault that has one rate for some traffic, and a lower one for the rest. That traffic is a given share of the trains.
func picked(hits []*pool.Hit, trains, trainLength float64, is func(*pool.Hit) bool) worstHit {
	var n, sent, shares, allHarmed, moments float64
	var last api.Instant
	for _, h := range hits {
		allHarmed += float64(h.Harmed)
		if !is(h) {
			continue
		}
		n, sent, shares = n+1, sent+float64(h.Sent), shares+float64(h.Harmed)/float64(h.Sent)
		if h.At.Sub(last) > interval.Grain {
			moments, last = moments+1, h.At
		}
	}
	if moments < leastMoments {
		return worstHit{}
	}
	all, probes := float64(len(hits)), trains*sent/n/trainLength
	// A faint fault hits traffic by its share of the probes, and a heavy one by its share of the trains.
	share := probes
	if allHarmed > 1.25*all {
		share = max(probes, trains)
	}
	if n*(1-share) <= pickFactor*(all-n)*share {
		return worstHit{}
	}
	odds := n * math.Log(n/all/share)
	if n < all {
		odds += (all - n) * math.Log((1-n/all)/(1-share))
	}
	factor := shares / trains * trainLength / allHarmed
	return worstHit{Factor: factor, Spread: math.Sqrt(1/n - 1/all), odds: odds - fittedCost}
}

// bitErrors weighs a fault that harms each bit alike, as a bad optic does. Losses of any length then tell the rate of full-size packets.
func (t *Tracker) bitErrors(hits []*pool.Hit, trainLength float64) worstHit {
	_, payload := rotation.Means(int(math.Round(trainLength/rotation.MeanTrain)), t.MTU-headerBytes)
	mean := payload + headerBytes + frameBytes
	worst := worstHit{Traffic: t.fullSize(), Factor: float64(t.MTU+frameBytes) / mean}
	for _, h := range hits {
		if h.Class() != infer.Few { // trains that lose many probes are not hit in proportion to their bits
			return worstHit{}
		}
		worst.odds += math.Log(float64(t.ipv4Length(h)+frameBytes) / mean)
	}
	return worst
}
