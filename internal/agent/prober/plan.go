package prober

import (
	"maps"
	"net/netip"
	"slices"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// localPlan returns as much of an assignment as the host can carry out: probes that fit its MTU, from the addresses
// that it has, to the racks that those have a route to.
func localPlan(roster *api.Roster, a *api.Assignment, l *hostnet.Layout, wrong map[hostnet.Pair]error) *api.Assignment {
	local := *a
	if small := smallMTUs(a, l); len(small) > 0 && len(small) == len(a.Sources) {
		local.MTU = slices.Max(slices.Collect(maps.Values(small)))
	}
	local.MTU = max(local.MTU, wire.MinSize+wire.Overhead(netip.IPv6Unspecified()))
	local.Absent = slices.Concat(a.Absent, l.Missing)
	local.Sources = slices.DeleteFunc(slices.Clone(a.Sources), func(src api.Source) bool { return slices.Contains(l.Missing, src.Addr) })
	if len(wrong) > 0 {
		keepRouted(&local, roster, wrong)
	}
	return &local
}

// smallMTUs returns the MTU of each address that takes less than the assignment's.
func smallMTUs(a *api.Assignment, l *hostnet.Layout) map[netip.Addr]int {
	small := map[netip.Addr]int{}
	for _, src := range a.Sources {
		if mtu := l.MTUOf(src.Addr); mtu > 0 && mtu < a.MTU {
			small[src.Addr] = mtu
		}
	}
	return small
}

// keepRouted drops the shares that have no route. Where another address has one to that rack, as with rails that are
// routed apart, the address spends the rate on its other racks. Its links then carry as many probes as were planned.
func keepRouted(a *api.Assignment, roster *api.Roster, wrong map[hostnet.Pair]error) {
	probed := probedIn(roster, a)
	routed := func(src netip.Addr, share api.Share) bool {
		return slices.ContainsFunc(probed(share), func(dst netip.Addr) bool { return wrong[hostnet.Pair{Src: src, Dst: dst}] == nil })
	}
	reached := map[int]bool{} // racks
	for _, src := range a.Sources {
		for _, share := range src.Shares {
			reached[share.Rack] = reached[share.Rack] || routed(src.Addr, share)
		}
	}
	for i := range a.Sources {
		src := &a.Sources[i]
		var kept, spare float64
		src.Shares = slices.DeleteFunc(slices.Clone(src.Shares), func(share api.Share) bool {
			rate, keep := share.Rate*float64(len(probed(share))), routed(src.Addr, share)
			if keep {
				kept += rate
			} else if reached[share.Rack] {
				spare += rate
			}
			return !keep
		})
		for j := range src.Shares {
			src.Shares[j].Rate *= 1 + spare/kept
		}
	}
}

// probedIn returns a function that gives the peers which a share stands for.
func probedIn(roster *api.Roster, a *api.Assignment) func(api.Share) []netip.Addr {
	skip := map[netip.Addr]bool{}
	for _, addr := range slices.Concat(a.Absent, sources(a)) {
		skip[addr] = true
	}
	return func(share api.Share) []netip.Addr {
		if share.Rate <= 0 || share.Rack < 0 || share.Rack >= len(roster.Racks) {
			return nil
		}
		return slices.DeleteFunc(slices.Clone(roster.Racks[share.Rack]), func(peer netip.Addr) bool { return skip[peer] })
	}
}

// peers returns whom each address probes.
func peers(roster *api.Roster, a *api.Assignment) map[netip.Addr][]netip.Addr {
	all, probed := map[netip.Addr][]netip.Addr{}, probedIn(roster, a)
	for _, src := range a.Sources {
		for _, share := range src.Shares {
			all[src.Addr] = append(all[src.Addr], probed(share)...)
		}
	}
	return all
}

func sources(a *api.Assignment) (addrs []netip.Addr) {
	for _, src := range a.Sources {
		addrs = append(addrs, src.Addr)
	}
	return addrs
}
