package virtual

import (
	"net/netip"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric/packet"
)

// flow is one direction of a TCP connection.
type flow struct {
	from, to *process // nil for the lab
	src, dst netip.AddrPort
}

func (f flow) back() flow { return flow{f.to, f.from, f.dst, f.src} }

// passes reports whether a segment and its acknowledgement get through within that time. It takes the whole of it if not.
func (w *world) passes(f flow, bytes int, wait time.Duration) bool {
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	if w.severed(f.from, f.to) {
		<-timeout.C
		return false
	}
	return !w.inBand || f.from == nil || f.to == nil || w.cross(f, bytes, timeout.C) && w.cross(f.back(), 0, timeout.C)
}

// cross sends one packet, which stands for a whole segment, over the fabric.
func (w *world) cross(f flow, bytes int, timeout <-chan time.Time) bool {
	const mostBytes = 1200
	arrived := make(chan struct{}, 1)
	var seq uint32
	w.locked(func() { w.seq++; seq, w.crossing[w.seq] = w.seq, arrived })
	defer w.locked(func() { delete(w.crossing, seq) })
	t := api.Tuple{Src: f.src.Addr(), Dst: f.dst.Addr(), SrcPort: f.src.Port(), DstPort: f.dst.Port()}
	w.send(f.from.nic.device, packet.NewTCP(t, seq, min(bytes, mostBytes)).Frame)
	select {
	case <-arrived:
		return true
	case <-timeout:
		return false
	}
}

// takeSegment reports whether a frame is one that cross sent, and tells it. The caller holds w.mu.
func (w *world) takeSegment(frame []byte) bool {
	p, _ := packet.Parse(frame)
	seq, ok := p.Seq()
	if ok {
		select {
		case w.crossing[seq] <- struct{}{}:
		default: // it was given up, or this is a copy
		}
	}
	return ok
}
