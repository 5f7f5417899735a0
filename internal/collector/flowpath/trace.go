// Package flowpath has two hosts' agents trace a real five-tuple, and says what is known of its links.
package flowpath

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// traceWait gives a switch that answers once a second three chances.
	traceWait = 3200 * time.Millisecond
	// traceDue also covers the wait for one of the flow's own packets, and the last round.
	traceDue = traceWait + 1500*time.Millisecond
	// sure is the chance from which a crossing is proved.
	sure = 0.995
)

// Fleet is what a trace needs of the leader.
type Fleet struct {
	Topology *topology.Topology
	// Surveys show how the switches answer.
	Surveys []api.Survey
	// Run gives each named host its task, and returns the results that come in time.
	Run func(ctx context.Context, tasks map[string]*api.Task, due time.Duration) map[string]api.TaskResult
	// Idle has the state of each host whose agent takes no task.
	Idle map[topology.DeviceID]string
}

// Way is one direction of a flow.
type Way struct {
	Host     topology.DeviceID // that sends
	Links    []topology.LinkID // that it surely crosses, in order
	Possible []topology.LinkID // others that it may cross
	Doubt    string            // empty if Links is all of it

	tuple, laid api.Tuple // laid has the probed addresses that stand for the tuple's
	prior       route.Route
}

// Trace returns the way of a five-tuple that Resolve gave, and that of its replies.
func (fleet *Fleet) Trace(ctx context.Context, t api.Tuple) ([2]*Way, error) {
	fabric := fleet.fabric()
	back := api.Tuple{Proto: t.Proto, Src: t.Dst, SrcPort: t.DstPort, Dst: t.Src, DstPort: t.SrcPort}
	ways, tasks := [2]*Way{{tuple: t}, {tuple: back}}, map[string]*api.Task{}
	for _, w := range ways {
		w.Host, _ = fabric.Owner(w.tuple.Src)
		w.laid = api.Tuple{Src: probedLike(fabric.Topology, w.tuple.Src), Dst: probedLike(fabric.Topology, w.tuple.Dst)}
		trace, ok := fabric.Trace(w.laid, nil)
		if !ok {
			return ways, fmt.Errorf("the topology has no path from %s to %s", w.tuple.Src, w.tuple.Dst)
		}
		if w.prior = trace.Route; !w.withinARack() && fleet.Idle[w.Host] == "" {
			tasks[fabric.Devices[w.Host].Name] = &api.Task{Flow: w.task(fabric)}
		}
	}
	results := fleet.Run(ctx, tasks, traceDue)
	for _, w := range ways {
		name := fabric.Devices[w.Host].Name
		result, answered := results[name]
		var why string
		switch {
		case fleet.Idle[w.Host] != "":
			why = "its agent is " + fleet.Idle[w.Host]
		case w.withinARack():
		case !answered:
			why = "its agent did not answer"
		case result.Flow == nil:
			why = "its agent, or the collector that it uses, is too old to trace flows"
		default:
			why = result.Flow.Error
		}
		if why != "" {
			result.Flow = nil
		}
		if w.lay(fabric, result.Flow); why != "" {
			w.Doubt = "it was not traced: " + why
		}
	}
	return ways, nil
}

func (fleet *Fleet) fabric() *route.Fabric {
	fabric := route.New(fleet.Topology)
	for _, s := range fleet.Surveys {
		if trace, ok := fabric.Trace(s.Tuple, &s.Path); ok && trace.Conflict == nil {
			fabric.Learn(trace, &s.Path)
			fabric.Sampled(&s.Path)
		} else {
			fabric.LearnChassis(trace)
		}
	}
	return fabric
}

// probedLike returns the probed address of a host that uses the same links as another, or else that one.
func probedLike(t *topology.Topology, a netip.Addr) netip.Addr {
	host, _ := t.Owner(a)
	for _, probed := range t.Probed(host) {
		if t.Network(probed) == t.Network(a) && slices.Equal(t.Uplinks(probed), t.Uplinks(a)) {
			return probed
		}
	}
	return a
}

// withinARack reports whether the flow may be bridged. No switch would then stop a probe before the peer.
func (w *Way) withinARack() bool { return w.prior.Prior.From == w.prior.Prior.To }

func (w *Way) task(fabric *route.Fabric) *api.FlowTask {
	prior := w.prior.Prior
	task := &api.FlowTask{Tuple: w.tuple, Ask: fabric.Asking(prior, 1<<prior.Switches-1), Wait: traceWait}
	for _, d := range fabric.Racks[prior.To].Switches {
		task.Last = append(task.Last, fabric.Devices[d].Addrs...)
		if !cannotAnswer(fabric, d) {
			continue
		}
		for _, l := range fabric.Trunks(d) { // it may be a bridge
			task.Last = append(task.Last, fabric.Devices[fabric.Links[l].To].Addrs...)
		}
	}
	// All of a host's traces share the few answers of its own switch, so that is spared if the topology gives it.
	if own := fabric.Racks[prior.From].Switches; len(own) == 1 && !cannotAnswer(fabric, own[0]) && prior.Switches > 2 {
		task.Ask &^= 1
	}
	return task
}

func cannotAnswer(fabric *route.Fabric, d topology.DeviceID) bool {
	return len(fabric.Devices[d].Addrs) == 0 || fabric.Mute(d)
}

// lay sets the links and the doubt. result is nil if there was no trace.
func (w *Way) lay(fabric *route.Fabric, result *api.FlowTrace) {
	var path *api.Path
	if result != nil {
		path = &result.Path
	}
	trace, _ := fabric.Trace(w.laid, path)
	if trace.Conflict != nil { // not even the answers before it can be trusted to be of one path
		trace.Route = trace.Untraced()
	}
	w.setLinks(fabric, trace.Route)
	name := func(d topology.DeviceID) string { return fabric.Devices[d].Name }
	lastMayBeSilent := slices.ContainsFunc(fabric.Racks[trace.Prior.To].Switches, func(d topology.DeviceID) bool {
		return cannotAnswer(fabric, d)
	})
	unreached := trace.Prior.Switches - trace.Reached
	switch {
	case trace.Conflict != nil:
		w.Doubt = fmt.Sprintf("%s answered after %s, which fits no shortest path of the topology",
			name(trace.Conflict.Device), name(trace.Conflict.After))
	case result != nil && (unreached > 1 || unreached == 1 && !lastMayBeSilent):
		w.Doubt = fmt.Sprintf("the last %d of its %d switches did not answer, so it may be dropped before them",
			unreached, trace.Prior.Switches)
	case len(w.Possible) > 0:
		w.Doubt = fmt.Sprintf("nothing shows which of %d other links it takes, such as %s",
			len(w.Possible), fabric.API(w.Possible[0]))
	case result != nil && result.Unlabelled && trace.Traced():
		w.Doubt = "it sent nothing that showed its IPv6 flow label, so it takes these links only if no switch hashes that"
	}
	if result != nil && result.Unlabelled && trace.Traced() {
		traced := w.Links
		w.setLinks(fabric, trace.Untraced())
		w.Links = traced
	}
}

func (w *Way) setLinks(fabric *route.Fabric, r route.Route) {
	place := map[topology.LinkID]int{}
	w.Links, w.Possible = nil, nil
	fabric.Each(r, func(l topology.LinkID, p float32) {
		switch {
		case p >= sure:
			w.Links = append(w.Links, l)
		case p > 0:
			w.Possible = append(w.Possible, l)
		}
		switch link := fabric.Links[l]; {
		case fabric.Devices[link.From].Host:
			place[l] = 0
		case fabric.Devices[link.To].Host:
			place[l] = r.Way.Switches + 1
		default:
			place[l] = r.Way.Switches // a peer link, unless the way has it
		}
	})
	for _, c := range r.Way.Links {
		place[c.Link] = int(c.Into)
	}
	slices.SortFunc(w.Links, func(a, b topology.LinkID) int { return cmp.Compare(place[a], place[b]) })
}
