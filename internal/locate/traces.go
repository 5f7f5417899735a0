package locate

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/finding"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// traces follows how far traces can be believed: whether they fit the topology, and whether a five-tuple keeps its path.
type traces struct {
	publish.Record // for all contradictions together
	during         interval.Interval
	shown          *api.Finding
	differences    []string // errors of the file that the topology in use has corrected
	contradictions []*contradiction
	misplaced      map[topology.DeviceID]topology.DeviceID // hosts that are under another switch, and which

	answered bool        // some switch has, ever
	routed   bool        // some trace has had several hops, which agents know from their probes' TTL
	probing  api.Instant // since when agents have sent probes that could be traced

	moves map[topology.DeviceID][]interval.Interval  // the latest times in which a switch changed its routes
	moved func(topology.DeviceID, interval.Interval) // hears of each, if set
	// Counts that fade: of traces with several answers and those that mix paths, of traces repeated at once and those
	// that took another path, and of all traces and those that skipped a switch.
	whole, mixed, repeated, forked, all, skipping float64
	unstable                                      bool
	legs                                          idleLegs
	drift                                         drift
	following                                     following
}

// A contradiction is an answer that does not fit the topology, however often it is seen.
type contradiction struct {
	key
	interval.Interval
	level    bool // see route.Conflict
	text     string
	example  api.Route
	seen     int
	standing bool
	gap      *gap // nil if it misplaces a host
}

type key struct {
	stranger      netip.Addr
	device, after topology.DeviceID
	host          topology.DeviceID // that is under another switch, if misplaces
	misplaces     bool
}

const (
	maxContradictions = 256
	// contradictionLasts is long enough for surveys to meet the same one again.
	contradictionLasts = 10 * time.Minute
	// A contradiction stands once it has been seen so often, and for longer than a route change takes.
	standsAfter, standsFor = 3, 2 * time.Second
	// Paths are not stable once they have differed often, and until they do so seldom.
	often, seldom = 0.4, 0.2
)

// note takes in a trace. One that straddles a route change joins two true paths into a false one, so only calm ones contradict.
func (s *traces) note(f *route.Fabric, t route.Trace, tuple api.Tuple, p *api.Path, calm bool, now api.Instant) {
	s.answered = s.answered || answers(p) > 0
	s.routed = s.routed || len(p.Hops) > 1
	if s.all++; t.Hidden > 0 {
		s.skipping++
	}
	if calm && t.Prior.Switches > 3 && answers(p) > 3 {
		if s.whole++; t.Conflict != nil && t.Conflict.Level {
			s.mixed++
		}
	}
	if !calm || t.Conflict == nil && !t.Stranger.IsValid() {
		return
	}
	found := diagnose(f, t)
	i := slices.IndexFunc(s.contradictions, func(c *contradiction) bool { return c.key == found.key })
	if at := min(p.At, now); i >= 0 {
		s.contradictions[i].Interval = s.contradictions[i].Join(interval.At(at))
		s.contradictions[i].seen++
		s.Changed = s.Changed || s.contradictions[i].standing
		s.widenGap(s.contradictions[i], t, p)
	} else if len(s.contradictions) < maxContradictions {
		found.Interval, found.example, found.seen = interval.At(at), api.Route{Tuple: tuple, Hops: p.Hops}, 1
		s.widenGap(found, t, p)
		s.contradictions = append(s.contradictions, found)
	}
}

func (s *traces) heartbeat(f *route.Fabric, host topology.DeviceID, hb *api.Heartbeat, now api.Instant) {
	if s.legs.note(host, hb.IdleLeg, now); s.probing == 0 && hb.Counters.Received > 0 && len(f.Switches) > 1 {
		s.probing = now
	}
}

func answers(p *api.Path) (n int) {
	for _, hop := range p.Hops {
		if hop.IsValid() {
			n++
		}
	}
	return n
}

// diagnose says what is wrong with the topology, as far as one trace shows.
func diagnose(f *route.Fabric, t route.Trace) *contradiction {
	c := t.Conflict
	if c == nil {
		return &contradiction{key: key{stranger: t.Stranger}, text: fmt.Sprintf("%s answers traces, but is not in the topology", t.Stranger)}
	}
	name := func(d topology.DeviceID) string { return f.Devices[d].Name }
	if c.Hop == 0 {
		host := f.Ends[t.Src].Host
		return &contradiction{
			key:  key{device: c.Device, host: host, misplaces: true},
			text: fmt.Sprintf("%s is under %s, which is not where the topology has it", name(host), name(c.Device)),
		}
	}
	return &contradiction{
		key: key{device: c.Device, after: c.After}, level: c.Level,
		text: fmt.Sprintf("%s answers traces after %s, where the topology has no such path", name(c.Device), name(c.After)),
	}
}

// retraced takes in a second trace of a five-tuple, which may have parted from the first at a switch.
// One route change parts any two traces that straddle it, so only those made in quick succession show by themselves that paths are not stable.
func (s *traces) retraced(at topology.DeviceID, forks bool, when interval.Interval) {
	const atOnce = 300 * time.Millisecond
	if forks {
		s.noteMove(at, when)
	}
	if when.Length() >= atOnce {
		s.drift.note(forks, when)
	} else if s.repeated++; forks {
		s.forked++
	}
}

// consistent reports whether the later answers of long traces bear out their earlier ones.
func (s *traces) consistent() bool { return s.whole >= 1 && s.mixed <= seldom*s.whole }

func (s *traces) noteMove(at topology.DeviceID, when interval.Interval) {
	const kept = 32
	if s.moves == nil {
		s.moves = map[topology.DeviceID][]interval.Interval{}
	}
	s.moves[at] = append(s.moves[at][max(0, len(s.moves[at])+1-kept):], when)
	if s.moved != nil {
		s.moved(at, when)
	}
}

// review is called once a second.
func (s *traces) review(now api.Instant) {
	const fade, enough = 0.97, 10
	for _, n := range [...]*float64{&s.whole, &s.mixed, &s.repeated, &s.forked, &s.all, &s.skipping, &s.drift.repeated, &s.drift.forked, &s.drift.changes} {
		*n *= fade
	}
	line := often
	if s.unstable {
		line = seldom
	}
	s.unstable = s.repeated > enough && s.forked > line*s.repeated || s.whole > enough && s.mixed > line*s.whole || s.drift.over(line)

	s.contradictions = slices.DeleteFunc(s.contradictions, func(c *contradiction) bool {
		return now.Sub(c.Until) > contradictionLasts || !c.standing && now.Sub(c.Until) > publish.ReopenWithin || c.level && s.unstable
	})
	s.misplaced = map[topology.DeviceID]topology.DeviceID{}
	mixing := s.mixed > seldom*s.whole // it may be that paths are not stable
	for _, c := range s.contradictions {
		if !c.standing && c.seen >= standsAfter && (c.Length() > standsFor || c.misplaces) && (!c.level || !mixing || s.whole > enough) {
			c.standing, s.Changed = true, true
		}
		if c.standing && c.misplaces {
			s.misplaced[c.host] = c.device
		}
	}
}

// onlyListsHosts reports whether the topology has one layer-2 switch, and yet there are routers between its hosts.
func (l *Locator) onlyListsHosts() bool {
	return l.fabric.OneBridge() && (l.traces.answered || l.traces.routed)
}

// doubtful reports whether the topology is out of date on a hit's way.
func (l *Locator) doubtful(h *pool.Hit) bool {
	s, ends := &l.traces, l.fabric.Ends
	return l.onlyListsHosts() || h.Conflict && !s.unstable || s.misplaces(ends[h.Route.Src].Host) || s.misplaces(ends[h.Route.Dst].Host) ||
		slices.ContainsFunc(s.contradictions, func(c *contradiction) bool { return c.standing && c.level && l.restsOn(h, c) })
}

// restsOn reports whether a hit's path was inferred across the tiers at which a switch is miscabled: it passes one of
// the contradiction's switches, and its trace has no answer from the other one's tier.
func (l *Locator) restsOn(h *pool.Hit, c *contradiction) bool {
	f := l.fabric
	return h.Path != nil && slices.ContainsFunc(h.Route.Way.Links, func(x route.Crossing) bool {
		link := &f.Links[x.Link]
		from, to := link.From, link.To
		if f.Devices[from].Tier != f.Devices[c.after].Tier {
			from, to = to, from
		}
		answered := func(d topology.DeviceID) bool {
			return slices.ContainsFunc(h.Path.Hops, func(hop netip.Addr) bool { return slices.Contains(f.Devices[d].Addrs, hop) })
		}
		return x.P >= route.Certain && (from == c.after || to == c.device) && f.Devices[from].Tier == f.Devices[c.after].Tier &&
			f.Devices[to].Tier == f.Devices[c.device].Tier && (!answered(from) || !answered(to))
	})
}

func (s *traces) standing() []*contradiction {
	return slices.DeleteFunc(slices.Clone(s.contradictions), func(c *contradiction) bool { return !c.standing })
}

func (s *traces) staleNotices() (notices []string) {
	const shown = 10
	standing := s.standing()
	var texts []string
	for _, c := range standing[:min(len(standing), shown)] {
		texts = append(texts, c.text)
	}
	notices = seam.OutOfDate(texts)
	if len(standing) > shown {
		notices = append(notices, fmt.Sprintf("The topology is out of date in %d more places.", len(standing)-shown))
	}
	return notices
}

func (s *traces) notices(now api.Instant) []string {
	notices := s.staleNotices()
	if s.unstable {
		notices = append(notices, "A five-tuple does not keep to one path: switches spray packets, use flowlets or hash the TTL or the payload. "+
			"Traces are set aside, so a fault between switches gives its ECMP group as a shortlist.")
	} else {
		notices = append(notices, s.following.notices(now)...)
	}
	if !s.answered && s.probing != 0 && now.Sub(s.probing) > startUp {
		notices = append(notices, "No switch answers traces: hosts may be bridged to each other, as inside a VXLAN overlay, or ICMP time exceeded is filtered. "+
			"A fault between switches gives a shortlist from the counts alone.")
	}
	if s.skipping >= standsAfter {
		notices = append(notices, fmt.Sprintf("%.0f%% of traces skip a switch, as they do across a layer-2 hop or inside a VXLAN overlay. "+
			"Links that traces cannot separate are listed together.", max(100*s.skipping/s.all, 1)))
	}
	return notices
}

func (s *traces) restore(f *api.Finding) {
	if f.State == api.Open {
		s.Record, s.during, s.shown = publish.RecordOf(f), interval.Of(f.From, f.Until), f
	}
}

func (s *traces) why() string {
	const shown = 10
	sentences := seam.OutOfDate(s.differences[:min(len(s.differences), shown)])
	if len(sentences) > 0 {
		sentences = append(sentences, "Findings go by the cabling that traces show, and `dropsight topology diff` lists it.")
	}
	if contradicted := s.staleNotices(); len(contradicted) > 0 {
		sentences = append(append(sentences, contradicted...), "Traces that contradict it blame no link.")
	}
	return strings.Join(sentences, " ")
}

// due returns the finding about the topology, if it has changed.
func (s *traces) due(p *publish.Publisher) []api.Finding {
	standing := s.standing()
	if len(standing)+len(s.differences) == 0 {
		if s.Published != api.Open || p.Now.Sub(p.Began) < publish.ReopenWithin {
			return nil
		}
		f := *s.shown
		f.State, s.Record = api.Closed, publish.Record{}
		return []api.Finding{f}
	}
	s.Changed = s.Changed || len(s.differences) > 0 // they last until a load
	if !p.Due(&s.Record, api.Open) {
		return nil
	}
	if s.Published == "" && len(standing) > 0 {
		s.during = standing[0].Interval
	} else if s.Published == "" {
		s.during = interval.At(p.Now)
	}
	if len(s.differences) > 0 {
		s.during = s.during.Join(interval.At(p.Now))
	}
	for _, c := range standing {
		s.during = s.during.Join(c.Interval)
	}
	f := p.Publish(&s.Record, api.Open, s.during, string(api.StaleTopology))
	f.Kind, f.Severity, f.Cause = api.Unknown, api.Warning, api.StaleTopology
	f.Why = s.why()
	for _, c := range standing[:min(len(standing), finding.MaxTuples)] {
		f.Tuples, f.Paths = append(f.Tuples, c.example.Tuple), append(f.Paths, c.example)
	}
	s.shown = &f
	return []api.Finding{f}
}
