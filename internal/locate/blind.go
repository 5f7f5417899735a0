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
	sides  []side
	shares []float64 // of the window
	// behind: reports about the window are missing from a rack that many of the hits touch.
	behind bool
}

// maxBlind bounds the sides that one trial allows for.
const maxBlind = 64

// blindTo finds the sides that bear no witness to w, though they should. It starts with those in the racks that many of hits touch.
func (l *Locator) blindTo(hits []*hit, w window) *blindness {
	b := &blindness{fabric: l.fabric, at: w.until}
	present, touched := map[side]bool{}, map[topology.DeviceID]int{}
	for _, h := range hits {
		present[side{h.src, true}], present[side{h.dst, false}] = true, true
		touched[l.fabric.torOf(h.src)]++
		touched[l.fabric.torOf(h.dst)]++
	}
	check := func(id topology.DeviceID, near bool) {
		h := l.hosts.byName[l.fabric.Devices[id].Name]
		unheard := !l.hosts.reported(h, w.until, l.now) && l.fabric.epochAt(w.until).plan.Receives(id) > 0
		b.behind = b.behind || near && unheard
		for _, s := range []side{{id, true}, {id, false}} {
			share := h.blindShare(w, s.sends)
			if unheard && !s.sends {
				share = 1
			}
			if share > 0 && !present[s] && len(b.sides) < maxBlind && !slices.Contains(b.sides, s) {
				b.sides, b.shares = append(b.sides, s), append(b.shares, share)
			}
		}
	}
	for _, rack := range l.fabric.racks {
		if near := 5*touched[rack.tor] >= len(hits); near || len(l.fabric.racks) <= maxBlind/4 {
			for _, id := range rack.hosts {
				check(id, near)
			}
		}
	}
	return b
}

// seen is the share of s's probes that have witnesses at both ends.
func (b *blindness) seen(s site) float64 {
	var unsent, unreceived float64
	for i, side := range b.sides {
		share := b.shares[i] * float64(b.fabric.loadOf(side, b.at)[s]) / b.fabric.load(s, b.at)
		if side.sends {
			unsent += share
		} else {
			unreceived += share
		}
	}
	const least = 0.05
	return max(1-unsent, least) * max(1-unreceived, least)
}

// loadOf is the probes/s that one side puts on each site.
func (f *fabric) loadOf(s side, at api.Instant) []float32 {
	e := f.epochAt(at)
	if load := e.bySide[s]; load != nil {
		return load
	}
	if e.bySide == nil || len(e.bySide) > 2*maxBlind {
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
