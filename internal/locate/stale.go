package locate

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// staleness follows the traces that contradict the topology. They all go into one finding.
type staleness struct {
	record
	window
	doubts  []*doubt
	clouded map[topology.DeviceID]bool // next to a standing doubt
	moved   map[topology.DeviceID]bool // hosts that are under another switch
	before  *api.Finding
}

// A doubt is an answer that does not fit, however often it is seen.
type doubt struct {
	window
	answer   netip.Addr
	after    topology.DeviceID // the device before it; unknown if the address is not in the topology
	near     []topology.DeviceID
	moved    topology.DeviceID // the host that it shows under another switch, or unknown
	text     string
	example  api.Route
	seen     int
	standing bool
}

const (
	maxDoubts = 256
	// doubtLife is long enough for routine surveys to meet the same contradiction again.
	doubtLife = 10 * time.Minute
)

// note records that p contradicts the topology. A trace that straddles a route change joins two true paths
// into a false one, so only calm traces, which cannot have done so, show that a cable is missing.
func (s *staleness) note(f *fabric, t api.Tuple, p *api.Path, c *conflict, calm bool, now api.Instant) {
	found := diagnose(f, t, p, c)
	if !calm && found.after != unknown && found.moved == unknown {
		return
	}
	i := slices.IndexFunc(s.doubts, func(d *doubt) bool {
		return d.answer == found.answer && d.after == found.after && d.moved == found.moved
	})
	if i < 0 {
		if len(s.doubts) == maxDoubts {
			return
		}
		found.window, found.example = window{p.At, p.At}, api.Route{Tuple: t, Hops: p.Hops}
		i, s.doubts = len(s.doubts), append(s.doubts, found)
	}
	d := s.doubts[i]
	d.window, d.seen = d.join(window{p.At, min(p.At, now)}), d.seen+1
	for _, near := range found.near {
		if !slices.Contains(d.near, near) {
			d.near = append(d.near, near)
		}
	}
	if d.seen >= 3 && (d.length() > 2*burstLength || d.after == unknown || d.moved != unknown) {
		s.urgent = s.urgent || !d.standing && s.state != api.Open
		d.standing, s.changed = true, true
		s.index()
	}
}

// diagnose says what is wrong with the topology, as far as one trace shows.
func diagnose(f *fabric, t api.Tuple, p *api.Path, c *conflict) *doubt {
	d := &doubt{answer: p.Hops[c.hop], after: c.after, near: []topology.DeviceID{c.after}, moved: unknown}
	device, known := f.Owner(d.answer)
	if !known {
		d.after = unknown
		d.text = fmt.Sprintf("%s answers traces after %s, but is not in the topology", d.answer, f.Devices[c.after].Name)
		return d
	}
	d.near = append(d.near, device)
	d.text = fmt.Sprintf("%s answers traces after %s, where the topology has no such path", f.Devices[device].Name, f.Devices[c.after].Name)
	src, _ := f.Owner(t.Src)
	if c.hop == 0 {
		d.moved = src
		d.text = fmt.Sprintf("%s is under %s, which is not where the topology has it", f.Devices[src].Name, f.Devices[device].Name)
	}
	return d
}

func (s *staleness) index() {
	s.clouded, s.moved = map[topology.DeviceID]bool{}, map[topology.DeviceID]bool{}
	for _, d := range s.standing() {
		for _, near := range d.near {
			s.clouded[near] = true
		}
		s.moved[d.moved] = true
	}
}

func (s *staleness) standing() []*doubt {
	return filter(s.doubts, func(d *doubt) bool { return d.standing })
}

// misplaced reports whether a host is known not to be where the topology says. Its hits then mean nothing.
func (s *staleness) misplaced(host topology.DeviceID) bool { return s.moved[host] }

// clouds reports whether the topology is too doubtful near at to name it.
// There, it takes traces in which the switches at both ends answered for themselves.
func (s *staleness) clouds(f *fabric, at site, hits []*hit) bool {
	ends := f.ends(at)
	if !slices.ContainsFunc(ends, func(d topology.DeviceID) bool { return s.clouded[d] }) {
		return false
	}
	direct := filter(hits, func(h *hit) bool {
		return h.traced() && !slices.ContainsFunc(ends, func(d topology.DeviceID) bool {
			return d != h.src && d != h.dst && !slices.ContainsFunc(h.Path.Hops, func(a netip.Addr) bool {
				owner, ok := f.Owner(a)
				return ok && owner == d
			})
		})
	})
	return len(direct) < 3 || slices.ContainsFunc(ends, s.misplaced)
}

func (s *staleness) notices() (notices []string) {
	const shown = 10
	standing := s.standing()
	for _, d := range standing[:min(len(standing), shown)] {
		notices = append(notices, "The topology is out of date: "+d.text+".")
	}
	if len(standing) > shown {
		notices = append(notices, fmt.Sprintf("The topology is out of date in %d more places.", len(standing)-shown))
	}
	return notices
}

func (s *staleness) restore(f *api.Finding) {
	if f.State == api.Open {
		s.record, s.window, s.before = recordOf(f), window{f.From, f.Until}, f
	}
}

// staleFindings returns the finding about the topology, if it has changed.
func (l *Locator) staleFindings() []api.Finding {
	s := &l.stale
	had := len(s.doubts)
	s.doubts = slices.DeleteFunc(s.doubts, func(d *doubt) bool {
		return l.now.Sub(d.until) > doubtLife || !d.standing && l.now.Sub(d.until) > episodeGap
	})
	if len(s.doubts) < had {
		s.index()
	}
	standing := s.standing()
	if len(standing) == 0 {
		if s.state != api.Open || l.now.Sub(l.took) < episodeGap {
			return nil
		}
		f := *s.before
		f.State, s.record = api.Closed, record{}
		return []api.Finding{f}
	}
	if !s.due(api.Open, l.now) {
		return nil
	}
	if s.state == "" {
		s.window = standing[0].window
	}
	for _, d := range standing {
		s.window = s.join(d.window)
	}
	f := l.publish(&s.record, api.Open, s.window, string(api.StaleTopology))
	f.Kind, f.Cause = api.Unknown, api.StaleTopology
	f.Why = strings.Join(s.notices(), " ") + " Traces that contradict it convict nobody."
	for _, d := range standing[:min(len(standing), maxTuples)] {
		f.Tuples, f.Paths = append(f.Tuples, d.example.Tuple), append(f.Paths, d.example)
	}
	s.before = &f
	return []api.Finding{f}
}
