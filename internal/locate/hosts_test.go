package locate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/topology"
)

// desk feeds a Locator by hand. Every host sends a heartbeat each second, unless it is down.
type desk struct {
	*testing.T
	topo     *topology.Topology
	locator  *locate.Locator
	now      time.Duration
	seq      uint64
	log      []*api.SavedReport
	beats    map[string]*api.Heartbeat
	down     map[string]bool
	findings []api.Finding
}

const (
	origin api.Instant = 1e9
	victim             = "host-0-1-0-1"
)

func at(d time.Duration) api.Instant { return origin.Add(d) }

// newDesk starts 20 s into a quiet run.
func newDesk(t *testing.T, topo *topology.Topology) *desk {
	d := &desk{T: t, topo: topo, locator: locate.New(topo, locate.Options{}, nil), beats: map[string]*api.Heartbeat{}, down: map[string]bool{}}
	for _, dev := range topo.Devices {
		if dev.Host {
			d.beats[dev.Name] = &api.Heartbeat{Run: 1}
		}
	}
	d.wait(20 * sec)
	return d
}

func (d *desk) wait(length time.Duration) {
	for end := d.now + length; d.now < end; {
		d.now += 50 * ms
		for name, hb := range d.beats {
			if d.now%sec == 0 && !d.down[name] {
				hb.Counters.Sent++
				hb.Counters.Received++
				d.locator.Heartbeat(name, hb, at(d.now))
			}
		}
		for _, f := range d.locator.Step(at(d.now), time.Unix(0, 0).Add(d.now)) {
			if i := slices.IndexFunc(d.findings, func(g api.Finding) bool { return g.ID == f.ID }); i >= 0 {
				d.findings[i] = f
			} else {
				d.findings = append(d.findings, f)
			}
		}
	}
}

func (d *desk) report(agent string, r api.Report) {
	d.seq++
	r.Agent, r.At = agent, at(d.now)
	if hb := d.beats[agent]; hb != nil {
		r.ID.Run = hb.Run
	}
	d.log = append(d.log, &api.SavedReport{Report: r, Seq: d.seq, Saved: at(d.now)})
	d.locator.Report(d.log[len(d.log)-1])
}

func (d *desk) admit(cause api.Cause, length time.Duration) {
	d.report(victim, api.Report{Host: []api.HostEvent{{Cause: cause, At: at(d.now - length), Until: at(d.now)}}})
}

func (d *desk) away(length time.Duration) {
	d.down[victim] = true
	d.wait(length)
	d.down[victim] = false
}

func (d *desk) failover() {
	d.locator = locate.New(d.topo, locate.Options{}, slices.Clone(d.findings))
	for _, r := range d.log {
		d.locator.Report(r)
	}
}

// expect checks all findings, each given as its state, kind, and what it is about.
func (d *desk) expect(want ...string) {
	d.Helper()
	var got []string
	for _, f := range d.findings {
		about := f.Host + f.Device
		if f.Link != nil {
			about = f.Link.FromDevice + ">" + f.Link.ToDevice
		}
		got = append(got, fmt.Sprint(f.State, " ", f.Kind, " ", about, " ", f.Cause))
	}
	if !slices.Equal(got, want) {
		d.Fatalf("at %v: got %q, want %q", d.now, got, want)
	}
}

func label(state api.State, cause api.Cause) string {
	if cause == api.Silent {
		return fmt.Sprint(state, " unknown ", victim, " ", cause)
	}
	return fmt.Sprint(state, " host ", victim, " ", cause)
}

func TestHostTrouble(t *testing.T) {
	topo := build(t, narrow)
	for name, test := range map[string]func(d *desk){
		"each cause is said, and closes": func(d *desk) {
			d.admit(api.Overload, sec)
			d.admit(api.ClockJump, 0)
			d.wait(sec)
			d.expect(label(api.Open, api.Overload), label(api.Open, api.ClockJump))
			d.wait(12 * sec)
			d.expect(label(api.Closed, api.Overload), label(api.Closed, api.ClockJump))
		},
		"a pause explains its silence and its overflow": func(d *desk) {
			d.away(9 * sec)
			d.expect(label(api.Open, api.Silent))
			d.admit(api.Paused, 9*sec)
			d.admit(api.Overload, 7*sec)
			d.wait(15 * sec)
			d.expect(label(api.Closed, api.Paused))
		},
		"a partition stays unknown": func(d *desk) {
			d.away(40 * sec)
			d.admit(api.Paused, 100*ms)
			d.wait(15 * sec)
			d.expect(label(api.Closed, api.Silent), label(api.Closed, api.Paused))
		},
		"a crash loop on an empty disk is one finding": func(d *desk) {
			for _, down := range []time.Duration{8 * sec, sec, 20 * sec, 8 * sec} {
				d.away(down)
				d.beats[victim].Run++
				d.wait(2 * sec)
			}
			d.expect(label(api.Open, api.Restarted))
		},
		"a goodbye lasts until the agent is back": func(d *desk) {
			d.locator.Heartbeat(victim, &api.Heartbeat{Run: 1, Goodbye: true}, at(d.now))
			d.locator.Heartbeat(victim, &api.Heartbeat{Run: 1}, at(d.now)) // overtaken on the way
			d.away(30 * sec)
			d.expect(label(api.Open, api.Stopped))
			d.beats[victim].Run++
			d.wait(15 * sec)
			d.expect(label(api.Closed, api.Restarted))
		},
		"drift is measured against the fleet": func(d *desk) {
			for name, hb := range d.beats {
				hb.DriftPPM = new(400.0) // the leader's own clock is slow
				if name == victim {
					hb.DriftPPM = new(150.0)
				}
			}
			d.wait(8 * sec)
			d.expect(label(api.Open, api.ClockDrift))
		},
		"a leader that is cut off or paused labels nobody": func(d *desk) {
			for name := range d.beats {
				d.down[name] = true
			}
			d.wait(30 * sec)
			// A desk's hosts send no traces, which has a notice of its own.
			notices := slices.DeleteFunc(d.locator.Notices(), func(n string) bool { return strings.HasPrefix(n, "No switch answers traces") })
			if len(notices) != 1 {
				d.Errorf("notices: %q", notices)
			}
			clear(d.down)
			d.away(4 * sec)
			d.now += time.Minute
			d.away(4 * sec)
			d.wait(20 * sec)
			d.expect()
		},
		"a new leader is told who ran before": func(d *desk) {
			d.failover()
			d.locator.Expect(victim)
			d.away(12 * sec)
			d.expect(label(api.Open, api.Silent))
			d.beats[victim].Run++
			d.locator.Meet(victim, d.beats[victim].Run, true, at(d.now))
			d.wait(15 * sec)
			d.expect(label(api.Closed, api.Restarted))
		},
		"a run after a goodbye is heard by a new leader": func(d *desk) {
			d.locator.Heartbeat(victim, &api.Heartbeat{Run: 1, Goodbye: true}, at(d.now))
			d.away(2 * sec)
			d.failover()
			d.locator.Expect(victim)
			d.beats[victim].Run++
			d.locator.Meet(victim, d.beats[victim].Run, true, at(d.now))
			d.wait(15 * sec)
			d.expect(label(api.Closed, api.Restarted))
		},
		"a new leader carries a label on": func(d *desk) {
			d.admit(api.SendDrops, sec)
			d.down[victim] = true
			d.wait(8 * sec)
			d.failover()
			d.away(30 * sec)
			d.expect(label(api.Closed, api.SendDrops), label(api.Open, api.Silent))
			d.beats[victim].Run++
			d.wait(15 * sec)
			d.expect(label(api.Closed, api.SendDrops), label(api.Closed, api.Restarted))
		},
	} {
		t.Run(name, func(t *testing.T) { test(newDesk(t, topo)) })
	}
}

// A heartbeat can be waiting under a host's old name when a load renames it.
func TestANameThatALoadHasEndedIsNotMissed(t *testing.T) {
	for _, name := range []string{"former", strings.ToUpper(victim)} {
		d := newDesk(t, build(t, narrow))
		d.locator.Heartbeat(name, &api.Heartbeat{Run: 1}, at(d.now))
		if d.wait(30 * sec); len(d.findings) > 0 {
			t.Errorf("%+v", d.findings)
		}
	}
}
