// Package stale tells operators where traces do not fit the topology, or cannot be relied on. It does no I/O.
package stale

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	mostKept, mostShown = 256, 10
	// A trace that straddles a route change joins two true paths into a false one. So a contradiction stands only
	// once it has been seen so often, and for longer than a change takes.
	standsAfter, standsFor = 3, 2 * time.Second
	// lasts is long enough for traces to meet the same contradiction again.
	lasts = 10 * time.Minute
)

// Topology has one finding for all the contradictions of a topology. It is not safe for concurrent use.
type Topology struct {
	fabric         *route.Fabric
	contradictions []*contradiction
	answers        answers

	record publish.Record
	saved  api.Finding // the open finding, if the record has one
}

// A contradiction is an answer that does not fit the topology, however often it is seen.
type contradiction struct {
	answer
	during  interval.Interval
	level   bool // as in route.Conflict
	example api.Route
	seen    int
}

// answer is an address that no device has, or else a device that answered after one that does not lead to it.
type answer struct {
	stranger      netip.Addr
	device, after topology.DeviceID
	first         bool // it was the first hop, so after is the sender
}

// New carries on the open finding about the topology, if there is one among those given.
func New(fabric *route.Fabric, findings []api.Finding) *Topology {
	t := &Topology{fabric: fabric}
	for _, f := range findings {
		if f.Kind == api.Unknown && f.Cause == api.StaleTopology && f.State == api.Open {
			t.record, t.saved = publish.RecordOf(&f), f
		}
	}
	return t
}

// Conflict takes in a trace that contradicts the topology.
func (t *Topology) Conflict(trace route.Trace, tuple api.Tuple, path *api.Path) {
	found := &contradiction{during: interval.At(path.At), example: api.Route{Tuple: tuple, Hops: path.Hops}, seen: 1}
	if c := trace.Conflict; c != nil {
		found.answer, found.level = answer{device: c.Device, after: c.After, first: c.Hop == 0}, c.Level && c.Hop > 0
	} else {
		found.stranger = trace.Stranger
	}
	i := slices.IndexFunc(t.contradictions, func(c *contradiction) bool { return c.answer == found.answer })
	switch {
	case i >= 0:
		c := t.contradictions[i]
		c.during, c.seen = c.during.Join(found.during), c.seen+1
		t.record.Changed = t.record.Changed || c.stands()
	case len(t.contradictions) < mostKept:
		t.contradictions = append(t.contradictions, found)
	}
}

// stands needs no time for a host under another switch, since no route change moves a host.
func (c *contradiction) stands() bool {
	return c.seen >= standsAfter && (c.during.Length() > standsFor || c.first)
}

func (t *Topology) standing() (standing []*contradiction) {
	for _, c := range t.contradictions {
		if c.stands() {
			standing = append(standing, c)
		}
	}
	return standing
}

func (t *Topology) describe(a answer) string {
	device, after := t.fabric.Devices[a.device].Name, t.fabric.Devices[a.after].Name
	switch {
	case a.stranger.IsValid():
		return fmt.Sprintf("%s answers traces, but is not in the topology", a.stranger)
	case a.first:
		return fmt.Sprintf("%s is under %s, which is not where the topology has it", after, device)
	}
	return fmt.Sprintf("%s answers traces after %s, where the topology has no such path", device, after)
}

func (t *Topology) sentences(standing []*contradiction) (sentences []string) {
	for _, c := range standing[:min(len(standing), mostShown)] {
		sentences = append(sentences, "The topology is out of date: "+t.describe(c.answer)+".")
	}
	if more := len(standing) - mostShown; more > 0 {
		sentences = append(sentences, fmt.Sprintf("The topology is out of date in %d more places.", more))
	}
	return sentences
}

// Due returns the finding if it has changed. unstable says that the probes of one trace take different paths,
// which explains the answers that are only from the wrong switch of the right tier.
func (t *Topology) Due(p *publish.Publisher, unstable bool) []api.Finding {
	t.contradictions = slices.DeleteFunc(t.contradictions, func(c *contradiction) bool {
		age := p.Now.Sub(c.during.Until)
		return age > lasts || !c.stands() && age > publish.ReopenWithin || c.level && unstable
	})
	standing := t.standing()
	if len(standing) == 0 {
		// A new leader first gives traces time to meet the contradiction again.
		if t.record.Published != api.Open || p.Now.Sub(p.Began) < publish.ReopenWithin {
			return nil
		}
		t.saved.State, t.record = api.Closed, publish.Record{}
		return []api.Finding{t.saved}
	}
	if !p.Due(&t.record, api.Open) {
		return nil
	}
	during := standing[0].during
	if t.record.Published == api.Open {
		during = interval.Of(t.saved.From, t.saved.Until)
	}
	for _, c := range standing {
		during = during.Join(c.during)
	}
	f := p.Publish(&t.record, api.Open, during, string(api.StaleTopology))
	f.Kind, f.Severity, f.Cause = api.Unknown, api.Warning, api.StaleTopology
	f.Why = strings.Join(t.sentences(standing), " ") + " Traces that contradict it blame no link."
	for _, c := range standing[:min(len(standing), mostShown)] {
		f.Tuples, f.Paths = append(f.Tuples, c.example.Tuple), append(f.Paths, c.example)
	}
	t.saved = f
	return []api.Finding{f}
}
