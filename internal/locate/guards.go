package locate

import (
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// shadows returns a test for hits that a heavier fault nearby could have caused, had routes moved before they were traced.
func (l *Locator) shadows(c channel, v *verdict) func(*hit) bool {
	var heavy []*episode
	if c != hole {
		heavy = filter(l.episodes.all, func(e *episode) bool {
			sp := e.spanNear(c, v.window, time.Second)
			return sp != nil && e.convicted && !slices.Contains(e.sites, v.leader) && (c == flipped || sp.rate() > v.rate/4 && sp.perSecond() > heavyPace/3)
		})
	}
	return func(h *hit) bool {
		if len(heavy) == 0 {
			return false
		}
		possible := l.fabric.routeOf(h.Tuple, nil)
		return slices.ContainsFunc(heavy, func(e *episode) bool {
			w := e.weight(possible)
			return w > 0 && w < certain && (h.Harmed < heavyLoss || !h.traced() || !outlasted(h, e.hits))
		})
	}
}

// spread reports whether hits fall on enough separate moments. Shadowed hits count only when
// they surely crossed the leader, and their moments come faster than routes can flap.
func spread(c channel, hits []*hit, shadowed, telling func(*hit) bool) bool {
	need, dense := 3, 5
	if c == delayed {
		need, dense = math.MaxInt, 8
	}
	times := moments(filter(hits, telling))
	for i := dense - 1; i < len(times); i++ {
		if times[i].Sub(times[i-dense+1]) <= 2*time.Second {
			return true
		}
	}
	return len(moments(filter(hits, func(h *hit) bool { return !shadowed(h) }))) >= need
}

// witnessed reports whether hits come from enough pairs of hosts that no one pair's trouble explains them.
func (l *Locator) witnessed(s site, hits []*hit) bool {
	const several = 6
	pairs, busy := map[[2]topology.DeviceID]int{}, 0
	for _, h := range hits {
		pair := [2]topology.DeviceID{h.src, h.dst}
		if pairs[pair]++; pairs[pair] == several {
			busy++
		}
	}
	need := 2
	if host, ok := l.fabric.hostAt(s); ok {
		if l.behindDeadUplink(host, hits) {
			return false
		}
		need = 3
	}
	return len(pairs) >= min(need, l.hostCount-1) || busy > 1
}

// behindDeadUplink reports whether hits are lost trains that may all have taken an uplink of host's ToR which was a black hole.
// Its siblings may have been dead too, and what its finding leaves of their hits looks like a few hosts' own.
func (l *Locator) behindDeadUplink(host topology.DeviceID, hits []*hit) bool {
	tor := l.fabric.torOf(host)
	return hits[0].channel == hole && slices.ContainsFunc(l.episodes.all, func(e *episode) bool {
		return e.named && len(e.sites) == 1 && l.fabric.level(e.sites[0]) > 0 && slices.Contains(l.fabric.ends(e.sites[0]), tor) && e.spanNear(hole, extent(hits), 0) != nil &&
			!slices.ContainsFunc(hits, func(h *hit) bool { return e.weight(l.fabric.routeOf(h.Tuple, nil)) == 0 })
	})
}

// excused reports whether trouble that a host has owned up to could look like h at s.
func (l *Locator) excused(s site, h *hit) bool {
	if h.channel == flipped || l.fabric.level(s) > 0 {
		return false
	}
	host, one := l.fabric.hostAt(s)
	return (!one || host == h.src) && l.hosts.troubled(l.fabric.Devices[h.src].Name, h.window(), api.Overload) ||
		(!one || host == h.dst) && l.hosts.troubled(l.fabric.Devices[h.dst].Name, h.window(), api.SendDrops)
}

// doubtLoads keeps a rival in the running if it carries only part of the leader's traffic, and yet nearly all
// the leader's hits crossed it. The leader is then ahead only because the rival's other traffic shows no harm.
// Against a host's link that is too little: it takes a hit that was traced past the rival,
// unless no trace shows the rival at all and the reports are timely and complete.
// Nor do patchy reports prove a whole switch, when every hit may have crossed one of its links.
func (l *Locator) doubtLoads(c *contest, patchy bool) (doubted []site) {
	_, hostLink := l.fabric.hostAt(c.leader)
	sample := hitsOf(c.clues)
	patchy = patchy || slices.ContainsFunc(sample, (*hit).spooled)
	traced, possible := make([]route, len(sample)), make([]route, len(sample))
	for i, h := range sample {
		traced[i], possible[i] = l.fabric.routeOf(h.Tuple, h.Path), l.fabric.routeOf(h.Tuple, nil)
	}
	rivals := slices.Collect(maps.Keys(c.rivals))
	for _, other := range c.others {
		rivals = append(rivals, other.sites...)
	}
	for _, rival := range rivals {
		surprise, narrower, avoided := 0.0, false, 0
		for i := range sample {
			weight, share := traced[i].weight(rival), possible[i].weight(rival)
			switch ratio := possible[i].weight(c.leader) / share; {
			case weight == 0:
				avoided++
			case ratio > 1 && weight >= certain:
				surprise += math.Log(ratio)
				fallthrough
			case ratio > 1:
				narrower = true
			}
		}
		onePort := patchy && avoided == 0 && l.fabric.isSwitch(c.leader) && !l.fabric.isSwitch(rival)
		// Among many hits that are not traced, a small error in the loads outweighs the few that are.
		margin, contended := c.rivals[rival]
		narrowly := contended && 50*avoided <= len(sample) && surprise > 0 && margin < loadError*float64(len(c.clues))
		if onePort || narrowly || 5*avoided <= len(sample) && surprise-3*float64(avoided) > finalMargin || hostLink && narrower && avoided == 0 && (patchy || surprise > 0) {
			c.contend(rival, 0)
			doubted = append(doubted, rival)
		}
	}
	return doubted
}
