package analysis

import (
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/locate/seam"
)

// filling is a locator that has no room for reports while it is full.
type filling struct {
	seam.Locator
	full  *atomic.Bool
	steps *atomic.Int64
}

func (f filling) Step(m seam.Moment) seam.Ready {
	ready := f.Locator.Step(m)
	ready.Full = f.full.Load()
	f.steps.Add(1)
	return ready
}

func TestReportsWaitInTheStoreWhileTheLocatorIsFull(t *testing.T) {
	t.Parallel()
	var full, given atomic.Bool
	var steps atomic.Int64
	_, now := termtest.Start(t)
	r := &rig{T: t, Analysis: &Analysis{Term: now}}
	r.wrap = func(l seam.Locator) seam.Locator { return filling{l, &full, &steps} }
	r.sabotage = func(in seam.Input, _ bool) { given.CompareAndSwap(false, in.Report != nil) }
	full.Store(true)
	r.run(oneRack)
	termtest.Eventually(t, "the first step", func() bool { return steps.Load() > 0 })
	r.flip(1)
	then := steps.Load()
	termtest.Eventually(t, "further steps", func() bool { return steps.Load() > then+3 })
	if given.Load() {
		t.Error("a full locator was given a report")
	}
	full.Store(false)
	termtest.Eventually(t, "the flip's finding", func() bool { return len(r.findings(store.FindingQuery{})) > 0 })
}

func TestANewLeaderIsAsFarBehindAsTheLast(t *testing.T) {
	t.Parallel()
	var busy atomic.Bool
	_, now := termtest.Start(t)
	r := &rig{T: t, Analysis: &Analysis{Term: now}}
	r.wrap = func(l seam.Locator) seam.Locator { return undeciding{l, &busy} }
	from := r.Timeline.Now().Add(-time.Minute)
	r.must(r.Change(store.Change{Notes: map[string][]byte{behindNote: kv.Key("", uint64(from))}}))
	noted := func() api.Instant {
		at, err := term.View(r.Term, func(tx *kv.Tx) (api.Instant, error) { return undecidedFrom(tx), nil })
		r.must(err)
		return at
	}
	busy.Store(true)
	r.run(oneRack)
	termtest.Eventually(t, "it is a minute behind, and blind since then", func() bool {
		found := r.Latest()
		return found.Behind >= time.Minute && found.Blind.From == from
	})
	busy.Store(false)
	termtest.Eventually(t, "it leaves no lag once it has caught up", func() bool { return noted() == 0 })
	busy.Store(true)
	termtest.Eventually(t, "it leaves its own lag", func() bool { return noted() > from })
}

func TestANewLeaderRereadsWhatTheLastHadReadAndNotWeighed(t *testing.T) {
	t.Parallel()
	const saved, located, undecided = 30, 10, 8 // one report every 10 s
	_, now := termtest.Start(t)
	r := &rig{T: t, Analysis: &Analysis{Term: now}}
	start := r.Timeline.Now()
	at := func(n uint64) api.Instant { return start.Add(time.Duration(n) * 10 * time.Second) }
	for n := uint64(1); n <= saved; n++ {
		report := api.Report{ID: api.ReportID{Run: 1, N: n}, Agent: "b"}
		body, err := api.Marshal(report)
		r.must(err)
		_, err = r.Commit(store.Pack([]store.Records{store.Records{}.Append(report.ID, report.Agent, body)}).Command(at(n)))
		r.must(err)
	}
	notes := map[string][]byte{behindNote: kv.Key("", uint64(at(undecided)))}
	r.must(r.Change(store.Change{Located: located, Notes: notes}))
	h, err := term.View(r.Term, func(tx *kv.Tx) (handover, error) { return readHandover(tx, at(saved)) })
	if err != nil || h.after != undecided-1 {
		t.Errorf("it reads the reports after %d: %v", h.after, err)
	}
}
