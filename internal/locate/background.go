package locate

import (
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// background measures the harm that belongs to no particular port, in hits per probe.
// Long paths lose more than short ones, so it is kept by the tier that a path reaches.
type background struct {
	fabric   *fabric
	ceiling  float64           // anything worse is a fault, however much of the fabric it covers
	buckets  map[int64]*tiered // loose hits, by time
	singles  map[int64]float64 // those of them that lost one probe
	began    api.Instant       // when the fleet started probing
	measured float64           // the best estimate over all paths
	standing tiered            // an upper bound on the last minutes, for sites of each level
	former   tiered            // the same without the last half minute, if that is lower
	latest   float64           // the last second
}

const (
	bucketWidth = 100 * time.Millisecond
	// reportLag is how long agents wait for late probes before they report a loss, and a little more.
	reportLag = 2300 * time.Millisecond
	// A hit in the hole channel is a whole train, so its ceiling is lower.
	maxBackground, maxHoles = 2e-3, 2e-5
	minBackground           = 1e-9
)

func bucketOf(t api.Instant) int64 { return int64(t) / bucketWidth.Microseconds() }

// setLoose says whether h counts as background.
func (b *background) setLoose(h *hit, loose bool) {
	if h.loose == loose || h.merged() {
		return
	}
	h.loose = loose
	counts := b.buckets[bucketOf(h.At)]
	if counts == nil {
		counts = new(tiered)
		b.buckets[bucketOf(h.At)] = counts
	}
	n := 1.0
	if !loose {
		n = -1
	}
	if counts.add(h.level, n); h.Harmed <= 1 {
		b.singles[bucketOf(h.At)] += n
	}
}

// add counts n for level and the tiers below it.
func (t *tiered) add(level int, n float64) {
	for i := range level + 1 {
		t[i] = max(t[i]+n, 0)
	}
}

// during returns the loose hits and the witnessed probes in the buckets that w touches.
func (b *background) during(w window) (hits, probes tiered) {
	for i := bucketOf(w.from); i <= bucketOf(w.until); i++ {
		if counts := b.buckets[i]; counts != nil {
			for level, n := range counts {
				hits[level] += n
			}
		}
	}
	width := bucketWidth.Microseconds()
	whole := window{api.Instant(bucketOf(w.from) * width), api.Instant((bucketOf(w.until) + 1) * width).Add(-grain)}
	probes, share := b.fabric.traffic(whole), b.fabric.witnessed(whole)
	for level := range probes {
		probes[level] *= share
	}
	return hits, probes
}

// worst is the highest rate on any class of path that a site of this level can be on.
// It adds sigmas standard errors to the counts.
func (b *background) worst(hits, probes tiered, level int, sigmas float64) (rate float64) {
	for i := level; i < len(hits); i++ {
		if probes[i] > 0 {
			rate = max(rate, (hits[i]+sigmas*math.Sqrt(hits[i]+1))/probes[i])
		}
	}
	return min(max(rate, minBackground), b.ceiling)
}

// measure brings the estimates up to date. The fleet has been probing since began.
// It looks at a short and a long past, so that it follows a rise at once and a fall slowly.
func (b *background) measure(began, now api.Instant) {
	const lately = 30 * time.Second
	until := now.Add(-reportLag)
	b.began = began
	last := func(d time.Duration, until api.Instant) (hits, probes tiered) {
		return b.during(window{min(max(until.Add(-d), began), until.Add(-time.Second)), until})
	}
	hits, probes := last(time.Second, until)
	b.latest = b.worst(hits, probes, 0, 0)
	shortHits, shortProbes := last(8*time.Second, until)
	longHits, longProbes := last(Replay, until)
	formerHits, formerProbes := last(Replay-lately, until.Add(-lately))
	for level := range b.standing {
		b.standing[level] = max(b.worst(shortHits, shortProbes, level, 0), b.worst(longHits, longProbes, level, 1))
		b.former[level] = min(b.worst(formerHits, formerProbes, level, 1), b.standing[level])
	}
	// The planner follows this one. The few hosts that have reported may be those behind a fault.
	short, long := min(shortHits[0], b.scattered(8*time.Second, until)), min(longHits[0], b.scattered(Replay, until))
	b.measured = max(atLeast(short, shortProbes[0]), atLeast(long, longProbes[0])) * b.fabric.witnessed(window{until, until})
}

// scattered bounds the hits that can be background in the time d before until. Few of a heavy fault's lose only one probe.
func (b *background) scattered(d time.Duration, until api.Instant) (hits float64) {
	const perSingle = 4
	for i := bucketOf(until.Add(-d)); i <= bucketOf(until); i++ {
		hits += perSingle * b.singles[i]
	}
	return hits
}

// usual is the background against which to weigh hits at a site of the given level.
// A heavy fault's untraced hits count as background until it is convicted, and would hide it. So it meets the former one.
func (b *background) usual(level int, hits []*hit) float64 {
	if dense(hits) {
		return b.former[level]
	}
	return b.standing[level]
}

// dense reports whether hits, which are in time order, are many, and their trains lost more probes than scattered loss would take.
// That must hold from moment to moment too, or a congestion burst would pass off the background around it as a heavy fault.
func dense(hits []*hit) bool {
	const many = 32
	if len(hits) < many || hits[0].channel == hole {
		return false
	}
	times := moments(hits)
	several := filter(hits, func(h *hit) bool { return h.Harmed > 1 })
	first := filter(several, func(h *hit) bool { _, begins := slices.BinarySearch(times, h.At); return begins })
	return 3*len(several) > len(hits) && 3*len(moments(first)) > len(times)
}

// atLeast is a rate that a handful of stray hits does not raise above zero.
func atLeast(hits, probes float64) float64 {
	if hits < 20 || probes == 0 {
		return 0
	}
	return min((hits-math.Sqrt(hits))/probes, maxBackground)
}

func (b *background) forget(before api.Instant) {
	maps.DeleteFunc(b.buckets, func(i int64, _ *tiered) bool { return i < bucketOf(before) })
	maps.DeleteFunc(b.singles, func(i int64, _ float64) bool { return i < bucketOf(before) })
}
