package watch

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
)

// decision is the work on one group of suspects: a link that stands out, or known faults that may be one.
type decision struct {
	place.Question
	seed  *counter
	group []*known
	slow  bool
	// follow says that the group is one settled fault.
	follow bool

	faults []place.Fault
	course place.Course
	work   int
}

// decide follows the settled faults, looks for new ones, and decides the open ones again. Each of the three has
// a part of the budget and at least one wave, so that none starves the others. What is left waits for the next step.
func (w *Watch) decide(elapsed time.Duration) {
	perSecond := workPerSecond * float64(max(1, len(w.topology.Links)/15_000))
	w.credit = min(max(w.credit, 0)+int(perSecond*elapsed.Seconds()), int(perSecond/2))
	w.decideAgain(settled, 2*w.credit/3)
	reserved := w.credit / 2
	for seeds := w.counters.seeds(w.now); len(seeds) > 0; {
		var decisions []*decision
		decisions, seeds = w.nextSeeds(seeds)
		w.run(decisions)
		if w.credit < reserved {
			break
		}
	}
	w.decideAgain(open, 0)
}

// decideAgain works on the faults of one stage that are due, until only the reserved credit is left.
func (w *Watch) decideAgain(s stage, reserved int) {
	due := slices.DeleteFunc(slices.Clone(w.known), func(k *known) bool { return k.stage != s || !k.due(w.now) })
	slices.SortStableFunc(due, func(a, b *known) int { return cmp.Compare(a.turn(), b.turn()) })
	for len(due) > 0 {
		var decisions []*decision
		decisions, due = w.nextGroups(due)
		w.run(decisions)
		if w.credit < reserved {
			return
		}
	}
}

// turn orders the faults that wait. Those that have yet to be named go first, for a while.
func (k *known) turn() api.Instant {
	if k.Final && k.published != nil {
		return k.decided.Add(lag)
	}
	return k.decided
}

// nextSeeds returns a wave of decisions about links that share no hit, and the seeds that have to wait.
func (w *Watch) nextSeeds(seeds []*counter) (decisions []*decision, waiting []*counter) {
	for i, c := range seeds {
		switch {
		case len(decisions) == wave:
			return decisions, append(waiting, seeds[i:]...)
		case !c.due(w.now):
		case slices.ContainsFunc(decisions, func(d *decision) bool { return w.overlap(c, d.seed) }):
			waiting = append(waiting, c)
		default:
			d := &decision{seed: c, slow: c.pace == slow}
			w.ask(d, c.kind, c.during)
			decisions = append(decisions, d)
		}
	}
	return decisions, waiting
}

// overlap reports whether the latest hits of two counters crossed one switch.
func (w *Watch) overlap(a, b *counter) bool {
	for _, l := range a.hits[0].Path.Certain {
		for _, m := range b.hits[0].Path.Certain {
			if w.topology.Links[l].To == w.topology.Links[m].To {
				return true
			}
		}
	}
	return a.hits[0] == b.hits[0]
}

// nextGroups returns a wave of decisions about known faults, and the faults that have to wait.
func (w *Watch) nextGroups(due []*known) (decisions []*decision, waiting []*known) {
	var taken []*known
	for ; len(due) > 0 && len(decisions) < wave; due = due[1:] {
		k := due[0]
		if !k.due(w.now) {
			continue
		}
		d := &decision{group: w.groupOf(k), slow: k.slow, follow: k.stage == settled}
		if meet(d.group, taken) {
			continue
		}
		during := interval.Of(k.since, k.during.Until)
		for _, o := range d.group {
			during = during.Join(interval.Of(o.since, o.during.Until))
		}
		w.ask(d, k.Kind, during)
		d.Last = k.last(w.now) && !slices.ContainsFunc(d.group, func(o *known) bool { return o.Real && !o.last(w.now) })
		if d.follow {
			d.During = k.latest(w.now)
		}
		taken = append(taken, d.group...)
		decisions = append(decisions, d)
	}
	return decisions, due
}

// ask sets a decision's question, for the time of some harm and a little on either side.
func (w *Watch) ask(d *decision, kind api.Kind, harm interval.Interval) {
	length, healthy := longest, min(quiet, 30*w.baseline.mean)
	if d.slow {
		length, healthy = longestSlow, min(quiet, 6*w.baseline.mean)
	}
	until := min(w.now, harm.Until.Add(length/4))
	d.Question = place.Question{
		Topology: w.topology, Rows: w.rows, Kind: kind, Healthy: healthy,
		During: interval.Of(max(min(harm.From, until).Add(-length/8), until.Add(-length)), until),
		Expected: func(h *row.Hit) float64 {
			return w.baseline.chance(h, d.slow) + w.fromOthers(h, d.group)
		},
	}
}

// run makes decisions side by side, and then accepts them in order.
func (w *Watch) run(decisions []*decision) {
	var running sync.WaitGroup
	for _, d := range decisions {
		running.Go(d.make)
	}
	running.Wait()
	for _, d := range decisions {
		w.credit -= d.work
		if d.follow {
			w.acceptCourse(d)
		} else {
			w.accept(d)
		}
	}
}

func (d *decision) make() {
	if d.follow {
		d.faults = make([]place.Fault, 1)
		d.faults[0], d.course, d.work = place.Follow(d.Question, &d.group[0].Fault)
		return
	}
	var sites []place.Site
	if d.seed != nil {
		sites = append(sites, place.Site{Link: d.seed.link})
	}
	for _, k := range d.group {
		sites = append(sites, k.Site)
	}
	d.faults, d.work = place.Decide(d.Question, sites...)
}
