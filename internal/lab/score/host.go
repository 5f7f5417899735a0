package score

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/scenario"
)

const (
	// What an agent saw this shortly before it was killed dies with it.
	lossHeld = 2500 * time.Millisecond // it must wait 2 s for late probes
	flipHeld = time.Second
	// recovery is how long after its trouble an agent may still be no witness.
	recovery = time.Second
	// labelSlack is how far a label's own account of its time may be from the event.
	labelSlack = 5 * time.Second
)

// HostEvent is the verdict on one event at one host.
type HostEvent struct {
	ID       string      `json:"id"`
	Do       string      `json:"do"`
	Host     string      `json:"host"`
	At       float64     `json:"at"`
	Labelled bool        `json:"labelled"`
	Seconds  *float64    `json:"seconds"`
	Causes   []api.Cause `json:"causes"`
}

// blind reports whether a host could not be expected to account for a packet at time t.
func (j *judge) blind(host string, t time.Time) bool {
	return slices.ContainsFunc(j.onHost[host], func(e *Event) bool { return e.Blinds() && e.blindness(lossHeld).holds(t) })
}

func (e *Event) blindness(held time.Duration) Span {
	switch e.Do {
	case "agent_join":
		return Span{End: e.End.Add(recovery)}
	case "agent_kill", "agent_stop":
		return e.widened(held, recovery)
	}
	return e.widened(100*time.Millisecond, recovery) // what is still in flight or in its buffers
}

// needsLabel reports whether the event is trouble on a host, and big enough to tell from a host's ordinary life.
func (e *Event) needsLabel() bool {
	if e.Cause != "" {
		return true
	}
	switch e.Do {
	case "agent_kill", "agent_stop", "overload", "shaper":
		return true
	case "agent_pause":
		return e.Lasts() || e.For >= 0.25
	case "clock_jump":
		return math.Abs(float64(e.ByS)) >= 0.25
	}
	return false
}

func (j *judge) checkHostEvents() {
	labels := map[string][]*history{}
	for _, h := range j.findings {
		if h.stands() && h.final.Link == nil && (h.final.Kind == api.Host || h.final.Kind == api.Unknown) {
			labels[h.final.Host] = append(labels[h.final.Host], h)
		}
	}
	s := j.score
	for i := range j.Events {
		e := &j.Events[i]
		if e.Target() != scenario.Agents || !e.needsLabel() {
			continue
		}
		for _, host := range e.Hosts {
			v := e.label(host, labels[host])
			v.At = *rounded(e.Start.Sub(j.Zero).Seconds())
			s.HostEvents, s.HostEventsOneByOne = s.HostEvents+1, append(s.HostEventsOneByOne, v)
			if !v.Labelled {
				j.fail("event %s (%s of %s at %s) got no label", e.ID, e.Do, host, j.clock(e.Start))
				continue
			}
			s.HostEventsLabelled++
			if e.Cause != "" && !slices.Contains(v.Causes, e.Cause) {
				j.fail("event %s (%s of %s at %s) was labelled %v, not %s", e.ID, e.Do, host, j.clock(e.Start), v.Causes, e.Cause)
			}
		}
	}
}

func (e *Event) label(host string, labels []*history) HostEvent {
	result := HostEvent{ID: e.ID, Do: e.Do, Host: host, Causes: []api.Cause{}}
	for _, h := range labels {
		for i, v := range h.versions {
			// A label that was open before, such as "silent", stands for whatever happens while it lasts.
			standing := v.Finding.State == api.Open && v.Finding.Cause == api.Silent &&
				v.At.Before(e.Start) && (i+1 == len(h.versions) || h.versions[i+1].At.After(e.End))
			fresh := v.At.After(e.Start) && v.evidence.overlaps(e.widened(time.Second, labelSlack))
			if v.Finding.Cause == "" || !fresh && !standing {
				continue
			}
			if seconds := rounded(max(v.At.Sub(e.Start).Seconds(), 0)); !result.Labelled || *seconds < *result.Seconds {
				result.Labelled, result.Seconds = true, seconds
			}
			if !slices.Contains(result.Causes, v.Finding.Cause) {
				result.Causes = append(result.Causes, v.Finding.Cause)
			}
		}
	}
	return result
}

// checkHealthyHosts fails a label that any version of a finding gave to a host with no trouble.
func (j *judge) checkHealthyHosts() {
	for _, h := range j.findings {
		i := slices.IndexFunc(h.versions, func(v version) bool {
			f := &v.Finding
			// Flips on a host's link may as well be in its memory, so they give both. The link is judged as any other.
			ownLink := f.Kind == api.Corruption && f.Link != nil && (f.Link.FromDevice == f.Host || f.Link.ToDevice == f.Host)
			return f.Host != "" && !ownLink && f.Cause != api.StaleTopology && !j.troubled(&v)
		})
		if i >= 0 {
			v := h.versions[i]
			j.score.HealthyHostsBlamed++
			j.fail("at %s, finding %s labelled healthy host %s %q", j.clock(v.At), v.Finding.ID, v.Finding.Host, v.Finding.Cause)
		}
	}
}

func (j *judge) troubled(v *version) bool {
	f := &v.Finding
	near := func(s Span) bool {
		return s.Start.Before(v.At) && s.widened(labelSlack, labelSlack).overlaps(v.evidence)
	}
	for _, e := range j.onHost[f.Host] {
		if e.Do == "agent_join" && v.At.Before(e.End.Add(labelSlack)) || !e.steady() && near(e.Span) && (!e.SetsClock() || aboutClock(f.Cause)) {
			return true
		}
	}
	for _, fault := range j.faults {
		// A fault on a host's own link may be beyond telling from the host, but it is not the host's.
		if near(fault.Span) && (f.Kind == api.Unknown && j.hostOf(fault.link) == f.Host || f.Cause == api.Silent && j.hampersControl(fault)) {
			return true
		}
	}
	for i := range j.Events {
		if e := &j.Events[i]; f.Cause == api.Silent && e.Do == "collector_partition" && e.From == "agents" && near(e.Span) {
			return true
		}
	}
	return (f.Cause == api.Paused || f.Cause == api.Overload) && slices.ContainsFunc(j.stallsAt(f.Host), near)
}

func aboutClock(c api.Cause) bool { return c == api.ClockJump || c == api.ClockDrift }

// hostOf returns the host at one end of a link, if there is one.
func (j *judge) hostOf(l api.Link) string {
	c := j.Scenario.Clos
	for _, name := range []string{l.FromDevice, l.ToDevice} {
		if d, ok := c.Named(name); ok && c.Devices[d].Tier == clos.Host {
			return name
		}
	}
	return ""
}
