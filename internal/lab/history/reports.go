package history

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"dropsight/internal/api"
)

// sending is what the clients know of one report.
type sending struct {
	digest uint64
	first  time.Duration // when it was first sent
	acked  *Call         // the first acknowledgement
}

func (h *History) sendings() map[api.ReportID]*sending {
	sent := map[api.ReportID]*sending{}
	for i := range h.Uploads {
		u := &h.Uploads[i]
		for _, r := range u.Reports {
			s := sent[r.ID]
			if s == nil {
				s = &sending{digest: r.Digest, first: u.Start}
				sent[r.ID] = s
			}
			s.first = min(s.first, u.Start)
			if u.Acked && (s.acked == nil || u.End < s.acked.End) {
				s.acked = &u.Call
			}
		}
	}
	return sent
}

// reportLog is the final list of reports, with those that retention has removed.
// Reports never change and Seq only grows, so the history is
// linearizable if every page is a piece of this list, and ends no earlier than what was known when it began.
type reportLog struct {
	rows  []Report
	seq   map[api.ReportID]uint64
	sent  map[api.ReportID]*sending
	known frontier

	retention Retention
	filled    []int           // the bytes up to each row
	sentBy    []time.Duration // when all those had been sent
}

func (v *Verdict) checkReports(h *History) {
	l := &reportLog{seq: map[api.ReportID]uint64{}, sent: h.sendings(), retention: h.Retention}
	l.index(l.recall(h))
	v.ReportsRemoved = len(l.rows) - len(h.Final[0].Reports)
	if age := h.Retention.Age; age > 0 && h.Load.Length() > 2*age && v.ReportsRemoved == 0 {
		v.fail(Untested, "retention removed nothing in %s", h.Load.Length())
	}
	for _, r := range l.rows {
		if first, twice := l.seq[r.ID]; twice {
			v.fail(Repeated, "report %s is saved as %d and as %d", r.ID, first, r.Seq)
			continue
		}
		l.seq[r.ID] = r.Seq
	}
	for id, s := range l.sent {
		if seq, saved := l.seq[id]; s.acked != nil && saved {
			l.known = append(l.known, step{s.acked.End, seq})
		} else if s.acked != nil {
			v.fail(Lost, "report %s was acknowledged (%s)", id, s.acked)
		}
	}
	pages := slices.Clone(h.ReportPages)
	for _, s := range h.Final {
		pages = append(pages, Page[Report]{Call: s.Call, Rows: s.Reports, Last: true})
	}
	for _, p := range pages {
		if n := len(p.Rows); n > 0 {
			l.known = append(l.known, step{p.End, l.seq[p.Rows[n-1].ID]})
		}
	}
	l.known.sort()
	for _, p := range pages {
		v.checkReportPage(l, p)
	}
	for _, r := range l.rows {
		if s := l.sent[r.ID]; s != nil && r.Seq <= l.known.before(s.first) {
			v.fail(Misordered, "report %s is number %d, but number %d was saved before it was sent", r.ID, r.Seq, l.known.before(s.first))
		}
	}
}

func (v *Verdict) checkReportPage(l *reportLog, p Page[Report]) {
	last := p.After
	for _, r := range p.Rows {
		switch s := l.sent[r.ID]; {
		case s == nil || s.first > p.End:
			v.fail(Invented, "report %s was shown before any client sent it (%s)", r.ID, p.Call)
		case s.digest != r.Digest:
			v.fail(Changed, "report %s is not what was sent (%s)", r.ID, p.Call)
		}
		i, _ := slices.BinarySearchFunc(l.rows, r.Seq, func(r Report, seq uint64) int { return cmp.Compare(r.Seq, seq) })
		switch seq, saved := l.seq[r.ID]; {
		case r.Seq <= last:
			v.fail(Misordered, "number %d follows %d (%s)", r.Seq, last, p.Call)
		case !saved:
			v.fail(Gone, "report %s was shown as number %d (%s)", r.ID, r.Seq, p.Call)
		case i == len(l.rows) || l.rows[i] != r:
			v.fail(Changed, "report %s was shown as number %d (%s), and ends otherwise, as number %d", r.ID, r.Seq, p.Call, seq)
		case l.skips(last, i, p.End):
			v.fail(Stale, "a page leaves out the reports between %d and %d (%s)", last, r.Seq, p.Call)
		}
		last = max(last, r.Seq)
	}
	if known := l.known.before(p.Start); p.Last && last < known {
		v.fail(Stale, "the list ends at %d although %d had been acknowledged or seen (%s)", last, known, p.Call)
	}
}

// frontier is the highest Seq that some client knew to be saved, over time.
type frontier []step

type step struct {
	at  time.Duration
	seq uint64
}

func (f frontier) sort() {
	slices.SortFunc(f, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(f); i++ {
		f[i].seq = max(f[i].seq, f[i-1].seq)
	}
}

func (f frontier) before(t time.Duration) uint64 {
	if i := sort.Search(len(f), func(i int) bool { return f[i].at >= t }); i > 0 {
		return f[i-1].seq
	}
	return 0
}
