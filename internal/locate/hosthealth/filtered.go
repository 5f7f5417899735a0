package hosthealth

import (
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

// filteredPeers counts a host's such peers. A filter of its own would not keep to one other rack, so those count for nothing if it has reported them.
// A host that has not may run a version that cannot, and then has no more of them than there are hosts that can.
func (hs *Hosts) filteredPeers(h *host) int {
	f := &h.filtered
	if !f.sent || hs.Mates == nil || len(f.peers) == 0 {
		return len(f.peers)
	}
	var names []string
	for peer := range f.peers {
		names = append(names, peer.name)
	}
	rack := hs.Mates(slices.Min(names))
	if slices.Contains(rack, h.name) || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(rack, name) }) {
		return len(f.peers)
	}
	return 0
}

// dropsSends reports whether the host has said itself that it could not send at about that time.
func (h *host) dropsSends(at api.Instant) bool {
	return h.episode(func(e *episode) bool { return e.cause == api.SendDrops && e.Widen(filteredFor).Holds(at) }) != nil
}
