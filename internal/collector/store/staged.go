package store

import (
	"bytes"
	"fmt"
	"time"

	"github.com/golang/snappy"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// The parts of a large upload wait in notes, and the last one saves them all. A receipt then stands in their place,
// as part 0. A part has not been acknowledged as saved, so it may be dropped: the agent then starts again.
const (
	maxStaged = 1 << 30
	stagedFor = time.Hour
)

// The body of a part's record starts with one of these, as no CBOR does.
const (
	partMark     = 0xfe
	lastPartMark = 0xff
)

// Stage returns one record that holds r as a part of an upload. It needs Format6.
func (r Records) Stage(p api.Part) Records {
	body := []byte{partMark}
	if p.N == p.Of {
		body[0] = lastPartMark
	}
	return Records{}.Append(api.ReportID{Run: p.Upload, N: uint64(p.N)}, "", append(body, r...))
}

// part returns what a record from Stage holds.
func (r record) part() (records Records, last, ok bool) {
	body := r.body()
	if len(body) == 0 || body[0] < partMark {
		return nil, false, false
	}
	return Records(body[1:]), body[0] == lastPartMark, true
}

func partNote(upload, n uint64) string { return fmt.Sprintf("upload/%d/%d", upload, n) }

// UploadSaved reports whether all parts of an upload have been saved.
func UploadSaved(tx *kv.Tx, upload uint64) bool { return Note(tx, partNote(upload, 0)) != nil }

// unstage returns the records of a batch that are to be saved now.
func (w *writer) unstage(batch Records) (due []record, err error) {
	for r := range batch.all() {
		records, last, ok := r.part()
		upload, n := r.id().Run, r.id().N
		switch {
		case !ok:
			due = append(due, r)
		case UploadSaved(w.Tx, upload):
		case !last:
			w.stage(upload, n, snappy.Encode(nil, records))
		default:
			whole, err := w.complete(upload, n, records)
			if err != nil {
				return nil, err
			}
			for r := range whole.all() {
				due = append(due, r)
			}
		}
	}
	w.dropAbandonedParts()
	return due, nil
}

// complete takes the last part of an upload, and returns all its records. It returns none if a part is missing.
func (w *writer) complete(upload, parts uint64, last Records) (whole Records, err error) {
	for n := uint64(1); n < parts; n++ {
		packed := Note(w.Tx, partNote(upload, n))
		if packed == nil {
			return nil, nil
		}
		records, err := snappy.Decode(nil, packed)
		if err != nil {
			return nil, err
		}
		whole = append(whole, records...)
	}
	for n := uint64(1); n < parts; n++ {
		w.setPart(partNote(upload, n), nil)
	}
	w.stage(upload, 0, []byte("saved"))
	return append(whole, last...), nil
}

func (w *writer) stage(upload, n uint64, value []byte) {
	name := partNote(upload, n)
	w.setPart(name, value)
	w.Put(kv.Key(stagedTable, uint64(w.Latest), upload, n), []byte(name))
}

func (w *writer) setPart(name string, value []byte) {
	w.StagedBytes += int64(len(value) - len(Note(w.Tx, name)))
	w.saveNote(name, value)
}

func (w *writer) dropAbandonedParts() {
	for range pruneChunks {
		var key []byte
		var name string
		for k, value := range w.Ascend(kv.Key(stagedTable), kv.Key(stagedTable)) {
			key, name = bytes.Clone(k), string(value)
			break
		}
		if key == nil {
			return
		}
		stagedAt := api.Instant(kv.Number(key[:len(stagedTable)+8]))
		if w.StagedBytes <= maxStaged && w.Latest.Sub(stagedAt) <= stagedFor {
			return
		}
		w.setPart(name, nil)
		w.Delete(key)
	}
}
