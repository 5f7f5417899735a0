package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/cpu"
)

// random is the one source of chance in a fleet.
type random struct{ *rand.Rand }

func newRandom(seed, stream uint64) random {
	source := new(struct { // on cache lines of its own, or shards on several cores would fight over one
		_   cpu.CacheLinePad
		pcg rand.PCG
		_   cpu.CacheLinePad
	})
	source.pcg.Seed(seed, stream)
	return random{rand.New(&source.pcg)}
}

func (r random) chance(p float64) bool { return r.Float64() < p }

// wait draws the time until an event that happens perSecond times a second.
func (r random) wait(perSecond float64) time.Duration {
	return time.Duration(min(r.ExpFloat64()/perSecond, 1e6) * float64(time.Second))
}

func (r random) within(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }

// between draws evenly on a log scale.
func (r random) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), r.Float64()))
}

// spared draws how many probes pass before the next one is lost.
func (r random) spared(loss float64) int {
	return int(min(r.ExpFloat64()/-math.Log1p(-loss), math.MaxInt32))
}

// binomial draws how many of n probes are lost.
func (r random) binomial(n int, loss float64) (lost int) {
	if loss >= 1 {
		return n
	}
	for i := r.spared(loss); i < n && loss > 0; i += 1 + r.spared(loss) {
		lost++
	}
	return lost
}

// someOf is binomial, given that at least one is lost.
func (r random) someOf(n int, loss float64) int {
	first := int(math.Log1p(-r.Float64()*anyOf(n, loss)) / math.Log1p(-loss))
	return 1 + r.binomial(n-1-min(first, n-1), loss)
}

// anyOf is the chance that at least one of n probes is lost.
func anyOf(n int, loss float64) float64 { return -math.Expm1(float64(n) * math.Log1p(-loss)) }
