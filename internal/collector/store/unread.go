package store

import (
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// Unread follows the reports that no locator is known to have weighed. Retention leaves them alone.
// It serves one leader's term. The zero value is ready, and is safe for concurrent use.
type Unread struct {
	mu     sync.Mutex
	chunks []chunkSize // oldest first
	bytes  int64       // of those
	seen   uint64      // the last Seq that it has counted
}

type chunkSize struct {
	last  uint64
	bytes int64
}

// Bytes returns the size of the chunks that hold such reports.
func (u *Unread) Bytes(tx *kv.Tx) (int64, error) {
	t, err := ReadTotals(tx)
	if err != nil {
		return 0, err
	}
	return u.BytesAfter(tx, t.Located), nil
}

// BytesAfter is Bytes for a mark of the caller's own, which must never fall.
func (u *Unread) BytesAfter(tx *kv.Tx, seq uint64) int64 {
	if _, c := oldestChunk(tx); c != nil {
		seq = max(seq, c.first()-1)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for key, c := range tx.Ascend(kv.Key(reportTable), kv.Key(reportTable, max(u.seen, seq)+1)) {
		u.seen, u.bytes = kv.Number(key), u.bytes+int64(len(c))
		u.chunks = append(u.chunks, chunkSize{u.seen, int64(len(c))})
	}
	for len(u.chunks) > 0 && u.chunks[0].last <= seq {
		u.bytes, u.chunks = u.bytes-u.chunks[0].bytes, u.chunks[1:]
	}
	return u.bytes
}

// unreadSince returns when the oldest unread report was saved, if there is one.
func unreadSince(tx *kv.Tx, t Totals) (api.Instant, bool) {
	for _, c := range tx.Ascend(kv.Key(reportTable), kv.Key(reportTable, t.Located+1)) {
		return chunk(c).saved(), true
	}
	return 0, false
}

// HoldsUp reports whether retention must wait for unread reports, or soon will.
func (u *Unread) HoldsUp(tx *kv.Tx, limits Retention) (bool, error) {
	t, err := ReadTotals(tx)
	since, found := unreadSince(tx, t)
	if err != nil || !found {
		return false, err
	}
	size, err := u.Bytes(tx)
	return size > limits.ReportBytes/recentShare/2 || since < agedBefore(tx, t, limits.ReportAge), err
}
