package store

import (
	"bytes"
	"cmp"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// One Prune removes at most this much, so that it never holds up other commands for long.
const (
	pruneChunks   = 512
	pruneFindings = 512
)

// recentShare is the part of the reports' room that always goes to the newest, whatever they hold.
const recentShare = 8

// Retention bounds what is kept. The oldest go first, when either limit is passed. Open findings never go.
// When reports lack room, noise goes before findings' reports, and those before the rare ones: see tiers.go.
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
	Sorted         *Sorted     `json:"sorted,omitempty"` // if set, no chunk beyond it goes for want of room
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

// Due returns the Prune that the limits call for, or nil if it would remove nothing. Sorter.Due has the last word.
func (r Retention) Due(tx *kv.Tx) (*Prune, error) {
	t, err := ReadTotals(tx)
	p := &Prune{Retention: r}
	p.ReportsBefore, p.FindingsBefore = agedBefore(tx, t, r.ReportAge), agedBefore(tx, t, r.FindingAge)
	if !p.removesAny(tx, t) {
		return nil, err
	}
	return p, err
}

func (p *Prune) removesAny(tx *kv.Tx, t Totals) bool {
	return p.staleChunk(tx, t) != nil || p.staleTier(tx, &t) != nil || p.staleFinding(tx, t) != ""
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
			w.rescue(c, *cmp.Or(p.Sorted, &Sorted{}))
		}
		w.ReportBytes -= int64(len(c))
		w.Delete(key)
	}
	for range pruneChunks * reportsPerChunk {
		stale := p.staleTier(w.Tx, &w.Totals)
		if stale == nil {
			break
		}
		w.dropOldest(*stale)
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
	if c == nil {
		return nil
	}
	sorted := p.Sorted == nil || kv.Number(key) <= p.Sorted.Through
	if c.saved() < p.ReportsBefore || p.crowded(t) && sorted {
		return bytes.Clone(key)
	}
	return nil
}

func (p *Prune) crowded(t Totals) bool {
	return t.ReportBytes > p.ReportBytes && t.ReportBytes-t.tierBytes() > p.ReportBytes/recentShare
}

// staleTier returns the tier whose oldest report is the next to go, or nil.
func (p *Prune) staleTier(tx *kv.Tx, t *Totals) *tier {
	full := t.tierBytes() > p.ReportBytes-p.ReportBytes/recentShare
	for _, tier := range t.tiers() {
		if c := tier.oldest(tx); c != nil && (full || c.saved() < p.ReportsBefore) {
			return &tier
		}
	}
	return nil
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
	if c := t.rare().oldest(tx); c != nil {
		r.Rare = c.saved()
	}
	return r, err
}
