package store

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// A finding keeps its own copy of each report that it lists, so retention of raw reports need not know about findings.

func pinKey(seq uint64, finding string) []byte { return kv.Key(pinTable, seq, hash(finding)) }

// repin makes a finding keep the reports in now instead of those in before.
func (w *writer) repin(finding string, before, now []uint64) {
	for _, seq := range now {
		if key := pinKey(seq, finding); w.Get(key) == nil {
			if c := single(w.Tx, seq); c != nil {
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

// WithKeptReports returns the findings without the reports that retention took before they could be pinned.
func WithKeptReports(tx *kv.Tx, findings []api.Finding) []api.Finding {
	totals, _ := ReadTotals(tx) // Apply meets the same error
	findings, oldest := slices.Clone(findings), totals.Seq+1
	if _, c := oldestChunk(tx); c != nil {
		oldest = c.first()
	}
	for i := range findings {
		findings[i].Reports = slices.DeleteFunc(slices.Clone(findings[i].Reports), func(seq uint64) bool {
			return seq < oldest && single(tx, seq) == nil
		})
	}
	return findings
}

// single returns a chunk of one report, or nil if that is no longer kept.
func single(tx *kv.Tx, seq uint64) (found chunk) {
	eachChunk(tx, seq-1, func(c chunk) bool {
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
