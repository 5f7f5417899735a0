package fast

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/dchest/siphash"

	"dropsight/internal/lab/clos"
)

// withdrawal says whether routes avoid a link, and how its flows then move.
type withdrawal = int32

const (
	inUse     withdrawal = iota
	resilient            // only its own flows move
	modulo               // every flow of the group is hashed again
)

// router chooses each packet's next link. A device sends a packet down if the host lies below it, and otherwise up.
type router struct {
	clos             *clos.Clos
	hashUp, hashDown []hashFunc
	toRack           [][][]int // [device][rack]: links down; nil for hosts and ToRs
	toHost           [][]int   // [host]: the links that lead to it, ToR by ToR

	withdrawn    []atomic.Int32 // by link
	anyWithdrawn atomic.Bool
}

func newRouter(c *clos.Clos, hash string, rng *rand.Rand) *router {
	r := &router{
		clos:      c,
		toRack:    make([][][]int, len(c.Devices)),
		toHost:    make([][]int, len(c.Devices)),
		withdrawn: make([]atomic.Int32, len(c.Links)),
	}
	r.hashUp, r.hashDown = newHashes(c, hash, rng)
	for d, device := range c.Devices {
		switch device.Tier {
		case clos.Host:
			for _, up := range device.Up {
				r.toHost[d] = append(r.toHost[d], up^1)
			}
		case clos.ToR:
			r.announce(d, device.Rack)
		}
	}
	return r
}

// announce tells the switches above d that it leads to a rack.
func (r *router) announce(d, rack int) {
	for _, up := range r.clos.Devices[d].Up {
		above := r.clos.Links[up].To
		if r.toRack[above] == nil {
			r.toRack[above] = make([][]int, r.clos.Racks)
		}
		if r.toRack[above][rack] == nil {
			r.announce(above, rack)
		}
		r.toRack[above][rack] = append(r.toRack[above][rack], up^1)
	}
}

// group returns the equal-cost links from a device towards a host, and the hash that picks among them.
func (r *router) group(d, host int) ([]int, hashFunc) {
	device, rack := &r.clos.Devices[d], r.clos.Devices[host].Rack
	switch {
	case device.Tier == clos.ToR && device.Rack == rack:
		links, bond := r.toHost[host], r.clos.Spec.Bond
		if r.clos.Links[links[0]].From != d {
			links = links[bond:]
		}
		return links[:bond], r.hashDown[d]
	case device.Tier > clos.ToR && r.toRack[d][rack] != nil:
		return r.toRack[d][rack], r.hashDown[d]
	}
	return device.Up, r.hashUp[d]
}

// next returns the link that a flow takes from a device towards a host.
func (r *router) next(d, host int, key []byte) int {
	group, hash := r.group(d, host)
	if len(group) == 1 {
		return group[0]
	}
	h := hash(key)
	link := group[h%uint32(len(group))]
	if !r.anyWithdrawn.Load() {
		return link
	}

	var buf [64]int
	live, style, moved := buf[:0], inUse, false
	for _, member := range group {
		if w := r.cutOff(member, host); w == inUse {
			live = append(live, member)
		} else {
			style, moved = max(style, w), moved || member == link
		}
	}
	switch {
	case len(live) == 0: // there is no way round, so the packet dies on a dead link
	case style == modulo:
		link = live[h%uint32(len(live))]
	case moved: // rendezvous hashing, so that a further failure leaves this flow alone
		best := uint64(0)
		for _, member := range live {
			if score := siphash.Hash(uint64(member), uint64(h), nil); score >= best {
				link, best = member, score
			}
		}
	}
	return link
}

// cutOff returns inUse if a link still leads to the host. Otherwise it, or every way on from it, is withdrawn.
func (r *router) cutOff(link, host int) withdrawal {
	worst, to := r.withdrawn[link].Load(), r.clos.Links[link].To
	if worst != inUse || to == host {
		return worst
	}
	group, _ := r.group(to, host)
	for _, member := range group {
		w := r.cutOff(member, host)
		if w == inUse {
			return inUse
		}
		worst = max(worst, w)
	}
	return worst
}

// withdraw makes routes avoid these links and use all others. There must be only one caller at a time.
func (r *router) withdraw(links map[int]withdrawal) {
	for link := range r.withdrawn {
		r.withdrawn[link].Store(links[link])
	}
	r.anyWithdrawn.Store(len(links) > 0)
}
