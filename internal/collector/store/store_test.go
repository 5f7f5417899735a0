package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

const day = 24 * time.Hour

var epoch = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

type fixture struct {
	testing.TB
	db  *kv.DB
	now api.Instant
}

func newFixture(t testing.TB) *fixture {
	db, err := kv.Open(filepath.Join(t.TempDir(), "state.db"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return &fixture{t, db, 1}
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) view(read func(*kv.Tx) error) { f.Helper(); f.must(f.db.View(read)) }

func (f *fixture) change(c Change) {
	c.At = f.now
	command, err := c.Command()
	f.must(err)
	f.must(f.db.Update(func(tx *kv.Tx) error { return Apply(tx, command) }))
}

// pass lets time go by while a leader runs.
func (f *fixture) pass(d time.Duration) {
	f.now++
	f.change(Change{Ran: 1})
	f.now = f.now.Add(d)
	f.change(Change{Ran: d})
}

// prune goes on until nothing is due.
func (f *fixture) prune(limits Retention) {
	for range 100 {
		var due *Prune
		f.view(func(tx *kv.Tx) (err error) { due, err = limits.Due(tx); return err })
		if due == nil {
			return
		}
		f.change(Change{Prune: due})
	}
	f.Fatal("pruning is still due")
}

func (f *fixture) upload(ids ...api.ReportID) { f.uploadLike(api.Report{}, ids...) }

func (f *fixture) uploadLike(r api.Report, ids ...api.ReportID) {
	var records Records
	for _, id := range ids {
		r.ID, r.Agent, r.Boot = id, fmt.Sprint("Host", id.Run), strings.Repeat("x", 300)
		body, err := api.Marshal(r)
		f.must(err)
		records = records.Append(id, r.Agent, body)
	}
	f.must(f.db.Update(func(tx *kv.Tx) error { return Apply(tx, Pack([]Records{records}).Command(f.now)) }))
}

// reports follows the pages of a query to their end.
func (f *fixture) reports(q ReportQuery) (all []api.SavedReport) {
	for more := true; more; {
		f.view(func(tx *kv.Tx) (err error) {
			var page []api.SavedReport
			if page, more, err = Reports(tx, q); more {
				q.After = page[len(page)-1].Seq
			}
			all = append(all, page...)
			return err
		})
	}
	return all
}

func (f *fixture) seqs(q ReportQuery) (seqs []uint64) {
	for _, r := range f.reports(q) {
		seqs = append(seqs, r.Seq)
	}
	return seqs
}

// findings follows the pages of a query to their end.
func (f *fixture) findings(q FindingQuery) (ids []string) {
	for more := true; more; {
		f.view(func(tx *kv.Tx) (err error) {
			var page []api.Finding
			page, more, err = Findings(tx, q)
			for _, finding := range page {
				if ids = append(ids, finding.ID); q.Newest {
					q.Before = finding.Revision
				} else {
					q.After = finding.Revision
				}
			}
			return err
		})
	}
	return ids
}

func (f *fixture) totals() (t Totals) {
	f.view(func(tx *kv.Tx) (err error) { t, err = ReadTotals(tx); return err })
	return t
}

func (f *fixture) count(table string) (n int) {
	f.view(func(tx *kv.Tx) error {
		for range tx.Ascend(kv.Key(table), kv.Key(table)) {
			n++
		}
		return nil
	})
	return n
}

func run(run uint64, first, last int) (ids []api.ReportID) {
	for n := first; n <= last; n++ {
		ids = append(ids, api.ReportID{Run: run, N: uint64(n)})
	}
	return ids
}

func keepAll() Retention { return Retention{1000 * day, 1 << 40, 1000 * day, 1 << 40} }

func TestEachReportIsKeptOnceInAnyOrder(t *testing.T) {
	f, r := newFixture(t), rand.New(rand.NewPCG(1, 1))
	ids := slices.Concat(run(0, 1, 400), run(1, 1, 400), run(math.MaxUint64, 1, 400))
	ids = append(ids, api.ReportID{Run: 1, N: math.MaxUint64}, api.ReportID{Run: 1, N: math.MaxUint64 - 1})
	sent := slices.Concat(ids, ids, ids)
	r.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
	for batch := range slices.Chunk(sent, 150) {
		f.upload(batch...)
	}
	var want []api.ReportID
	for _, id := range sent {
		if !slices.Contains(want, id) {
			want = append(want, id)
		}
	}
	got := f.reports(ReportQuery{Limit: 97, Bytes: 20_000})
	if len(got) != len(want) {
		t.Fatalf("%d reports are listed, want %d", len(got), len(want))
	}
	for i, saved := range got {
		if saved.ID != want[i] || saved.Seq != uint64(i+1) {
			t.Fatalf("report %d is %v with Seq %d, want %v", i, saved.ID, saved.Seq, want[i])
		}
	}
	if n := f.count(idTable); n != 4 {
		t.Errorf("the ids take %d ranges, want 4", n)
	}
	if n := len(f.reports(ReportQuery{Agent: "host0", Limit: 50})); n != 400 {
		t.Errorf("one agent has %d reports, want 400", n)
	}
}

func TestOverlappingStretchesOfIdsAreKeptOnce(t *testing.T) {
	f, r := newFixture(t), rand.New(rand.NewPCG(2, 2))
	var want []api.ReportID
	seen := map[api.ReportID]bool{}
	for range 60 {
		var batch []api.ReportID
		for range 4 {
			first := 1 + r.IntN(300)
			batch = append(batch, run(r.Uint64N(3), first, first+r.IntN(8))...)
		}
		f.upload(batch...)
		for _, id := range batch {
			if !seen[id] {
				seen[id], want = true, append(want, id)
			}
		}
		ranges := 0
		for id := range seen {
			if !seen[api.ReportID{Run: id.Run, N: id.N + 1}] {
				ranges++
			}
		}
		if n := f.count(idTable); n != ranges {
			t.Fatalf("the ids take %d ranges, want %d", n, ranges)
		}
	}
	got := f.reports(ReportQuery{Limit: 1000})
	if !slices.EqualFunc(got, want, func(saved api.SavedReport, id api.ReportID) bool { return saved.ID == id }) {
		t.Errorf("the %d reports listed are not the %d that came first", len(got), len(want))
	}
}

func TestRetentionKeepsIdsAndTheReportsOfFindings(t *testing.T) {
	f := newFixture(t)
	f.upload(run(1, 1, 100)...)
	f.change(Change{Findings: []api.Finding{
		{ID: "a", State: api.Closed, Reports: []uint64{7, 3}}, {ID: "b", State: api.Open, Reports: []uint64{7, 9}},
	}})
	f.pass(10 * day)
	f.upload(run(1, 101, 102)...)

	limits := keepAll()
	limits.ReportAge = 9 * day
	f.prune(limits)
	f.upload(run(1, 1, 102)...)
	if got, want := f.seqs(ReportQuery{Limit: 2}), []uint64{3, 7, 9, 101, 102}; !slices.Equal(got, want) {
		t.Errorf("after retention and a repeat: %v, want %v", got, want)
	}
	f.change(Change{Findings: []api.Finding{{ID: "b", State: api.Open, Reports: []uint64{3, 7, 50, 101}}}})
	if got, want := f.seqs(ReportQuery{Finding: "b"}), []uint64{3, 7, 101}; !slices.Equal(got, want) {
		t.Errorf("the finding keeps %v, want %v", got, want)
	}

	f.pass(day)
	limits = Retention{ReportAge: day, FindingAge: time.Hour, FindingBytes: 1 << 40}
	f.prune(limits)
	if got := f.findings(FindingQuery{}); !slices.Equal(got, []string{"b"}) {
		t.Errorf("findings %v are left, want only the open one", got)
	}
	f.change(Change{Findings: []api.Finding{{ID: "b", State: api.Closed, Reports: []uint64{3}}}})
	f.prune(Retention{FindingAge: day})
	if left := f.count(findingTable) + f.count(indexTable) + f.count(pinTable) + f.count(reportTable); left != 0 {
		t.Errorf("%d records are left", left)
	}
	if got := f.totals(); got.ReportBytes != 0 || got.FindingBytes != 0 {
		t.Errorf("an empty store counts %+v", got)
	}
}

func TestRetentionBySizeDropsTheOldest(t *testing.T) {
	f, limits := newFixture(t), keepAll()
	f.upload(run(1, 1, 2000)...)
	limits.ReportBytes = 100_000
	f.prune(limits)
	seqs, size := f.seqs(ReportQuery{}), f.totals().ReportBytes
	if size > 100_000 || size < 100_000-2*pieceSize || seqs[len(seqs)-1] != 2000 || seqs[0] != uint64(2001-len(seqs)) {
		t.Errorf("kept %d bytes: %d reports from %d", size, len(seqs), seqs[0])
	}
}

func TestAJumpOfTheTimelineAgesNothing(t *testing.T) {
	f, limits := newFixture(t), Retention{30 * day, 1 << 40, 30 * day, 1 << 40}
	f.upload(run(1, 1, 3)...)
	f.change(Change{Findings: []api.Finding{{ID: "a", State: api.Closed}}})
	f.pass(day)
	f.now = f.now.Add(730 * day)
	for days := 1; days <= 30; days++ {
		f.prune(limits)
		if kept := len(f.seqs(ReportQuery{})) + len(f.findings(FindingQuery{})); (kept == 4) != (days < 30) {
			t.Fatalf("after %d days, %d of 4 are kept", days, kept)
		}
		f.pass(day)
	}
}

func TestBackgroundLossPushesOutNothingRare(t *testing.T) {
	f, limits := newFixture(t), keepAll()
	limits.ReportBytes = 400_000
	loss, flip := api.Report{Hits: []api.Hit{{Kind: api.Loss}}}, api.Report{Hits: []api.Hit{{Kind: api.Loss}, {Kind: api.Corruption}}}
	f.uploadLike(flip, run(1, 1, 1)...)
	f.uploadLike(loss, run(1, 2, 3)...)
	f.uploadLike(api.Report{Host: []api.HostEvent{{Cause: api.Paused}}}, run(1, 4, 4)...)
	f.change(Change{Findings: []api.Finding{{ID: "a", Reports: []uint64{1, 3}}}})
	began := f.now
	f.pass(day)
	f.uploadLike(loss, run(2, 1, 5000)...)
	f.prune(limits)
	if seqs := f.seqs(ReportQuery{}); !slices.Equal(seqs[:3], []uint64{1, 3, 4}) || seqs[3] < 4000 || f.totals().ReportBytes > limits.ReportBytes {
		t.Fatalf("kept %v and more, in %d bytes", seqs[:4], f.totals().ReportBytes)
	}
	f.view(func(tx *kv.Tx) error {
		reach, err := ReadReach(tx)
		if reach != (Reach{All: f.now, Rare: began}) {
			t.Errorf("the reports reach back to %+v", reach)
		}
		return err
	})

	// Rare reports are still bound by both limits.
	f.uploadLike(flip, run(3, 1, 2000)...)
	f.prune(limits)
	if seqs := f.seqs(ReportQuery{}); seqs[2] < 6000 || len(seqs) < 400 || f.totals().ReportBytes > limits.ReportBytes {
		t.Fatalf("after a flood of flips, kept %v and %d more, in %d bytes", seqs[:3], len(seqs)-3, f.totals().ReportBytes)
	}
	f.pass(limits.ReportAge)
	limits.FindingAge *= 2
	if f.prune(limits); !slices.Equal(f.seqs(ReportQuery{}), []uint64{1, 3}) || f.totals().ReportBytes != 0 {
		t.Errorf("in the end, kept %v and %+v", f.seqs(ReportQuery{}), f.totals())
	}
}

func TestTailEndsAtTheLastReport(t *testing.T) {
	f := newFixture(t)
	for n := 1; n <= 10; n++ {
		f.now = f.now.Add(time.Minute)
		f.upload(run(1, n, n)...)
	}
	f.view(func(tx *kv.Tx) error {
		for span, want := range map[time.Duration]uint64{0: 9, 150 * time.Second: 7, day: 0} {
			if after, _ := Tail(tx, span); after != want {
				t.Errorf("the last %v follow report %d, want %d", span, after, want)
			}
		}
		return nil
	})
}

func randomFinding(r *rand.Rand, id string, devices int) api.Finding {
	device := func() string { return fmt.Sprint("Dev", r.IntN(devices)) }
	f := api.Finding{ID: id, Kind: api.Host, Host: device(), State: api.Closed, Started: epoch.Add(time.Duration(r.Int64N(int64(365 * day))))}
	f.LastSeen = f.Started.Add(time.Duration(r.Int64N(int64(day))))
	if r.IntN(4) == 0 {
		f.Kind, f.Host, f.Link = api.Loss, "", &api.Link{FromDevice: device(), ToDevice: device()}
	}
	if r.IntN(devices) == 0 {
		f.State = api.Open
	}
	return f
}

func TestQueriesAgreeWithAScan(t *testing.T) {
	f, r := newFixture(t), rand.New(rand.NewPCG(2, 2))
	var all []api.Finding // by Revision
	for range 20 {
		var batch []api.Finding
		for range 40 {
			next := randomFinding(r, fmt.Sprint(r.IntN(300)), 6)
			all = append(slices.DeleteFunc(all, func(old api.Finding) bool { return old.ID == next.ID }), next)
			batch = append(batch, next)
		}
		f.change(Change{Findings: batch})
	}
	for range 300 {
		q := FindingQuery{
			Device: []string{"", "dev1", "DEV2", "none"}[r.IntN(4)], Kind: []api.Kind{"", api.Loss, api.Host}[r.IntN(3)],
			State: []api.State{"", api.Open, api.Closed}[r.IntN(3)], Newest: r.IntN(2) == 0, Limit: r.IntN(30),
		}
		if r.IntN(2) == 0 {
			q.Since = epoch.Add(time.Duration(r.IntN(300)) * day)
			q.Until = q.Since.Add(60 * day)
		}
		var want []string
		for _, x := range all {
			on := q.Device == "" || strings.EqualFold(x.Host, q.Device) ||
				x.Link != nil && (strings.EqualFold(x.Link.FromDevice, q.Device) || strings.EqualFold(x.Link.ToDevice, q.Device))
			during := q.Since.IsZero() || (x.State == api.Open || !x.LastSeen.Before(q.Since)) && !x.Started.After(q.Until)
			if on && during && (q.Kind == "" || x.Kind == q.Kind) && (q.State == "" || x.State == q.State) {
				want = append(want, x.ID)
			}
		}
		if q.Newest {
			slices.Reverse(want)
		}
		if got := f.findings(q); !slices.Equal(got, want) {
			t.Fatalf("%+v gives %v, want %v", q, got, want)
		}
	}
}

func TestAnUpdateKeepsWhatTheStoreOwns(t *testing.T) {
	f := newFixture(t)
	f.change(Change{Findings: []api.Finding{{ID: "x"}, {ID: "a", State: api.Open}}})
	f.change(Change{Ack: &Ack{"a", api.Acknowledgement{By: "kim"}}})
	f.change(Change{Ack: &Ack{"unknown", api.Acknowledgement{By: "kim"}}})
	f.change(Change{Findings: []api.Finding{{ID: "a", State: api.Closed, Revision: 99}}})
	f.view(func(tx *kv.Tx) error {
		if _, err := Finding(tx, "unknown"); !errors.Is(err, ErrNotFound) {
			t.Errorf("an unknown id: %v", err)
		}
		got, err := Finding(tx, "a")
		if got.Revision != 4 || got.FirstRevision != 2 || got.Acknowledged == nil || got.State != api.Closed {
			t.Errorf("got %+v", got)
		}
		return err
	})
}

func TestNotesAreReplacedWhole(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{5*pieceSize + 1, pieceSize, 3, 0} {
		want := bytes.Repeat([]byte{byte(size % 251)}, size)
		f.change(Change{Notes: map[string][]byte{"n": want, "other": []byte("o")}})
		f.view(func(tx *kv.Tx) error {
			if got := Note(tx, "n"); !bytes.Equal(got, want) {
				t.Errorf("a note of %d bytes reads as %d", size, len(got))
			}
			return nil
		})
	}
}
