package hosthealth

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// Loss counts only if its receiver vouches for it, and no host of a rack without power does. Traces still tell such a
// rack from one whose agents are paused or have crashed, since its switch no longer answers either.

const (
	// darkFor is how long a rack's hosts and its switch are awaited. If they return, their reports place the fault.
	darkFor = 20 * time.Second
	// bootsFor is how long the other racks are awaited once the host that paged for them is back.
	bootsFor = 5 * time.Minute
	// leastDark traces in a row must have died short of its switch.
	leastDark = 4
)

// darkness is what the traces of unanswered visits to a host have shown.
type darkness struct {
	reached api.Instant   // when its switch last answered one
	short   []api.Instant // the latest that its switch did not answer
	// skipped is the most in a row that its switch left unanswered during this absence, only to answer again.
	skipped int
}

// shortBetween counts the traces that died short of the switch after one time, and no later than another.
func (d *darkness) shortBetween(after, until api.Instant) (n int) {
	for _, at := range d.short {
		if after < at && at <= until {
			n++
		}
	}
	return n
}

// Traced takes the trace of a visit that a host left unanswered, and whether its switch answered that.
func (hs *Hosts) Traced(name string, reached bool, at api.Instant) {
	h := hs.byName[name]
	switch {
	case h == nil:
	case reached:
		if h.away != nil {
			h.dark.skipped = max(h.dark.skipped, h.dark.shortBetween(max(h.dark.reached, h.away.last.From), at))
		}
		h.dark.reached = max(h.dark.reached, at)
	default:
		h.dark.short = keep(h.dark.short, at)
	}
}

// checkDark sees to it that a critical finding lists every dark rack. Racks that went dark together share one.
func (hs *Hosts) checkDark(now api.Instant) {
	if hs.Mates == nil {
		return
	}
	hs.paged = slices.DeleteFunc(hs.paged, func(e *episode) bool {
		return e.host.away != e && now.Sub(e.Until) > bootsFor
	})
	for _, h := range hs.all {
		if h.away == nil || len(h.dark.short) == 0 || slices.ContainsFunc(hs.paged, h.listedBy) {
			continue
		}
		if hs.wouldHear(h, now) && hs.rackIsDark(h, now) {
			page := hs.pageFor(h)
			page.racks, page.Urgent = append(page.racks, hs.rackOf(h)), true
			hs.touch(page)
		}
	}
}

// listedBy reports whether a page stands for the host's present absence.
func (h *host) listedBy(page *episode) bool {
	later := h.away.last.From.Sub(page.last.From)
	if len(page.racks) == 0 && page.host.away != page { // an older release listed no racks
		return later.Abs() < darkFor
	}
	holdsHost := func(r api.DarkRack) bool { return slices.Contains(r.Hosts, h.name) }
	return later < darkFor && slices.ContainsFunc(page.racks, holdsHost)
}

// pageFor returns the critical episode that is to list a host's rack, and starts one if none is under way.
func (hs *Hosts) pageFor(h *host) *episode {
	absence := h.away.last
	for _, page := range hs.paged {
		if page.host.away == page && page.last.From.Sub(absence.From).Abs() < darkFor {
			return page
		}
	}
	// The absence may have joined earlier trouble, such as a restart, whose cause and start are not the rack's.
	if earlier := h.away; earlier.cause != api.Silent || earlier.From != absence.From {
		earlier.times = max(1, earlier.times-1)
		hs.touch(earlier)
		h.away = &episode{host: h, cause: api.Silent, Interval: absence, last: absence, times: 1}
		h.episodes = keep(h.episodes, h.away)
	}
	h.away.dark = true
	hs.paged = append(hs.paged, h.away)
	return h.away
}

// rackOf leaves out the hosts whose agents were stopped or never ran, since nobody misses those.
func (hs *Hosts) rackOf(h *host) (rack api.DarkRack) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(hs.Mates(h.name)))) {
		if mate := hs.byName[name]; mate != nil && mate.alive {
			rack.Hosts = append(rack.Hosts, name)
		}
	}
	if hs.Switches != nil {
		rack.Switches = hs.Switches(h.name)
	}
	return rack
}

// rackIsDark reports whether all of a host's rack is away, and both the host and its switch have long been silent.
// A switch that limits its answers must miss many more traces in a row than it has been seen to skip.
func (hs *Hosts) rackIsDark(h *host, now api.Instant) bool {
	since := h.away.last.From
	var mates []*host
	for _, name := range hs.Mates(h.name) {
		mate := hs.byName[name]
		if mate == nil {
			continue
		}
		if mate.alive && mate.away == nil || mate.cutOff(now) {
			return false
		}
		mates, since = append(mates, mate), max(since, mate.dark.reached)
	}
	short, needed := 0, leastDark
	for _, mate := range mates {
		if n := mate.dark.shortBetween(since, now); n > 0 {
			short, needed = short+n, needed+min(leastDark*mate.dark.skipped, kept-leastDark)
		}
	}
	return h.alive && now.Sub(since) >= darkFor && short >= needed
}
