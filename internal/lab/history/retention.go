package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Retention is what the collectors were told to keep of the reports. Zero fields keep all.
type Retention struct {
	Age   time.Duration
	Bytes int
}

// mayBeGone reports whether retention may have removed a row of the log by a moment.
// A rare report goes only by age. Another may go once later ones fill half of the room: the store counts its own framing too.
func (l *reportLog) mayBeGone(i int, at time.Duration) bool {
	r, keep := l.rows[i], l.retention
	s := l.sent[r.ID]
	if s == nil {
		return false
	}
	if keep.Age > 0 && at-s.first >= keep.Age {
		return true
	}
	end, _ := slices.BinarySearch(l.filled, l.filled[i]+keep.Bytes/2)
	return keep.Bytes > 0 && !r.Rare && end < len(l.rows) && l.sentBy[end] <= at
}

// recall returns every report that was ever listed. Those that the end lacks are left out, unless retention explains it.
func (l *reportLog) recall(h *History) []Report {
	final := h.Final[0]
	bySeq, kept := map[uint64]Report{}, map[uint64]bool{}
	for _, p := range h.ReportPages {
		for _, r := range p.Rows {
			bySeq[r.Seq] = r
		}
	}
	for _, r := range final.Reports {
		bySeq[r.Seq], kept[r.Seq] = r, true
	}
	l.index(slices.SortedFunc(maps.Values(bySeq), func(a, b Report) int { return cmp.Compare(a.Seq, b.Seq) }))
	var rows []Report
	for i, r := range l.rows {
		if kept[r.Seq] || l.mayBeGone(i, final.End) {
			rows = append(rows, r)
		}
	}
	return rows
}

// index makes rows the log.
func (l *reportLog) index(rows []Report) {
	l.rows, l.filled, l.sentBy = rows, make([]int, len(rows)), make([]time.Duration, len(rows))
	bytes, latest := 0, time.Duration(0)
	for i, r := range rows {
		if s := l.sent[r.ID]; s != nil {
			latest = max(latest, s.first)
		}
		bytes += r.Bytes
		l.filled[i], l.sentBy[i] = bytes, latest
	}
}

// skips reports whether a page that goes from one Seq to the row at next leaves out a report that must still be there.
func (l *reportLog) skips(from uint64, next int, at time.Duration) bool {
	for i := next - 1; i >= 0 && l.rows[i].Seq > from; i-- {
		if !l.mayBeGone(i, at) {
			return true
		}
	}
	return false
}
