package loop

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

func TestALinkThatWasTooFaintIsRetestedOnlyIfItsHitsAreLong(t *testing.T) {
	for name, c := range map[string]struct {
		size        int
		age, unpaid time.Duration
		want        bool
	}{
		"long":                 {size: 900, want: true},
		"short":                {size: 96},
		"over":                 {size: 900, age: 3 * time.Second},
		"after a test in vain": {size: 900, unpaid: time.Second},
	} {
		l := &Loop{now: api.Instant(0).Add(time.Minute)}
		l.probeBytes, l.bits = 160, bitErrors{links: make([]counter, 1), paid: l.now.Add(c.unpaid)}
		for range leastHarmed {
			l.bits.links[0].hits = append(l.bits.links[0].hits, &pool.Hit{Hit: api.Hit{Size: c.size, At: l.now.Add(-c.age)}})
		}
		if next := l.retestFullSize(&test{faint: []topology.LinkID{0}}); (next != nil && next.fullSize) != c.want {
			t.Errorf("%s: the next test is %+v", name, next)
		}
	}
}
