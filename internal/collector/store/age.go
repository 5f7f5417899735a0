package store

import (
	"bytes"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// Data ages only by the running time that leaders have counted out in small steps, in Change.Ran.
// The timeline merely orders it. So a clock that jumps, or is wrong after a reboot, ages nothing.

// ran counts running time, and marks where the timeline stood.
func (w *writer) ran(d time.Duration) {
	w.Ran += d
	w.Put(kv.Key(ageTable, uint64(w.Ran)), kv.Key("", uint64(w.Latest)))
}

// agedBefore returns a moment such that all that was saved before it is at least so old.
func agedBefore(tx *kv.Tx, t Totals, age time.Duration) api.Instant {
	if t.Ran >= age {
		for _, mark := range tx.Descend(kv.Key(ageTable), kv.Key(ageTable, uint64(t.Ran-age)+1)) {
			return api.Instant(kv.Number(mark))
		}
	}
	return 0
}

// forgetMarks removes the marks before a moment.
func (w *writer) forgetMarks(before api.Instant) {
	var keys [][]byte
	for key, mark := range w.Ascend(kv.Key(ageTable), kv.Key(ageTable)) {
		if api.Instant(kv.Number(mark)) >= before || len(keys) == pruneChunks {
			break
		}
		keys = append(keys, bytes.Clone(key))
	}
	for _, key := range keys {
		w.Delete(key)
	}
}
