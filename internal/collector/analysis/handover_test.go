package analysis

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/locate/seam"
	"dropsight/internal/must"
)

// Leaders that last only seconds leave ever more to read again, and each must still get through it.
func TestANewLocatorIsSparedOldSurveys(t *testing.T) {
	const saved = 2 * seam.ReplayReports
	_, now := termtest.Start(t)
	var reports, surveys atomic.Int64
	r := &rig{T: t, Analysis: &Analysis{Term: now, sabotage: func(in seam.Input, _ bool) {
		if in.Report != nil {
			surveys.Add(int64(len(in.Report.Surveys)))
			reports.Add(1)
		}
	}}}
	var batch store.Records
	for n := range uint64(saved) {
		report := api.Report{ID: api.ReportID{Run: 1, N: n + 1}, Agent: "b", Surveys: []api.Survey{{}}}
		body, err := api.Marshal(report)
		r.must(err)
		batch = batch.Append(report.ID, report.Agent, body)
	}
	_, err := r.Commit(store.Pack([]store.Records{batch}).Command(r.Timeline.Now()))
	r.must(err)
	r.must(r.Change(store.Change{Located: saved, Notes: map[string][]byte{settledNote: kv.Key("", 0)}}))
	r.run(oneRack)
	termtest.Eventually(t, "it has read all again", func() bool { return reports.Load() == saved })
	if got := surveys.Load(); got != seam.ReplayReports+1 {
		t.Errorf("it was given %d surveys", got)
	}
}

func TestHeartbeatsKeepTheirTalliesWhileANewLocatorReadsOldReports(t *testing.T) {
	const saved = feedPage + 1
	_, now := termtest.Start(t)
	tallies := make(chan int, 1)
	r := &rig{T: t, Analysis: &Analysis{Term: now}}
	r.sabotage = func(in seam.Input, _ bool) {
		switch {
		case in.Roster != nil:
			r.Hear(Heard{Agent: "a", Heartbeat: &api.Heartbeat{Tallies: []api.Tally{{}}}, At: r.Timeline.Now()}, 1)
		case in.Report != nil && in.Report.Seq == 1:
			time.Sleep(feedBudget)
		case in.Heartbeat != nil:
			tallies <- len(in.Heartbeat.Heartbeat.Tallies)
		}
	}
	var batch store.Records
	for n := range uint64(saved) {
		report := api.Report{ID: api.ReportID{Run: 1, N: n + 1}, Agent: "b"}
		body, err := api.Marshal(report)
		r.must(err)
		batch = batch.Append(report.ID, report.Agent, body)
	}
	_, err := r.Commit(store.Pack([]store.Records{batch}).Command(r.Timeline.Now()))
	r.must(err)
	r.must(r.Change(store.Change{Located: saved}))
	r.run(oneRack)
	if <-tallies != 1 {
		t.Error("the first one came without")
	}
}

// Otherwise each of a row of brief leaders would read more than the one before, until none gets through it.
func TestABriefLeaderLeavesNoMoreToReadThanItFound(t *testing.T) {
	const saved, settled = 1000, 900
	_, now := termtest.Start(t)
	r := &rig{T: t, Analysis: &Analysis{Term: now}}
	var batch store.Records
	for n := range uint64(saved) {
		report := api.Report{ID: api.ReportID{Run: 1, N: n + 1}, Agent: "b"}
		body, err := api.Marshal(report)
		r.must(err)
		batch = batch.Append(report.ID, report.Agent, body)
	}
	_, err := r.Commit(store.Pack([]store.Records{batch}).Command(r.Timeline.Now()))
	r.must(err)
	r.must(r.Change(store.Change{Located: settled, Notes: map[string][]byte{settledNote: kv.Key("", settled)}}))
	r.run(oneRack)
	var h handover
	termtest.Eventually(t, "it has saved its progress", func() bool {
		h, err = term.View(r.Term, func(tx *kv.Tx) (handover, error) { return readHandover(tx, r.Timeline.Now()) })
		return err == nil && h.located == saved
	})
	if h.settled != settled {
		t.Errorf("it leaves all after report %d to be read", h.settled)
	}
}

func TestANewLocatorRereadsLittleButSkipsNothingUnweighed(t *testing.T) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	db, err := kv.Open(filepath.Join(t.TempDir(), "state.db"))
	must(err)
	defer db.Close()
	apply := func(command []byte) { must(db.Update(func(tx *kv.Tx) error { return store.Apply(tx, command) })) }
	now := api.Instant(1)
	upload := func(run uint64, count int) {
		var records store.Records
		for n := range uint64(count) {
			records = records.Append(api.ReportID{Run: run, N: n + 1}, "a", nil)
		}
		apply(store.Pack([]store.Records{records}).Command(now))
	}
	expect := func(what string, change store.Change, want uint64) {
		t.Helper()
		command, err := change.Command()
		must(err)
		apply(command)
		must(db.View(func(tx *kv.Tx) error {
			h, err := readHandover(tx, now)
			if h.after != want {
				t.Errorf("%s: it reads after report %d, want %d", what, h.after, want)
			}
			return err
		}))
	}
	upload(1, 20_000)
	now = now.Add(time.Hour)
	upload(2, 10_000)
	for run := range uint64(30) {
		now = now.Add(time.Second)
		upload(10+run, 1000)
	}
	expect("a backlog from long ago", store.Change{Located: 100}, 100)
	expect("a storm that was kept up with", store.Change{Located: 59_000}, 59_000-seam.ReplayReports)
	expect("flips of version 0.1", store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Corruption, State: api.Open, Through: 21_000}}}, 20_000)
	expect("flips not yet counted", store.Change{Notes: map[string][]byte{settledNote: kv.Key("", 21_000)}}, 21_000)
	expect("flips counted", store.Change{Notes: map[string][]byte{settledNote: kv.Key("", 59_000)}}, 59_000-seam.ReplayReports)
	now = now.Add(time.Hour)
	upload(3, 10)
	expect("an hour without a leader", store.Change{}, 59_000)
	expect("a quiet hour", store.Change{Located: 60_000}, 60_000)
	now = now.Add(time.Minute)
	upload(4, 40_000)
	expect("a burst", store.Change{Located: 100_010, Notes: map[string][]byte{settledNote: kv.Key("", 100_010)}}, 60_010)
}

func TestANewLocatorRereadsNothingOfAnExpiredFinding(t *testing.T) {
	t.Run("reported at once", func(t *testing.T) { rereadsNothingExpired(t, 2*time.Second, 0) })
	t.Run("reported late", func(t *testing.T) { rereadsNothingExpired(t, 25*time.Second, 1) })
}

// The first of two reports is the finding's, and was saved so long after the harm.
func rereadsNothingExpired(t *testing.T, late time.Duration, through uint64) {
	_, now := termtest.Start(t)
	r := &rig{T: t, Analysis: &Analysis{Term: now}}
	at := r.Timeline.Now().Add(time.Hour)
	for n, saved := range []api.Instant{at.Add(-time.Minute), at} {
		_, err := r.Commit(store.Pack([]store.Records{store.Records{}.Append(api.ReportID{Run: 1, N: uint64(n + 1)}, "a", nil)}).Command(saved))
		r.must(err)
	}
	r.must(r.Change(store.Change{Located: 2, Findings: []api.Finding{{ID: "f", State: api.Closed, Until: at.Add(-time.Minute - late), Through: through}}}))
	for want, change := range []store.Change{{}, {Prune: &store.Prune{Retention: store.Retention{ReportBytes: 1 << 20}, FindingsBefore: at.Add(time.Second)}}} {
		r.must(r.Change(change))
		h, err := term.View(r.Term, func(tx *kv.Tx) (handover, error) { return readHandover(tx, r.Timeline.Now()) })
		if r.must(err); h.after != uint64(want) {
			t.Errorf("it reads after report %d, want %d", h.after, want)
		}
	}
}

// Each story saves a report with its finding, and hands over three hours later.
func TestANewLocatorReadsNoReportWhoseFindingItDoesNotKnow(t *testing.T) {
	const later = 3 * time.Hour
	at := api.Instant(0).Add(time.Hour)
	report := func(n uint64, saved api.Instant) []byte {
		id := api.ReportID{Run: 1, N: n}
		return store.Pack([]store.Records{store.Records{}.Append(id, "a", must.Get(api.Marshal(api.Report{ID: id})))}).Command(saved)
	}
	finding := func(format int, located uint64) []byte {
		f := api.Finding{ID: "f", State: api.Closed, Until: at, Reports: []uint64{1}}
		return must.Get((&store.Change{At: at, Format: format, Located: located, Findings: []api.Finding{f}}).Command())
	}
	prune := store.Change{At: at, Prune: &store.Prune{Retention: store.Retention{FindingBytes: 1 << 20}, ReportsBefore: at + 1}}
	for name, story := range map[string]struct {
		commands [][]byte
		after    uint64
	}{
		"only the finding keeps the report": {[][]byte{report(1, at), finding(store.Format, 1), must.Get(prune.Command())}, 1},
		"a member runs 0.1.0":               {[][]byte{report(1, at), finding(2, 1), report(2, at.Add(later))}, 1},
		"no progress was saved":             {[][]byte{report(1, at), finding(2, 0), report(2, at.Add(later))}, 0},
	} {
		db := must.Get(kv.Open(filepath.Join(t.TempDir(), "state.db")))
		for _, command := range story.commands {
			must.Do(db.Update(func(tx *kv.Tx) error { return store.Apply(tx, command) }))
		}
		must.Do(db.View(func(tx *kv.Tx) error {
			h, err := readHandover(tx, at.Add(later))
			if h.after != story.after || h.after == 0 && len(h.known) == 0 {
				t.Errorf("%s: it reads after report %d, want %d, and knows %d findings", name, h.after, story.after, len(h.known))
			}
			return err
		}))
		must.Do(db.Close())
	}
}
