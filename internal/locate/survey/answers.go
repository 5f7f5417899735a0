package survey

import (
	"net/netip"
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/topology"
)

// AnsweredOver returns the paths of v that the switch before a link answered, and whose answers had no other way back.
func (b *Book) AnsweredOver(l topology.LinkID, v interval.Interval) []*Path {
	if v.Length() <= 0 {
		return nil
	}
	link := &b.fabric.Links[l]
	own := func(a netip.Addr) bool { return slices.Contains(b.fabric.Devices[link.From].Addrs, a) }
	return slices.DeleteFunc(slices.Clone(b.During(link.Reverse, v)), func(p *Path) bool {
		back := b.fabric.Next(link.From, p.Route.Way.From)
		return len(back) != 1 || back[0] != l || p.Trace.Pieced || !slices.ContainsFunc(p.Trace.Hops, own)
	})
}
