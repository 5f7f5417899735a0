package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// Most of a heavy fault's hits are not traced, so it is placed by who lost probes and who did not.
// While only some receivers have reported, the links to those look like the fault.

const (
	// overdue is the age at which a hit must have waited in a spool.
	overdue = 2 * reportLag
	// longestWait bounds the wait for witnesses. Those that stay away longer are left to blindTo.
	longestWait = 10 * time.Second
	// reportGap is the longest time between a busy agent's reports.
	reportGap = 500 * time.Millisecond
	// trickle is the longest time between two agents that find the collectors again after one outage.
	trickle = 3 * time.Second
)

// through is the time up to which h has delivered its reports.
func (h *host) through() api.Instant { return max(h.caughtUp, h.lastReport).Add(-h.behind) }

// current is how far a host that keeps up has got, at least.
func (l *Locator) current() api.Instant { return l.now.Add(-l.hosts.interval - reportGap) }

func (x *excess) heavy(c channel) bool {
	const rate, hits = 0.0012, 32
	return c == hole || x.rate >= rate && len(x.clues) >= hits
}

// awaitsWitnesses reports whether a heavy fault's verdict should wait for hosts that are behind with their reports.
// A weak fault's hits are traced, and it does not wait.
func (l *Locator) awaitsWitnesses(c channel, v *verdict) bool {
	if !v.heavy(c) || l.now.Sub(v.from) > longestWait {
		return false
	}
	// Hosts must have been heard from since the first hits were due, and be keeping up with the later ones.
	lag := l.lag(c)
	if c == partial && len(confirmed(v.clues)) == len(v.clues) { // their warnings have no say in it
		lag = reportLag
	}
	need := max(v.from.Add(lag), min(v.until.Add(lag-reportGap), l.current()))
	behind := 0
	for _, r := range l.fabric.racks {
		behind += l.behind(r, v.from.Add(-longestWait), need)
	}
	if 50*behind > len(l.hosts.all) {
		l.awaited = l.now
	}
	// A host that is back may send a heartbeat just before it says what it missed.
	return l.now.Sub(l.awaited) < reportGap
}

// behind counts the hosts of r that were heard from after since, but not as late as need.
// A large fleet's heartbeats are seconds apart, so two hosts that were may speak for those that are not yet due.
func (l *Locator) behind(r rack, since, need api.Instant) int {
	var heard, expected, missed int
	for _, id := range r.hosts {
		switch h := l.hosts.byName[l.fabric.Devices[id].Name]; {
		case h == nil || h.through() <= since:
		case h.through() >= need:
			heard++
		case h.through() >= l.current():
			expected++
		default:
			missed++
		}
	}
	if heard < 2 {
		return missed + expected
	}
	return missed
}

// returns is the latest spell in which spooled reports kept coming, as they do when a partition has healed.
type returns struct{ window }

func (r *returns) note(report *api.SavedReport) {
	if report.Saved.Sub(report.At) < reportLag {
		return
	}
	if report.Saved.Sub(r.until) > trickle {
		r.from = report.Saved
	}
	r.until = report.Saved
}

// awaitsBacklogs reports whether x may be only the first part of what returning hosts have to tell.
// A trial now would open a shortlist, or place the fault at the hosts that came back first.
func (l *Locator) awaitsBacklogs(c channel, x *excess) bool {
	if c == hole && l.surfacing(x.hits()) {
		return true
	}
	quiet := l.now.Sub(l.returns.until)
	if quiet > trickle || l.returns.length() > longestWait {
		return false
	}
	return (x.heavy(c) || slices.ContainsFunc(x.clues, clue.spooled)) &&
		(quiet < reportGap || slices.ContainsFunc(l.hosts.all, func(h *host) bool { return h.alive && h.through() < l.current() }))
}

// surfacing reports whether most of hits have only just come to light, long after they were lost.
// A total loss shows no gaps until it ends. Then each pair of hosts finds its own, some a moment before the others.
func (l *Locator) surfacing(hits []*hit) bool {
	const takes = time.Second
	sudden := filter(hits, func(h *hit) bool { return h.arrived.Sub(h.At) > reportLag && l.now.Sub(h.arrived) < takes })
	return 2*len(sudden) > len(hits)
}
