package ledger

import (
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// noteFlips takes an arrival's flips, and the fields that only the whole train can judge.
func (l *Ledger) noteFlips(w *window, a *wire.Arrival, at api.Instant) {
	w.marks.Add(a)
	if a.Own != 0 {
		l.dropFlips(w, a.Own)
	}
	if flips := w.tallyTTL(a); len(flips) > 0 {
		l.addFlips(w, wire.Flipped(flips), at, flips...)
	}
}

func (l *Ledger) addFlips(w *window, probes int, at api.Instant, flips ...api.Flip) {
	if w.corrupt == 0 {
		w.flipAt = at
	}
	w.corrupt += probes
	l.Counters.Corrupt += uint64(probes)
	w.flips = append(w.flips, flips...)
}

// dropFlips takes back the flips in fields that the sender turns out to set its own way.
func (l *Ledger) dropFlips(w *window, own wire.Field) {
	w.flips = own.Without(w.stream.id.Src, w.flips)
	kept := 0
	for _, f := range w.flips {
		kept = min(kept+f.Count, w.corrupt)
	}
	l.Counters.Corrupt -= uint64(w.corrupt - kept)
	w.corrupt = kept
}

func (l *Ledger) judgeMarks(w *window) {
	if flips, probes := w.marks.Take(w.stream.id.Src, w.dscp); probes > 0 {
		l.addFlips(w, probes, w.at, flips...)
		l.markFlips, l.markFlipped = flips, w.at
	}
}

// loneMarkFlips judges a TOS byte with nothing beside it. That may be a policy's, unless trains have lately shown flips in the same bits.
func (l *Ledger) loneMarkFlips(a *wire.Arrival, at api.Instant) []api.Flip {
	const lately = time.Minute
	if len(l.markFlips) == 0 || at.Sub(l.markFlipped) > lately {
		return nil
	}
	flips := wire.MarkFlips(a.Tuple.Src, a.SentTOS(), a.TOS, 1)
	for _, f := range flips {
		if !slices.ContainsFunc(l.markFlips, func(g api.Flip) bool { return g.Offset == f.Offset && g.Bit == f.Bit }) {
			return nil
		}
	}
	return flips
}

// Message notes the flips in a datagram that no window accounts for.
func (l *Ledger) Message(a *wire.Arrival, at api.Instant) {
	flips, from := slices.Clone(a.Flips), l.peers[a.Tuple.Src]
	if from.rotation != nil && a.Tuple.DstPort == l.ports.Messages() {
		from.rotation.wordless = wordless{since: at}
	}
	if flip, ok := loneTTLFlip(a.Tuple.Src, from.ttl, a.TTL); ok {
		if onlyBadSum(a) {
			flips = nil
		}
		flip.Count = a.N
		flips = append(flips, flip)
	}
	flips = append(flips, l.loneMarkFlips(a, at)...)
	if len(flips) == 0 {
		return
	}
	harmed := wire.Flipped(flips)
	l.Counters.Corrupt += uint64(harmed)
	l.loose = append(l.loose, api.Hit{
		Kind: api.Corruption, Tuple: a.Tuple, DSCP: a.Header.DSCP, Size: int(a.Header.Size) + wire.Overhead(a.Tuple.Src),
		Trains: 1, Sent: max(a.N, harmed), Harmed: harmed, At: at, Flips: flips,
	})
}

// Tested notes the flips in a test's probes.
func (l *Ledger) Tested(a *wire.Arrival, at api.Instant) {
	if len(a.Flips) > 0 {
		l.Message(a, at)
		l.loose[len(l.loose)-1].Retest = true
	}
}
