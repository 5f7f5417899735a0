package score

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/scenario"
)

const (
	fleet   = "topology: {hosts: [[[2, 2], [2, 2], [2, 2]]], ecmp: 2, agg_uplinks: 2}\nduration: 100\n"
	uplink  = "port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}"
	floor   = "{id: a, at: 10, for: 2, do: drop, rate: 0.0003, " + uplink + "}"
	witness = "host-0-1-0-0"
)

var zero = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func at(seconds float64) time.Time { return zero.Add(scenario.Seconds(seconds).Duration()) }

// rig builds a run by hand, in which every event happened exactly on time.
type rig struct {
	*Run
	t *testing.T
	// near and far cross the uplink and nothing else in common, and beside avoids it.
	near, far, beside api.Tuple
	uplink            api.Link
}

func newRig(t *testing.T, header string, events ...string) *rig {
	t.Helper()
	r := newFabricRig(t, header, events...)
	r.near = r.tuple("host-0-0-0-0", "tor-0-0-0", "agg-0-0-0", "tor-0-0-1", "host-0-0-1-0")
	r.far = r.tuple("host-0-0-0-1", "tor-0-0-0", "agg-0-0-0", "spine-0-0-0", "agg-0-1-0", "tor-0-1-0", witness)
	r.beside = r.tuple("host-0-0-0-0", "tor-0-0-0", "agg-0-0-1", "tor-0-0-1", "host-0-0-1-0")
	return r
}

// newFabricRig has no five-tuples, and so takes any fabric with two racks.
func newFabricRig(t *testing.T, header string, events ...string) *rig {
	t.Helper()
	s, err := scenario.Parse([]byte(header + "events: [" + strings.Join(events, ", ") + "]"))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{t: t, Run: &Run{
		Scenario: s, Zero: zero, End: at(100), Truth: NewTruth(s.Clos), Counts: fabric.NewCounts(),
		Clocks: map[string][]ClockSetting{},
		Routes: []Routing{{Span{End: at(100)}, map[api.Tuple][]api.Link{}}},
	}}
	for _, a := range s.Timeline {
		r.Events = append(r.Events, Event{Action: a, Span: Span{at(float64(a.At)), at(min(float64(a.Until()), 100))}})
	}
	for id := range s.Clos.Links {
		r.Counts.PerLink[s.Clos.API(id)] = 100 * 30000
	}
	r.uplink = r.link("tor-0-0-0", "agg-0-0-0")
	return r
}

func (r *rig) link(from, to string) api.Link {
	for id := range r.Scenario.Clos.Links {
		if l := r.Scenario.Clos.API(id); l.FromDevice == from && l.ToDevice == to {
			return l
		}
	}
	r.t.Fatalf("no link from %s to %s", from, to)
	return api.Link{}
}

// tuple returns a new five-tuple that takes the given route.
func (r *rig) tuple(devices ...string) api.Tuple {
	addr := func(name string) netip.Addr {
		d, _ := r.Scenario.Clos.Named(name)
		return r.Scenario.Clos.Devices[d].Addrs[0]
	}
	routes := r.Routes[0].Routes
	t := api.Tuple{Src: addr(devices[0]), Dst: addr(devices[len(devices)-1]), Proto: "udp", SrcPort: uint16(len(routes)), DstPort: api.DefaultPort}
	for i := range devices[1:] {
		routes[t] = append(routes[t], r.link(devices[i], devices[i+1]))
	}
	return t
}

// drop logs lost probes on the uplink.
func (r *rig) drop(event string, t api.Tuple, seconds ...float64) {
	for _, s := range seconds {
		r.Truth.Add(fabric.Harm{Event: event, Time: at(s), Link: r.uplink, Tuple: t, Change: "drop", Packets: 1, Probe: true})
	}
}

// finding returns one whose evidence spans those times.
func finding(id string, kind api.Kind, from, until float64) api.Finding {
	return api.Finding{
		ID: id, State: api.Open, Kind: kind, Started: at(from), LastSeen: at(until),
		From: api.Instant(from * 1e6), Until: api.Instant(until * 1e6),
	}
}

// loss returns the right finding for probes lost on the uplink between those times.
func (r *rig) loss(id string, from, until float64) api.Finding {
	f := finding(id, api.Loss, from, until)
	f.Link, f.Tuples = &r.uplink, []api.Tuple{r.near, r.far}
	f.Witnesses = []api.Witness{{Receiver: witness, FirstLoss: at(from), Onset: at(from - 0.08), OnsetEarliest: at(from - 0.5)}}
	return f
}

// show makes the API show a version of a finding.
func (r *rig) show(seconds float64, f api.Finding) {
	f.Revision, f.Opened = uint64(len(r.Sightings)+1), at(seconds)
	if i := slices.IndexFunc(r.Findings, func(old api.Finding) bool { return old.ID == f.ID }); i >= 0 {
		f.Opened = r.Findings[i].Opened
		r.Findings = slices.Delete(r.Findings, i, i+1)
	}
	r.Sightings, r.Findings = append(r.Sightings, Sighting{at(seconds), f}), append(r.Findings, f)
}

// expect judges the run. It must pass if failure is empty, and otherwise fail with those words.
func (r *rig) expect(failure string) *Score {
	r.t.Helper()
	s := Judge(r.Run)
	if s.OK != (failure == "") || !strings.Contains(fmt.Sprint(s.Failures), failure) {
		r.t.Errorf("ok is %t with failures %q; want %q", s.OK, s.Failures, failure)
	}
	return s
}
