package trace

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// Forty five-tuples lose a train each. Their traces die for 20 s, and then get through.
func TestLostFiveTuplesAreTracedOnceTheLossEnds(t *testing.T) {
	const tick, lasts, lost = 20 * time.Millisecond, 20 * time.Second, 40
	began := api.Instant(1e6)
	now, asked := began, 0
	var replies []wire.Reply
	tr := New(func(out wire.Outgoing) error {
		if asked++; out.Tuple.SrcPort >= lost || now.Sub(began) > lasts {
			replies = append(replies, wire.Reply{From: netip.AddrFrom4([4]byte{198, 19, 0, byte(out.Tuple.SrcPort)}), Tuple: out.Tuple, Distance: int(out.TTL)})
		}
		return nil
	})
	tr.SetBudget(100, 100)
	for port := range uint16(lost) {
		tr.Lost(api.Tuple{SrcPort: port}, 0, Route{Hops: 3, KeyHops: 2}, now)
	}
	drawn, controls := uint16(lost), map[uint16]int{}
	draw := func(api.Tuple) api.Tuple { drawn++; return api.Tuple{SrcPort: drawn} }
	for ; now.Sub(began) < lasts+5*time.Second; now = now.Add(tick) {
		for _, r := range replies {
			tr.Reply(r)
		}
		replies = nil
		tr.Step(now)
		for _, s := range tr.Retrace(now, draw) {
			if controls[s.Lost.Tuple.SrcPort]++; s.Lost.Hops[1].As4()[3] != byte(s.Lost.Tuple.SrcPort) || s.Path.Hops[1].As4()[3] != byte(s.Tuple.SrcPort) {
				t.Errorf("paths are mixed up: %+v, lost %+v", s, s.Lost)
			}
		}
		if now.Sub(began) == lasts && asked > 2*int(lasts/time.Second) {
			t.Errorf("%d traces while the loss lasted", asked)
		}
	}
	for port := uint16(lost - mostLost); port < lost; port++ {
		if controls[port] != controlsEach {
			t.Errorf("five-tuple %d has %d controls", port, controls[port])
		}
	}
	if len(controls) != mostLost || tr.Retracing() {
		t.Errorf("%d five-tuples were reported, and some wait: %v", len(controls), tr.Retracing())
	}
}
