package store

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/golang/snappy"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// The parts of a large upload wait in notes, and the last one saves them all. A receipt then stands in their place,
// as part 0. A part has not been acknowledged as saved, so it may be dropped: the agent then starts again.
const (
	MaxStaged = 1 << 30 // bytes
	stagedFor = time.Hour
)

// One command saves a whole upload, and all others wait for it. These limits keep that to about a second.
const (
	MaxUploadBytes   = 128 << 20
	MaxUploadRecords = 1 << 18 // reports, and the ranges of ids that they replace
)

// The body of a part's record starts with a mark from leastMark up, as no CBOR does. These bits are added to it.
const (
	leastMark   = 0xfc
	lastPart    = 1
	format6Part = 2 // its upload has no limits, and any receipt under its id makes it a repeat
)

// Stage returns one record that holds r as a part of an upload. The format in force must be Format6 or later.
func (r Records) Stage(p api.Part, format int) Records {
	body := []byte{leastMark}
	if p.N == p.Of {
		body[0] |= lastPart
	}
	if format < Format7 {
		body[0] |= format6Part
	}
	return Records{}.Append(api.ReportID{Run: p.Upload, N: uint64(p.N)}, "", append(body, r...))
}

// part returns what a record from Stage holds.
func (r record) part() (records Records, mark byte, ok bool) {
	body := r.body()
	if len(body) == 0 || body[0] < leastMark {
		return nil, 0, false
	}
	return Records(body[1:]), body[0], true
}

func partNote(upload, n uint64) string { return fmt.Sprintf("upload/%d/%d", upload, n) }

// dateSuffix names the note of when a part was last staged, so that it does not expire with an earlier copy.
const dateSuffix = "/at"

// Receipt says what became of an upload in parts.
type Receipt string

// The receipts. Only Saved means that any of the reports is.
const (
	Incomplete Receipt = ""
	Saved      Receipt = "saved"
	TooLarge   Receipt = "too large"
)

// ReceiptOf returns the receipt of the latest upload with an id.
func ReceiptOf(tx *kv.Tx, upload uint64) Receipt { return Receipt(Note(tx, partNote(upload, 0))) }

// UploadsUnderWay counts the incomplete uploads that have had a part staged since a moment.
func UploadsUnderWay(tx *kv.Tx, since api.Instant) int {
	uploads := map[uint64]bool{}
	var receipt []byte // the last one's key, less its number. It comes before the parts of the same moment
	for key := range tx.Ascend(kv.Key(stagedTable), kv.Key(stagedTable, uint64(max(since, 0)))) {
		stem := key[:len(key)-8]
		if kv.Number(key) == 0 {
			delete(uploads, kv.Number(stem))
			receipt = stem
		} else if !bytes.Equal(stem, receipt) {
			uploads[kv.Number(stem)] = true
		}
	}
	return len(uploads)
}

// Count returns the number of records.
func (r Records) Count() (count int) {
	for range r.all() {
		count++
	}
	return count
}

// StagedRecords counts the records of the parts before one, as far as an upload's limits go.
func StagedRecords(tx *kv.Tx, p api.Part) (count int) {
	for n, size := 1, 0; n < p.N && size <= MaxUploadBytes; n++ {
		records, _ := snappy.Decode(nil, Note(tx, partNote(p.Upload, uint64(n)))) // a missing part has none
		count, size = count+Records(records).Count(), size+len(records)
	}
	return count
}

// unstage returns the records of a batch that are to be saved now.
func (w *writer) unstage(batch Records) (due []record, err error) {
	completed := map[idRange]bool{} // the ids of the uploads that this batch completes, which the store has yet to learn
	for r := range batch.all() {
		records, mark, ok := r.part()
		if !ok {
			due = append(due, r)
			continue
		}
		upload, n := r.id().Run, r.id().N
		if ReceiptOf(w.Tx, upload) == Saved && (mark&format6Part != 0 || !w.anyNew(records, completed)) {
			continue
		}
		w.setPart(partNote(upload, 0), nil) // any receipt is for an earlier upload with this id
		if mark&lastPart == 0 {
			w.stage(upload, n, snappy.Encode(nil, records), mark)
			continue
		}
		whole, err := w.complete(upload, n, records, mark)
		if err != nil {
			return nil, err
		}
		due = append(due, whole...)
		for _, saved := range whole {
			completed[saved.ids()] = true
		}
	}
	w.dropAbandonedParts()
	return due, nil
}

// anyNew reports whether saving the records would change anything.
func (w *writer) anyNew(records Records, completed map[idRange]bool) bool {
	all := slices.DeleteFunc(slices.Collect(records.all()), func(r record) bool { return completed[r.ids()] })
	ids := newClaims(w.Tx, all)
	return slices.ContainsFunc(all, func(r record) bool { return ids.cover(r.ids()) })
}

// complete takes the last part of an upload, and returns all its records.
// It returns none if a part is missing, or if the upload is too large.
func (w *writer) complete(upload, parts uint64, last Records, mark byte) (whole []record, err error) {
	receipt, size := Saved, 0
	for n := uint64(1); n <= parts && receipt == Saved; n++ {
		records := last
		if n < parts {
			packed := Note(w.Tx, partNote(upload, n))
			if packed == nil {
				return nil, nil
			}
			if records, err = snappy.Decode(nil, packed); err != nil {
				return nil, err
			}
		}
		whole, size = slices.AppendSeq(whole, records.all()), size+len(records)
		if mark&format6Part == 0 && (size > MaxUploadBytes || len(whole) > MaxUploadRecords) {
			receipt, whole = TooLarge, nil
		}
	}
	for n := uint64(1); n < parts; n++ {
		w.setPart(partNote(upload, n), nil)
	}
	w.stage(upload, 0, []byte(receipt), mark)
	return whole, nil
}

func (w *writer) stage(upload, n uint64, value []byte, mark byte) {
	name := partNote(upload, n)
	w.setPart(name, value)
	w.Put(kv.Key(stagedTable, uint64(w.Latest), upload, n), []byte(name))
	if mark&format6Part == 0 {
		w.saveNote(name+dateSuffix, kv.Key("", uint64(w.Latest)))
	}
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
		if w.StagedBytes <= MaxStaged && w.Latest.Sub(stagedAt) <= stagedFor {
			return
		}
		if date := Note(w.Tx, name+dateSuffix); date == nil || api.Instant(kv.Number(date)) <= stagedAt {
			w.setPart(name, nil)
			w.saveNote(name+dateSuffix, nil)
		}
		w.Delete(key)
	}
}
