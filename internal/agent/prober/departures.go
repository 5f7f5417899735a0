package prober

import (
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/ledger"
	"dropsight/internal/clock"
)

// linger is how long sends stay in question.
const linger = time.Minute

// stamper is Sockets that can tell whether their sends left the host.
type stamper interface {
	WatchDepartures() (*hostnet.Departures, error)
}

// departures tells whether the host dropped probes on their way out. It has sends stamped only where that is in question:
// while something on the way can drop silently, and for a minute after a qdisc or IPsec has dropped anybody's
// packet, or a qdisc has seemed to hold a probe. Behind a qdisc that splits trains, stamps need a send for each probe,
// which takes several times the CPU. So there it also waits until a probe has been lost.
type departures struct {
	sockets stamper // nil if they cannot
	egress  hostnet.Egress

	stamps    *hostnet.Departures // nil unless in question
	opened    time.Duration       // of stamps
	needed    time.Duration       // until when, for a qdisc's drops
	waiting   time.Duration       // likewise, for sends that are held beside a silent neighbour
	suspected time.Duration       // likewise, for probes that have gone missing
	unkeyed   time.Duration       // likewise, for what IPsec has discarded
	single    bool                // they have, beside the drops of a qdisc that splits trains
	missing   []netip.Addr        // whose sends did not leave, since the last check

	since   time.Duration                // stamps have been on without a break
	stopped map[netip.Addr]time.Duration // by peer, the latest send that did not get as far as a device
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
	inQuestion := d.egress.Silent != "" || d.egress.Whole && now < d.needed || now < max(d.waiting, d.unkeyed) || d.single
	return d.sockets != nil && !d.egress.Diverted && inQuestion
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
		d.since, d.stopped = d.opened, map[netip.Addr]time.Duration{}
	case !on && d.stamps != nil:
		d.stamps.Close()
		d.stamps = nil
	}
}

func (d *departures) sent(peer netip.Addr) {
	if d.stamps == nil {
		return
	}
	if now := clock.Mono(); !d.stamps.Sent(now) {
		d.stopped[peer] = now
	}
}

func (d *departures) refused() {
	if d.stamps != nil {
		d.stamps.Refused(clock.Mono())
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
	return d.stamps != nil && (d.egress.Silent != "" || d.single) && !d.egress.Whole
}

// suspect says that probes have gone missing, here or further on.
func (d *departures) suspect(now time.Duration) { d.suspected = now + linger }

// amend puts what stamps show in the place of a check's guesses. In its time, qdiscs dropped so many packets.
// Only stamps tell a probe in a qdisc from one that waits for a dead neighbour.
func (d *departures) amend(c *engine.Check, queued uint64, now time.Duration) {
	d.narrowUnkeyed(c, now)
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
	single := !d.egress.Whole && d.egress.Silent == "" && now < min(d.needed, d.suspected)
	if single && !d.single {
		d.opened = now // earlier stamps stood for whole trains
	}
	d.single = single
	d.stamp(d.wanted(now))
}

// narrowUnkeyed limits IPsec's discards, which the kernel counts for all programs together,
// to the peers of the sends that did not get as far as a device.
func (d *departures) narrowUnkeyed(c *engine.Check, now time.Duration) {
	const mostPeers = 16 // the engine keeps a span for each
	maps.DeleteFunc(d.stopped, func(_ netip.Addr, at time.Duration) bool { return instant(at) < c.From })
	if !c.Unkeyed {
		return
	}
	d.unkeyed = now + linger
	if d.stamps != nil && instant(d.since) <= c.From && len(d.stopped) <= mostPeers {
		c.Unkeyed, c.UnkeyedTo = len(d.stopped) > 0, slices.SortedFunc(maps.Keys(d.stopped), netip.Addr.Compare)
	}
}

// unseen names what can drop probes on the way out without its showing.
func (d *departures) unseen() string {
	if d.exact() {
		return ""
	}
	return d.egress.Silent
}
