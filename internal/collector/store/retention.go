package store

import (
	"bytes"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// One Prune removes at most this much, so that it never holds up other commands for long.
const (
	pruneChunks   = 512
	pruneFindings = 512
)

// recentShare is the part of the reports' room that always goes to the newest, whatever they hold: the locator must read them.
const recentShare = 8

// Retention bounds what is kept. The oldest go first, when either limit is passed. Open findings never go.
// When reports lack room, those that show only loss or delay go before the rare ones: see rare.go.
type Retention struct {
	ReportAge    time.Duration `json:"report_age"`
	ReportBytes  int64         `json:"report_bytes"`
	FindingAge   time.Duration `json:"finding_age"` // since its last change
	FindingBytes int64         `json:"finding_bytes"`
}

// Prune is a Retention with its ages turned into moments.
type Prune struct {
	Retention
	ReportsBefore  api.Instant `json:"reports_before"`
	FindingsBefore api.Instant `json:"findings_before"`
}

const prunedNote, prunedThroughNote = "findings/pruned", "findings/pruned-through"

// PrunedThrough returns the Seq of the last report that any finding took into account which was pruned under format 5, or 0.
func PrunedThrough(tx *kv.Tx) uint64 {
	if data := Note(tx, prunedThroughNote); data != nil {
		return kv.Number(data)
	}
	return 0
}

// PrunedUntil returns the latest evidence of any finding that was pruned under format 4, or 0.
func PrunedUntil(tx *kv.Tx) api.Instant {
	if data := Note(tx, prunedNote); data != nil {
		return api.Instant(kv.Number(data))
	}
	return 0
}

// Due returns the Prune to make now, or nil if it would remove nothing.
func (r Retention) Due(tx *kv.Tx) (*Prune, error) {
	t, err := ReadTotals(tx)
	p := &Prune{r, agedBefore(tx, t, r.ReportAge), agedBefore(tx, t, r.FindingAge)}
	if p.staleChunk(tx, t) == nil && p.staleRare(tx, t) == nil && p.staleFinding(tx, t) == "" {
		return nil, err
	}
	return p, err
}

func (w *writer) prune(p Prune, format int) error {
	chunks := pruneChunks
	if w.format2 {
		p.ReportsBefore, p.FindingsBefore, chunks = w.Latest.Add(-p.ReportAge), w.Latest.Add(-p.FindingAge), 4096
	}
	for range chunks {
		key := p.staleChunk(w.Tx, w.Totals)
		if key == nil {
			break
		}
		c := chunk(w.Get(key))
		if !w.format2 && c.saved() >= p.ReportsBefore {
			w.keepRare(c)
		}
		w.ReportBytes -= int64(len(c))
		w.Delete(key)
	}
	for range pruneChunks * rarePerChunk {
		key := p.staleRare(w.Tx, w.Totals)
		if key == nil {
			break
		}
		w.dropRare(key)
	}
	for range pruneFindings {
		id := p.staleFinding(w.Tx, w.Totals)
		if id == "" {
			break
		}
		f, err := Finding(w.Tx, id)
		if err != nil {
			return err
		}
		if format >= 4 && f.Until > PrunedUntil(w.Tx) {
			w.saveNote(prunedNote, kv.Key("", uint64(f.Until)))
		}
		if format >= 5 && f.Through > PrunedThrough(w.Tx) {
			w.saveNote(prunedThroughNote, kv.Key("", f.Through))
		}
		w.unlist(f)
		w.saveCheckpoint(id, nil)
		w.repin(id, f.Reports, nil)
	}
	w.forgetMarks(min(p.ReportsBefore, p.FindingsBefore))
	return nil
}

// staleChunk returns the key of the next chunk to go, or nil.
func (p *Prune) staleChunk(tx *kv.Tx, t Totals) []byte {
	key, c := oldestChunk(tx)
	crowded := t.ReportBytes > p.ReportBytes && t.ReportBytes-t.RareBytes > p.ReportBytes/recentShare
	if c == nil || !crowded && c.saved() >= p.ReportsBefore {
		return nil
	}
	return bytes.Clone(key)
}

// staleRare returns the key of the next rare report to go, or nil.
func (p *Prune) staleRare(tx *kv.Tx, t Totals) []byte {
	key, c := oldestRare(tx, t)
	if c == nil || t.RareBytes <= p.ReportBytes-p.ReportBytes/recentShare && c.saved() >= p.ReportsBefore {
		return nil
	}
	return bytes.Clone(key)
}

// staleFinding returns the id of the next finding to go, or "".
func (p *Prune) staleFinding(tx *kv.Tx, t Totals) string {
	open := stateTerm(api.Open)
	for _, s := range (FindingQuery{}).matches(tx) {
		if t.FindingBytes <= p.FindingBytes && s.changed() >= p.FindingsBefore {
			break
		}
		if s.state() != open {
			return s.id()
		}
	}
	return ""
}

func oldestChunk(tx *kv.Tx) ([]byte, chunk) {
	for key, c := range tx.Ascend(kv.Key(reportTable), kv.Key(reportTable)) {
		return key, c
	}
	return nil, nil
}

// Reach says how far back the saved reports go. Its moments are 0 while there are none.
type Reach struct {
	All  api.Instant // every report since then is kept
	Rare api.Instant // and every rare one since then
}

// ReadReach returns how far back the saved reports go.
func ReadReach(tx *kv.Tx) (r Reach, err error) {
	t, err := ReadTotals(tx)
	if _, c := oldestChunk(tx); c != nil {
		r = Reach{c.saved(), c.saved()}
	}
	if _, c := oldestRare(tx, t); c != nil {
		r.Rare = c.saved()
	}
	return r, err
}
