package hostnet

import (
	"net"
	"slices"
	"time"
)

// routers are the Ethernet addresses that routed packets have arrived from, at each tap.
type routers map[int][]router

type router struct {
	mac         [6]byte
	first, last time.Time
}

func (rs routers) note(s Sighting, now time.Time) {
	const most = 16
	list := rs[s.tap]
	if i := slices.IndexFunc(list, func(r router) bool { return r.mac == s.mac }); i >= 0 {
		list[i].last = now
		return
	}
	slices.SortFunc(list, func(a, b router) int { return b.last.Compare(a.last) })
	rs[s.tap] = append(list[:min(len(list), most-1)], router{s.mac, now, now})
}

// insteadOf returns the router that is newest at some taps, unless the given one is among those last heard there.
func (rs routers) insteadOf(mac net.HardwareAddr, taps []int) net.HardwareAddr {
	const together = time.Second // in which each of a few routers is sighted many times
	var all []router
	for _, tap := range taps {
		all = append(all, rs[tap]...)
	}
	if len(all) == 0 {
		return nil
	}
	latest := slices.MaxFunc(all, func(a, b router) int { return a.last.Compare(b.last) }).last
	isGiven := func(r router) bool { return slices.Equal(r.mac[:], mac) && latest.Sub(r.last) < together }
	if slices.ContainsFunc(all, isGiven) {
		return nil
	}
	newest := slices.MaxFunc(all, func(a, b router) int { return a.first.Compare(b.first) })
	return newest.mac[:]
}
