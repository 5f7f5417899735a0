package fabric

import (
	"sync/atomic"

	"dropsight/internal/lab/clos"
)

// Rehash says whether routes avoid a link, and how flows then move.
type Rehash = int32

// A group that loses members in both ways is hashed again by Modulo.
const (
	InUse     Rehash = iota
	Resilient        // only the link's own flows move
	Modulo           // every flow of its group is hashed again
)

// Withdraws adds the links of a link_down or a drain to the argument of Routes.Withdraw.
func (p Params) Withdraws(links []int, down map[int]Rehash) {
	style := Modulo
	if p.Rehash == "resilient" {
		style = Resilient
	}
	for _, link := range links {
		down[link] = max(down[link], style)
	}
}

// Routes stands in for a routing protocol. A device sends a packet down if the host lies below it,
// and otherwise up. It may be read while one caller changes it.
type Routes struct {
	clos   *clos.Clos
	toRack [][][]int // [device][rack]: links down; nil for hosts and ToRs
	toHost [][]int   // [host]: the links that lead to it, ToR by ToR

	withdrawn    []atomic.Int32 // by link
	anyWithdrawn atomic.Bool
}

// NewRoutes starts with every link in use.
func NewRoutes(c *clos.Clos) *Routes {
	r := &Routes{
		clos:      c,
		toRack:    make([][][]int, len(c.Devices)),
		toHost:    make([][]int, len(c.Devices)),
		withdrawn: make([]atomic.Int32, len(c.Links)),
	}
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
func (r *Routes) announce(d, rack int) {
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

// Group returns the equal-cost links from a device towards another host, withdrawn or not.
func (r *Routes) Group(d, host int) []int {
	device, rack := &r.clos.Devices[d], r.clos.Devices[host].Rack
	switch {
	case device.Tier == clos.ToR && device.Rack == rack:
		links, bond := r.toHost[host], r.clos.Spec.Bond
		if r.clos.Links[links[0]].From != d {
			links = links[bond:]
		}
		return links[:bond]
	case device.Tier > clos.ToR && r.toRack[d][rack] != nil:
		return r.toRack[d][rack]
	}
	return device.Up
}

// Live returns the members of a group that still lead to the host, in buf if there is room.
// If none does it returns them all, so that packets die on a dead link, where they are logged.
func (r *Routes) Live(group []int, host int, buf []int) (live []int, style Rehash) {
	if !r.anyWithdrawn.Load() {
		return group, InUse
	}
	live = buf[:0]
	for _, member := range group {
		cut := r.cutOff(member, host)
		if style = max(style, cut); cut == InUse {
			live = append(live, member)
		}
	}
	if len(live) == 0 {
		return group, InUse
	}
	return live, style
}

// cutOff returns InUse if a link leads to the host. Otherwise it, or every way on from it, is withdrawn.
func (r *Routes) cutOff(link, host int) Rehash {
	style, to := r.withdrawn[link].Load(), r.clos.Links[link].To
	if style != InUse || to == host {
		return style
	}
	for _, member := range r.Group(to, host) {
		cut := r.cutOff(member, host)
		if cut == InUse {
			return InUse
		}
		style = max(style, cut)
	}
	return style
}

// Withdraw makes routes avoid these links, and use all others.
func (r *Routes) Withdraw(down map[int]Rehash) {
	for link := range r.withdrawn {
		r.withdrawn[link].Store(down[link])
	}
	r.anyWithdrawn.Store(len(down) > 0)
}
