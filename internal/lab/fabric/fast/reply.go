package fast

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// A switch's limits on replies: Linux's for each asker, and a router vendor's in all.
const (
	askerRate, askerBurst   = 1, 6
	switchRate, switchBurst = 500, 50
)

// responder is a switch's budget of time-exceeded replies.
type responder struct {
	mu            sync.Mutex
	all           *rate.Limiter
	askers        map[netip.Addr]*rate.Limiter
	sent, limited atomic.Uint64
}

func newResponders(c fabric.Config) []*responder {
	responders := make([]*responder, len(c.Clos.Devices))
	for d, device := range c.Clos.Devices {
		if device.Tier != clos.Host && !slices.Contains(c.Silent, device.Name) {
			responders[d] = &responder{all: rate.NewLimiter(switchRate, switchBurst), askers: map[netip.Addr]*rate.Limiter{}}
		}
	}
	return responders
}

func (r *responder) allow(asker netip.Addr, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.askers[asker]
	if own == nil {
		own = rate.NewLimiter(askerRate, askerBurst)
		r.askers[asker] = own
	}
	if own.TokensAt(now) < 1 || !r.all.AllowN(now, 1) {
		r.limited.Add(1)
		return false
	}
	own.AllowN(now, 1)
	r.sent.Add(1)
	return true
}

// expire answers the packets whose TTL ran out at the far end of a link.
func (w *walker) expire(f *flight, ingress int) {
	at := w.clos.Links[ingress].To
	asker, _ := f.Addrs()
	host, known := w.clos.HostOf(asker)
	if !known || w.responders[at] == nil || f.IsICMPError() {
		return
	}
	if slices.ContainsFunc(w.sitesOn(ingress), func(s site) bool { return s.victims[host] && s.PairShare == 0 }) {
		return // the switch has no route back
	}
	// Like Linux, the switch routes its reply before it chooses the source address.
	var key flowKey
	key.set(ofFamily(w.clos.Devices[at].Addrs, asker), asker, f.ICMP(), 0, 0, 0)
	egress := w.router.next(at, host, key.bytes())
	source := ofFamily(w.replyAddrs(ingress, egress), asker)
	for i := range f.Count {
		if w.responders[at].allow(asker, time.Now()) {
			expired := f.Slice(i, i+1)
			reply := &flight{Packet: expired.TimeExceeded(source), from: at}
			w.readHeader(reply)
			w.cross(reply, egress)
		}
	}
}

// replyAddrs returns the addresses that a switch answers from. An unnumbered port borrows the loopback's.
func (n *network) replyAddrs(ingress, egress int) []netip.Addr {
	port := n.clos.Links[egress]
	if n.config.ReplyAddress == "ingress" {
		port = n.clos.Links[ingress^1]
	}
	if n.config.ReplyAddress == "loopback" || port.Addrs == nil {
		return n.clos.Devices[port.From].Addrs
	}
	return port.Addrs
}

// ofFamily picks the address of like's family from an interface's.
func ofFamily(addrs []netip.Addr, like netip.Addr) netip.Addr {
	if like.Is4() {
		return addrs[0]
	}
	return addrs[len(addrs)-1]
}
