// Package hosthealth makes findings of agents' own troubles, from what they report and from their heartbeats. It does no I/O.
package hosthealth

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
)

// Hosts is not safe for concurrent use. The zero value knows of no host.
type Hosts struct {
	// Mates returns the hosts of a host's rack. It is nil without a topology.
	Mates func(host string) []string
	// Switches returns those that a host is cabled to. It is nil without a topology.
	Switches func(host string) []string

	byName map[string]*host
	all    []*host
	active []*episode // that may need publishing
	paged  []*episode // that are dark, and have not long ended
	// suspects have news of lost messages, oldest first.
	suspects []*host
	fleet
}

type host struct {
	name     string
	episodes []*episode
	events   []api.HostEvent // the latest

	run        uint64
	heard      api.Instant   // its last heartbeat to this leader
	alive      bool          // it is known to have run, and has not said goodbye
	away       *episode      // while it is silent or stopped
	retired    bool          // it has left the topology
	lastReport api.Instant   // when its latest report was made
	probing    api.Instant   // when a peer last said that its probes arrive
	unseen     string        // as its last heartbeat said
	quickest   time.Duration // of its latest round trips
	timed      api.Instant   // when it told of those
	slowSince  api.Instant   // or 0
	drift      *float64
	driftUnder int // as in api.Heartbeat
	drifting   int // checks in a row
	filtered   filtered
	reach      reach
	dark       darkness

	listenedThen time.Duration // fleet.listened, when it was last heard

	met, told runStart // the latest restart, as heartbeats showed it and as the agent reported it
}

// runStart is when a run began, as far as one source knows.
type runStart struct {
	run uint64
	interval.Interval
}

// with returns the span that both sources give, if they speak of one run. After an outage they can be far apart.
func (s runStart) with(other runStart) interval.Interval {
	if s.run != other.run || s.run == 0 {
		return s.Interval
	}
	return s.Join(other.Interval)
}

// An episode is one cause of trouble on one host, from its start until it has been quiet for publish.ReopenWithin.
type episode struct {
	publish.Record
	interval.Interval
	host    *host
	cause   api.Cause
	detail  string
	times   int
	last    interval.Interval // the latest of those times
	reports []uint64
	through uint64 // the last report that a former leader took into account
	loss    doubtfulLoss
	listed  bool
	dark    bool           // it pages for racks that have gone dark, so no other trouble joins it
	racks   []api.DarkRack // those racks

	inherited bool   // from a former leader
	continues string // as an older release saved it
}

// kept is how many events and episodes are remembered of a host.
const kept = 64

func keep[T any](list []T, v T) []T { return append(list[max(0, len(list)+1-kept):], v) }

func (hs *Hosts) host(name string) *host {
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

// Report takes in the host events of a saved report.
func (hs *Hosts) Report(r *api.SavedReport) {
	h := hs.host(r.Agent)
	h.lastReport = max(h.lastReport, min(r.At, r.Saved))
	if h.heard == 0 { // a replay shows who was running before this leader
		h.run, h.alive = r.ID.Run, !h.retired && (h.alive || h.away == nil)
	}
	// A pause explains the overflow that it causes, so it goes first.
	events := slices.Clone(r.Host)
	slices.SortStableFunc(events, func(a, b api.HostEvent) int { return cmp.Compare(rank(a.Cause), rank(b.Cause)) })
	for _, ev := range events {
		ev.Until = min(max(ev.At, ev.Until), r.Saved)
		ev.At = min(ev.At, ev.Until)
		folded := ev.Cause == api.Overload && slices.ContainsFunc(h.events, func(p api.HostEvent) bool {
			pause := interval.Of(p.At, p.Until).Widen(time.Second)
			return p.Cause == api.Paused && pause.Holds(ev.At) && pause.Holds(ev.Until)
		})
		h.events = keep(h.events, ev)
		v := interval.Of(ev.At, ev.Until)
		if ev.Cause == api.Restarted {
			h.told = runStart{r.ID.Run, v}
			v = h.told.with(h.met)
		}
		if folded {
			continue
		}
		if e := hs.add(h, ev.Cause, v, ev.Detail, r.Seq); ev.Lost > 0 && !e.counted(r.Seq) {
			e.loss.add(ev)
		}
	}
}

// Trouble notes trouble on a host that others have seen.
func (hs *Hosts) Trouble(name string, cause api.Cause, v interval.Interval, detail string) {
	hs.add(hs.host(name), cause, v, detail, 0)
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

// add puts trouble during v in the episode that it belongs to. seq is the report that told of it, or 0.
func (hs *Hosts) add(h *host, cause api.Cause, v interval.Interval, detail string, seq uint64) *episode {
	e := h.episode(func(e *episode) bool {
		// The host's absence and its explanation must be the same event, and a short stall is not why it was gone.
		same := e.last.Widen(2*time.Second).Meets(v) || e == h.away && v.Until >= e.last.From // its report may beat its heartbeat
		return !e.dark && explains(cause, e.cause) && same && (cause != api.Paused || v.Length() > e.last.Length()/3)
	})
	if e != nil && e.times == 1 { // with more, only its last absence is explained
		e.cause, e.Urgent = cause, true
	}
	if e == nil || e.cause != cause {
		e = h.episode(func(e *episode) bool {
			// A host in a crash loop, or that keeps stalling, goes silent for the same reason again.
			again := explains(e.cause, cause) && (e.cause != api.Paused || e.last.Length() > leastSilence/2)
			return !e.dark && (e.cause == cause || again) && e.Widen(publish.ReopenWithin).Meets(v)
		})
	}
	if e == nil {
		e = &episode{host: h, cause: cause, Interval: v}
		h.episodes = keep(h.episodes, e)
	}
	if e.counted(seq) {
		return e
	}
	if e.times == 0 || !e.last.Widen(time.Second).Meets(v) {
		e.times, e.last = e.times+1, v
	}
	e.Interval, e.last = e.Join(v), e.last.Join(v)
	if e.cause == cause {
		e.detail = cmp.Or(detail, e.detail)
	}
	if seq != 0 && len(e.reports) < publish.MaxReports && !slices.Contains(e.reports, seq) {
		e.reports = append(e.reports, seq)
	}
	hs.touch(e)
	return e
}

// counted reports whether a former leader has taken a report into account.
func (e *episode) counted(seq uint64) bool { return seq != 0 && seq <= e.through }

func (hs *Hosts) touch(e *episode) {
	if e.Changed = true; !e.listed {
		e.listed = true
		hs.active = append(hs.active, e)
	}
}

// episode returns h's latest episode that matches, or nil.
func (h *host) episode(match func(*episode) bool) *episode {
	for _, e := range slices.Backward(h.episodes) {
		if match(e) {
			return e
		}
	}
	return nil
}

// Stepped reports whether the named host's wall clock was stepped during v.
func (hs *Hosts) Stepped(name string, v interval.Interval) bool {
	h := hs.byName[name]
	return h != nil && slices.ContainsFunc(h.events, func(ev api.HostEvent) bool {
		return ev.Cause == api.ClockJump && v.Meets(interval.Of(ev.At, ev.Until))
	})
}

// Unseen names what on a host could drop probes without a counter showing it. It is empty if nothing could.
func (hs *Hosts) Unseen(name string) string {
	if h := hs.byName[name]; h != nil {
		return h.unseen
	}
	return ""
}
