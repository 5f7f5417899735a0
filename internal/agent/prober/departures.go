package prober

import (
	"log/slog"
	"net/netip"
	"time"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/ledger"
	"dropsight/internal/clock"
)

// stamper is Sockets that can tell whether their sends left the host.
type stamper interface {
	WatchDepartures() (*hostnet.Departures, error)
}

// departures tells whether the host dropped probes on their way out. It has sends stamped only where that is in question:
// while something on the way can drop silently, and for a minute after a qdisc has dropped anybody's packet
// or has seemed to hold a probe.
type departures struct {
	sockets stamper // nil if they cannot
	egress  hostnet.Egress

	stamps  *hostnet.Departures // nil unless in question
	opened  time.Duration       // of stamps
	needed  time.Duration       // until when, for a qdisc's drops
	waiting time.Duration       // likewise, for sends that are held beside a silent neighbour
	missing []netip.Addr        // whose sends did not leave, since the last check
}

// follow starts afresh if the way out has changed, since stamps may no longer come.
func (d *departures) follow(e hostnet.Egress) {
	if e != d.egress {
		d.egress = e
		d.stamp(false)
		d.stamp(d.wanted(clock.Mono()))
	}
}

func (d *departures) wanted(now time.Duration) bool {
	return d.sockets != nil && !d.egress.Diverted && (d.egress.Silent != "" || d.egress.Whole && now < d.needed || now < d.waiting)
}

func (d *departures) stamp(on bool) {
	switch {
	case on && d.stamps == nil:
		var err error
		if d.stamps, err = d.sockets.WatchDepartures(); err != nil {
			slog.Warn("cannot tell whether probes leave the host", "err", err)
			d.sockets = nil
		}
		d.opened = clock.Mono()
	case !on && d.stamps != nil:
		d.stamps.Close()
		d.stamps = nil
	}
}

func (d *departures) sent() {
	if d.stamps != nil {
		d.stamps.Sent(clock.Mono())
	}
}

// watch is called every tick.
func (d *departures) watch(now time.Duration) {
	if d.stamps != nil {
		d.missing = append(d.missing, d.stamps.Missing(ledger.Slow, now)...)
	}
}

// exact reports whether every probe that the host drops on the way out is counted as missing.
func (d *departures) exact() bool {
	return d.stamps != nil && (d.egress.Whole || d.singly()) && d.stamps.Works()
}

// singly reports whether each probe must be a send of its own: the host would cut a train up, and can then drop a part that has no stamp.
func (d *departures) singly() bool {
	return d.stamps != nil && d.egress.Silent != "" && !d.egress.Whole
}

// amend puts what stamps show in the place of a check's guesses. In its time, qdiscs dropped so many packets.
// Only stamps tell a probe in a qdisc from one that waits for a dead neighbour.
func (d *departures) amend(c *engine.Check, queued uint64, now time.Duration) {
	const linger = time.Minute
	if queued > 0 || len(c.Held) > 0 {
		d.needed = now + linger
	}
	if len(c.Held) > 0 && len(c.Doubts) > 0 {
		d.waiting = now + linger/4
	}
	stamped := d.stamps != nil && d.stamps.Works() && instant(d.opened) <= c.From
	if stamped && (d.exact() || now < d.waiting) {
		c.Held = nil
	}
	if !stamped || !d.exact() {
		c.Outbound += queued
	}
	c.Held, d.missing = append(c.Held, d.missing...), nil
	d.stamp(d.wanted(now))
}

// unseen names what can drop probes on the way out without its showing.
func (d *departures) unseen() string {
	if d.exact() {
		return ""
	}
	return d.egress.Silent
}
