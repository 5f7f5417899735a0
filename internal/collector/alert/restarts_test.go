package alert

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"sync"
	"testing"
	"time"

	"dropsight/internal/known"
)

const groupWait = 100 * time.Second

// forgetful is an Alertmanager in a rig's time, with room for one alert. It pages once it has held that for groupWait.
type forgetful struct {
	*rig
	lock           sync.Mutex
	down, readable bool
	full           bool // it drops what is posted
	started        time.Time
	alerts         []postedAlert
	took           time.Time
	paged          bool
}

func newForgetful(t *testing.T, readable bool) *forgetful {
	f := &forgetful{rig: newRig(t), readable: readable, started: time.Now()}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	base, err := url.Parse(server.URL)
	check(t, err)
	f.receiver = alertmanagerReceiver(base)
	f.receiver.key = server.URL
	f.failover()
	f.rounds(1)
	return f
}

func (f *forgetful) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.lock.Lock()
	defer f.lock.Unlock()
	switch {
	case f.down, r.Method == http.MethodGet && !f.readable:
		w.WriteHeader(http.StatusServiceUnavailable)
	case path.Base(r.URL.Path) == "status":
		fmt.Fprintf(w, `{"uptime": %q, "config": {"original": "route: {group_wait: %s, group_interval: 1s}"}}`,
			f.started.Format(time.RFC3339), groupWait)
	case r.Method == http.MethodGet:
		_ = json.NewEncoder(w).Encode(f.alerts)
	case !f.full:
		if f.alerts == nil {
			f.took = f.now()
		}
		if json.NewDecoder(r.Body).Decode(&f.alerts) == nil && f.alerts[0].EndsAt.Before(time.Now().Add(lease/2)) {
			f.alerts = nil
		}
	}
}

// pass runs a round each five seconds, with the Alertmanager up or down.
func (f *forgetful) pass(d time.Duration, down bool) {
	const step = 5 * time.Second
	for range d / step {
		f.lock.Lock()
		f.down, f.elapsed = down, f.elapsed+step
		f.paged = f.paged || f.alerts != nil && f.now().Sub(f.took) >= groupWait
		f.lock.Unlock()
		check(f.T, f.round())
	}
}

func (f *forgetful) restart() {
	f.lock.Lock()
	defer f.lock.Unlock()
	f.alerts, f.started = nil, f.now()
}

func (f *forgetful) holds() bool {
	f.lock.Lock()
	defer f.lock.Unlock()
	return f.alerts != nil
}

func TestABriefFaultPagesWheneverAlertmanagerRestarts(t *testing.T) {
	for _, test := range []struct {
		readable bool
		outage   time.Duration
	}{{true, 0}, {true, 3 * groupWait}, {false, 3 * groupWait}} {
		for after := 10 * time.Second; after <= groupWait; after += 10 * time.Second {
			f := newForgetful(t, test.readable)
			f.put("a", closed)
			f.pass(after, false)
			f.restart()
			f.pass(test.outage, true)
			f.failover()
			f.pass(defaultHold+time.Minute, false)
			if !f.paged || f.holds() {
				t.Errorf("%+v after %s: paged is %t, and firing %t", test, after, f.paged, f.holds())
			}
		}
	}
}

func TestAnAlertmanagerThatCrashesJustAfterAPageDoesNotPageAgain(t *testing.T) {
	f := newForgetful(t, true)
	f.put("a", closed)
	if f.pass(groupWait+5*time.Second, false); !f.paged {
		t.Fatal("it has not paged")
	}
	f.restart()
	f.paged = false
	if f.pass(defaultHold, false); f.holds() {
		t.Fatal("the alert still fires")
	}
	var failure error
	if f.paged {
		failure = errors.New("it paged again")
	}
	known.Expect(t, "crashed-alertmanager", "^it paged again$", failure)
}

func TestAnOutageWithoutARestartProlongsNoHold(t *testing.T) {
	f := newForgetful(t, true)
	f.put("a", closed)
	f.pass(10*time.Second, false)
	f.pass(groupWait, true)
	if f.pass(2*maxPause, false); f.holds() {
		t.Error("the alert still fires")
	}
}

func TestARestartedMemberGetsAnEndedAlertOnlyIfNoOtherHoldsIt(t *testing.T) {
	for _, both := range []bool{false, true} {
		a, b := newForgetful(t, true), newForgetful(t, true)
		cluster := []*receiver{a.receiver, b.receiver}
		for _, f := range []*forgetful{a, b} {
			f.receiver.cluster = cluster
			f.put("a")
			f.pass(10*time.Second, false)
			f.put("a", closed)
		}
		if b.restart(); both {
			a.restart()
		}
		for range 60 {
			a.pass(5*time.Second, false)
			if b.pass(5*time.Second, false); b.holds() && !both {
				t.Fatal("the restarted member was sent the alert")
			}
		}
		if !a.paged && !b.paged || len(a.sender.ledger.Entries)+len(b.sender.ledger.Entries) > 0 {
			t.Errorf("both restarted: %t; paged: %t, %t; or an alert never resolved", both, a.paged, b.paged)
		}
	}
}

func TestAnAlertThatIsDroppedUnseenPages(t *testing.T) {
	f := newForgetful(t, false)
	f.put("a", closed)
	for _, full := range []bool{true, false} {
		f.lock.Lock()
		f.full = full
		f.lock.Unlock()
		f.pass(2*defaultHold, false)
	}
	var failure error
	if !f.paged {
		failure = errors.New("nobody was paged")
	}
	known.Expect(t, "unread-alertmanager", "nobody was paged", failure)
}

func TestAMemberThatRestartsUnseenGetsNoEndedAlert(t *testing.T) {
	a, b := newForgetful(t, false), newForgetful(t, false)
	for _, f := range []*forgetful{a, b} {
		f.receiver.cluster = []*receiver{a.receiver, b.receiver}
		f.put("a")
		f.pass(10*time.Second, false)
		f.put("a", closed)
	}
	b.restart()
	var failure error
	if b.pass(time.Minute, false); b.holds() {
		failure = errors.New("it was sent the alert")
	}
	known.Expect(t, "unread-alertmanager", "was sent the alert", failure)
}
