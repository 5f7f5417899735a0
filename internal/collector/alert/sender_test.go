package alert

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"dropsight/internal/api"
)

// rig runs senders one after another on a store, in virtual time.
type rig struct {
	*testing.T
	*memory
	receiver *receiver
	sender   *sender
	began    time.Time
	elapsed  time.Duration
	fail     func(Event) error // the receiver's answer
	heard    []Event
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, began: time.Now(), memory: newMemory(), fail: func(Event) error { return nil }}
	r.receiver = &receiver{key: "k", batch: 1, parallel: 1, verifications: true, hold: func() time.Duration { return 0 }, send: func(_ context.Context, events []Event) error {
		err := r.fail(events[0])
		if err == nil {
			r.heard = append(r.heard, events...)
		}
		return err
	}}
	r.now = func() time.Time { return r.began.Add(r.elapsed) }
	r.failover()
	r.expect("")
	return r
}

func (r *rig) failover() {
	r.sender = newSender(r.receiver, r.memory)
	r.sender.wall, r.sender.mono = r.now, func() time.Duration { return r.elapsed }
	r.sender.outbox.start = func(send func()) { send() }
}

// round runs one round, and its sends to their end.
func (r *rig) round() error {
	err := r.sender.round(r.Context())
	for len(r.sender.outbox.busy) > 0 {
		r.sender.finish(r.Context(), <-r.sender.outbox.done)
	}
	return err
}

// expect lets the sender settle, and checks what the receiver has heard since the last call.
func (r *rig) expect(want string) {
	r.Helper()
	for range 5 {
		r.elapsed += maxPause
		if err := r.round(); err != nil {
			r.Fatal(err)
		}
	}
	var got []string
	for _, event := range r.heard {
		got = append(got, fmt.Sprint(event.Finding.ID, " ", event.Change))
	}
	if r.heard = nil; strings.Join(got, ", ") != want {
		r.Fatalf("heard %q, want %q", got, want)
	}
}

func TestLifeOfAnAlert(t *testing.T) {
	type step struct {
		do   func(*rig)
		want string
	}
	put := func(changes ...func(*api.Finding)) func(*rig) { return func(r *rig) { r.put("a", changes...) } }
	silence := func(devices ...string) func(*rig) { return func(r *rig) { r.silence(devices...) } }
	for name, steps := range map[string][]step{
		"opens, grows and closes":       {{put(), "a firing"}, {put(grown), ""}, {put(closed), "a resolved"}, {put(grown), ""}},
		"closed before the first send":  {{put(closed), "a firing, a resolved"}, {put(taken), ""}},
		"withdrawn unsent":              {{put(withdrawn), ""}},
		"withdrawn":                     {{put(), "a firing"}, {put(withdrawn), "a resolved"}},
		"reopens":                       {{put(closed), "a firing, a resolved"}, {put(reopened), "a firing"}},
		"shortlist becomes a link":      {{put(shortlist), "a firing"}, {put(isolated), "a updated"}},
		"isolated as it closes":         {{put(shortlist), "a firing"}, {put(isolated, closed), "a updated, a resolved"}},
		"host turns out to be a link":   {{put(paused), "a firing"}, {put(isolated), "a firing"}},
		"acknowledged":                  {{put(), "a firing"}, {put(taken), "a acknowledged"}, {put(closed), "a resolved"}},
		"back after an acknowledgement": {{put(), "a firing"}, {put(taken, closed), "a resolved"}, {put(reopened), "a firing"}},
		"back before it was resolved":   {{put(), "a firing"}, {put(taken), "a acknowledged"}, {put(reopened), "a firing"}, {put(taken), "a acknowledged"}},
		"back and gone again":           {{put(), "a firing"}, {put(taken), "a acknowledged"}, {put(reopened, closed), "a firing, a resolved"}},
		"congestion becomes a fault":    {{put(congested), "a firing"}, {put(isolated, critical), "a firing"}},
		"critical inside a silence":     {{put(congested), "a firing"}, {silence("tor3"), "a silenced"}, {put(isolated, critical), "a updated"}, {silence(), "a firing"}},
		"unlocated becomes a link":      {{put(unlocated), "a firing"}, {put(isolated), "a updated"}},
		"hovers at the line":            {{put(), "a firing"}, {put(warning), "a updated"}, {put(critical), "a firing"}, {put(warning), ""}, {put(critical), ""}},
		"size turns out to matter":      {{put(), "a firing"}, {put(bySize), "a updated"}},
		"tested while open":             {{put(), "a firing"}, {put(tested(api.Harmed)), "a verified"}, {put(grown), ""}},
		"tested after it resolved":      {{put(closed), "a firing, a resolved"}, {put(tested(api.Untested)), "a verified"}, {put(taken), ""}, {put(tested(api.Clean)), "a verified"}},
		"acknowledged unsent":           {{put(taken), ""}, {put(closed), ""}},
		"inside a silence":              {{silence("TOR3"), ""}, {put(), ""}, {put(closed), ""}, {silence(), ""}},
		"outlives a silence":            {{silence("agg-swp1"), ""}, {put(), ""}, {silence(), "a firing"}},
		"silenced while firing":         {{put(), "a firing"}, {silence("tor3"), "a silenced"}, {silence(), "a updated"}},
		"half a shortlist is silenced":  {{silence("agg-swp1"), ""}, {put(shortlist), "a firing"}},
		"silenced host":                 {{silence("web17"), ""}, {put(paused), ""}},
	} {
		for _, failovers := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/failovers=", failovers), func(t *testing.T) {
				r := newRig(t)
				for _, step := range steps {
					if step.do(r); failovers {
						r.failover()
					}
					r.expect(step.want)
				}
				if n := len(r.sender.ledger.Entries); r.findings["a"].State != api.Open && n > 0 {
					t.Errorf("%d entries remain", n)
				}
			})
		}
	}
}

func TestNewReceiverHearsOnlyWhatIsOpen(t *testing.T) {
	r := newRig(t)
	r.put("past", closed)
	r.put("present")
	r.receiver.key = "another"
	r.failover()
	r.expect("present firing")
	r.notes["another"] = []byte("from a later build")
	r.failover()
	r.expect("present firing")
}

func TestHold(t *testing.T) {
	r := newRig(t)
	r.receiver.hold = func() time.Duration { return 2 * time.Minute }
	r.put("brief", closed)
	r.put("wrong")
	r.expect("brief firing, wrong firing")
	r.put("wrong", withdrawn)
	r.failover()
	r.expect("wrong resolved")
	r.expect("brief resolved")
}

func TestFlappingFindingFiresOnce(t *testing.T) {
	r := newRig(t)
	seen := func(f *api.Finding) { f.LastSeen = r.sender.wall() }
	r.put("a", seen, closed)
	r.expect("a firing")
	r.put("a", reopened)
	r.expect("")
	r.put("a", seen, closed)
	r.expect("")
	r.expect("a resolved")
}

func TestHoldCoversTheSlowestRoute(t *testing.T) {
	for config, want := range map[string]time.Duration{
		"{}":                                   5 * time.Minute,
		"{group_interval: 10s}":                30 * time.Second,
		"{group_wait: 0s, group_interval: 1s}": time.Second,
		"{group_wait: 1s, group_interval: 1s, routes: [{}, {routes: [{group_interval: 1h}]}]}": time.Hour,
	} {
		var a alertmanager
		a.routes.Store(&route{})
		if check(t, yaml.Unmarshal([]byte(config), a.routes.Load())); a.hold() != want+holdMargin {
			t.Errorf("%s: %v", config, a.hold())
		}
	}
}

func TestGrowingFindingWritesNothing(t *testing.T) {
	r := newRig(t)
	r.put("a")
	r.expect("a firing")
	writes := r.writes
	r.put("a", grown)
	if r.expect(""); r.writes != writes {
		t.Errorf("%d more writes", r.writes-writes)
	}
}

func TestDeadReceiver(t *testing.T) {
	r := newRig(t)
	r.fail = func(Event) error { return errors.New("down") }
	r.put("old-host", paused, closed)
	r.put("link", closed)
	r.expect("")
	if waiting := r.receiver.waiting.Load(); waiting != 2 {
		t.Errorf("%d events wait, want 2", waiting)
	}
	r.elapsed += 2 * staleHost
	r.fail = func(Event) error { return nil }
	r.expect("link firing, link resolved")
}

func TestRejectedEventBlocksNoOther(t *testing.T) {
	r := newRig(t)
	r.fail = func(e Event) error { return map[string]error{"a": errRejected}[e.Finding.ID] }
	r.put("a")
	r.put("b")
	r.expect("b firing")
}

func TestLinkFaultOvertakesWarnings(t *testing.T) {
	r := newRig(t)
	for i := range maxAlerts {
		r.put(fmt.Sprint("queue", i), congested)
	}
	check(t, r.sender.round(t.Context())) // its first send stays under way
	r.put("link")
	check(t, r.sender.round(t.Context()))
	if len(r.heard) != 2 || r.heard[1].Finding.ID != "link" {
		t.Errorf("heard %d events, and last of %s", len(r.heard), r.heard[len(r.heard)-1].Finding.ID)
	}
}

func TestAlertEndsThoughItsFiringWasNeverRecorded(t *testing.T) {
	r := newRig(t)
	r.put("a")
	check(t, r.sender.round(t.Context()))
	r.failover()
	r.put("a", withdrawn)
	r.expect("a firing, a resolved")
}

func TestReturnWhileResolvedIsOnItsWay(t *testing.T) {
	r := newRig(t)
	r.put("a")
	r.expect("a firing")
	r.put("a", closed)
	check(t, r.sender.round(t.Context()))
	r.put("a", reopened)
	r.expect("a resolved, a firing")

	r.put("a", closed)
	check(t, r.sender.round(t.Context()))
	r.failover() // before the answer is recorded
	r.put("a", reopened)
	r.expect("a resolved, a resolved, a firing")
}

// testdata/ledger-0.1.cbor is what version 0.1 saved once it had told a receiver of these findings.
func TestUpgradeRepeatsNothing(t *testing.T) {
	r := newRig(t)
	r.put("loss")
	r.put("delay", func(f *api.Finding) { f.Kind = api.Delay })
	r.put("taken")
	r.put("web1", paused)
	r.put("web2", paused)
	r.put("taken", taken)
	var err error
	r.notes["k"], err = os.ReadFile("testdata/ledger-0.1.cbor")
	check(t, err)
	r.failover()
	r.expect("")
	r.put("delay", critical)
	r.put("loss", closed)
	r.put("web2", closed)
	r.expect("loss resolved, web2 resolved")
}

// Leaders die at any point, the worst being between a send and its record.
func TestOneAlertPerFindingUnderRandomFailures(t *testing.T) {
	for seed := range uint64(200) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		r.refuse = func() bool { return random.IntN(5) == 0 }
		r.fail = func(Event) error { return []error{errRejected, errors.New("down"), nil, nil, nil, nil}[random.IntN(6)] }
		const findings = 12
		for range 80 {
			id := fmt.Sprint(random.IntN(findings))
			change := []func(*api.Finding){grown, shortlist, isolated, closed}[random.IntN(4)]
			if r.put(id, change); random.IntN(3) == 0 {
				r.elapsed += 3 * time.Second
				if r.round() != nil || random.IntN(6) == 0 {
					r.failover()
				}
			}
		}
		r.refuse, r.fail = func() bool { return false }, func(Event) error { return nil }
		for id := range r.findings {
			r.put(id, closed)
		}
		for range 5 {
			r.elapsed += maxPause
			_ = r.round()
		}
		for id := range r.findings {
			events := slices.DeleteFunc(slices.Clone(r.heard), func(e Event) bool { return e.Finding.ID != id })
			pages := map[string]bool{}
			for _, e := range events {
				if e.Change == Firing {
					pages[e.Key] = true
				}
			}
			if len(pages) != 1 || events[0].Change != Firing || events[len(events)-1].Change != Resolved {
				t.Fatalf("seed %d, finding %s: %d keys fired, in %+v", seed, id, len(pages), events)
			}
		}
	}
}

func TestHarmIsSilentUntilItIsSomethingElse(t *testing.T) {
	type changes = []func(*api.Finding)
	for name, steps := range map[string][]struct {
		changes changes
		want    string
	}{
		"becomes loss":         {{changes{undecided}, ""}, {changes{grown}, ""}, {changes{lost}, "a firing"}},
		"becomes congestion":   {{changes{undecided}, ""}, {changes{congested}, "a firing"}},
		"closes as loss":       {{changes{undecided}, ""}, {changes{lost, closed}, "a firing, a resolved"}},
		"loss after it closed": {{changes{undecided, closed}, ""}, {changes{lost}, "a firing, a resolved"}},
		"withdrawn":            {{changes{undecided}, ""}, {changes{withdrawn}, ""}},
		"tested":               {{changes{undecided}, ""}, {changes{tested(api.Clean)}, ""}, {changes{closed}, ""}},
		"loss returns as harm": {{nil, "a firing"}, {changes{undecided}, ""}, {changes{closed}, "a resolved"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.fail = func(e Event) error {
				if e.Labels["recurrence"] != "" {
					t.Errorf("labels %v are not those of a new finding", e.Labels)
				}
				return nil
			}
			for _, step := range steps {
				r.put("a", step.changes...)
				r.failover()
				r.expect(step.want)
			}
		})
	}
}
