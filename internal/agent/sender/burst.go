package sender

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// burst is what a pinned stream sends.
type burst struct {
	size, count  int
	dscp         uint8
	perTick      int // trains
	path, before *api.Path
	chain        *chain // of a follow-up
}

type bursts struct {
	streams map[uint32]*stream // by id
	ages    []*stream          // the same, oldest first
	serial  uint16
	running []visit
}

// Retest sends one train on a five-tuple whose path was traced before. It does nothing if the peer is not being probed.
func (s *Sender) Retest(t api.Tuple, before *api.Path, dscp uint8, size int) {
	size = min(size, s.largest(t.Src))
	count := s.Meter.shorten(t, s.fit(rotation.Count(s.train(), size, size >= rotation.LongFrom)), size)
	s.pin(t, &burst{size: size, count: count, dscp: dscp, perTick: 1, before: before}, 1)
}

func (s *Sender) pin(t api.Tuple, b *burst, trains int) bool {
	const most = 1 << 12
	peer, all := s.streams[pair{t.Src, t.Dst}], &s.bursts
	if peer == nil || !peer.planned || len(all.ages) == most {
		return false
	}
	all.serial++
	st := &stream{pair: peer.pair, route: peer.route, ttl: peer.ttl, burst: b, id: s.ports.Pin(t, all.serial)}
	all.streams[st.id], all.ages = st, append(all.ages, st)
	all.running = append(all.running, visit{stream: st, left: trains})
	return true
}

// sendBursts goes before the rotation. It sends at most twice as many probes in a tick, and leaves it half of the time.
func (s *Sender) sendBursts(now api.Instant) (err error) {
	all := &s.bursts
	most := s.Sent + uint64(max(2*s.rate*s.plan.Tick.Seconds(), 1))
	room := func() bool { return s.Sent < most && s.Meter.Now().Sub(now) < s.plan.Tick/2 && s.Meter.room(now) }
	for i := range all.running {
		v := &all.running[i]
		st, b := v.stream, v.stream.burst
		for n := 0; n < b.perTick && v.left > 0 && room(); n++ {
			if v.left--; b.chain != nil {
				b.chain.sent += b.count
			}
			slot := s.ports.Pinned(st.src, st.dst, st.id, st.next)
			if _, sendErr := s.sendWindow(v, &slot, b.count, b.size, b.dscp); sendErr != nil {
				err = sendErr
			}
		}
	}
	all.running = slices.DeleteFunc(all.running, func(v visit) bool { return v.left == 0 })
	for len(all.ages) > 0 && now.Sub(all.ages[0].lastSent()) > remember && (len(all.running) == 0 || all.running[0].stream != all.ages[0]) {
		delete(all.streams, all.ages[0].id)
		all.ages = all.ages[1:]
	}
	return err
}

func (st *stream) lastSent() api.Instant {
	if len(st.log) == 0 {
		return 0
	}
	return st.log[len(st.log)-1].sent
}
