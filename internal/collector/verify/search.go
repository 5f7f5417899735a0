package verify

import (
	"cmp"
	"context"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	searchRounds = 3
	// A round gives each sender about foundPerRound five-tuples across the link, and asks each switch about as often.
	// Linux answers one asker six times at once, and then once a second.
	foundPerRound = 1.5
	mostTried     = 768 // by a sender, for one direction in one round

	wantedFlows = 8 // each way
	leastFlows  = 3
	// A clean link needs so many traces that agree with an earlier one. Sprayed packets do so half of the time at most.
	leastRepeats = 10
	mostDark     = 4 // flows each way whose traces have yet to get as far as the link's end
	mostControls = 32
)

// search chooses the flows, and traces those across the cable twice.
func (t *test) search(ctx context.Context, harmed []api.Tuple) {
	for round := 0; round < searchRounds && (round == 0 || t.Now()-t.began < searchFor); round++ {
		tried, lacksControls := len(t.flows), t.lacksControls()
		for _, d := range t.directions {
			if !slices.ContainsFunc(t.flows, func(f *flow) bool { return f.harmed && f.aim == d && t.chance(f.trace.Route, d.link) >= sure }) {
				t.tryAgain(d, harmed)
			}
			if t.likelyAcross(t.promising(d), d) < float64(min(wantedFlows*3/4, max(len(d.from)*3/2, leastFlows+1))) {
				t.try(d)
			}
		}
		for _, d := range t.directions {
			if round == 0 || lacksControls {
				t.tryControls(d.from)
			}
		}
		t.traceAll(ctx, t.flows[tried:], func(f *flow) uint16 { return t.tellingHop(f.trace.Route) }, api.Task{TraceWait: searchWait})
	}
	beside, coverable := t.controls()
	for _, d := range t.directions {
		t.choose(d, coverable)
	}
	aimed := t.chosen()
	t.chooseControls(aimed, beside)
	t.traceAll(ctx, slices.Concat(aimed, t.nearMisses(beside)), t.hops, api.Task{TraceWait: confirmWait})
	insist(t.unproven, func(flows []*flow) { t.traceAll(ctx, flows, t.silentHops, api.Task{TraceWait: confirmWait}) })
}

// nearMisses returns a few flows of each sender that could have crossed the cable. Traced again, they show spraying at no cost to its switches.
func (t *test) nearMisses(beside []*flow) (flows []*flow) {
	const perSender = 3
	taken := map[topology.DeviceID]int{}
	for _, f := range beside {
		if f.missed != nil && taken[t.sender(f)] < perSender {
			taken[t.sender(f)]++
			flows = append(flows, f)
		}
	}
	return flows
}

// compare notes whether a new trace of a flow agrees with the earlier ones.
func (t *test) compare(f *flow, latest route.Trace) {
	if t.diverge(f.trace, latest) {
		f.moved = true
	} else if d := cmp.Or(f.aim, f.missed); d != nil && t.settles(f.trace, d) && t.settles(latest, d) {
		d.repeats++
	}
}

// settles reports whether a trace shows on which side of a direction's link its five-tuple goes.
func (t *test) settles(trace route.Trace, d *direction) bool {
	p := t.chance(trace.Route, d.link)
	return p == 0 || p >= sure
}

// controls returns the flows that are known to keep off the cable, and the sites that they cross.
func (t *test) controls() (beside []*flow, sites map[site]float64) {
	sites = map[site]float64{}
	for _, f := range t.flows {
		if t.beside(f) && t.usable(f) {
			f.aim, f.missed, beside = nil, cmp.Or(f.aim, f.missed), append(beside, f)
			for s, p := range t.sites(f) {
				sites[s] = max(sites[s], p)
			}
		}
	}
	return beside, sites
}

// lacksControls reports whether several flows across the cable share another site that no control crosses.
func (t *test) lacksControls() bool {
	_, covered := t.controls()
	for _, d := range t.directions {
		shared := map[site]int{}
		for _, f := range t.promising(d) {
			for s := range t.sites(f) {
				if shared[s]++; shared[s] > 1 && s.link != d.link && covered[s] < sure {
					return true
				}
			}
		}
	}
	return false
}

// add starts a flow, unless its five-tuple has been tried or cannot be used.
func (t *test) add(aim *direction, tuple api.Tuple) *flow {
	trace, ok := t.fabric.Trace(tuple, nil)
	if !ok || t.tried[tuple] || !t.Ports.Has(tuple) || !t.ready(trace.Src) || !t.ready(trace.Dst) {
		return nil
	}
	f := &flow{tuple: tuple, aim: aim, trace: trace, after: trace}
	if aim != nil && t.chance(trace.Route, aim.link) == 0 || t.absent[t.sender(f)] || t.absent[t.receiver(f)] {
		return nil
	}
	t.tried[tuple], t.flows = true, append(t.flows, f)
	return f
}

// tryAgain adds five-tuples that were harmed before, since a fault may harm only some. Those of a list need not all cross this link.
func (t *test) tryAgain(d *direction, harmed []api.Tuple) {
	added := 0
	for _, tuple := range harmed {
		if added == wantedFlows/2 {
			return
		}
		if f := t.add(d, tuple); f != nil {
			f.harmed, added = true, added+1
		} else if trace, ok := t.fabric.Trace(tuple, nil); ok && !t.tried[tuple] && t.fabric.Network(tuple.Src) == t.network && t.Ports.Has(tuple) {
			d.victimsAway = d.victimsAway || t.chance(trace.Route, d.link) > 0
		}
	}
}

// try adds random five-tuples from each sender, enough for a few to cross a direction's link.
func (t *test) try(d *direction) {
	for _, src := range d.from {
		expected := max(foundPerRound, float64(leastFlows+1)/float64(len(d.from)))
		for i, first := 0, t.random.IntN(max(len(d.to), 1)); i < mostTried && expected > 0 && len(d.to) > 0; i++ {
			if f := t.add(d, t.anyTuple(src, d.to[(first+i)%len(d.to)])); f != nil {
				expected -= t.chance(f.trace.Route, d.link)
			}
		}
	}
}

// tryControls adds random five-tuples among the hosts of one side, about one from each sender for every path.
func (t *test) tryControls(side []route.EndID) {
	for _, src := range side {
		for _, dst := range side {
			first := t.add(nil, t.anyTuple(src, dst))
			for i := 1; first != nil && i*len(side) < min(slices.Max(t.choices(first.trace.Route)), mostTried); i++ {
				t.add(nil, t.anyTuple(src, dst))
			}
		}
	}
}

func (t *test) anyTuple(src, dst route.EndID) api.Tuple {
	return t.Ports.Slot(t.fabric.Ends[src].Addr, t.fabric.Ends[dst].Addr, t.random.Uint32()).Tuple
}

// traceAll traces flows, and adds the answers to what is known of them.
func (t *test) traceAll(ctx context.Context, flows []*flow, ask func(*flow) uint16, template api.Task) {
	var s step
	for _, f := range flows {
		task := t.task(&s, t.sender(f), f, template)
		task.Traces = append(task.Traces, api.TraceTask{Tuple: f.tuple, Ask: ask(f)})
	}
	t.run(ctx, &s, 2*template.TraceWait, func(f *flow, r *api.TaskResult, i int) {
		if f.aim != nil && f.before.Asked == 0 {
			f.aim.expected += t.chance(f.trace.Route, f.aim.link)
		}
		latest, _ := t.fabric.Trace(f.tuple, &r.Paths[i])
		t.compare(f, latest)
		if both, agree := t.fabric.Combine(&r.Paths[i], &f.before); agree {
			f.before = *both
		} else {
			f.before = r.Paths[i]
		}
		f.trace, _ = t.fabric.Trace(f.tuple, &f.before)
		f.sites = nil
		t.noteSeen(f.trace)
	})
}

func (t *test) noteSeen(trace route.Trace) {
	for _, c := range trace.Way.Links {
		if c.P >= sure && int(c.Into) < trace.Reached {
			t.seen[c.Link] = true
		}
	}
}

func (t *test) usable(f *flow) bool { return !t.absent[t.sender(f)] && !t.absent[t.receiver(f)] }

// answered reports whether a flow's trace has told what it could.
func (f *flow) answered() bool { return f.before.Asked == 0 || f.trace.Reached > 0 }

// promising returns the flows whose traces so far lead towards a direction's link.
func (t *test) promising(d *direction) (flows []*flow) {
	for _, f := range t.flows {
		if f.aim == d && f.answered() && t.usable(f) && t.chance(f.trace.Route, d.link) > 0 {
			flows = append(flows, f)
		}
	}
	return flows
}

// likelyAcross returns how many of the flows can be expected to cross a direction's link.
func (t *test) likelyAcross(flows []*flow, d *direction) (n float64) {
	for _, f := range flows {
		n += t.chance(f.trace.Route, d.link)
	}
	return n
}
