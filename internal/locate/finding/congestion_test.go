package finding

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

func TestCongestionIsToldFromASilentFault(t *testing.T) {
	const quiet, depth = 30 * time.Microsecond, 3 * time.Millisecond
	// hits are n trains in 2 s, each of which lost so many probes while the others were delayed.
	hits := func(n, lost int, delay time.Duration) (list []*pool.Hit) {
		for i := range n {
			h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Sent: 128, Harmed: lost, At: api.Instant(1).Add(time.Duration(i) * floorTime / time.Duration(n))}}
			h.Queue = &api.Queue{Delay: delay, Usual: quiet, Quiet: quiet}
			pool.New(api.Loss, nil, nil).Update(h)
			list = append(list, h)
		}
		return list
	}
	for _, c := range []struct {
		name              string
		hits              [][]*pool.Hit
		congested, silent bool
	}{
		{"a full queue", [][]*pool.Hit{hits(200, 40, depth)}, true, false},
		{"a full queue that also takes single probes", [][]*pool.Hit{hits(200, 40, depth), hits(40, 1, depth)}, true, false},
		{"bursts with no queue", [][]*pool.Hit{hits(200, 40, quiet)}, false, false},
		{"a floor fault on a slow path", [][]*pool.Hit{hits(22, 1, depth)}, false, false},
		{"a floor fault while a busy queue is empty", [][]*pool.Hit{hits(200, 40, depth), hits(22, 1, quiet)}, false, true},
		{"a floor fault behind a standing queue", [][]*pool.Hit{hits(30, 40, depth), hits(22, 1, depth)}, false, true},
	} {
		all := slices.SortedFunc(slices.Values(slices.Concat(c.hits...)), pool.ByTime)
		if is, silent := congested(all, 0); is != c.congested || (silent != 0) != c.silent {
			t.Errorf("%s: congested is %v, and silent since %v", c.name, is, silent)
		}
	}
}
