package sender

import (
	"maps"
	"net/netip"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// watched are the few peers whose latest packet matters. Noting it for all would cost a lookup for each arrival.
type watched map[netip.Addr]*watch

type watch struct{ asked, heard api.Instant }

// Watch returns when a peer was last heard since an earlier call, and whether it is beyond a router.
// The time is 0 for a peer that is not being probed.
func (s *Sender) Watch(own, peer netip.Addr, now api.Instant) (heard api.Instant, routed bool) {
	st := s.streams[pair{own, peer}]
	if st == nil || !st.planned {
		return 0, false
	}
	if s.watched[peer] == nil {
		s.watched[peer] = new(watch)
	}
	s.watched[peer].asked = now
	return s.watched[peer].heard, st.ttl != 0 && st.ttl != wire.TTL
}

func (all watched) expire(now api.Instant) {
	maps.DeleteFunc(all, func(_ netip.Addr, w *watch) bool { return now.Sub(w.asked) > remember })
}
