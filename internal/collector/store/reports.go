package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/golang/snappy"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// Packed is Records, compressed because they are copied many times on their way to every node's log.
type Packed []byte

// Pack joins uploads.
func Pack(uploads []Records) Packed { return snappy.Encode(nil, slices.Concat(uploads...)) }

// Check returns an error unless p holds whole records.
func (p Packed) Check() error {
	records, err := snappy.Decode(nil, p)
	if err == nil && !Records(records).whole() {
		return errors.New("the records are not framed well")
	}
	return err
}

// Command returns the command that saves the reports as taken at the given moment.
// A report whose id has ever been saved is left out.
func (p Packed) Command(at api.Instant) []byte {
	return append(kv.Key(string(batchCommand), uint64(at)), p...)
}

func (w *writer) saveReports(batch []byte) error {
	records, err := snappy.Decode(nil, batch[8:])
	if err != nil {
		return err
	}
	w.Latest = max(w.Latest, api.Instant(kv.Number(batch[:8])))
	due, err := w.unstage(records)
	if err != nil {
		return err
	}
	first, kept := w.Seq+1, make([]byte, 0, min(len(records), 2*pieceSize))
	flush := func() {
		if len(kept) > 0 {
			header := chunkHeader(first, w.Latest)
			w.Put(kv.Key(reportTable, w.Seq), header, kept)
			w.ReportBytes += int64(len(header) + len(kept))
			first, kept = w.Seq+1, kept[:0]
		}
	}
	ids := newClaims(w.Tx, due)
	for _, r := range due {
		if retired, ok := r.retires(); ok {
			ids.cover(retired)
		} else if ids.claim(r.id()) {
			w.Seq++
			if kept = append(kept, r...); len(kept) >= pieceSize {
				flush()
			}
		}
	}
	ids.save(w.Tx)
	flush()
	return nil
}

// ReportQuery selects saved reports. Zero fields select all.
type ReportQuery struct {
	After   uint64 // Seq
	Agent   string // in any letter case
	Finding string // only those that this finding keeps
	Limit   int
	Bytes   int      // the page also ends once it is this large as saved
	Index   *ByAgent // if set, it speeds up a query for an Agent
}

// Reports returns a page of reports in Seq order, and whether more follow.
// Whatever the query, the page ends soon after it takes PageMemory. It has at least one report if any fits.
func Reports(tx *kv.Tx, q ReportQuery) (page []api.SavedReport, more bool, err error) {
	page = []api.SavedReport{}
	var records []record
	agent, size := []byte(q.Agent), 0
	visit := func(c chunk) bool {
		for seq, r := range c.all() {
			if seq <= q.After || q.Agent != "" && !bytes.EqualFold(r.agent(), agent) {
				continue
			}
			if more = q.Limit > 0 && len(page) == q.Limit || q.Bytes > 0 && size >= q.Bytes; more {
				return false
			}
			page, records = append(page, api.SavedReport{Seq: seq, Saved: c.saved()}), append(records, r)
			q.After, size = seq, size+len(r)
		}
		return true
	}
	switch {
	case q.Finding != "":
		if failed := eachPinnedBy(tx, q.Finding, visit); failed != nil {
			return nil, false, failed
		}
	case q.Agent != "" && q.Index != nil:
		q.Index.eachChunk(tx, q.Agent, q.After, visit)
	default:
		eachChunk(tx, q.After, visit)
	}
	decoded, err := decodePage(records, page)
	return page[:decoded], more || decoded < len(page), err
}

// eachChunk visits what is kept of the reports after a Seq: those that are only pinned, and then the rest.
func eachChunk(tx *kv.Tx, after uint64, visit func(chunk) bool) {
	from, oldest := min(after, math.MaxUint64-1)+1, uint64(math.MaxUint64)
	if _, c := oldestChunk(tx); c != nil {
		oldest = c.first()
	}
	for _, c := range tx.Ascend(kv.Key(pinTable), kv.Key(pinTable, from)) {
		if chunk(c).first() >= oldest {
			break
		}
		if !visit(c) {
			return
		}
	}
	for _, c := range tx.Ascend(kv.Key(reportTable), kv.Key(reportTable, from)) {
		if !visit(c) {
			return
		}
	}
}

// Tail returns the Seq after which come the reports of the last span that saw any, and when that span began.
// Reports that outlived their chunks are never among them.
func Tail(tx *kv.Tx, span time.Duration) (after uint64, from api.Instant) {
	if _, c := oldestChunk(tx); c == nil {
		t, _ := ReadTotals(tx) // Apply stops at totals that cannot be read
		return t.Seq, t.Latest.Add(-span)
	}
	from = math.MaxInt64
	for key, c := range tx.Descend(kv.Key(reportTable), kv.Key(reportTable, math.MaxUint64)) {
		if from == math.MaxInt64 {
			from = chunk(c).saved().Add(-span)
		}
		if chunk(c).saved() < from {
			return kv.Number(key), from
		}
		after = chunk(c).first() - 1
	}
	return after, from
}
