package readiness

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"dropsight/internal/client"
	"dropsight/internal/systemd"
)

// run is one run of an agent.
type run struct {
	*testing.T
	dir     string
	states  chan error
	started bool // as systemd sees it
	stop    func()
}

func start(t *testing.T, dir, settings string) *run { return startAs(t, dir, "1.0", settings) }

func startAs(t *testing.T, dir, program, settings string) *run {
	ctx, cancel := context.WithCancel(t.Context())
	r := &run{T: t, dir: dir, states: make(chan error), stop: func() { cancel(); synctest.Wait() }}
	notify := func(state string) { r.started = r.started || state == systemd.Ready }
	go Announcer{dir, program, settings, time.Second, notify}.Run(ctx, r.states)
	return r
}

// expect takes the reason that Check must give, or "" for ready.
func (r *run) expect(reason string, started bool) {
	r.Helper()
	time.Sleep(time.Minute)
	synctest.Wait()
	if err := Check(r.dir); (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) || r.started != started {
		r.Errorf("got %v and started %v, want %q and %v", err, r.started, reason, started)
	}
}

func TestOnlyNewSettingsMustBeProvenToSystemd(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		r := start(t, dir, "right")
		r.expect("starting", false)
		r.states <- nil
		r.expect("", true)
		r.states <- errors.New("revoked")
		r.expect("revoked", true)
		r.states <- nil
		r.expect("", true)
		r.stop()
		r.expect("none runs", true)

		r = start(t, dir, "wrong")
		r.states <- errors.New("another fleet's credentials")
		r.expect("another fleet's", false)
		r.stop()

		r = start(t, dir, "right")
		r.states <- errors.New("no collector answered")
		r.expect("no collector", true)
		r.stop()
	})
}

func TestARefusalEndsTheExcuse(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		r := start(t, dir, "right")
		r.states <- nil
		r.stop()
		r = start(t, dir, "right")
		r.states <- &client.Refusal{Status: http.StatusNotFound, Message: "not in the topology"}
		r.expect("not in the topology", false)
		r.stop()
	})
}

func TestAnUpgradeWhileCutOffFailsOnlyOnce(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		r := start(t, dir, "right")
		r.states <- nil
		r.stop()
		for _, try := range []struct {
			settings string
			started  bool
		}{{"wrong", false}, {"wrong", false}, {"right", false}, {"right", true}, {"right", true}} {
			r = startAs(t, dir, "2.0", try.settings)
			r.states <- errors.New("no collector answered")
			r.expect("no collector", try.started)
			r.stop()
		}
	})
}
