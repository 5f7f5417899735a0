package verify

import (
	"context"
	"slices"

	"dropsight/internal/api"
)

// A switch that limits its answers may have none left for a sender: an earlier test, or the traces of the fault's own hits, took them.
// Linux then gives one a second. So hops are asked again until fruitlessRounds, which take over a second, have brought nothing.
const fruitlessRounds, mostRounds = 5, 15

// insist repeats a round of traces for as long as some flows are pending, and it helps.
func insist(pending func() []*flow, round func([]*flow)) {
	flows := pending()
	for i, fruitless := 0, 0; len(flows) > 0 && i < mostRounds && fruitless < fruitlessRounds; i++ {
		round(flows)
		before := len(flows)
		if flows, fruitless = pending(), fruitless+1; len(flows) < before {
			fruitless = 0
		}
	}
}

// unproven returns the chosen flows that may yet be traced across the cable, in each direction that has too few.
func (t *test) unproven() (flows []*flow) {
	for _, d := range t.directions {
		aimed := slices.DeleteFunc(t.chosen(), func(f *flow) bool { return f.aim != d || !t.usable(f) || t.beside(f) })
		open := slices.DeleteFunc(slices.Clone(aimed), t.across)
		if len(aimed)-len(open) <= leastFlows && !t.unstable() {
			flows = append(flows, slices.DeleteFunc(open, func(f *flow) bool { return t.silentHops(f) == 0 })...)
		}
	}
	return flows
}

// silentHops returns those of a chosen flow's hops that have not answered.
func (t *test) silentHops(f *flow) uint16 {
	mask := t.hops(f)
	for i, hop := range f.before.Hops {
		if hop.IsValid() {
			mask &^= 1 << i
		}
	}
	return mask
}

// unconfirmed returns the unharmed flows whose traces after the burst fell short, in each direction that needs them to be called clean.
func (t *test) unconfirmed() (flows []*flow) {
	for _, d := range t.directions {
		sent := slices.DeleteFunc(t.chosen(), func(f *flow) bool { return f.aim != d || !f.counted || !t.usable(f) || !t.across(f) })
		open := slices.DeleteFunc(slices.Clone(sent), func(f *flow) bool { return f.lost()+f.caught.Corrupt > 0 || t.crossed(f.after, d.link) })
		if (len(sent)-len(open) < leastFlows || d.repeats < leastRepeats) && !t.unstable() {
			flows = append(flows, open...)
		}
	}
	return flows
}

// confirm traces flows once more after their burst.
func (t *test) confirm(ctx context.Context, flows []*flow) {
	var s step
	for _, f := range flows {
		task := t.task(&s, t.sender(f), f, api.Task{TraceWait: confirmWait})
		task.Traces = append(task.Traces, api.TraceTask{Tuple: f.tuple, Ask: t.hops(f)})
	}
	t.run(ctx, &s, 2*confirmWait, func(f *flow, r *api.TaskResult, i int) { t.retraced(f, &r.Paths[i]) })
}

// retraced takes a trace from after a flow's burst. Its answers add to those of any other from then.
func (t *test) retraced(f *flow, path *api.Path) {
	latest, _ := t.fabric.Trace(f.tuple, path)
	t.compare(f, latest)
	if both, agree := t.fabric.Combine(path, &f.afterPath); agree {
		path = both
	}
	f.afterPath = *path
	f.after, _ = t.fabric.Trace(f.tuple, path)
	t.noteSeen(f.after)
}
