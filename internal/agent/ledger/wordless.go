package ledger

import (
	"net/netip"
	"time"

	"dropsight/internal/api"
)

// wordless is a stream's trains since the last that was lost whole, and since its sender's last message.
type wordless struct {
	since              api.Instant
	trains, due, heard int // the last two are probes
}

// OnlyProbes reports whether a peer's probes have gone on arriving since the given time, on every path, while for long none of its messages has.
func (l *Ledger) OnlyProbes(peer netip.Addr, since api.Instant) bool {
	const long, leastTrains = 4 * time.Second, 16
	s := l.peers[peer].rotation
	if s == nil {
		return false
	}
	w := &s.wordless
	return s.heard > since && s.heard.Sub(w.since) >= long && w.trains >= leastTrains && 2*w.heard > w.due
}
