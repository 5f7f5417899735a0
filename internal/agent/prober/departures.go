package prober

import (
	"log/slog"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/ledger"
	"dropsight/internal/clock"
)

// stamper is Sockets that can tell whether their sends left the host.
type stamper interface {
	WatchDepartures() (*hostnet.Departures, error)
}

// departures tells whether the host dropped probes on their way out. It has sends stamped only where that is in question:
// while something on the way can drop silently, and for a minute after a qdisc has dropped anybody's packet.
type departures struct {
	sockets stamper // nil if they cannot
	egress  hostnet.Egress

	stamps  *hostnet.Departures // nil unless in question
	opened  time.Duration       // of stamps
	needed  time.Duration       // until when, for a qdisc's drops
	missing uint64              // sends that did not leave, since the last check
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
	return d.sockets != nil && !d.egress.Diverted && (d.egress.Silent != "" || d.egress.Whole && now < d.needed)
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
		d.missing += d.stamps.Missing(ledger.Slow, now)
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

// dropped returns how many sends may have been dropped since the given time, in which qdiscs dropped so many packets.
func (d *departures) dropped(queued uint64, since, now time.Duration) uint64 {
	const linger = time.Minute
	n := d.missing
	if !d.exact() || d.opened > since {
		n += queued
	}
	if d.missing = 0; queued > 0 {
		d.needed = now + linger
	}
	d.stamp(d.wanted(now))
	return n
}

// unseen names what can drop probes on the way out without its showing.
func (d *departures) unseen() string {
	if d.exact() {
		return ""
	}
	return d.egress.Silent
}
