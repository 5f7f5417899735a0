package history

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func call(node int, start, end float64) Call {
	return Call{Node: node, Span: Span{seconds(start), seconds(end)}}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func sent(n uint64) Report { return Report{ID: api.ReportID{Run: 7, N: n}, Digest: 100 + n} }

// saved is report n as number seq.
func saved(n, seq uint64) Report {
	r := sent(n)
	r.Seq, r.Saved = seq, api.Instant(seq)
	return r
}

var (
	lossy   = Subject{Kind: api.Loss, Link: "a:1 -> b:1"}
	flipped = Subject{Kind: api.Corruption, Link: "b:2 -> c:1"}
)

func finding(id string, first, revision uint64, s Subject) Finding {
	f := Finding{ID: id, FirstRevision: first, Revision: revision, Digest: revision, Subject: s, State: api.Open, Harmed: 30}
	if s.Kind == api.Corruption {
		f.Flips = 30
	}
	return f
}

// good is a right history with the oddities that must pass: a lost acknowledgement, a resend, reports saved
// out of order, an answer that shows a report before its acknowledgement, and a slow one that overlaps a write.
func good() *History {
	acked := finding("f1", 1, 3, lossy)
	acked.Acknowledged = true
	h := &History{
		Nodes: 2, Load: Span{0, seconds(10)},
		Uploads: []Upload{
			{call(0, 1, 2), []Report{sent(2), sent(1)}, true},
			{call(0, 3, 4), []Report{sent(3)}, false},
			{call(1, 5, 6), []Report{sent(3), sent(1)}, true},
			{call(1, 7, 8), []Report{sent(4)}, true},
		},
		ReportPages: []Page[Report]{
			{call(1, 0.5, 9), 0, nil, true},
			{call(0, 3.5, 3.6), 1, []Report{saved(1, 2), saved(3, 3)}, true},
			{call(0, 8.5, 8.6), 0, []Report{saved(2, 1), saved(1, 2)}, false},
			{call(0, 8.5, 8.6), 4, nil, true},
		},
		FindingPages: []Page[Finding]{
			{call(0, 3, 4), 0, []Finding{finding("f1", 1, 1, lossy)}, true},
			{call(1, 5, 6), 1, []Finding{finding("f2", 2, 2, flipped)}, true},
			{call(1, 3.5, 7), 0, nil, true},
		},
		Acks:     []Ack{{call(0, 6, 7), "f1"}},
		Readings: []Reading{{call(0, 1, 1.01), 1e6}, {call(1, 5, 5.01), 3e6}},
		Troubles: []Trouble{{Span{seconds(1), seconds(3)}, lossy, 30, false}, {Span{seconds(3), seconds(5)}, flipped, 30, false}},
		Rounds:   []Round{{Span: Span{seconds(3), seconds(6.5)}, Faults: []Fault{{Kind: "kill", Leader: true}}, Survivable: true, Well: seconds(7)}},
	}
	for node := range h.Nodes {
		h.Final = append(h.Final, State{
			call(node, float64(40+node), float64(40+node)+0.5),
			[]Report{saved(2, 1), saved(1, 2), saved(3, 3), saved(4, 4)},
			[]Finding{finding("f2", 2, 2, flipped), acked},
			0,
		})
	}
	return h
}

func TestGoodHistoryPasses(t *testing.T) {
	v := Check(good())
	if !v.OK {
		t.Fatal(v.Examples)
	}
	if v.ReportsAcked != 4 || v.Resends != 2 || v.LongestGapMS != 4000 || !slices.Equal(v.FailoverMS["kill"], []int64{4000}) {
		t.Errorf("figures: %+v", v.Figures)
	}
	var text strings.Builder
	if err := v.Print(&text); err != nil || !strings.Contains(text.String(), "Every promise held") {
		t.Errorf("printed %q, %v", text.String(), err)
	}
}

func shortlist(h *History) {
	for _, p := range h.findingPages() {
		for i, f := range p.Rows {
			if f.Subject == lossy {
				p.Rows[i].Link, p.Rows[i].Suspects = "", "x:1 -> a:2\n"+f.Link
			}
		}
	}
}

func TestShortlistPassesOnlyIfTheLinkIsMaskedAndOnIt(t *testing.T) {
	h := good()
	if shortlist(h); Check(h).Violations[Missed] != 1 {
		t.Error("a shortlist passed where the evidence isolates the link")
	}
	if h.Troubles[0].Masked = true; !Check(h).OK {
		t.Error(Check(h).Examples)
	}
	if h.Troubles[0].Start = seconds(42); Check(h).Violations[Missed] != 1 {
		t.Error("a shortlist from before the trouble passed")
	}
	if h.Troubles[0].Start, h.Troubles[0].Link = seconds(1), "y:1 -> z:1"; Check(h).Violations[Missed] != 1 {
		t.Error("a shortlist without the link passed")
	}
	if Check(h).Violations[Invented] != 1 {
		t.Error("a shortlist of healthy links passed")
	}
	h = good()
	h.Troubles[0].Masked = true
	shortlist(h)
	for _, s := range h.Final {
		for i := range s.Findings {
			if f := &s.Findings[i]; f.Suspects != "" {
				f.Suspects = strings.Repeat("x:2 -> a:3\n", longestPath) + f.Suspects
			}
		}
	}
	if Check(h).Violations[Missed] != 1 {
		t.Error("a shortlist that is longer than any path passed")
	}
}

func TestAShortlistBelongsToTheLinkThatItNarrowsDownTo(t *testing.T) {
	for narrowsTo, splits := range map[string]int{"b:3 -> d:1": 0, lossy.Link: 1, "": 1} {
		h, later := good(), Subject{Kind: api.Loss, Link: "b:3 -> d:1"}
		h.Troubles[0].Masked = true
		h.Troubles = append(h.Troubles, Trouble{Span{seconds(6), seconds(8)}, later, 30, true})
		listed := finding("f3", 4, 4, Subject{Kind: api.Loss})
		listed.Suspects = lossy.Link + "\n" + later.Link
		showFindings(call(0, 8, 9), 3, listed)(h)
		if narrowsTo != "" {
			listed = finding("f3", 4, 5, Subject{Kind: api.Loss, Link: narrowsTo})
		}
		atTheEnd(func(s *State) { s.Findings = append(s.Findings, listed) })(h)
		if v := Check(h); v.Violations[Split] != splits || v.OK != (splits == 0) {
			t.Errorf("narrowed down to %q: %v", narrowsTo, v.Examples)
		}
	}
}

func atTheEnd(change func(*State)) func(*History) {
	return func(h *History) {
		for i := range h.Final {
			change(&h.Final[i])
		}
	}
}

func showReports(c Call, after uint64, rows ...Report) func(*History) {
	return func(h *History) { h.ReportPages = append(h.ReportPages, Page[Report]{c, after, rows, true}) }
}

func showFindings(c Call, after uint64, rows ...Finding) func(*History) {
	return func(h *History) { h.FindingPages = append(h.FindingPages, Page[Finding]{c, after, rows, true}) }
}

func TestEachBadHistoryIsCaught(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*History)
		want  Violation
		also  Violation
	}{
		"acknowledged report is missing":  {atTheEnd(func(s *State) { s.Reports = s.Reports[:3] }), Lost, ""},
		"resend is saved again":           {atTheEnd(func(s *State) { s.Reports = append(s.Reports, saved(3, 5)) }), Repeated, ""},
		"report that nobody sent":         {atTheEnd(func(s *State) { s.Reports = append(s.Reports, saved(9, 5)) }), Invented, ""},
		"report shown before it was sent": {showReports(call(0, 6.1, 6.2), 3, saved(4, 4)), Invented, Misordered},
		"report with other contents":      {atTheEnd(func(s *State) { s.Reports[3].Digest++ }), Changed, ""},
		"one node holds another report":   {func(h *History) { h.Final[1].Reports[3].Digest++ }, Changed, ""},
		"one node lacks the last report":  {func(h *History) { h.Final[1].Reports = h.Final[1].Reports[:3] }, Stale, ""},
		"report is renumbered":            {showReports(call(0, 1.2, 1.3), 0, saved(1, 1)), Changed, ""},
		"uncommitted report is shown": {func(h *History) {
			h.Uploads = append(h.Uploads, Upload{call(0, 8, 9), []Report{sent(5)}, false})
			showReports(call(0, 8.5, 9), 4, saved(5, 5))(h)
		}, Gone, Unavailable},
		"answer lacks an acknowledged report": {showReports(call(1, 2.1, 2.2), 0, saved(2, 1)), Stale, ""},
		"answer lacks a report that was seen": {showReports(call(1, 3.7, 3.8), 2), Stale, ""},
		"page has a hole":                     {showReports(call(1, 6.1, 6.2), 0, saved(2, 1), saved(3, 3)), Stale, ""},
		"page goes backwards":                 {showReports(call(1, 2.1, 2.2), 1, saved(1, 2), saved(2, 1)), Misordered, ""},
		"later report is numbered first": {func(h *History) {
			h.ReportPages = h.ReportPages[:1]
			atTheEnd(func(s *State) { s.Reports[2], s.Reports[3] = saved(4, 3), saved(3, 4) })(h)
		}, Misordered, ""},

		"finding disappears":         {showFindings(call(0, 8, 9), 3, finding("f3", 4, 4, Subject{Kind: api.Unknown})), Gone, ""},
		"finding is left out":        {showFindings(call(0, 4.5, 4.6), 0), Stale, ""},
		"finding goes back":          {func(h *History) { h.Acks, h.Final[1].Findings[1] = nil, finding("f1", 1, 1, lossy) }, Stale, ""},
		"revision is reused":         {atTheEnd(func(s *State) { s.Findings[0].Digest++ }), Changed, ""},
		"finding is listed twice":    {atTheEnd(func(s *State) { s.Findings = append(s.Findings, s.Findings[1]) }), Repeated, ""},
		"operator's ack is lost":     {atTheEnd(func(s *State) { s.Findings[1].Acknowledged = false }), Lost, ""},
		"id is given to another one": {atTheEnd(func(s *State) { s.Findings[1].FirstRevision = 3 }), Changed, ""},
		"id moves to another link":   {showFindings(call(0, 2, 41), 3, finding("f1", 1, 4, Subject{Kind: api.Loss, Link: "x:1 -> y:1"})), Changed, Invented},
		"fault gets a second finding": {atTheEnd(func(s *State) {
			s.Findings = append(s.Findings, Finding{ID: "f3", Revision: 4, Subject: lossy, State: api.Withdrawn})
		}), Split, ""},
		"healthy link is named":     {func(h *History) { h.Troubles[0].Link = "x:1 -> y:1" }, Invented, Missed},
		"finding is withdrawn":      {atTheEnd(func(s *State) { s.Findings[1].State = api.Withdrawn }), Missed, ""},
		"finding is late":           {func(h *History) { h.Troubles[0].Start = -seconds(16) }, Missed, ""},
		"losses are counted twice":  {atTheEnd(func(s *State) { s.Findings[1].Harmed++ }), Repeated, ""},
		"flips are counted twice":   {func(h *History) { h.Troubles[1].Harmed-- }, Repeated, ""},
		"flip is not counted":       {func(h *History) { h.Troubles[1].Harmed++ }, Missed, ""},
		"timeline goes back":        {func(h *History) { h.Readings[1].Now = 0.9e6 }, Timeline, ""},
		"timeline follows a clock":  {func(h *History) { h.Readings[1].Now = 35e6 }, Timeline, ""},
		"majority does not serve":   {func(h *History) { h.Rounds[0].End = seconds(5.5) }, Unavailable, ""},
		"slow leader stays":         {func(h *History) { h.Rounds[0].Faults[0].Overstayed = true }, Unavailable, ""},
		"nodes do not recover":      {func(h *History) { h.Rounds[0].Well = 0 }, Unavailable, ""},
		"node is silent at the end": {func(h *History) { h.Final = h.Final[:1] }, Unavailable, ""},
		"no node answers":           {func(h *History) { h.Final = nil }, Unavailable, ""},
		"report is never taken":     {func(h *History) { h.Uploads[3].Acked = false }, Unavailable, ""},
		"no query was answered":     {func(h *History) { h.ReportPages = nil }, Untested, ""},
	} {
		t.Run(name, func(t *testing.T) {
			h := good()
			test.spoil(h)
			v := Check(h)
			got := slices.DeleteFunc(slices.Collect(maps.Keys(v.Violations)), func(k Violation) bool { return k == test.also })
			if v.OK || !slices.Equal(got, []Violation{test.want}) {
				t.Errorf("want %s, got %q", test.want, v.Examples)
			}
		})
	}
}

func TestOnlyRetentionMayRemoveAReport(t *testing.T) {
	for name, test := range map[string]struct {
		keep     Retention
		rare, ok bool
	}{
		"old enough":           {Retention{Age: seconds(30)}, true, true},
		"too young":            {Retention{Age: seconds(50)}, false, false},
		"crowded out":          {Retention{Bytes: 400}, false, true},
		"there was room":       {Retention{Bytes: 800}, false, false},
		"a flip is pushed out": {Retention{Bytes: 400}, true, false},
	} {
		h := good()
		h.Retention = test.keep
		atTheEnd(func(s *State) { s.Reports = s.Reports[1:] })(h)
		mark := func(rows []Report) {
			for i := range rows {
				rows[i].Bytes, rows[i].Rare = 100, test.rare
			}
		}
		atTheEnd(func(s *State) { mark(s.Reports) })(h)
		for _, p := range h.ReportPages {
			mark(p.Rows)
		}
		if v := Check(h); v.OK != test.ok {
			t.Errorf("%s: %q", name, v.Examples)
		}
	}
}

func TestARestoreMayUndoFindingsButNotReuseRevisions(t *testing.T) {
	for revision, ok := range map[uint64]bool{1000: true, 4: false} {
		h := good()
		h.Restores = []Span{{seconds(8), seconds(9)}}
		unknown := Subject{Kind: api.Unknown}
		showFindings(call(0, 8.2, 8.3), 3, finding("lost", 4, 4, unknown))(h)
		showFindings(call(0, 9.5, 9.6), 3, finding("new", revision, revision, unknown))(h)
		atTheEnd(func(s *State) { s.Findings = append(s.Findings, finding("new", revision, revision, unknown)) })(h)
		if v := Check(h); v.OK != ok {
			t.Errorf("revision %d after the restore: %q", revision, v.Examples)
		}
	}
}

func TestAFindingShownDuringARestoreCountsOnlyIfItSurvives(t *testing.T) {
	for digest, missed := range map[uint64]int{2: 0, 99: 1} {
		h := good()
		h.Restores = []Span{{seconds(4.5), seconds(6.2)}}
		if h.FindingPages[1].Rows[0].Digest = digest; Check(h).Violations[Missed] != missed {
			t.Errorf("digest %d: %q", digest, Check(h).Examples)
		}
	}
}
