package locate

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Traffic without hits shows a site to be healthy only if somebody would have reported them.
// A host that was in trouble, or whose reports are not in yet, is no witness for the probes that it should have seen.

// A side is a host as a sender or as a receiver.
type side struct {
	host  topology.DeviceID
	sends bool
}

// blindness is the sides that bear no witness to some window.
type blindness struct {
	fabric *fabric
	at     api.Instant
	sides  []blindSide
	// behind: reports about the window are missing from a rack that many of the hits touch.
	behind bool
}

type blindSide struct {
	side
	share float64 // of the window
	worst float64 // the most that share could be
	// kin is set if it stands for many hosts that are cabled like it. Then the shares are their sums, and say nothing of its own edge.
	kin *edge
}

// maxBlind bounds the sides that one trial allows for singly, and again those that stand for many.
const maxBlind = 64

// blindTo finds the sides that bear no witness to w, though they should. Those in the racks that many of hits touch count singly.
func (l *Locator) blindTo(hits []*hit, w window) *blindness {
	b := &blindness{fabric: l.fabric, at: w.until}
	present, touched := map[side]api.Instant{}, map[topology.DeviceID]int{}
	for _, h := range hits {
		present[side{h.src, true}], present[side{h.dst, false}] = h.At, h.At
		touched[l.fabric.torOf(h.src)]++
		touched[l.fabric.torOf(h.dst)]++
	}
	near := func(tor topology.DeviceID) bool { return 5*touched[tor] >= len(hits) }
	singly := func(tor topology.DeviceID) bool { return near(tor) || len(l.fabric.racks) <= maxBlind/4 }
	check := func(id, tor topology.DeviceID) {
		h := l.hosts.byName[l.fabric.Devices[id].Name]
		planned, missed := l.fabric.epochAt(w.until).plan.Receives(id) > 0, l.hosts.missed(h, l.now)
		unheard := planned && !l.hosts.reported(h, w.until, l.now) && (missed || singly(tor))
		b.behind = b.behind || unheard && near(tor)
		for _, s := range []side{{id, true}, {id, false}} {
			share := 0.0
			if present[s] == 0 {
				if share = h.blindShare(w, s.sends); unheard && !s.sends {
					share = 1
				}
			}
			if since := max(h.witnessUntil(s.sends), present[s]); unheard || planned && missed {
				share += window{since, max(since, w.until)}.shareOf(w)
			}
			// A flip may be tried before a host that has stopped is missed.
			early := planned && hits[0].channel == flipped && h.witnessUntil(s.sends) < w.from
			worst := 2 * max(share, h.blindShare(w, s.sends))
			if early && present[s] == 0 || h.unaccounted(w, l.now) {
				worst = 1
			}
			if worst > 0 {
				b.add(blindSide{side: s, share: min(share, 1), worst: min(worst, 1)}, singly(tor))
			}
		}
	}
	for _, rack := range l.fabric.racks {
		if singly(rack.tor) {
			for _, id := range rack.hosts {
				check(id, rack.tor)
			}
		}
	}
	for _, a := range l.fabric.absentees {
		if !singly(a.tor) {
			check(a.id, a.tor)
		}
	}
	return b
}

func (b *blindness) add(s blindSide, singly bool) {
	if singly && len(b.sides) < maxBlind {
		b.sides = append(b.sides, s)
		return
	}
	addrs, planned := b.fabric.Devices[s.host].Addrs, b.fabric.epochAt(b.at).plan
	if len(addrs) == 0 || planned.Receives(s.host) == 0 {
		return
	}
	if s.kin = b.fabric.edgeOf(addrs[0]); s.kin == nil {
		return
	}
	i := slices.IndexFunc(b.sides, func(other blindSide) bool {
		return other.kin != nil && other.kin.kin == s.kin.kin && other.sends == s.sends
	})
	if i >= 0 {
		scale := planned.Receives(s.host) / planned.Receives(b.sides[i].host)
		b.sides[i].share += scale * s.share
		b.sides[i].worst += scale * s.worst
	} else if len(b.sides) < 2*maxBlind {
		b.sides = append(b.sides, s)
	}
}

// seen is the share of s's probes that have witnesses at both ends, and the least that it could be.
func (b *blindness) seen(s site) (likely, least float64) {
	var unseen, worst [2]float64 // as receivers and as senders
	for _, side := range b.sides {
		if side.kin != nil && slices.Contains(side.kin.sites, s) {
			continue
		}
		part, end := float64(b.fabric.loadOf(side.side, b.at)[s])/b.fabric.load(s, b.at), 0
		if side.sends {
			end = 1
		}
		unseen[end] += part * side.share
		worst[end] += part * side.worst
	}
	left := func(unseen [2]float64) float64 {
		const floor = 0.05
		return max(1-unseen[0], floor) * max(1-unseen[1], floor)
	}
	return left(unseen), left(worst)
}

// loadOf is the probes/s that one side puts on each site.
func (f *fabric) loadOf(s side, at api.Instant) []float32 {
	e := f.epochAt(at)
	if load := e.bySide[s]; load != nil {
		return load
	}
	if e.bySide == nil || len(e.bySide) > 3*maxBlind {
		e.bySide = map[side][]float32{}
	}
	load := make([]float32, f.sites())
	for _, own := range f.Probed(s.host) {
		for _, rack := range e.plan.Roster().Racks {
			f.addLoad(load, e, own, filter(rack, func(a netip.Addr) bool { return a != own }), s.sends)
		}
	}
	e.bySide[s] = load
	return load
}

// addLoad adds the probes between own and the peers of one rack, which differ only in their own links.
func (f *fabric) addLoad(load []float32, e *epoch, own netip.Addr, peers []netip.Addr, sends bool) {
	if len(peers) == 0 {
		return
	}
	t := api.Tuple{Src: own, Dst: peers[0]}
	if !sends {
		t.Src, t.Dst = t.Dst, t.Src
	}
	rate := float32(e.plan.Rate(t.Src, t.Dst))
	first, _ := f.Owner(peers[0])
	for _, c := range f.routeOf(t, nil) {
		if host, ok := f.hostAt(c.site); !ok || host != first {
			load[c.site] += c.weight * rate * float32(len(peers))
		}
	}
	for _, peer := range peers {
		for _, up := range f.Uplinks(peer) {
			if sends {
				up = f.Links[up].Reverse
			}
			load[up] += rate / float32(len(f.Uplinks(peer)))
		}
	}
}

// reported reports whether h, which may be nil, has delivered what it knows about the time until t, or is keeping up.
func (hs *hosts) reported(h *host, t, now api.Instant) bool {
	return h != nil && h.through() >= min(t.Add(reportLag), now.Add(-2*hs.interval-time.Second))
}

// missed reports whether h, which may be nil, has let a heartbeat pass without catching up.
// A new leader cannot tell until it has heard some host twice.
func (hs *hosts) missed(h *host, now api.Instant) bool {
	return h == nil || hs.interval > 0 && now.Sub(h.through()) > max(hs.interval, time.Second)*4/3
}

// unaccounted reports whether h, which may be nil, may have been away during w without the times being known:
// it is back too briefly to have said why, or restarted soon after, under a former leader.
func (h *host) unaccounted(w window, now api.Instant) bool {
	return h != nil && (h.lapse.meets(w) && now.Sub(h.lapse.until) < reportLag || slices.ContainsFunc(h.events, func(ev api.HostEvent) bool {
		return ev.Cause == api.Restarted && ev.Until >= w.from && ev.Until.Sub(w.until) < longestWait && h.lapse.until == 0
	}))
}

// witnessUntil is the last time that h, which may be nil, is known to have been sending, or has reported on.
// It may have stopped right then, with no chance to say so.
func (h *host) witnessUntil(sends bool) api.Instant {
	switch {
	case h == nil:
		return 0
	case sends:
		return max(h.heard, h.lastReport, h.glimpsed)
	}
	return h.through()
}

// blindShare is the share of w in which h, which may be nil, could not vouch for what it sent or received.
func (h *host) blindShare(w window, sends bool) (share float64) {
	if h == nil {
		return 0
	}
	if h.behind > time.Second {
		share = window{h.heard.Add(-h.behind), max(h.heard, w.until)}.shareOf(w)
	}
	for _, ev := range h.events {
		blind := window{ev.At, ev.Until}
		switch {
		case !slices.Contains(blinding, ev.Cause), sends && ev.Cause == api.Overload, !sends && ev.Cause == api.SendDrops:
			continue
		case !sends && (ev.Cause != api.Paused || blind.length() > time.Second): // the ring outlasts a short stall
			blind.from = blind.from.Add(-reportLag) // a missing probe may have come that much later
		}
		share += blind.shareOf(w)
	}
	return min(share, 1)
}
