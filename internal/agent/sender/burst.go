package sender

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	followUpOver = 200 * time.Millisecond
	// Follow-ups add at most this share of the rotation's rate, and this much of it at once: half as much again over 4 s.
	followUpShare = 0.35
	followUpBurst = 600 * time.Millisecond
	// One trace stands for this many follow-ups, for this long. More would tell nothing new, and starve other paths.
	followUpsPerTrace = 12
	traceStands       = 3 * time.Second
)

// burst is what a pinned stream sends.
type burst struct {
	size, count  int
	dscp         uint8
	perTick      int // trains
	path, before *api.Path
	followUps    *int // granted on path so far
}

type bursts struct {
	streams map[uint32]*stream // by id
	ages    []*stream          // the same, oldest first
	serial  uint16
	running []visit
	budget  bucket // of probes in follow-ups
}

// Retest sends one train on a five-tuple whose path was traced before. It does nothing if the peer is not being probed.
func (s *Sender) Retest(t api.Tuple, before *api.Path, dscp uint8, size int) {
	size = min(size, s.largest(t.Src))
	count := s.fit(rotation.Count(s.train(), size, size >= rotation.LongFrom))
	s.pin(t, &burst{size: size, count: count, dscp: dscp, perTick: 1, before: before}, 1)
}

// FollowUp sends more probes like a window's, on its five-tuple, and returns how many. A repeated call sends no more.
func (s *Sender) FollowUp(w *Window, path *api.Path, now api.Instant) int {
	r := w.stream.find(w.number)
	if r == nil {
		return 0
	}
	followUps := new(int)
	if b := w.stream.burst; b != nil && b.followUps != nil {
		followUps = b.followUps
	}
	budget := &s.bursts.budget
	// Long probes come in short trains, so their follow-ups cost no more bytes than the rotation's mix allows.
	trains := int(math.Ceil(min(float64(s.plan.FollowUp), budget.burst/2, math.MaxUint16/2) / float64(s.fit(s.train()))))
	if w.size >= rotation.LongFrom {
		trains = (trains + 3) / 4
	}
	cost := float64(trains * s.fit(s.train()))
	if r.followUp > 0 || trains == 0 || *followUps == followUpsPerTrace || now.Sub(path.At) > traceStands || budget.level(now) < cost {
		return int(r.followUp)
	}
	ticks := max(1, int(followUpOver/s.plan.Tick))
	b := &burst{size: w.Size(), count: s.fit(int(w.count)), dscp: w.dscp, perTick: (trains + ticks - 1) / ticks, path: path, followUps: followUps}
	if s.pin(w.Tuple, b, trains) {
		budget.tokens -= cost
		*followUps++
		r.followUp = uint16(trains * b.count)
	}
	return int(r.followUp)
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

func (s *Sender) sendBursts(now api.Instant) (err error) {
	all := &s.bursts
	for i := range all.running {
		v := &all.running[i]
		st, b := v.stream, v.stream.burst
		for n := 0; n < b.perTick && v.left > 0 && s.Meter.room(now); n++ {
			v.left--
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
