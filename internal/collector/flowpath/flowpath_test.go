package flowpath

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/topology"
)

const a, b = "host-0-0-0-0", "host-0-1-0-0"

// rig has a flow from a to b take the first link of every choice, and its replies the last.
type rig struct {
	*topology.Topology
	change    func(*api.TaskResult) // applied to a's result
	idle      map[topology.DeviceID]string
	findings  []api.Finding
	unwatched []topology.LinkID
	asked     int
}

func newRig(t testing.TB, racks, hosts, ecmp int) *rig {
	pods := slices.Repeat([][]int{slices.Repeat([]int{hosts}, racks)}, 3)
	return &rig{Topology: clostest.Topology(t, clos.Spec{Hosts: [][][]int{pods}, ECMP: ecmp, AggUplinks: 4})}
}

func (r *rig) taken(from, to string) (links []topology.LinkID) {
	at, _ := r.Named(from)
	dst, _ := r.Named(to)
	for _, stage := range r.Stages(r.Devices[at].Addrs[0], r.Devices[dst].Addrs[0]) {
		stage = slices.DeleteFunc(stage, func(c topology.Crossing) bool { return r.Links[c.Link].From != at })
		if from != a {
			slices.Reverse(stage)
		}
		links, at = append(links, stage[0].Link), r.Links[stage[0].Link].To
	}
	return links
}

func (r *rig) run(_ context.Context, tasks map[string]*api.Task, _ time.Duration) map[string]api.TaskResult {
	results := map[string]api.TaskResult{}
	for host, task := range tasks {
		r.asked++
		peer, _ := r.Owner(task.Flow.Tuple.Dst)
		links := r.taken(host, r.Devices[peer].Name)
		path := api.Path{Asked: task.Flow.Ask, Hops: make([]netip.Addr, len(links)-1)}
		for i := range path.Hops {
			if path.Asked&(1<<i) != 0 {
				path.Hops[i] = r.Devices[r.Links[links[i]].To].Addrs[0]
			}
		}
		result := api.TaskResult{Flow: &api.FlowTrace{Path: path}}
		if host == a && r.change != nil {
			r.change(&result)
		}
		results[host] = result
	}
	return results
}

func (r *rig) ask(t testing.TB, from, to string) *api.FlowPath {
	tuple, err := Resolve(r.Topology, "tcp", from+":40000", to+":22")
	if err != nil {
		t.Fatal(err)
	}
	ways, err := (&Fleet{Topology: r.Topology, Run: r.run, Idle: r.idle}).Trace(t.Context(), tuple)
	if err != nil {
		t.Fatal(err)
	}
	watched := func(l topology.LinkID) bool { return !slices.Contains(r.unwatched, l) }
	return (&Watch{Topology: r.Topology, Findings: r.findings, Watched: watched}).Judge(tuple, ways)
}

func (r *rig) names(links []topology.LinkID) (names []api.Link) {
	for _, l := range links {
		names = append(names, r.API(l))
	}
	return names
}

func TestWhatIsSaidOfAFlow(t *testing.T) {
	base := newRig(t, 2, 2, 4)
	there, back := base.names(base.taken(a, b)), base.names(base.taken(b, a))
	open := func(f api.Finding) func(*rig) {
		return func(r *rig) { f.ID, f.State = "f", api.Open; r.findings = []api.Finding{f} }
	}
	result := func(change func(*api.TaskResult)) func(*rig) { return func(r *rig) { r.change = change } }
	own, _ := base.Named(a)
	stranger, _ := base.Named("agg-0-2-0")
	for _, c := range []struct {
		name    string
		arrange func(*rig)
		outcome api.Outcome
		links   int // of the six on the way there
		doubt   string
	}{
		{"healthy", func(*rig) {}, api.Clean, 6, ""},
		{"a fault on the way back", open(api.Finding{Kind: api.Loss, Link: &back[2]}), api.Harmed, 6, ""},
		{"a fault the other way", open(api.Finding{Kind: api.Loss, Link: new(there[2].Reverse())}), api.Clean, 6, ""},
		{"a switch", open(api.Finding{Kind: api.Loss, Device: there[2].ToDevice}), api.Harmed, 6, ""},
		{"a shortlist", open(api.Finding{Kind: api.Loss, Suspects: []api.Link{there[1], back[2].Reverse()}}), api.CannotSay, 6, "finding f"},
		{"its host", open(api.Finding{Kind: api.Host, Host: b}), api.CannotSay, 6, "finding f"},
		{"another host", open(api.Finding{Kind: api.Host, Host: "host-0-2-0-0"}), api.Clean, 6, ""},
		{"a fault that has ended", func(r *rig) {
			r.findings = []api.Finding{{Kind: api.Loss, State: api.Closed, Link: &there[1]}}
		}, api.Clean, 6, ""},
		{"an unwatched link", func(r *rig) { r.unwatched = r.taken(a, b)[3:4] }, api.CannotSay, 6, "no probes"},
		{"a paused agent", func(r *rig) { r.idle = map[topology.DeviceID]string{own: "paused"} }, api.CannotSay, 2, "is paused"},
		{"an old agent", result(func(r *api.TaskResult) { r.Flow = nil }), api.CannotSay, 2, "too old"},
		{"a silent spine", result(func(r *api.TaskResult) { r.Flow.Path.Hops[2] = netip.Addr{} }), api.CannotSay, 4, "nothing shows"},
		{"a black hole", result(func(r *api.TaskResult) { r.Flow.Path.Hops[4] = netip.Addr{} }), api.CannotSay, 6, "may be dropped"},
		{"a detour", result(func(r *api.TaskResult) {
			r.Flow.Path.Hops[3] = base.Devices[stranger].Addrs[0]
		}), api.CannotSay, 2, "fits no"},
		{"no flow label", func(r *rig) {
			open(api.Finding{Kind: api.Loss, Link: &there[2]})(r)
			r.change = func(r *api.TaskResult) { r.Flow.Unlabelled = true }
		}, api.CannotSay, 6, "flow label"},
	} {
		r := *base
		c.arrange(&r)
		p := r.ask(t, a, b)
		wrong := slices.ContainsFunc(p.Forward, func(l api.Link) bool { return !slices.Contains(there, l) })
		wrong = wrong || c.links == len(there) && !slices.Equal(p.Forward, there) || !slices.Equal(p.Reverse, back)
		if wrong || p.Outcome != c.outcome || len(p.Forward) != c.links || !strings.Contains(fmt.Sprint(p.Doubts), c.doubt) {
			t.Errorf("%s: %s, by %v and %v, with the doubts %q", c.name, p.Outcome, p.Forward, p.Reverse, p.Doubts)
		}
	}
}

func TestNothingIsSentWithinARack(t *testing.T) {
	r := newRig(t, 2, 2, 4)
	if p := r.ask(t, a, "host-0-0-0-1"); r.asked > 0 || p.Outcome != api.Clean || len(p.Forward) != 2 {
		t.Errorf("%d tasks gave %+v", r.asked, p)
	}
}

func TestAPausedRackMateIsNotClean(t *testing.T) {
	r := newRig(t, 2, 2, 4)
	own, _ := r.Named(a)
	r.idle = map[topology.DeviceID]string{own: "paused"}
	p := r.ask(t, "host-0-0-0-1", a)
	if p.Outcome != api.CannotSay || len(p.Forward) != 2 || !strings.Contains(fmt.Sprint(p.Doubts), "is paused") {
		t.Errorf("%+v", p)
	}
}

func TestBadFiveTuplesAreExplained(t *testing.T) {
	r := newRig(t, 2, 2, 4)
	for text, want := range map[string]string{
		"icmp " + a + ":1 " + b + ":1": "tcp or udp", "tcp " + a + " " + b + ":1": "is not HOST:PORT",
		"tcp " + a + ":0 " + b + ":1": "from 1 to 65535", "tcp " + a + ":1 " + b + ":65536": "from 1 to 65535",
		"udp tor-0-0-0:1 " + b + ":1": "no host", "udp 192.0.2.99:1 " + b + ":1": "no host",
		"udp " + a + ":1 " + a + ":2": "one host",
	} {
		words := strings.Fields(text)
		if _, err := Resolve(r.Topology, words[0], words[1], words[2]); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

// BenchmarkFlow is the leader's own work for one answer, among 3,990 hosts.
func BenchmarkFlow(bench *testing.B) {
	r := newRig(bench, 70, 19, 16)
	for bench.Loop() {
		r.ask(bench, a, b)
	}
}
