package trace

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// The middle one of three switches is slow, or never answers.
func TestTracesWaitAsLongAsSwitchesTake(t *testing.T) {
	const tick, never = 20 * time.Millisecond, time.Hour
	for _, c := range []struct{ slow, within time.Duration }{{0, tick}, {200 * time.Millisecond, 200*time.Millisecond + tick}, {time.Second, time.Second + tick}, {never, 120 * time.Millisecond}} {
		now, due := api.Instant(1e6), map[api.Instant][]wire.Reply{}
		tr := New(func(out wire.Outgoing) error {
			at := now.Add(tick)
			if out.TTL == 2 {
				at = at.Add(c.slow)
			}
			due[at] = append(due[at], wire.Reply{From: netip.AddrFrom4([4]byte{198, 19, 0, out.TTL}), Tuple: out.Tuple, Distance: int(out.TTL)})
			return nil
		})
		tr.SetBudget(100, 100)
		for i := range 8 { // the first few teach it
			trace, began := tr.Survey(api.Tuple{SrcPort: uint16(i)}, 0, Route{Hops: 3, KeyHops: 2}, now), now
			var took time.Duration
			var whole bool
			for range 3 * time.Second / tick {
				for _, r := range due[now.Add(tick)] {
					tr.Reply(r)
				}
				now = now.Add(tick)
				if tr.Step(now); trace.Done && took == 0 {
					took, whole = now.Sub(began), trace.Whole()
				}
			}
			if i >= 2 && (whole != (c.slow != never) || took > c.within) {
				t.Errorf("replies after %v: trace %d ended after %v, whole: %v", c.slow, i, took, whole)
			}
		}
	}
}
