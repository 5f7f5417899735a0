package store

import (
	"bytes"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// One Prune removes at most this much, so that it never holds up other commands for long.
const (
	pruneChunks   = 4096
	pruneFindings = 512
)

// Retention bounds what is kept. The oldest go first, when either limit is passed. Open findings never go.
type Retention struct {
	ReportAge    time.Duration `json:"report_age"`
	ReportBytes  int64         `json:"report_bytes"`
	FindingAge   time.Duration `json:"finding_age"` // since its last change
	FindingBytes int64         `json:"finding_bytes"`
}

// Due reports whether a Change with this Prune, made at the given moment, would remove anything.
func (r Retention) Due(tx *kv.Tx, at api.Instant) (bool, error) {
	t, err := ReadTotals(tx)
	t.Latest = max(t.Latest, at)
	chunks, _ := r.staleChunks(tx, t)
	return len(chunks) > 0 || r.staleFinding(tx, t) != "", err
}

func (w *writer) prune(r Retention) error {
	keys, size := r.staleChunks(w.Tx, w.Totals)
	for _, key := range keys {
		w.Delete(key)
	}
	w.ReportBytes -= size
	for range pruneFindings {
		id := r.staleFinding(w.Tx, w.Totals)
		if id == "" {
			break
		}
		f, err := Finding(w.Tx, id)
		if err != nil {
			return err
		}
		w.unlist(f)
		w.repin(id, f.Reports, nil)
	}
	return nil
}

func (r Retention) staleChunks(tx *kv.Tx, t Totals) (keys [][]byte, size int64) {
	for key, c := range tx.Ascend(kv.Key(reportTable), kv.Key(reportTable)) {
		if len(keys) == pruneChunks || t.ReportBytes-size <= r.ReportBytes && t.Latest.Sub(chunk(c).saved()) <= r.ReportAge {
			break
		}
		keys, size = append(keys, bytes.Clone(key)), size+int64(len(c))
	}
	return keys, size
}

// staleFinding returns the id of the next finding to go, or "".
func (r Retention) staleFinding(tx *kv.Tx, t Totals) string {
	open := stateTerm(api.Open)
	for _, s := range (FindingQuery{}).matches(tx) {
		if t.FindingBytes <= r.FindingBytes && t.Latest.Sub(s.changed()) <= r.FindingAge {
			break
		}
		if s.state() != open {
			return s.id()
		}
	}
	return ""
}
