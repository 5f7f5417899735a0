package readiness

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func start(t *testing.T, dir, settings string) *run {
	ctx, cancel := context.WithCancel(t.Context())
	r := &run{T: t, dir: dir, states: make(chan error), stop: func() { cancel(); synctest.Wait() }}
	notify := func(state string) { r.started = r.started || state == systemd.Ready }
	go Announcer{dir, settings, time.Second, notify}.Run(ctx, r.states)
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
