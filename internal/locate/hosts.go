package locate

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// hosts follows the agents' own troubles. Each host has one spell for each cause at a time.
type hosts struct {
	byName map[string]*host
	all    []*host
	active []*spell // that may need publishing
	pulse
}

type host struct {
	name   string
	spells []*spell
	events []api.HostEvent // the latest

	run        uint64
	heard      api.Instant   // its last heartbeat to this leader
	lapse      window        // the last time that its heartbeats stayed away
	alive      bool          // it is known to have run, and has not said goodbye
	away       *spell        // while it is silent or stopped
	caughtUp   api.Instant   // its last heartbeat with nothing left to report
	lastReport api.Instant   // when its latest report was made
	behind     time.Duration // as its last heartbeat said
	received   uint64
	glimpsed   api.Instant // when a peer last said that its probes arrive
	hearing    api.Instant // the last heartbeat that showed probes arriving
	drift      *float64
	drifting   int // checks in a row
}

// A spell is one cause of trouble on one host, from its start until it has been quiet for episodeGap.
type spell struct {
	record
	window
	host    *host
	cause   api.Cause
	detail  string
	times   int
	last    window // the latest of those times
	reports []uint64
	through uint64 // the last report that a former leader took into account
	listed  bool
}

const maxEvents = 64

func (hs *hosts) host(name string) *host {
	h := hs.byName[name]
	if h == nil {
		if hs.byName == nil {
			hs.byName = map[string]*host{}
		}
		h = &host{name: name}
		hs.byName[name] = h
		hs.all = append(hs.all, h)
	}
	return h
}

func (hs *hosts) report(r *api.SavedReport) {
	h := hs.host(r.Agent)
	h.lastReport = max(h.lastReport, min(r.At, r.Saved))
	if h.heard == 0 { // a replay shows who was running before this leader
		h.run, h.alive = r.ID.Run, h.alive || h.away == nil
	}
	// A pause explains the overflow that it causes, so it goes first.
	events := slices.Clone(r.Host)
	slices.SortStableFunc(events, func(a, b api.HostEvent) int {
		return cmp.Compare(rank(a.Cause), rank(b.Cause))
	})
	for _, ev := range events {
		ev.Until = min(max(ev.At, ev.Until), r.Saved)
		ev.At = min(ev.At, ev.Until)
		w := window{ev.At, ev.Until}
		folded := ev.Cause == api.Overload && slices.ContainsFunc(h.events, func(p api.HostEvent) bool {
			pause := window{p.At, p.Until}.widen(time.Second)
			return p.Cause == api.Paused && pause.holds(w.from) && pause.holds(w.until)
		})
		h.events = appendBounded(h.events, ev, maxEvents)
		if !folded {
			hs.suffer(h, ev.Cause, w, ev.Detail, r.Seq)
		}
	}
}

func rank(c api.Cause) int {
	if c == api.Paused {
		return 0
	}
	return 1
}

// explains reports whether an agent that gives cause has accounted for having been away for the other reason.
func explains(cause, away api.Cause) bool {
	return away == api.Silent && (cause == api.Paused || cause == api.Restarted) || away == api.Stopped && cause == api.Restarted
}

// suffer adds trouble during w to the spell that it belongs to. seq is the report that told of it, or 0.
func (hs *hosts) suffer(h *host, cause api.Cause, w window, detail string, seq uint64) *spell {
	s := h.spell(func(s *spell) bool {
		// The host's absence and its explanation must be the same event, and a short stall is not why it was gone.
		same := s.last.widen(2*time.Second).meets(w) || s == h.away && w.until >= s.last.from // its report may beat its heartbeat
		return explains(cause, s.cause) && same && (cause != api.Paused || w.length() > s.last.length()/3)
	})
	if s != nil && s.times == 1 { // with more, only its last absence is explained
		s.cause, s.urgent = cause, true
	}
	if s == nil || s.cause != cause {
		s = h.spell(func(s *spell) bool {
			// A host in a crash loop, or that keeps stalling, goes silent for the same reason again.
			return (s.cause == cause || explains(s.cause, cause) && (s.cause != api.Paused || s.last.length() > minSilence/2)) && s.widen(episodeGap).meets(w)
		})
	}
	if s == nil {
		s = &spell{host: h, cause: cause, window: w}
		h.spells = appendBounded(h.spells, s, maxEvents)
	}
	if seq != 0 && seq <= s.through {
		return s
	}
	if s.times == 0 || !s.last.widen(time.Second).meets(w) {
		s.times, s.last = s.times+1, w
	}
	s.window, s.last = s.join(w), s.last.join(w)
	if s.cause == cause {
		s.detail = cmp.Or(detail, s.detail)
	}
	if seq != 0 && len(s.reports) < maxReports && !slices.Contains(s.reports, seq) {
		s.reports = append(s.reports, seq)
	}
	hs.touch(s)
	return s
}

func (hs *hosts) touch(s *spell) {
	if s.changed = true; !s.listed {
		s.listed = true
		hs.active = append(hs.active, s)
	}
}

// spell returns h's latest spell that matches, or nil.
func (h *host) spell(match func(*spell) bool) *spell {
	for _, s := range slices.Backward(h.spells) {
		if match(s) {
			return s
		}
	}
	return nil
}

// blinding are the causes that can lose probes.
var blinding = []api.Cause{api.Paused, api.Restarted, api.Overload, api.SendDrops, api.InterfaceDown}

// troubled reports whether the named host had trouble during w that could lose probes, other than the harmless cause.
func (hs *hosts) troubled(name string, w window, harmless api.Cause) bool {
	return slices.ContainsFunc(blinding, func(cause api.Cause) bool {
		return cause != harmless && hs.had(name, cause, w.widen(2*grain))
	})
}

// back is the start of w, or the time since when h has run without a pause in w or a restart.
// A restart after w counts too, as a new leader cannot know how long h was down before it.
func (h *host) back(w window) api.Instant {
	const settled = 3 * grain
	for _, ev := range h.events {
		if ev.Cause == api.Restarted || ev.Cause == api.Paused && ev.At <= w.until {
			w.from = max(w.from, ev.Until.Add(settled))
		}
	}
	return w.from
}

// had reports whether the named host reported cause during w.
func (hs *hosts) had(name string, cause api.Cause, w window) bool {
	h := hs.byName[name]
	return h != nil && slices.ContainsFunc(h.events, func(ev api.HostEvent) bool {
		return ev.Cause == cause && w.meets(window{ev.At, ev.Until})
	})
}
