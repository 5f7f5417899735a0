package score

import (
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/scenario"
)

// fault is one port event on one link.
type fault struct {
	*Event
	harm
	id     string
	link   api.Link
	active Span // when it did harm
	// rerouted: it is a cable that went down, and routes moved around it in good time.
	rerouted bool
	twins    []map[api.Link][]api.Link // of twinsDuring, once it is asked
}

func (j *judge) addFaults(e *Event) {
	if e.Do == "drain" {
		return
	}
	links := e.Links
	if e.Do == "link_down" {
		links = bothWays(links)
	}
	for i, l := range links {
		f := &fault{Event: e, id: e.ID, link: l, active: Span{later(e.Start, j.Zero), e.End}}
		if len(links) > 1 {
			f.id = fmt.Sprintf("%s/%d", e.ID, i+1)
		}
		if h := j.Truth.Harm[harmKey{e.ID, l}]; h != nil {
			f.harm = *h
		}
		if f.rerouted = j.routedAround(e, l); f.rerouted {
			f.active.End = e.Converged()
		}
		j.faults, j.onLink[l] = append(j.faults, f), append(j.onLink[l], f)
	}
}

// kind is the kind of finding that describes the fault. Duplication has none.
func (f *fault) kind() api.Kind {
	switch f.Do {
	case "drop", "link_down", "blackhole":
		return api.Loss
	case "congest":
		return api.Congestion
	case "flip":
		return api.Corruption
	case "delay", "reorder":
		return api.Delay
	}
	return ""
}

func (f *fault) drops() bool { return f.kind() == api.Loss || f.kind() == api.Congestion }

// wholeSwitch reports whether the fault is one link's part in the failure of a switch.
func (f *fault) wholeSwitch() bool { return f.Switch != "" && f.Pick == 0 }

// shownAs reports whether a finding of that kind can stand for the fault. Harm has yet to become loss, delay or congestion.
func (f *fault) shownAs(kind api.Kind) bool {
	return kind == f.kind() || kind == api.Harm && (f.drops() || f.kind() == api.Delay)
}

// plain reports whether the fault drops each packet with the same chance.
func (f *fault) plain() bool {
	return f.Do == "drop" && f.Burst == nil && f.MinBytes == 0 && f.TupleShare == 0 && f.PairShare == 0 && f.DSCP == nil && f.PerBit == 0
}

// worstRate is the chance that a drop takes the longest packet that it applies to.
func (j *judge) worstRate(f *fault) float64 { return f.DropChance(float64(j.Scenario.Clos.Spec.MTU)) }

// binds reports whether the fault has to be found.
func (j *judge) binds(f *fault) bool {
	if f.Expect != "" {
		return f.Expect != scenario.ExpectNothing
	}
	return j.promised(f)
}

// promised reports whether the fault dropped 0.03% of its port's probes for 2 s, before a healthy witness.
func (j *judge) promised(f *fault) bool {
	if f.kind() != api.Loss || f.For > 0 && f.For.Duration() < floorTime {
		return false
	}
	if f.Do == "blackhole" {
		return j.holeIsDue(f)
	}
	hosts := scenario.HostsBelow(j.Scenario.Clos, f.link)
	return j.share(f) >= floorRate && f.watched(func(t time.Time) bool {
		return slices.ContainsFunc(hosts, func(h string) bool { return !j.blind(h, t) })
	})
}

// share returns the part of its port's probes that a drop or a dead cable took.
func (j *judge) share(f *fault) float64 {
	switch {
	case f.Do == "link_down":
		return 1
	case f.plain():
		return f.Rate
	case f.Burst != nil && f.Last.Sub(f.First) < floorTime/2:
		return 0 // all of it fell in one moment
	}
	most := j.worstRate(f)
	if b := f.Burst; b != nil {
		most *= b.OnMS / (b.OnMS + b.OffMS)
	}
	// How much of the traffic such a fault catches shows only in the log.
	crossed := float64(j.Counts.PerLink[f.link]) * f.active.End.Sub(f.active.Start).Seconds() / j.End.Sub(j.Zero).Seconds()
	return min(most, float64(f.Probes)/max(crossed, 1))
}

// watched reports whether the fault had a witness for 2 s in all.
func (f *fault) watched(witnessed func(time.Time) bool) bool {
	const step, slack = 10 * time.Millisecond, 30 * time.Millisecond // timers are not exact
	var watched time.Duration
	for t := f.active.Start; t.Before(f.active.End) && watched < floorTime; t = t.Add(step) {
		if witnessed(t) {
			watched += step
		}
	}
	return watched >= floorTime-slack
}

// find returns the finding that places the fault, and the first version of it that did.
func (j *judge) find(f *fault) (*history, *version) {
	var best *history
	var first *version
	turn := j.turn(f)
	for _, h := range j.findings {
		if !h.stands() || !j.places(&h.final, f) || !f.during(h.last()) {
			continue
		}
		for i := range h.versions {
			v := &h.versions[i]
			if v.At.After(f.Start) && v.evidence.overlaps(turn) && f.during(v) && v.Finding.State != api.Withdrawn && j.places(&v.Finding, f) {
				if first == nil || f.fitsBetter(h, v, best, first) {
					best, first = h, v
				}
				break
			}
		}
	}
	return best, first
}

// fitsBetter reports whether one finding and version suits a fault better than another. Mostly that is the earlier.
// For a failed switch the switch itself comes first, and for a black hole then a finding that says who is unreachable.
func (f *fault) fitsBetter(h *history, v *version, rival *history, its *version) bool {
	if a, b := h.final.Device != "", rival.final.Device != ""; f.wholeSwitch() && a != b {
		return a
	}
	if a, b := len(h.final.Unreachable) > 0, len(rival.final.Unreachable) > 0; f.Do == "blackhole" && a != b {
		return a
	}
	return v.At.Before(its.At)
}

// places reports whether a finding names the fault's link, cable or switch, or lists it with only what no five-tuple could tell from it.
// A black hole is in its switch, so no one link names it. A port that fails in a way of its own is not placed by its failing switch.
func (j *judge) places(finding *api.Finding, f *fault) bool {
	links := finding.Links()
	switch {
	case !f.shownAs(finding.Kind):
		return false
	case f.Do == "blackhole" && finding.Device != "":
		return finding.Device == f.Switch
	case f.Do == "blackhole" && (single(links) || len(finding.Unreachable) == 0 && finding.Kind != api.Harm):
		return false
	case finding.Device != "":
		return touches(f.link, finding.Device) && j.switchFails(finding.Device, f.alike)
	case !slices.ContainsFunc(links, f.lies) || f.Probes == 0 && f.Do != "link_down" && f.Do != "blackhole":
		return false
	}
	return f.Expect == scenario.ExpectShortlist || j.exact(f, links)
}

// alike reports whether two faults may be parts of one switch's failure.
func (f *fault) alike(o *fault) bool {
	return o.Do == f.Do && o.Rate == f.Rate && o.active.overlaps(f.active)
}

// lies reports whether a finding that lists l points at the fault.
func (f *fault) lies(l api.Link) bool {
	return l == f.link || f.Do == "link_down" && l == scenario.Reverse(f.link) || f.Do == "blackhole" && touches(l, f.Switch)
}

// during reports whether a version's times overlap the fault's.
func (f *fault) during(v *version) bool {
	return f.Start.Before(v.At) && Span{f.Start, f.active.End}.widened(timeSlack, timeSlack+f.lateness()).overlaps(v.evidence)
}

// lateness is the longest that the fault holds a packet.
func (f *fault) lateness() time.Duration { return fabric.Millis(f.LongestWaitMS()) }

// turn is the time around a fault that is nearer to it than to the link's previous and next ones.
func (j *judge) turn(f *fault) Span {
	const ages = 1000 * time.Hour
	turn := f.active.widened(ages, ages)
	for _, o := range j.onPort(f) {
		switch {
		case o.kind() != f.kind() || o.Probes == 0:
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

// switchFails reports whether more than half of the links into a switch, or out of it, had a fault that counts.
func (j *judge) switchFails(name string, counts func(*fault) bool) bool {
	c := j.Scenario.Clos
	d, ok := c.Named(name)
	if !ok {
		return false
	}
	links := slices.Concat(c.Devices[d].Up, c.Devices[d].Down)
	var faulty [2]int
	for _, out := range links {
		for direction := range faulty {
			if slices.ContainsFunc(j.onLink[c.API(out^direction)], counts) {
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
	return j.Scenario.InBand() && (f.Do == "link_down" || f.Do == "blackhole" || f.Do == "congest" || f.Rate >= 0.05 && (f.Do == "drop" || f.Do == "flip"))
}

func (j *judge) cutsWitnesses(e *Event, f *fault) bool {
	if e.Do != "partition" {
		return false
	}
	cut := 0
	for _, h := range f.Early {
		if slices.Contains(e.Hosts, h.Receiver) {
			cut++
		}
	}
	return 2*cut > len(f.Early)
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
