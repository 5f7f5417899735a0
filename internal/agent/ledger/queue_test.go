package ledger

import (
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestAHarmedTrainIsComparedWithCleanOnesThatWaited(t *testing.T) {
	const count, ms = 100, time.Millisecond
	l := New(ports, 0)
	h := wire.Header{Incarnation: id.Incarnation, Size: 64, Count: count}
	// send delivers the next train's probes in the given ranges, and returns its window if it has one.
	send := func(wait time.Duration, ranges ...[2]int) *window {
		for _, r := range ranges {
			a := wire.Arrival{Tuple: ports.Slot(id.Src, id.Dst, h.Window).Tuple, Header: h, First: r[0], N: r[1] - r[0]}
			l.Probes(&a, (begin + api.Instant(h.Sent)).Add(wait))
		}
		w := l.windows[windowKey{l.streams.find(id), h.Window}]
		h.Window, h.PrevStart, h.PrevCount, h.Sent = h.Window+1, h.Start(), h.Count, h.Sent+2000
		return w
	}
	all := [2]int{0, count}
	for range 200 {
		send(0, all)
	}
	for _, wait := range []time.Duration{ms, 3 * ms, 3 * ms, 15 * ms} { // the first and last are on other paths
		send(wait, all)
	}
	tail, gaps := send(4*ms, [2]int{0, 70}), send(4*ms, [2]int{2, 60}, [2]int{66, count})
	send(5*ms, all)
	for w, want := range map[*window]api.Queue{tail: {Runs: 1, Tail: true}, gaps: {Runs: 2}} {
		want.Wait, want.Delay, want.Shorter, want.Longer = 4*ms, 4*ms, 2, 1
		if l.timeQueue(w); *l.queueSign(w) != want {
			t.Errorf("got %+v, want %+v", l.queueSign(w), want)
		}
	}
}
