package spool

import (
	"crypto/rand"
	"encoding/binary"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/api"
)

const (
	// maxReport is the size above which a report is split. Any batch then fits in api.MaxUpload.
	maxReport = api.MaxUpload / 4
	// Held reports are merged down to half of maxHeld whenever they exceed it, in periods of at least leastPeriod.
	maxHeld     = 2 << 20
	leastPeriod = 4 * time.Second
	// A run's own reports have leastRoom, however much else there is. At its start, it shrinks what exceeds maxLeft.
	leastRoom = maxHeld / 5
	maxLeft   = maxHeld + 2*window
)

// entry is a report as it is stored.
type entry struct {
	id      api.ReportID
	source  source
	at      api.Instant
	data    []byte
	written bool // the log holds it
}

// source is what reports must share to be merged.
type source struct {
	agent     string
	guessedIn string // the boot, if their times are guessed
}

func sourceOf(r *api.Report) source {
	if r.Guessed {
		return source{r.Agent, r.Boot}
	}
	return source{agent: r.Agent}
}

func parseEntry(data []byte) (entry, error) {
	var r api.Report
	err := api.Unmarshal(data, &r)
	return entry{id: r.ID, source: sourceOf(&r), at: r.At, data: data, written: true}, err
}

func reportsOf(entries []entry) []api.Report {
	reports := make([]api.Report, len(entries))
	for i, e := range entries {
		_ = api.Unmarshal(e.data, &reports[i]) // it was encoded or decoded before
	}
	return reports
}

func idsOf(entries []entry) []api.ReportID {
	ids := make([]api.ReportID, len(entries))
	for i, e := range entries {
		ids[i] = e.id
	}
	return ids
}

func sizeOf(entries []entry) (size int) {
	for _, e := range entries {
		size += len(e.data)
	}
	return size
}

// fitting returns how many of the first entries fit in size, but at least one if there is one.
func fitting(entries []entry, size int) int {
	for i, e := range entries {
		if size -= len(e.data); size < 0 {
			return max(i, 1)
		}
	}
	return len(entries)
}

// issuer gives reports their ids.
type issuer struct{ last api.ReportID }

func newIssuer() issuer {
	var run [8]byte
	_, _ = rand.Read(run[:]) // never fails
	return issuer{api.ReportID{Run: binary.BigEndian.Uint64(run[:])}}
}

func (i *issuer) next() api.ReportID {
	i.last.N++
	return i.last
}

// issue turns a report into one entry, or several if it is large.
func (i *issuer) issue(r api.Report) (entries []entry) {
	for _, part := range split(r) {
		entries = append(entries, newEntry(part, i.next()))
	}
	return entries
}

// split returns the parts of a report, of about maxReport bytes at most.
func split(r api.Report) []api.Report {
	if len(newEntry(r, r.ID).data) > maxReport {
		if a, b, ok := evidence.Halve(r); ok {
			return append(split(a), split(b)...)
		}
	}
	return []api.Report{r}
}

func newEntry(r api.Report, id api.ReportID) entry {
	r.ID = id
	data, err := api.Marshal(r)
	if err != nil {
		panic(err) // a report holds nothing that CBOR cannot encode
	}
	return entry{id: id, source: sourceOf(&r), at: r.At, data: data}
}
