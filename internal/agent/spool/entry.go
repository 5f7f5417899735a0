package spool

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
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
	// Own reports have leastRoom however much earlier runs left. Those are thinned past maxLeft, and merged once the log passes maxLog too.
	leastRoom = maxHeld / 5
	maxLeft   = maxHeld + 2*window
	maxLog    = maxLeft + leastRoom
	// The oldest maxSpared bytes are never merged by a later run. That is more than one run leaves, unless packets are garbled.
	maxSpared = maxLeft - window/2
)

// entry is a report as it is stored.
type entry struct {
	id      api.ReportID
	source  source
	at      api.Instant
	data    []byte
	closing bool // it is a merged report, or the last part of one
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
	return entry{id: r.ID, source: sourceOf(&r), at: r.At, data: data, closing: len(r.Replaces) > 0, written: true}, err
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

// issue turns a report into one entry, or several if it is large.
func (i *issuer) issue(r api.Report) []entry {
	r.ID = api.ReportID{Run: i.last.Run, N: i.last.N + 1}
	data, err := api.Marshal(r)
	if err != nil {
		panic(err) // a report holds nothing that CBOR cannot encode
	}
	if len(data) > maxReport {
		if a, b, ok := evidence.Halve(r); ok {
			return append(i.issue(a), i.issue(b)...)
		}
	}
	i.last = r.ID
	return []entry{{id: r.ID, source: sourceOf(&r), at: r.At, data: data, closing: len(r.Replaces) > 0}}
}

// shrink merges the entries of each period, oldest first and with ever longer periods, until they fit in size.
// So recent evidence keeps more detail than old.
func (i *issuer) shrink(entries []entry, size int) []entry {
	excess := sizeOf(entries) - size
	for period := leastPeriod; excess > 0 && period < 365*24*time.Hour; period *= 2 {
		var out []entry
		for len(entries) > 0 {
			first := entries[0]
			n := slices.IndexFunc(entries, func(e entry) bool {
				return e.source != first.source || e.at.Sub(0)/period != first.at.Sub(0)/period
			})
			if n < 0 {
				n = len(entries)
			}
			group := entries[:n]
			if excess > 0 && first.at != group[n-1].at { // or else they are the parts of one report
				parts := reportsOf(group)
				whole := evidence.Merge(parts)
				whole.Replaces = replaced(parts)
				merged := i.issue(whole)
				excess -= sizeOf(group) - sizeOf(merged)
				group = merged
			}
			out, entries = append(out, group...), entries[n:]
		}
		entries = out
	}
	return entries
}

// thin takes detail out of entries, oldest first and ever more, until they fit in size or have none left.
// Each keeps its id and its counts, so it does not matter which of its forms the collectors get first.
func thin(entries []entry, size int) {
	excess := sizeOf(entries) - size
	for _, detailed := range [...]int{48, 12, 0} {
		for i := 0; i < len(entries) && excess > 0; i++ {
			e := &entries[i]
			if data, err := api.Marshal(evidence.Thin(reportsOf(entries[i : i+1])[0], detailed)); err == nil && len(data) < len(e.data) {
				excess, e.data = excess-len(e.data)+len(data), data
			}
		}
	}
}
