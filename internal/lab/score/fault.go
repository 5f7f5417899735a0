package score

import (
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
)

// fault is one port event on one link.
type fault struct {
	*Event
	harm
	id     string
	link   api.Link
	active Span // when it did harm
}

func (j *judge) addFaults(e *Event) {
	links := e.Links
	if e.Do == "link_down" {
		links = slices.Clone(links)
		for _, l := range e.Links {
			if back := (api.Link{FromDevice: l.ToDevice, FromPort: l.ToPort, ToDevice: l.FromDevice, ToPort: l.FromPort}); !slices.Contains(links, back) {
				links = append(links, back)
			}
		}
	}
	for i, l := range links {
		f := &fault{Event: e, id: e.ID, link: l, active: Span{later(e.Start, j.Zero), e.End}}
		if len(links) > 1 {
			f.id = fmt.Sprintf("%s/%d", e.ID, i+1)
		}
		if e.Do == "link_down" {
			f.active.End = earlier(e.End, e.Start.Add(time.Duration(e.ConvergeMS*float64(time.Millisecond))))
		}
		if h := j.Truth.harm[harmKey{e.ID, l}]; h != nil {
			f.harm = *h
		}
		j.faults, j.onLink[l] = append(j.faults, f), append(j.onLink[l], f)
	}
}

// kind is the kind of finding that describes the fault. Duplication has none.
func (f *fault) kind() api.Kind {
	return map[string]api.Kind{"drop": api.Loss, "link_down": api.Loss, "flip": api.Corruption, "delay": api.Delay, "reorder": api.Delay}[f.Do]
}

// binds reports whether the fault has to be found.
func (j *judge) binds(f *fault) bool {
	if f.Expect != "" {
		return f.Expect != scenario.ExpectNothing
	}
	return j.promised(f)
}

// promised reports whether the fault dropped 0.03% of its port's probes for 2 s, before a healthy witness.
func (j *judge) promised(f *fault) bool {
	const step, slack = 10 * time.Millisecond, 30 * time.Millisecond // timers are not exact
	lasted := f.active.End.Sub(f.active.Start)
	if f.kind() != api.Loss || lasted < floorTime-slack || f.For > 0 && f.For.Duration() < floorTime {
		return false
	}
	share := f.Rate
	switch {
	case f.Do == "link_down":
		share = 1
	case f.Burst != nil || f.MinBytes > 0 || f.TupleShare > 0 || f.DSCP != nil:
		// How much of the traffic such a fault catches shows only in the log.
		crossed := float64(j.Counts.PerLink[f.link]) * lasted.Seconds() / j.End.Sub(j.Zero).Seconds()
		share = min(f.Rate, float64(f.probes)/max(crossed, 1))
		if f.Burst != nil && f.last.Sub(f.first) < floorTime/2 {
			return false // all of it fell in one moment of congestion
		}
	}
	if share < floorRate {
		return false
	}
	hosts := scenario.HostsBelow(j.Scenario.Clos, f.link)
	var watched time.Duration
	for t := f.active.Start; t.Before(f.active.End) && watched < floorTime; t = t.Add(step) {
		if slices.ContainsFunc(hosts, func(h string) bool { return !j.blind(h, t, lossHeld) }) {
			watched += step
		}
	}
	return watched >= floorTime-slack
}

// find returns the finding that names the fault, and the first version of it that did.
func (j *judge) find(f *fault) (*history, *version) {
	var best *history
	var first *version
	turn := j.turn(f)
	for _, h := range j.findings {
		if !h.stands() || !j.names(&h.final, f) {
			continue
		}
		for i := range h.versions {
			v := &h.versions[i]
			if v.At.After(f.Start) && v.evidence.overlaps(turn) && v.Finding.State != api.Withdrawn && j.names(&v.Finding, f) {
				if first == nil || v.At.Before(first.At) {
					best, first = h, v
				}
				break
			}
		}
	}
	return best, first
}

// names reports whether a finding gives the fault's link alone, the shortlist that the
// topology allows, or the switch that failed as a whole.
func (j *judge) names(finding *api.Finding, f *fault) bool {
	links := blamed(finding)
	switch {
	case finding.Kind != f.kind():
		return false
	case finding.Device != "":
		return (finding.Device == f.link.ToDevice || finding.Device == f.link.FromDevice) && j.switchFails(finding.Device, f.active)
	case f.probes == 0 || !slices.Contains(links, f.link):
		return false
	}
	return len(links) == 1 || sameLinks(links, j.twins[f.link]) || f.Expect == scenario.ExpectShortlist
}

// turn is the time around a fault that is nearer to it than to the link's previous and next ones.
func (j *judge) turn(f *fault) Span {
	const ages = 1000 * time.Hour
	turn := f.active.widened(ages, ages)
	for _, o := range j.onPort(f) {
		switch {
		case o.kind() != f.kind() || o.probes == 0:
		case o.active.End.Before(f.active.Start):
			turn.Start = later(turn.Start, o.active.End.Add(f.active.Start.Sub(o.active.End)/2))
		case o.active.Start.After(f.active.End):
			turn.End = earlier(turn.End, f.active.End.Add(o.active.Start.Sub(f.active.End)/2))
		}
	}
	return turn
}

// onPort returns the faults on f's link and on those that cannot be told from it, in order of time.
func (j *judge) onPort(f *fault) (faults []*fault) {
	for _, l := range j.twins[f.link] {
		faults = append(faults, j.onLink[l]...)
	}
	slices.SortStableFunc(faults, func(a, b *fault) int { return a.Start.Compare(b.Start) })
	return faults
}

// switchFails reports whether more than half of the links into a switch, or out of it, had a fault in that time.
func (j *judge) switchFails(name string, during Span) bool {
	c := j.Scenario.Clos
	d, ok := c.Named(name)
	if !ok {
		return false
	}
	links := slices.Concat(c.Devices[d].Up, c.Devices[d].Down)
	var faulty [2]int
	for _, out := range links {
		for direction := range faulty {
			if slices.ContainsFunc(j.onLink[c.API(out^direction)], func(f *fault) bool { return f.active.overlaps(during) }) {
				faulty[direction]++
			}
		}
	}
	return 2*max(faulty[0], faulty[1]) > len(links)
}

// deadline is when the fault's finding had to be saved. The clock stops while its evidence cannot be:
// while most of its receivers are cut off, or no majority of collectors is up.
func (j *judge) deadline(f *fault) time.Time {
	allowed, from := Deadline, f.active.Start
	if f.Within > 0 {
		allowed = f.Within.Duration()
	}
	if j.cutsControl(f) {
		from = f.active.End
	}
	for i := range j.Events {
		e := &j.Events[i]
		if e.overlaps(Span{f.active.Start, from.Add(allowed)}) && (j.cutsWitnesses(e, f) || j.costsMajority(e)) {
			from = later(from, e.End)
		}
	}
	return from.Add(allowed)
}

// cutsControl reports whether the fault is heavy enough to stall a host's in-band control traffic.
func (j *judge) cutsControl(f *fault) bool {
	return j.hampersControl(f) && j.hostOf(f.link) != ""
}

func (j *judge) hampersControl(f *fault) bool {
	return j.Scenario.InBand() && (f.Do == "link_down" || f.Rate >= 0.05 && (f.Do == "drop" || f.Do == "flip"))
}

func (j *judge) cutsWitnesses(e *Event, f *fault) bool {
	if e.Do != "partition" {
		return false
	}
	cut := 0
	for _, h := range f.early {
		if slices.Contains(e.Hosts, h.receiver) {
			cut++
		}
	}
	return 2*cut > len(f.early)
}

// costsMajority reports whether, at the start of e, half of the collectors or more were out of action.
func (j *judge) costsMajority(e *Event) bool {
	harms := func(e *Event) bool { return len(e.Nodes) > 0 && !e.SetsClock() && e.Do != "collector_clock_jump" }
	if !harms(e) {
		return false
	}
	out := map[string]bool{}
	for i := range j.Events {
		if o := &j.Events[i]; harms(o) && o.holds(e.Start) {
			for _, n := range o.Nodes {
				out[n] = true
			}
		}
	}
	return 2*len(out) >= j.Scenario.Collectors
}
