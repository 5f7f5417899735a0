package term_test

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/must"
)

func TestAStepOfTheClockDoesNotMoveASavedDate(t *testing.T) {
	_, leader := termtest.Start(t)
	at := func(seconds int64) time.Time { return time.Unix(1.8e9+seconds, 0) }
	for _, c := range []struct{ from, until, step, started, lastSeen int64 }{
		{100, 110, 0, 100, 110},
		{100, 110, 3600, 100, 110},
		{98, 120, 3600, 98, 3720},
		{98, 130, -3600, 98, 98},
		{98, 140, 0, 98, 140},
	} {
		must.Do(leader.Change(store.Change{Findings: []api.Finding{{
			ID: "f", From: api.Instant(c.from * 1e6), Until: api.Instant(c.until * 1e6),
			Started: at(c.from + c.step), LastSeen: at(c.until + c.step),
		}}}))
		f := must.Get(term.View(leader, func(tx *kv.Tx) (*api.Finding, error) { return store.Finding(tx, "f") }))
		if !f.Started.Equal(at(c.started)) || !f.LastSeen.Equal(at(c.lastSeen)) {
			t.Errorf("%+v: it lasts from %v to %v", c, f.Started.Sub(at(0)), f.LastSeen.Sub(at(0)))
		}
	}
}
