package verify

import (
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// sure is the chance from which a crossing is proved.
const sure = 0.995

// chance is that of a route's crossing a link.
func (t *test) chance(r route.Route, link topology.LinkID) float64 {
	return float64(t.fabric.Crosses(route.LinkSite(link), r))
}

// place returns how many switches a route passes before the far end of a link that it may cross.
func (t *test) place(r route.Route, link topology.LinkID) int {
	to := t.Topology.Links[link].To
	if t.isHost(to) {
		return r.Prior.Switches
	}
	return r.Prior.Switches - 1 - t.fabric.Left(to, r.Prior.To)
}

// forced reports whether the link is the only way to a host, or to a switch and its hosts. Whatever arrives has then crossed it.
func (t *test) forced(link topology.LinkID) bool {
	devices, l := t.Topology.Devices, t.Topology.Links[link]
	hangsOnIt := func(d topology.DeviceID) bool {
		if t.isHost(d) {
			return len(devices[d].Out) == 1
		}
		return !t.Topology.HostLink(link) && len(t.Topology.Trunks(d)) == 1 && !slices.ContainsFunc(devices[d].Out, func(out topology.LinkID) bool {
			return t.Topology.HostLink(out) && len(devices[t.Topology.Links[out].To].Out) > 1
		})
	}
	return hangsOnIt(l.From) || hangsOnIt(l.To)
}

// crossed reports whether a trace proves that its five-tuple crosses a link: it fits no other way, and got to the link's end.
func (t *test) crossed(trace route.Trace, link topology.LinkID) bool {
	return t.forced(link) && t.chance(trace.Route, link) >= sure ||
		trace.Conflict == nil && t.chance(trace.Route, link) >= sure && t.passed(trace, link)
}

func (t *test) passed(trace route.Trace, link topology.LinkID) bool {
	return trace.Reached > min(t.place(trace.Route, link), trace.Prior.Switches-1)
}

// exits returns the links by which a trace that went no further than a link's near end may have left that switch.
// It returns none for any other trace.
func (t *test) exits(trace route.Trace, link topology.LinkID) (links []topology.LinkID) {
	from, place := t.Topology.Links[link].From, t.place(trace.Route, link)
	// The first switch is not always asked.
	if t.Topology.HostLink(link) || trace.Conflict != nil || trace.Reached > place || trace.Reached < place && place > 1 {
		return nil
	}
	total := float32(0)
	for _, c := range trace.Way.Links {
		if t.Topology.Links[c.Link].From == from {
			links, total = append(links, c.Link), total+c.P
		}
	}
	if total < sure || !slices.Contains(links, link) {
		return nil
	}
	return links
}

// choices returns how many switches a route may pass at each place.
func (t *test) choices(r route.Route) []int {
	if counts, known := t.widths[r.Prior]; known {
		return counts
	}
	counts, counted := make([]int, r.Prior.Switches), map[topology.DeviceID]bool{}
	counts[0] = len(t.fabric.Racks[r.Prior.From].Switches)
	for _, c := range r.Prior.Links {
		if to := t.Topology.Links[c.Link].To; !counted[to] {
			counted[to] = true
			counts[c.Into]++
		}
	}
	t.widths[r.Prior] = counts
	return counts
}

// tellingHop returns the hop whose answer says the most about a path, as a mask. It is 0 if there is only one path.
func (t *test) tellingHop(r route.Route) uint16 {
	choices := t.choices(r)
	switch most := slices.Max(choices); {
	case t.hidden:
		return t.fabric.Asking(r.Prior, 1<<len(choices)-1)
	case most > 1:
		return t.fabric.Asking(r.Prior, 1<<slices.Index(choices, most))
	}
	return 0
}

// hops returns those that a chosen flow asks. The first and the last switch are spared where the topology gives them,
// since all of a host's five-tuples share their few answers.
func (t *test) hops(f *flow) (mask uint16) {
	if f.aim == nil {
		return t.tellingHop(f.trace.Route)
	}
	choices := t.choices(f.trace.Route)
	for place, n := range choices {
		if n > 1 || t.hidden || place > 0 && place < len(choices)-1 {
			mask |= 1 << place
		}
	}
	if !t.forced(f.aim.link) {
		mask |= 1 << min(t.place(f.trace.Route, f.aim.link), len(choices)-1)
	}
	return t.fabric.Asking(f.trace.Prior, mask)
}

// diverge reports whether two traces of a flow differ in a way that bears on the cable:
// on whether it crosses the cable, or on where it goes from one of the cable's ends.
func (t *test) diverge(a, b route.Trace) bool {
	if !a.Traced() || !b.Traced() {
		return false
	}
	at, forks := t.fabric.Fork(a.Route, b.Route)
	for _, d := range t.directions {
		p, q := t.chance(a.Route, d.link), t.chance(b.Route, d.link)
		if forks && at == t.Topology.Links[d.link].From && !t.forced(d.link) || max(p, q) >= sure && min(p, q) == 0 {
			return true
		}
	}
	return false
}

// site is a place where probes can be harmed: a link, or else a switch.
type site struct {
	link   topology.LinkID
	device topology.DeviceID
}

func linkSite(l topology.LinkID) site     { return site{l, -1} }
func switchSite(d topology.DeviceID) site { return site{-1, d} }

// sites returns the chance that a flow crosses each site, leaving out the unlikely.
func (t *test) sites(f *flow) map[site]float64 {
	const likely = 0.2
	if f.sites != nil {
		return f.sites
	}
	sites := map[site]float64{}
	f.sites = sites
	t.fabric.Each(f.trace.Route, func(l topology.LinkID, p float32) {
		if to := t.Topology.Links[l].To; p >= likely {
			if sites[linkSite(l)] = float64(p); !t.isHost(to) {
				sites[switchSite(to)] += float64(p)
			}
		}
	})
	return sites
}

func (t *test) describe(s site) string {
	if s.link < 0 {
		return t.name(s.device)
	}
	return t.Topology.API(s.link).String()
}
