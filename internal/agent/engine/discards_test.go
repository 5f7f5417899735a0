package engine

import (
	"math/rand/v2"
	"testing"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/api"
)

// leaked plays a device that begins to drop 10 probes a second, and counts them in rx_dropped among other frames, a second
// at a time and lag late. It returns how many of those probes were given a verdict before the device was blamed.
func leaked(seed uint64, other float64, lag time.Duration) (n int) {
	const age, began = 2 * time.Second, api.Instant(20e6)
	random := rand.New(rand.NewPCG(seed, 3))
	h := host{cover: cover{age: age}}
	var losses []api.Instant
	var short, shown uint64
	phase, next := api.Instant(random.IntN(1e6)), began.Add(time.Duration(random.ExpFloat64()*1e8))
	for now := api.Instant(random.IntN(1e6)) + 1e6; now < began+20e6; now = now.Add(tick) {
		for ; next <= now; next = next.Add(time.Duration(random.ExpFloat64() * 1e8)) {
			losses, short = append(losses, next), short+1
			h.cover.want(now)
		}
		if now.Sub(h.checked) >= CheckEvery || h.cover.due(now, h.checked) {
			counted := (now - (now+phase)%1e6).Add(-lag)
			total := uint64(other * max(counted.Sub(began).Seconds()+7, 0))
			for _, at := range losses {
				if at <= counted {
					total++
				}
			}
			c := Check{From: h.checked, Began: now, Until: now, Age: age, Discards: total - shown}
			if h.weigh(c, short) && now > began {
				return n
			}
			h.checked, short, shown = now, 0, total
		}
		for n < len(losses) && losses[n] <= min(h.cover.until, now.Add(-ledger.Grace)) {
			n++
		}
	}
	return n
}

// It takes more than three lost probes to name a link.
func TestAFaintOverflowIsBlamedBeforeItNamesALink(t *testing.T) {
	for _, other := range []float64{0, 500} {
		for _, lag := range []time.Duration{0, time.Second} {
			worst, some := 0, 0
			for seed := range uint64(1000) {
				n := leaked(seed, other, lag)
				worst, some = max(worst, n), some+min(n/4, 1)
			}
			if worst > 3 {
				t.Errorf("beside %v other frames a second, counted %v late: over 3 probes leak in %d of 1,000 runs, and at worst %d", other, lag, some, worst)
			}
		}
	}
}
