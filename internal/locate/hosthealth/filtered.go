package hosthealth

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

const (
	// A host's lost messages count once they have been lost for filteredFor, and until filteredMemory has passed without news.
	// In a large fleet, that comes only every 16 s.
	filteredFor    = 4 * time.Second
	filteredMemory = 30 * time.Second
	// filteredWait is for the reports of other pairs, which show at which end the filter is.
	filteredWait = 3 * time.Second
)

// filtered is the peers with which a host exchanges probes but no messages.
type filtered struct {
	peers  map[*host]api.Instant // when last
	during interval.Interval
	sent   bool        // it has reported some of them itself
	news   api.Instant // when the first came that has yet to be judged, or 0
}

// Filtered notes that during v two hosts got each other's probes, and that messages between them were lost, as a reports. Losses then go unseen.
func (hs *Hosts) Filtered(a, b string, v interval.Interval, now api.Instant) {
	pair := [...]*host{hs.host(a), hs.host(b)}
	for i, h := range pair {
		f := &h.filtered
		if f.news == 0 {
			f.news, hs.suspects = now, append(hs.suspects, h)
			if f.peers == nil || !f.during.Widen(filteredMemory).Meets(v) {
				f.peers, f.during, f.sent = map[*host]api.Instant{}, v, false
			}
		}
		f.peers[pair[1-i]], f.during = max(f.peers[pair[1-i]], v.Until), f.during.Join(v)
		f.sent = f.sent || i == 0
	}
}

// judgeFiltered takes the filter to be at that host of each pair which has more such peers, or at both.
func (hs *Hosts) judgeFiltered(now api.Instant) {
	for ; len(hs.suspects) > 0 && now.Sub(hs.suspects[0].filtered.news) >= filteredWait; hs.suspects = hs.suspects[1:] {
		h := hs.suspects[0]
		f, blamed := &h.filtered, false
		maps.DeleteFunc(f.peers, func(_ *host, last api.Instant) bool { return f.during.Until.Sub(last) > filteredMemory })
		for peer := range f.peers {
			blamed = blamed || hs.filteredPeers(h) >= hs.filteredPeers(peer) && !peer.dropsSends(f.during.Until)
		}
		if f.news = 0; blamed && f.during.Length() >= filteredFor && !h.dropsSends(f.during.Until) {
			hs.add(h, api.Filtered, f.during, "", 0)
		}
	}
}

// filteredPeers counts a host's such peers. Those that it has reported count for nothing if a filter of its own would have taken others too:
// it would not keep to one other rack, nor spare both its rack-mates and some further rack.
// A host that has not reported any may run a version that cannot, and then has no more of them than there are hosts that can.
func (hs *Hosts) filteredPeers(h *host) int {
	f := &h.filtered
	if !f.sent || hs.Mates == nil || len(f.peers) == 0 {
		return len(f.peers)
	}
	var names []string
	alone := true // in reporting these pairs
	for peer := range f.peers {
		names, alone = append(names, peer.name), alone && !peer.filtered.sent
	}
	rack, mates := hs.Mates(slices.Min(names)), hs.Mates(h.name)
	oneRack := !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(rack, name) })
	if !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(mates, name) }) && (oneRack || alone && h.reach.kept(f.during)) {
		return 0
	}
	return len(f.peers)
}

// reach is what a host's round trips say of its messages to other racks.
type reach struct {
	answered api.Instant   // when a rack last did
	lost     api.Instant   // when visits last went unanswered, and none had
	told     api.Instant   // when it last gave round trips
	every    time.Duration // and how long after those before
}

// Reached takes in a host's latest round trips to racks other than its own.
func (hs *Hosts) Reached(name string, trips []api.RoundTrips, now api.Instant) {
	if len(trips) == 0 {
		return
	}
	r := &hs.host(name).reach
	if slices.ContainsFunc(trips, func(rack api.RoundTrips) bool { return rack.Answered > 0 }) {
		r.answered = now
	} else if now.Sub(r.answered) > api.UnansweredAfter {
		r.lost = now
	}
	r.told, r.every = now, now.Sub(cmp.Or(r.told, now))
}

// kept reports whether some other rack went on answering during v, which must be long enough for heartbeats to tell.
func (r *reach) kept(v interval.Interval) bool { return r.lost < v.From && v.Length() >= 2*r.every }

// dropsSends reports whether the host has said itself that it could not send at about that time.
func (h *host) dropsSends(at api.Instant) bool {
	return h.episode(func(e *episode) bool { return e.cause == api.SendDrops && e.Widen(filteredFor).Holds(at) }) != nil
}
