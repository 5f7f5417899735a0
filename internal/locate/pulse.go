package locate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// pulse is how heartbeats are arriving from the fleet as a whole.
type pulse struct {
	interval time.Duration // between one agent's heartbeats
	last     api.Instant   // from anyone
	// listening is since when this leader has been running and hearing agents.
	// Silence before that may have been its own.
	listening api.Instant
	stepped   api.Instant
	checked   api.Instant
}

const (
	minSilence = 5 * time.Second
	// grace is the extra time that agents get to find a leader that is new, or was away.
	grace = 5 * time.Second
	// maxDrift is in parts per million. An undisciplined crystal stays within it.
	maxDrift = 90
)

func (hs *hosts) heartbeat(name string, hb *api.Heartbeat, now api.Instant) {
	h := hs.host(name)
	if h.heard != 0 && hs.missed(h, now) {
		h.lapse = window{h.through(), now}
	}
	if gap := now.Sub(h.heard); h.heard != 0 && h.run == hb.Run && len(hb.Warnings) == 0 { // a warning does not wait its turn
		hs.interval += (min(gap, 2*hs.interval+time.Second) - hs.interval) / 16
	}
	if hs.deaf(now) {
		hs.listening = now
	}
	if h.away != nil && !h.alive && h.run == hb.Run {
		return // overtaken by its goodbye, or a repeat of it
	}
	wasAway := h.away != nil
	if wasAway {
		h.away.until, h.away.last.until = now, now
		hs.touch(h.away)
		h.away = nil
	}
	// The run may be from a replayed report, and a former leader may have seen this restart already.
	seen := h.heard == 0 && !wasAway && h.spell(func(s *spell) bool { return s.cause == api.Restarted && s.until >= h.lastReport }) != nil
	if h.run != 0 && h.run != hb.Run && !seen {
		hs.restart(h, now)
	}
	if h.heard != 0 && hb.Counters.Received != h.received {
		h.hearing = now
	}
	if hb.Spooled == 0 {
		h.caughtUp = now
	}
	h.run, h.heard, h.alive, h.received, h.drift = hb.Run, now, !hb.Goodbye, hb.Counters.Received, hb.DriftPPM
	hs.last, h.behind = now, min(max(hb.Behind, 0), Memory)
	if h.behind > longestWait {
		hs.suffer(h, api.Blind, window{now.Add(-h.behind), now}, "", 0)
	}
	if hb.Goodbye {
		h.away = hs.suffer(h, api.Stopped, window{now, now}, "", 0)
	}
}

// restart notes that h has been heard in a new run.
func (hs *hosts) restart(h *host, now api.Instant) {
	since := cmp.Or(h.heard, now)
	hs.suffer(h, api.Restarted, window{since, now}, "", 0).urgent = true // it is saved along with the run
	h.events = appendBounded(h.events, api.HostEvent{Cause: api.Restarted, At: since, Until: now}, maxEvents)
}

// Expect tells a new Locator of an agent that a former leader has heard, so that it is missed if it stays silent.
func (l *Locator) Expect(agent string) {
	h := l.hosts.host(agent)
	h.alive = h.alive || h.away == nil
}

// Meet comes before an agent's first Heartbeat, if it is known whether that run is new to the collectors.
func (l *Locator) Meet(agent string, run uint64, restarted bool, now api.Instant) {
	h := l.hosts.host(agent)
	if restarted {
		l.hosts.restart(h, now)
		h.alive = true
	}
	h.run = run
}

// deaf reports whether no agent at all has been heard lately.
func (p *pulse) deaf(now api.Instant) bool { return now.Sub(p.last) > 2*p.interval+time.Second }

// check looks for hosts that have gone silent, or whose clocks run wild.
func (hs *hosts) check(now api.Instant) {
	if now.Sub(hs.stepped) > time.Second {
		hs.listening = now
	}
	if hs.stepped = now; now.Sub(hs.checked) < 500*time.Millisecond {
		return
	}
	hs.checked = now
	limit := max(minSilence, 3*hs.interval)
	if !hs.deaf(now) && now.Sub(hs.listening) > limit+grace {
		for _, h := range hs.all {
			if h.alive && h.away == nil && now.Sub(max(h.heard, h.lastReport)) > limit {
				since := h.heard
				if since == 0 {
					since = hs.listening
				}
				h.away = hs.suffer(h, api.Silent, window{since, now}, "", 0)
			}
		}
	}
	hs.checkDrift(now, limit)
}

// checkDrift compares clocks with both the leader's and the fleet's median. Either alone may be off:
// drifting clocks are measured sooner than true ones.
func (hs *hosts) checkDrift(now api.Instant, fresh time.Duration) {
	known := filter(hs.all, func(h *host) bool { return h.drift != nil && now.Sub(h.heard) < fresh })
	if len(known) < 3 {
		return
	}
	drifts := make([]float64, len(known))
	for i, h := range known {
		drifts[i] = *h.drift
	}
	slices.Sort(drifts)
	for _, h := range known {
		off := *h.drift - drifts[len(drifts)/2]
		if h.drifting++; math.Abs(off) < maxDrift || math.Abs(*h.drift) < maxDrift {
			h.drifting = 0
		}
		if h.drifting >= 6 {
			hs.suffer(h, api.ClockDrift, window{now, now}, fmt.Sprintf("%+.0f ppm", off), 0)
		}
	}
}

func (hs *hosts) notices(now api.Instant) []string {
	if hs.last == 0 || now.Sub(hs.last) < max(minSilence, 3*hs.interval) || !slices.ContainsFunc(hs.all, func(h *host) bool { return h.alive }) {
		return nil
	}
	return []string{fmt.Sprintf("No agent has been heard for %s. The collectors may be cut off, so no host is labelled silent.", now.Sub(hs.last).Round(time.Second))}
}
