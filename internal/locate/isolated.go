package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// When all of a ToR's uplinks are dead one way, nobody finds a gap until that ends. Nor need any agent report a silence,
// as rack-mates go on probing each other. But each heartbeat lists the peers that its agent has just heard.

// contacts is what those lists say about the racks.
type contacts struct {
	mentions int                               // of a peer in another rack, in all
	inside   map[topology.DeviceID]api.Instant // by ToR: when one of its hosts last heard another
	lists    map[string]*api.Heartbeat         // by agent: the latest that had one
}

// A contact is the last mention of probes that crossed a ToR's uplinks.
type contact struct {
	at       api.Instant
	mentions int // as they stood then
}

// noteContacts takes in the peers that the named agent has heard.
func (l *Locator) noteContacts(agent string, hb *api.Heartbeat, now api.Instant) {
	tor := func(d topology.DeviceID, known bool) (topology.DeviceID, *cut) {
		if !known || !l.fabric.Devices[d].Host || len(l.fabric.Devices[d].Out) == 0 {
			return 0, nil
		}
		return l.fabric.torOf(d), l.cuts.lowest[l.fabric.torOf(d)]
	}
	own, up := tor(l.fabric.Named(agent))
	if up == nil || len(hb.Heard) == 0 {
		return
	}
	cs, heard := &l.contacts, hb.Heard[:min(len(hb.Heard), maxHeard)]
	// The list is a ring, so an agent that gets few probes repeats most of it.
	last := cs.lists[agent]
	repeats := last != nil && last.Run == hb.Run && 8*(hb.Counters.Received-last.Counters.Received) < hb.Counters.Sent-last.Counters.Sent
	for i, addr := range heard {
		switch _, from := tor(l.fabric.Owner(addr)); {
		case from == nil || repeats && len(last.Heard) == len(heard) && last.Heard[i] == addr:
		case from == up:
			cs.inside[own] = now
		default:
			cs.mentions++
			from.contact, up.opposite.contact = contact{now, cs.mentions}, contact{now, cs.mentions}
		}
	}
	cs.lists[agent] = &api.Heartbeat{Run: hb.Run, Counters: hb.Counters, Heard: slices.Clone(heard)}
}

// unmentioned reports whether c, a cut of a ToR's uplinks, has gone without a mention for longer than chance or delay explain.
func (l *Locator) unmentioned(c *cut) bool {
	const expected = 60
	if c.contact.at == 0 || l.now.Sub(c.contact.at) < overdue {
		return false
	}
	running := float64(len(l.running(c.racks[0]))) / float64(len(c.racks[0].hosts))
	share := l.meanLoad(c.links, l.now) * float64(len(c.links)) / max(l.fabric.epochAt(l.now).reaching[1], minLoad)
	return running*share*float64(l.contacts.mentions-c.contact.mentions) > expected
}

// running returns the hosts of r whose heartbeats are coming.
func (l *Locator) running(r rack) (hosts []*host) {
	for _, id := range r.hosts {
		if h := l.hosts.byName[l.fabric.Devices[id].Name]; h != nil && h.alive && !l.hosts.missed(h, l.now) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// judgeIsolation names the uplinks of each rack that has lost touch with the others while its hosts still reach each other.
func (l *Locator) judgeIsolation() {
	for _, c := range l.cuts.all {
		if w := (window{c.contact.at, l.now}); l.unmentioned(c) && l.isolated(c, w) {
			l.convictUplinks(c, w)
		}
	}
}

// isolated reports whether nothing but c, a cut of a ToR's uplinks, accounts for their not being mentioned during w.
func (l *Locator) isolated(c *cut, w window) bool {
	r := c.racks[0]
	if len(r.hosts) < 2 || slices.ContainsFunc(c.lost, func(h *hit) bool { return h.At > w.from.Add(time.Second) }) {
		return false // gaps are being found, so something gets through
	}
	witnesses := filter(l.running(r), func(h *host) bool {
		id, _ := l.fabric.Named(h.name)
		planned := func(at api.Instant) bool { return l.fabric.epochAt(at).plan.Receives(id) > 0 }
		return planned(w.from) && planned(w.until) && h.caughtUp > w.from.Add(noticed+time.Second) && l.hosts.outlasts(h.name, w)
	})
	// A rack-mate's few probes seldom make the list of an agent that hears many. But they spare their sender a silence.
	acknowledged := func(h *host) bool {
		return c.up && h.hearing > w.from.Add(noticed) && !l.silences.shared(h, &silence{Silence: api.Silence{At: w.until.Add(-noticed), Until: w.until}})
	}
	if len(witnesses) == 0 || l.contacts.inside[r.tor] < w.from.Add(2*l.hosts.interval) && !slices.ContainsFunc(witnesses, acknowledged) {
		return false
	}
	return slices.ContainsFunc(l.cuts.all, func(other *cut) bool {
		return other.above == c.above && other.up == c.up && other.contact.at > w.from.Add(overdue)
	})
}

// convictUplinks names the links of c that routing was using, or keeps their findings open.
func (l *Locator) convictUplinks(c *cut, w window) {
	// Heartbeats time the start only roughly. The first silence knows better.
	first := silence{Silence: api.Silence{At: w.from}}
	for _, s := range l.silences {
		uplinks := l.fabric.Uplinks(s.Addr)
		if len(uplinks) > 0 && l.fabric.Links[uplinks[0]].To == c.racks[0].tor && (window{w.from, w.from}).widen(l.hosts.interval+time.Second).holds(s.At) &&
			(first.agent == "" || s.At < first.At) {
			first = *s
		}
	}
	for _, s := range c.links {
		if l.withdrawn(s, w) {
			continue
		}
		e := l.nameHole(s, w, "This rack's hosts reach each other, but nothing crosses any of its ToR's uplinks in this direction.")
		if len(e.silent) == 0 {
			own := first
			own.Tuples = l.seen.tuples(topology.LinkID(s))
			e.silent = append(e.silent, &own)
		}
		e.goesOn(window{first.At, l.now}, l.fabric.load(s, w.from), l.now)
	}
}

// rackwide reports whether s, a silence under tor, is shared by the whole rack, whatever its other agents say.
// undecided is true while the rack may yet turn out to be isolated rather than broken.
func (l *Locator) rackwide(s *silence, tor topology.DeviceID) (rackwide, undecided bool) {
	up := l.cuts.lowest[tor]
	if up == nil || len(up.racks[0].hosts) < 2 {
		return false, false
	}
	if slices.ContainsFunc(slices.Concat(up.links, up.opposite.links), func(link site) bool {
		e := l.holeAt(link, s.window())
		return e != nil && len(e.silent) > 0
	}) {
		return true, true
	}
	lost := func(c *cut) bool { return c.contact.at < s.At.Add(2*l.hosts.interval+time.Second) && l.unmentioned(c) }
	deaf, unheard := lost(up.opposite), lost(up)
	// One way only, it takes a few visits between rack-mates to tell the uplinks from the hosts' links.
	w, r := window{s.At, l.now}, up.racks[0]
	return deaf || unheard, deaf != unheard && len(l.running(r)) > 1 && w.length() < closeAfter && (w.length() < 8*time.Second || l.rackVisits(r, w) < 5)
}
