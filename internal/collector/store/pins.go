package store

import (
	"slices"

	"dropsight/internal/collector/store/kv"
)

// A finding keeps its own copy of each report that it lists, so retention of raw reports need not know about findings.

func pinKey(seq uint64, finding string) []byte { return kv.Key(pinTable, seq, hash(finding)) }

// repin makes a finding keep the reports in now instead of those in before.
func (w *writer) repin(finding string, before, now []uint64) {
	for _, seq := range now {
		if key := pinKey(seq, finding); w.Get(key) == nil {
			if c := w.single(seq); c != nil {
				w.Put(key, c)
				w.FindingBytes += int64(len(c))
			}
		}
	}
	for _, seq := range before {
		if !slices.Contains(now, seq) {
			key := pinKey(seq, finding)
			w.FindingBytes -= int64(len(w.Get(key)))
			w.Delete(key)
		}
	}
}

// single returns a chunk of one report, or nil if that is no longer kept.
func (w *writer) single(seq uint64) (found chunk) {
	eachChunk(w.Tx, seq-1, func(c chunk) bool {
		for s, r := range c.all() {
			if s == seq {
				found = append(chunkHeader(seq, c.saved()), r...)
			}
			if s >= seq {
				return false
			}
		}
		return true
	})
	return found
}

func eachPinnedBy(tx *kv.Tx, finding string, visit func(chunk) bool) error {
	f, err := Finding(tx, finding)
	if err != nil {
		return err
	}
	for _, seq := range slices.Sorted(slices.Values(f.Reports)) {
		if c := tx.Get(pinKey(seq, finding)); c != nil && !visit(c) {
			break
		}
	}
	return nil
}
