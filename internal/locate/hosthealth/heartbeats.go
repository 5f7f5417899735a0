package hosthealth

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
)

// fleet is how heartbeats are arriving from all agents together.
type fleet struct {
	period time.Duration // between one agent's heartbeats
	last   api.Instant   // from anyone
	// listening is since when this leader has been running and hearing agents.
	// Silence before that may have been its own.
	listening api.Instant
	// listened is all the time in which heartbeats kept arriving. A stall holds it up, but does not start it again.
	listened time.Duration
	stepped  api.Instant
	checked  api.Instant
}

const (
	leastSilence = 5 * time.Second
	// grace is the extra time that agents get to find a leader that is new, or was away.
	grace = 5 * time.Second
	// blindAfter is how long an agent may fail to read its host's drop counters.
	blindAfter = 10 * time.Second
	// maxDrift is in parts per million. An undisciplined crystal stays within it.
	maxDrift = 90
)

// Heartbeat takes in a heartbeat of the named agent.
func (hs *Hosts) Heartbeat(name string, hb *api.Heartbeat, now api.Instant) {
	h := hs.host(name)
	if gap := now.Sub(h.heard); h.heard != 0 && h.run == hb.Run && len(hb.Warnings) == 0 { // a warning does not wait its turn
		hs.period += (min(gap, 2*hs.period+time.Second) - hs.period) / 16
	}
	if hs.deaf(now) {
		hs.listening = now
	}
	if h.away != nil && !h.alive && h.run == hb.Run {
		return // overtaken by its goodbye, or a repeat of it
	}
	wasAway := h.away != nil
	if wasAway {
		h.away.Until, h.away.last.Until = now, now
		hs.touch(h.away)
		h.away, h.dark.skipped = nil, 0
	}
	// The run may be from a replayed report, and a former leader may have seen this restart already.
	seen := h.heard == 0 && !wasAway && h.episode(func(e *episode) bool { return e.cause == api.Restarted && e.Until >= h.lastReport }) != nil
	if h.run != 0 && h.run != hb.Run && !seen {
		hs.restart(h, hb.Run, now)
	}
	if !hs.deaf(now) {
		hs.listened += min(now.Sub(hs.last), hs.Period())
	}
	h.run, h.heard, h.alive, h.drift, h.unseen, hs.last = hb.Run, now, !hb.Goodbye, hb.DriftPPM, hb.Unseen, now
	h.driftUnder, h.listenedThen = hb.DriftUnder, hs.listened
	hs.noteRoundTrips(h, hb.RoundTrips, now)
	if hb.Behind > blindAfter {
		hs.add(h, api.Blind, interval.Of(now.Add(-min(hb.Behind, publish.Memory)), now), "", 0)
	}
	if hb.Goodbye {
		h.away = hs.add(h, api.Stopped, interval.At(now), "", 0)
	}
}

// restart notes that h has been heard in a new run.
func (hs *Hosts) restart(h *host, run uint64, now api.Instant) {
	h.met = runStart{run, interval.Of(cmp.Or(h.heard, now), now)}
	hs.add(h, api.Restarted, h.met.with(h.told), "", 0).Urgent = true // it is saved along with the run
}

// Expect tells of an agent that a former leader has heard, so that it is missed if it stays silent.
func (hs *Hosts) Expect(name string) {
	h := hs.host(name)
	h.alive = h.alive || h.away == nil
}

// Meet comes before an agent's first Heartbeat, if it is known whether that run is new to the collectors.
func (hs *Hosts) Meet(name string, run uint64, restarted bool, now api.Instant) {
	h := hs.host(name)
	if restarted {
		hs.restart(h, run, now)
		h.alive = true
	}
	h.run = run
}

// Retire ends the findings of a host that has left the topology. It is not missed again.
func (hs *Hosts) Retire(name string) {
	h := hs.host(name)
	if h.away != nil {
		hs.touch(h.away)
	}
	h.retired, h.alive, h.away = true, false, nil
}

// deaf reports whether no agent at all has been heard lately.
func (f *fleet) deaf(now api.Instant) bool { return now.Sub(f.last) > 2*f.period+time.Second }

// Period returns the time between one agent's heartbeats.
func (hs *Hosts) Period() time.Duration { return max(hs.period, time.Second) }

func (f *fleet) silentAfter() time.Duration { return max(leastSilence, 3*f.period) }

// check looks for hosts that have gone silent, or whose clocks run wild.
func (hs *Hosts) check(now api.Instant) {
	if now.Sub(hs.stepped) > time.Second {
		hs.listening = now
	}
	if hs.stepped = now; now.Sub(hs.checked) < 500*time.Millisecond {
		return
	}
	hs.checked = now
	for _, h := range hs.all {
		if h.alive && h.away == nil && now.Sub(max(h.heard, h.lastReport)) > hs.silentAfter() && hs.wouldHear(h, now) {
			h.away = hs.add(h, api.Silent, interval.Of(cmp.Or(h.heard, hs.listening), now), "", 0)
		}
	}
	hs.checkDark(now)
	hs.checkDrift(now)
}

// wouldHear reports whether this leader would have heard a host that runs. Either it has listened without a stall
// for long enough, or it has heard others between its stalls for so long that no one stall can be the reason.
func (hs *Hosts) wouldHear(h *host, now api.Instant) bool {
	unbroken := hs.silentAfter() + grace
	inAll := max(unbroken+hs.silentAfter(), darkFor)
	return !hs.deaf(now) && (now.Sub(hs.listening) > unbroken || hs.listened-h.listenedThen >= inAll)
}

// checkDrift compares clocks with both the leader's and the fleet's median. Either alone may be off.
// On a busy network a true clock may never be measured, so its bounds stand in for it.
func (hs *Hosts) checkDrift(now api.Instant) {
	const inRow = 6
	var known []*host
	var lows, highs []float64
	for _, h := range hs.all {
		switch {
		case now.Sub(h.heard) >= hs.silentAfter():
		case h.drift != nil:
			known, lows, highs = append(known, h), append(lows, *h.drift), append(highs, *h.drift)
		case h.driftUnder > 0:
			lows, highs = append(lows, -float64(h.driftUnder)), append(highs, float64(h.driftUnder))
		}
	}
	if len(lows) < 3 {
		return
	}
	slices.Sort(lows)
	slices.Sort(highs)
	low, high := lows[len(lows)/2], highs[len(highs)/2]
	for _, h := range known {
		if h.drifting++; *h.drift > low-maxDrift && *h.drift < high+maxDrift || math.Abs(*h.drift) < maxDrift {
			h.drifting = 0
		}
		if h.drifting >= inRow {
			hs.add(h, api.ClockDrift, interval.At(now), fmt.Sprintf("%+.0f ppm", *h.drift-(low+high)/2), 0)
		}
	}
}

// Notices says if the whole fleet has gone quiet.
func (hs *Hosts) Notices(now api.Instant) []string {
	if hs.last == 0 || now.Sub(hs.last) < hs.silentAfter() || !slices.ContainsFunc(hs.all, func(h *host) bool { return h.alive }) {
		return nil
	}
	return []string{fmt.Sprintf("No agent has been heard for %s. The collectors may be cut off, so no host is labelled silent.", now.Sub(hs.last).Round(time.Second))}
}
