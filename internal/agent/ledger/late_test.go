package ledger

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// The sender answers once, and is then out of reach.
func TestAReorderedProbeIsReportedWithTheTraceOfItsWarning(t *testing.T) {
	l, late := New(ports, 0), begin.Add(1900*time.Millisecond)
	h := wire.Header{Incarnation: id.Incarnation, Size: 64, Count: 8, Window: 100, Sent: uint32(begin)}
	tuple := ports.Slot(id.Src, id.Dst, h.Window).Tuple
	l.Probes(&wire.Arrival{Tuple: tuple, Header: h, First: 1, N: 7, TTL: 60}, begin)
	var hits []api.Hit
	for now, answered := begin, false; now < late.Add(100*time.Millisecond); now = now.Add(step) {
		if now == late {
			l.Probes(&wire.Arrival{Tuple: tuple, Header: h, N: 1, TTL: 60}, now)
		}
		out := l.Step(now)
		if hits = append(hits, out.Hits...); len(out.Asks) > 0 && !answered {
			path := wire.PackPath(&api.Path{At: now, Asked: 1, Hops: []netip.Addr{id.Src.Next()}}, now)
			l.Answer(id, &wire.Header{Window: h.Window, Sent: uint32(now)}, &wire.Answer{Vouch: wire.Left, Count: h.Count, Sent: h.Sent, Path: path}, now)
			answered = true
		}
	}
	if len(hits) != 1 || hits[0].Kind != api.Delay || hits[0].Path == nil {
		t.Errorf("got %+v", hits)
	}
}
