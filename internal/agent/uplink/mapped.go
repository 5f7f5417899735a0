package uplink

import (
	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// maxOrders bounds the steering that waits for the probe loop.
const maxOrders = 1024

// Steering returns the orders for the small wheel that have come since the last call.
func (u *Uplink) Steering() api.Steering {
	u.mu.Lock()
	defer u.mu.Unlock()
	s := u.steering
	u.steering = api.Steering{}
	return s
}

// addSteering needs u.mu.
func (u *Uplink) addSteering(s *api.Steering) {
	if s != nil {
		u.steering.Retell = u.steering.Retell || s.Retell
		u.steering.Orders = newest(append(u.steering.Orders, s.Orders...), maxOrders)
	}
}

// woken brings the next heartbeat forward. Under a Mapping the locator wakes agents for their word too,
// so the probe loop sends it, with a fresh status.
func (u *Uplink) woken() {
	if orders := u.Orders(); orders != nil && orders.Assignment.Mapping != nil {
		u.due.Store(int64(clock.Mono()))
		return
	}
	u.beatNow.raise()
}

// joinNews puts news that has not been sent in front of later news.
func joinNews(unsent, later *api.MapNews) *api.MapNews {
	if unsent != nil && later != nil && !later.Whole {
		later.Whole, later.Tuples = unsent.Whole, append(unsent.Tuples, later.Tuples...)
	}
	return later
}

// numberNews gives a heartbeat's news its Serial.
func (h *heart) numberNews(hb *api.Heartbeat) {
	hb.Maps = true
	if hb.Mapped != nil {
		h.newsSerial++
		hb.Mapped.Serial = h.newsSerial
	}
}
