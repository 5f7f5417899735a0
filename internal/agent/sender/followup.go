package sender

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	followUpOver = 200 * time.Millisecond
	// Follow-ups add at most this share of the rotation's rate, and this much of it at once: half as much again over 4 s.
	followUpShare = 0.35
	followUpBurst = 600 * time.Millisecond

	// One trace stands for this many follow-ups, for this long.
	followUpsPerTrace = 12
	traceStands       = 3 * time.Second
	// A path is proven lossy by this many losses in follow-ups, or by two that are this share of their probes.
	provenLosses = 8
	provenShare  = 0.002
	// Paths over the same key hops then get no follow-ups for a while, which doubles for as long as the fault stands.
	// Otherwise it would take every sender's budget, and multiply the traffic on its link.
	firstRest, lastRest = 2 * time.Second, 64 * time.Second
)

// followUps is the state of all of a sender's follow-ups.
type followUps struct {
	budget bucket          // of probes
	rests  map[string]rest // by key hops
}

type rest struct {
	length time.Duration
	until  api.Instant
}

// chain is the follow-ups that go back to one trace.
type chain struct {
	keyHops            string
	grants, sent, lost int
	proven             bool
}

func keyHops(w *Window, path *api.Path) string {
	var hops []netip.Addr
	for i, hop := range path.Hops {
		if w.Route.KeyHops&(1<<i) != 0 {
			hops = append(hops, hop)
		}
	}
	if hops == nil {
		return w.Tuple.Dst.String()
	}
	return fmt.Sprint(hops)
}

// Lost takes a peer's word that probes of a window are missing.
func (s *Sender) Lost(w *Window, probes int, now api.Instant) {
	b := w.stream.burst
	if b == nil || b.chain == nil || b.chain.proven {
		return
	}
	c := b.chain
	c.lost += probes
	if c.proven = c.lost >= provenLosses || c.lost >= 2 && float64(c.lost) > provenShare*float64(c.sent); !c.proven {
		return
	}
	rests := s.followUps.rests
	maps.DeleteFunc(rests, func(_ string, r rest) bool { return now.Sub(r.until) > 2*r.length })
	if r := rests[c.keyHops]; now >= r.until {
		length := min(max(2*r.length, firstRest), lastRest)
		rests[c.keyHops] = rest{length, now.Add(length)}
	}
}

// FollowUp sends more probes like a window's, on its five-tuple, and returns how many. A repeated call sends no more.
func (s *Sender) FollowUp(w *Window, path *api.Path, now api.Instant) int {
	r := w.stream.find(w.number)
	if r == nil {
		return 0
	} else if r.followUp > 0 {
		return int(r.followUp)
	}
	var c *chain
	if b := w.stream.burst; b != nil && b.chain != nil {
		c = b.chain
	} else if c = (&chain{keyHops: keyHops(w, path)}); now < s.followUps.rests[c.keyHops].until {
		return 0
	}
	budget, train := &s.followUps.budget, s.fit(s.train())
	trains := int(math.Ceil(min(float64(s.plan.FollowUp), budget.burst/2, math.MaxUint16/2) / float64(train)))
	if w.size >= rotation.LongFrom {
		trains = (trains + 3) / 4 // which holds about as many bytes
	}
	cost := float64(trains * train)
	if trains == 0 || c.proven || c.grants == followUpsPerTrace || now.Sub(path.At) > traceStands || budget.level(now) < cost {
		return 0
	}
	ticks := max(1, int(followUpOver/s.plan.Tick))
	b := &burst{size: w.Size(), count: s.fit(int(w.count)), dscp: w.dscp, perTick: (trains + ticks - 1) / ticks, path: path, chain: c}
	if s.pin(w.Tuple, b, trains) {
		budget.tokens -= cost
		c.grants++
		r.followUp = uint16(trains * b.count)
	}
	return int(r.followUp)
}
