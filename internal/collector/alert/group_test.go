package alert

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"dropsight/internal/api"
)

// trouble makes a finding about a host that begins now.
func (r *rig) trouble(host string, cause api.Cause) func(*api.Finding) {
	return func(f *api.Finding) {
		paused(f)
		f.Host, f.Cause, f.Started, f.LastSeen = host, cause, r.sender.wall(), r.sender.wall()
	}
}

// wait runs rounds for a while, with a new leader for each if failovers is set, and returns the alerts that fired and resolved.
func (r *rig) wait(d time.Duration, failovers bool) (fired, resolved []Event) {
	for end := r.elapsed + d; r.elapsed < end; r.elapsed += 5 * time.Second {
		check(r.T, r.round())
		if check(r.T, r.sender.save()); failovers {
			r.failover()
		}
	}
	for _, e := range r.heard {
		switch e.Change {
		case Firing:
			fired = append(fired, e)
		case Resolved:
			resolved = append(resolved, e)
		}
	}
	return fired, resolved
}

func TestRollingRestartIsOneAlert(t *testing.T) {
	for _, failovers := range []bool{false, true} {
		r := newRig(t)
		for i := range 100 {
			host := fmt.Sprint("web", i)
			r.put(host, r.trouble(host, []api.Cause{api.Stopped, api.Silent}[i%2]))
			r.wait(10*time.Second, failovers)
			r.put(host, r.trouble(host, api.Restarted), closed)
			r.wait(20*time.Second, failovers)
		}
		fired, resolved := r.wait(5*time.Minute, failovers)
		if len(fired) != 1 || len(resolved) != 1 || resolved[0].Summary != "100 findings together, first on web0: 100 restarted (no link is blamed)" {
			t.Errorf("failovers %v: fired %+v, resolved %+v", failovers, fired, resolved)
		}
		if n := len(r.notes["k"]); n > 100 || len(r.heard) > 12 {
			t.Errorf("%d bytes remain, after %d events", n, len(r.heard))
		}
	}
}

func TestHostThatDoesNotComeBackGetsItsOwnAlert(t *testing.T) {
	r := newRig(t)
	for i := range 20 {
		host := fmt.Sprint("web", i)
		if r.put(host, r.trouble(host, api.Stopped)); i != 7 {
			r.put(host, closed)
		}
		r.wait(20*time.Second, false)
	}
	fired, resolved := r.wait(time.Hour, false)
	if len(fired) != 2 || fired[1].Summary != "web7: stopped (no link is blamed)" || len(resolved) != 1 {
		t.Fatalf("fired %+v, resolved %+v", fired, resolved)
	}
	r.heard = nil
	r.put("web7", closed) // as when it is retired
	r.expect("web7 resolved")
}

func TestHostsThatReturnLateLeaveTheLastItsOwnAlert(t *testing.T) {
	r := newRig(t)
	hosts := []string{"web0", "web1", "web2"}
	for _, host := range hosts {
		r.put(host, r.trouble(host, api.Silent))
		r.wait(10*time.Second, false)
	}
	for _, host := range hosts[:2] {
		r.wait(10*time.Minute, false)
		r.put(host, closed)
	}
	fired, resolved := r.wait(10*time.Minute, false)
	if len(fired) != 3 || fired[2].Summary != "web2: silent (no link is blamed)" || len(resolved) != 2 {
		t.Errorf("fired %+v, resolved %+v", fired, resolved)
	}
}

func TestFleetWideStallIsOneAlert(t *testing.T) {
	r := newRig(t)
	const hosts = 4000
	for i := range hosts {
		if r.put(fmt.Sprint(i), r.trouble(fmt.Sprint("web", i), []api.Cause{api.Silent, api.Silent, api.Paused, api.Overload}[i%4])); i%1000 == 999 {
			r.wait(time.Second, false)
		}
	}
	r.failover()
	r.wait(5*time.Minute, false)
	want := "4000 findings together, first on web0: 2000 silent, 1000 overload, 1000 paused (no link is blamed); 4000 open: web0, web1, web2, web3, web4, ..."
	entry := r.sender.ledger.Entries["0"]
	if got := entry.tally().summary(); got != want || len(r.notes["k"]) > 64<<10 {
		t.Errorf("%q, saved in %d bytes", got, len(r.notes["k"]))
	}
	for i := range hosts {
		if r.put(fmt.Sprint(i), closed); i%1333 == 0 {
			r.wait(time.Second, false)
		}
	}
	if fired, resolved := r.wait(5*time.Minute, false); len(fired) != 1 || len(resolved) != 1 || len(r.heard) > 6 {
		t.Errorf("%d fired and %d resolved, in %d events", len(fired), len(resolved), len(r.heard))
	}
}

func TestHostAlertsPastTheLimitAreSummedUp(t *testing.T) {
	r := newRig(t)
	for i := range maxAlerts - 1 {
		r.put(fmt.Sprint("queue", i), congested)
	}
	for i := range 5 {
		r.put(fmt.Sprint("web", i), r.trouble(fmt.Sprint("web", i), api.DiskFull))
		r.wait(time.Second, false)
		r.elapsed += 2 * groupGap
	}
	fired, _ := r.wait(time.Second, false)
	if g := r.sender.ledger.Entries["web0"].tally(); len(fired) != maxAlerts || g == nil || g.Open != 5 {
		t.Errorf("%d fired, and the group is %+v", len(fired), g)
	}
}

func TestGroupHidesNothing(t *testing.T) {
	for name, test := range map[string]func(*rig){
		"a member turns out to be a link":   func(r *rig) { r.put("b", isolated); r.expect("b firing, a updated") },
		"the first turns out to be a link":  func(r *rig) { r.put("a", isolated); r.expect("a firing, b firing") },
		"the first is silenced":             func(r *rig) { r.silence("web1"); r.expect("") },
		"all are silenced":                  func(r *rig) { r.silence("web1", "web2"); r.expect("a silenced") },
		"the first is acknowledged":         func(r *rig) { r.put("a", taken); r.expect("") },
		"one is acknowledged, one silenced": func(r *rig) { r.put("a", taken); r.silence("web2"); r.expect("a acknowledged") },
		"trouble after an acknowledgement": func(r *rig) {
			r.put("a", taken)
			r.put("b", taken)
			r.put("c", r.trouble("web3", api.Silent))
			r.expect("a acknowledged, c firing")
		},
		"the first is withdrawn":  func(r *rig) { r.put("a", withdrawn); r.expect("") },
		"another kind of trouble": func(r *rig) { r.put("c", r.trouble("web3", api.DiskFull)); r.expect("c firing") },
		"trouble much later":      func(r *rig) { r.elapsed += groupGap; r.put("c", r.trouble("web3", api.Silent)); r.expect("c firing") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.put("a", r.trouble("web1", api.Silent))
			r.put("b", r.trouble("web2", api.Silent))
			r.expect("a firing")
			test(r)
		})
	}
}

// Whatever happens to hosts, leaders and the receiver, every open finding is behind an alert that has fired, and all alerts end.
func TestGroupsUnderRandomFailures(t *testing.T) {
	for seed := range uint64(100) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 1))
		r.refuse = func() bool { return random.IntN(8) == 0 }
		r.fail = func(Event) error { return []error{errRejected, nil, nil, nil}[random.IntN(4)] }
		for range 150 {
			id := fmt.Sprint(random.IntN(15))
			cause := []api.Cause{api.Silent, api.Restarted, api.DiskFull}[random.IntN(3)]
			if _, known := r.findings[id]; !known {
				r.put(id, r.trouble(id, cause))
			}
			r.put(id, []func(*api.Finding){r.trouble(id, cause), closed, closed, reopened, withdrawn, isolated}[random.IntN(6)])
			r.elapsed += time.Duration(random.IntN(40)) * time.Second
			if random.IntN(2) == 0 && r.sender.round(t.Context()) != nil || random.IntN(10) == 0 {
				r.failover() // perhaps with sends that were never recorded
			} else if random.IntN(2) == 0 {
				_ = r.round()
			}
		}
		r.refuse, r.fail = func() bool { return false }, func(Event) error { return nil }
		firing := func() map[string]bool {
			r.wait(10*time.Minute, false)
			alerts := map[string]bool{}
			for _, e := range r.heard {
				if alerts[e.Finding.ID] = true; e.Change == Resolved {
					delete(alerts, e.Finding.ID)
				}
			}
			return alerts
		}
		covered := firing()
		for id := range maps.Clone(covered) {
			if e := r.sender.ledger.Entries[id]; e != nil && e.Group != nil {
				for _, member := range e.Group.Open {
					covered[member] = true
				}
			}
		}
		for id, f := range r.findings {
			if f.State == api.Open && !covered[id] {
				t.Fatalf("seed %d: no alert stands for %s", seed, id)
			}
			r.put(id, closed)
		}
		if left := firing(); len(left) > 0 || len(r.sender.ledger.Entries)+len(r.sender.ledger.members) > 0 {
			t.Fatalf("seed %d: %v still fire", seed, left)
		}
	}
}
