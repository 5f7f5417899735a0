package hosthealth

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// Loss counts only if its receiver vouches for it, and no host of a rack without power does. Traces still tell such a rack
// from one whose agents are paused or have crashed, since its switch no longer answers either.

const (
	// darkFor is how long a rack's hosts are awaited. If they return, their reports place the fault.
	darkFor = 20 * time.Second
	// bootsFor is how long the other racks are awaited once the host that paged for them is back.
	bootsFor = 5 * time.Minute
	// leastDark traces in a row must have died short of its switch.
	leastDark = 4
)

// darkness is what the traces of unanswered visits to a host have shown.
type darkness struct {
	reached api.Instant   // when its switch last answered one
	short   []api.Instant // the latest that other switches answered, and its own did not
}

// Traced takes the trace of a visit that a host left unanswered, and whether its switch answered that.
func (hs *Hosts) Traced(name string, reached bool, at api.Instant) {
	h := hs.byName[name]
	switch {
	case h == nil:
	case reached:
		h.dark.reached = max(h.dark.reached, at)
	default:
		h.dark.short = append(h.dark.short[max(0, len(h.dark.short)+1-leastDark):], at)
	}
}

// checkDark makes one host's finding critical for all the racks that went dark at about one time.
func (hs *Hosts) checkDark(now api.Instant) {
	if hs.Mates == nil {
		return
	}
	hs.paged = slices.DeleteFunc(hs.paged, func(e *episode) bool { return e.host.away != e && now.Sub(e.Until) > bootsFor })
	for _, e := range hs.active {
		together := func(other *episode) bool { return other.last.From.Sub(e.last.From).Abs() < darkFor }
		if e.host.away != e || len(e.host.dark.short) == 0 || slices.ContainsFunc(hs.paged, together) {
			continue
		}
		if hs.rackIsDark(e.host, now) {
			e.dark, e.Urgent = true, true
			hs.paged = append(hs.paged, e)
		}
	}
}

// rackIsDark reports whether a host has long been silent, all of its rack is away, and traces have not reached their switch since.
func (hs *Hosts) rackIsDark(h *host, now api.Instant) bool {
	since, short := h.away.last.From, 0
	if !h.alive || now.Sub(since) < darkFor {
		return false
	}
	for _, name := range hs.Mates(h.name) {
		mate := hs.byName[name]
		if mate == nil {
			continue
		}
		if mate.alive && mate.away == nil || mate.cutOff(now) || mate.dark.reached > since {
			return false
		}
		for _, at := range mate.dark.short {
			if at > since {
				short++
			}
		}
	}
	return short >= leastDark
}
