package twohost

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// Result is what the two hosts saw.
type Result struct {
	Out  Direction `json:"out"`
	In   Direction `json:"in"`
	Host []Trouble `json:"host_trouble,omitempty"`
}

// Direction is the probes one way. Counters.Sent is the sender's count; the rest are the receiver's.
type Direction struct {
	From     netip.Addr   `json:"from"`
	To       netip.Addr   `json:"to"`
	Counters api.Counters `json:"counters"`
	Tuples   []*Harm      `json:"tuples,omitempty"`
	Flips    []api.Flip   `json:"flips,omitempty"`
	// Clean are a few five-tuples that were not harmed.
	Clean []Path `json:"clean,omitempty"`
	// LostSizes are the IP lengths of the shortest and the longest probe that was lost.
	LostSizes [2]int `json:"lost_sizes,omitzero"`

	byTuple   map[api.Tuple]*Harm
	complete  []uint32      // as in the receiver's last update
	still     time.Duration // likewise
	unvouched uint64        // the part of Counters.Unknown that is due to that
}

// Path is the routers on a five-tuple's way.
type Path struct {
	api.Tuple
	Hops []netip.Addr `json:"hops"`
}

// cleanPaths is as many as routers answer for at once, after the traces of harmed five-tuples.
const cleanPaths = 4

// cleanWindows returns early windows whose five-tuples differ, and whose probes all arrived unharmed.
func (d *Direction) cleanWindows(ports rotation.Ports) (windows []uint32) {
	for _, window := range d.complete {
		h := d.byTuple[ports.Slot(d.From, d.To, window).Tuple]
		if len(windows) < cleanPaths && (h == nil || h.Lost+h.Corrupt == 0) {
			windows = append(windows, window)
		}
	}
	return windows
}

// Harm is what happened to one five-tuple.
type Harm struct {
	api.Tuple
	Lost    int          `json:"lost"`
	Corrupt int          `json:"corrupt"`
	Hops    []netip.Addr `json:"hops,omitempty"`
}

// Trouble is a cause of missing probes that lay in a host.
type Trouble struct {
	Host   netip.Addr `json:"host"`
	Cause  api.Cause  `json:"cause"`
	Detail string     `json:"detail,omitempty"` // of the first time
}

// add takes an update from the host that receives in and sends out.
func (r *Result) add(u update, in, out *Direction) {
	out.Counters.Sent, u.Counters.Sent = u.Counters.Sent, in.Counters.Sent
	in.Counters, in.complete, in.still = u.Counters, u.Complete, u.Still
	for _, h := range u.Hits {
		switch h.Kind {
		case api.Loss:
			in.harm(h.Tuple, h.Path).Lost += h.Harmed
			in.LostSizes = [2]int{min(h.Size, cmp.Or(in.LostSizes[0], h.Size)), max(h.Size, in.LostSizes[1])}
		case api.Corruption:
			in.harm(h.Tuple, h.Path).Corrupt += h.Harmed
			in.Flips = append(in.Flips, h.Flips...)
		}
	}
	in.Flips = evidence.SumFlips(in.Flips)
	for _, recall := range u.Recalls {
		in.harm(recall.Tuple, nil).Lost -= recall.Count
	}
	slices.SortStableFunc(in.Tuples, func(a, b *Harm) int { return cmp.Compare(b.Lost+b.Corrupt, a.Lost+a.Corrupt) })
	for _, ev := range u.Host {
		if !r.had(in.To, ev.Cause) {
			r.Host = append(r.Host, Trouble{in.To, ev.Cause, ev.Detail})
		}
	}
}

// allowForStandstills runs after the last updates. A receiver that may have stood still cannot vouch for that time,
// and counts what it then missed as a host's drops. Unless a host knows of drops, the fabric may as well have lost it.
func (r *Result) allowForStandstills() {
	if slices.ContainsFunc(r.Host, func(t Trouble) bool { return t.Cause != api.Paused }) {
		return
	}
	for _, d := range []*Direction{&r.Out, &r.In} {
		c := &d.Counters
		if d.still == 0 || c.HostSide == 0 || d.clean() {
			continue
		}
		d.unvouched, c.Unknown, c.HostSide = c.HostSide, c.Unknown+c.HostSide, 0
		if !r.had(d.To, api.Paused) {
			detail := fmt.Sprintf("it was held up for %v, and cannot tell where %d probes went missing",
				d.still.Round(time.Millisecond), d.unvouched)
			r.Host = append(r.Host, Trouble{d.To, api.Paused, detail})
		}
	}
}

func (r *Result) had(host netip.Addr, cause api.Cause) bool {
	return slices.ContainsFunc(r.Host, func(t Trouble) bool { return t.Host == host && t.Cause == cause })
}

func (d *Direction) harm(t api.Tuple, path *api.Path) *Harm {
	if d.byTuple == nil {
		d.byTuple = map[api.Tuple]*Harm{}
	}
	h := d.byTuple[t]
	if h == nil {
		h = &Harm{Tuple: t}
		d.byTuple[t], d.Tuples = h, append(d.Tuples, h)
	}
	if path != nil && answered(path.Hops) > answered(h.Hops) {
		h.Hops = path.Hops
	}
	return h
}

func answered(hops []netip.Addr) int {
	return len(slices.DeleteFunc(slices.Clone(hops), func(a netip.Addr) bool { return !a.IsValid() }))
}

// Clean reports whether probes arrived both ways, and none was lost, corrupt or unaccounted for.
func (r *Result) Clean() bool { return r.Out.clean() && r.In.clean() }

// clean needs every probe that was sent to arrive. While a host drops some, the fabric's losses pass for its own.
func (d *Direction) clean() bool {
	c := d.Counters
	return c.Received > 0 && c.Corrupt+c.Unknown == 0 && c.Lost <= c.Late && c.Received+c.Late >= c.Sent &&
		!slices.ContainsFunc(d.Tuples, func(h *Harm) bool { return h.Lost > 0 })
}

// Line sums up both directions so far. Losses show about 2 s after they happen.
func (r *Result) Line() string {
	return fmt.Sprintf("out: sent %d, lost %d, corrupt %d    in: sent %d, lost %d, corrupt %d",
		r.Out.Counters.Sent, r.Out.Counters.Lost, r.Out.Counters.Corrupt, r.In.Counters.Sent, r.In.Counters.Lost, r.In.Counters.Corrupt)
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) error {
	const mostRows = 25
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, d := range []*Direction{&r.Out, &r.In} {
		c := d.Counters
		fmt.Fprintf(t, "\n%s -> %s: sent %d, lost %d (%.4f%%), corrupt %d, late %d, dropped by a host %d, unaccounted for %d\n",
			d.From, d.To, c.Sent, c.Lost, 100*float64(c.Lost)/float64(max(1, c.Sent)), c.Corrupt, c.Late, c.HostSide,
			c.Sent-min(c.Sent, c.Received+c.Lost+c.Late+c.HostSide))
		if c.Lost > 0 {
			fmt.Fprintf(t, "  the lost probes were IP packets of %d to %d bytes\n", d.LostSizes[0], d.LostSizes[1])
		}
		if len(d.Tuples)+len(d.Clean) > 0 {
			fmt.Fprintln(t, "  SRC PORT\tDST PORT\tLOST\tCORRUPT\tHOPS")
		}
		for _, h := range d.Tuples[:min(mostRows, len(d.Tuples))] {
			fmt.Fprintf(t, "  %d\t%d\t%d\t%d\t%s\n", h.SrcPort, h.DstPort, h.Lost, h.Corrupt, hopsText(h.Hops))
		}
		for _, p := range d.Clean {
			fmt.Fprintf(t, "  %d\t%d\t0\t0\t%s\n", p.SrcPort, p.DstPort, hopsText(p.Hops))
		}
		if more := len(d.Tuples) - mostRows; more > 0 {
			fmt.Fprintf(t, "  and %d more harmed five-tuples; --json lists all\n", more)
		}
		for _, f := range d.Flips {
			fmt.Fprintf(t, "  flip: %q byte %d, bit %d, arrived as %d, %d times\n", f.Layer, f.Offset, f.Bit, f.Value, f.Count)
		}
	}
	for _, trouble := range r.Host {
		fmt.Fprintf(t, "host trouble on %s: %q, %q\n", trouble.Host, trouble.Cause, trouble.Detail)
	}
	return t.Flush()
}

func hopsText(hops []netip.Addr) string {
	if len(hops) == 0 {
		return "not traced"
	}
	words := make([]string, len(hops))
	for i, hop := range hops {
		if words[i] = "*"; hop.IsValid() {
			words[i] = hop.WithZone("").String()
		}
	}
	return strings.Join(words, " > ")
}
