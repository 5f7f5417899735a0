package analysis

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/locate/seam"
)

func TestANewLocatorRereadsLessBesideManyHeavyFaults(t *testing.T) {
	const seconds, located = 80, 60 // one report in each
	for _, c := range []struct {
		faults, hits int
		least, most  uint64
	}{{120, 10_000, 15, 16}, {120, 100, located, located}, {2, 600_000, located, located}} {
		db, err := kv.Open(filepath.Join(t.TempDir(), "state.db"))
		r := &rig{T: t}
		r.must(err)
		defer db.Close()
		apply := func(command []byte) { r.must(db.Update(func(tx *kv.Tx) error { return store.Apply(tx, command) })) }
		now := api.Instant(1)
		for n := range uint64(seconds) {
			now = now.Add(time.Second)
			report := api.Report{ID: api.ReportID{Run: 1, N: n + 1}, Agent: "a"}
			body, err := api.Marshal(report)
			r.must(err)
			var records store.Records
			apply(store.Pack([]store.Records{records.Append(report.ID, report.Agent, body)}).Command(now))
		}
		change := store.Change{Located: located, Notes: map[string][]byte{settledNote: kv.Key("", located)}}
		for i := range c.faults {
			change.Findings = append(change.Findings, api.Finding{
				ID: fmt.Sprint(i), State: api.Open, Kind: api.Loss, Link: &api.Link{}, Hits: c.hits, From: 1, Until: now,
			})
		}
		command, err := change.Command()
		r.must(err)
		apply(command)
		r.must(db.View(func(tx *kv.Tx) error {
			h, err := readHandover(tx, now)
			if again := located - h.after; again < c.least || again > c.most {
				t.Errorf("beside %d faults of %d hits, it reads %d s again", c.faults, c.hits, again)
			}
			return err
		}))
	}
}

func TestTheTimeOfASwampedLocatorIsBlind(t *testing.T) {
	_, now := termtest.Start(t)
	a := &Analysis{Term: now}
	for _, swamped := range []bool{false, true} {
		a.publish(Overview{Coverage: seam.Coverage{Swamped: swamped}})
		if found := a.Latest(); (found.Blind.Until != 0) != swamped || (len(found.Notices) > 0) != swamped {
			t.Errorf("swamped is %v, the blind time %v, and the notices %q", swamped, found.Blind, found.Notices)
		}
	}
}
