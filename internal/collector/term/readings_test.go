package term

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/timeline"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// withReports returns a lone node's term, with about so many MiB of reports that hold evidence.
func withReports(t *testing.T, mib uint64) (term *Term, last uint64) {
	dir, started := t.TempDir(), make(chan *Term, 1)
	node := must.Get(replica.Open(replica.Config{
		Address: "node:1", Dir: dir, Log: slog.New(slog.DiscardHandler), Apply: store.Apply,
		Formats: replica.Formats{Oldest: store.Format, Newest: store.Format},
		Lead: func(ctx context.Context, raft *replica.Leadership) {
			started <- &Term{Ctx: ctx, Raft: raft, Timeline: timeline.Open(filepath.Join(dir, "timeline.db"))}
		},
	}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = node.Run(t.Context()) })
	term = <-started
	return term, upload(t, term, 1, mib)
}

// upload saves reports that are no noise, and returns how many.
func upload(t *testing.T, term *Term, run, mib uint64) uint64 {
	last := mib * 32
	body := must.Get(api.Marshal(api.Report{Boot: string(make([]byte, 32<<10)), Silences: []api.Silence{{}}}))
	var records store.Records
	for n := range last {
		records = records.Append(api.ReportID{Run: run, N: n + 1}, "a", body)
	}
	index := must.Get(term.Commit(store.Pack([]store.Records{records}).Command(term.Timeline.Now())))
	must.Do(term.Raft.WaitApplied(t.Context(), index))
	return last
}

// firstPrune plays one leader's turns for some time, and returns after how long it would remove reports, or 0.
func firstPrune(term *Term, lasts time.Duration, behind func(now time.Duration) time.Duration) time.Duration {
	r := retainer{
		Term: term, limits: store.Retention{ReportAge: time.Hour, ReportBytes: 100_000, FindingAge: time.Hour},
		fabric: func(context.Context) (*topology.Topology, error) { return nil, replica.ErrNotLeader },
	}
	for now := time.Second; now <= lasts; now += time.Second {
		change := must.Get(r.due(now, behind(now)))
		if change.Prune != nil {
			return now
		}
		must.Do(term.Change(change))
	}
	return 0
}

func TestLeadersThatEachLastOnlySecondsStillRemoveReports(t *testing.T) {
	t.Parallel()
	term, last := withReports(t, 1)
	must.Do(term.Change(store.Change{Located: last}))
	leaders := 1
	for leaders < 10 && firstPrune(term, 5*time.Second, func(time.Duration) time.Duration { return 0 }) == 0 {
		leaders++
	}
	if leaders != 2 {
		t.Errorf("it took %d leaders", leaders)
	}
}

func TestReportsStayForAsLongAsTheLocatorIsBehind(t *testing.T) {
	t.Parallel()
	term, last := withReports(t, 1)
	must.Do(term.Change(store.Change{Located: last}))
	const stuck = 30 * time.Second
	if after := firstPrune(term, time.Minute, func(now time.Duration) time.Duration { return now % stuck }); after != stuck {
		t.Errorf("they went after %v", after)
	}
}

func TestFindingsReportsCountTowardsAdmission(t *testing.T) {
	t.Parallel()
	term, last := withReports(t, 25)
	limits := store.Retention{ReportBytes: 32 << 20}
	all := last + upload(t, term, 2, 25)
	must.Do(term.Change(store.Change{Located: all, Prune: &store.Prune{Retention: limits, Sorted: &store.Sorted{Through: last}}}))
	must.Do(term.Change(store.Change{Prune: &store.Prune{Retention: limits, Sorted: &store.Sorted{Through: last}}}))
	term.unread.room.Store(limits.ReportBytes)
	for decided, want := range map[uint64]bool{last: false, all: true} {
		term.unread.undecided = store.Unread{}
		term.unread.decided.Store(&decided)
		if must.Get(term.hasRoom()) != want {
			t.Errorf("with %d of %d reports decided, room is not %t", decided, all, want)
		}
	}
}

func TestAnUploadWaitsAMomentForRoomAndNoLonger(t *testing.T) {
	t.Parallel()
	term, last := withReports(t, 17)
	began := time.Now()
	if must.Get(term.AwaitRoom()) || time.Since(began) < roomWait {
		t.Errorf("a full room took it, or refused it after %v", time.Since(began))
	}
	must.Do(term.Change(store.Change{Located: last}))
	if !must.Get(term.AwaitRoom()) {
		t.Error("it is refused although all is read")
	}
}
