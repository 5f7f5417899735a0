package route

import (
	"cmp"
	"slices"

	"dropsight/internal/topology"
)

// Kind is the sort of a Site. It and By are as wide as the other fields, so a Site has no padding and hashes quickly.
type Kind int32

// The kinds of site. The last four are the sides of a switch. A link within a tier, such as a peer link, is on none.
const (
	Link       Kind = iota // one direction of a cable
	Cable                  // both
	Switch                 // every link into a switch; or out of a host
	Everywhere             // the whole fabric
	FromBelow
	FromAbove
	Upwards
	Downwards
)

// A Site is a place where a fault can be. No path crosses two of its links.
type Site struct {
	Kind   Kind
	Link   topology.LinkID   // of a Link, and the lower id of a Cable
	Device topology.DeviceID // of a Switch or a side
	Scope  Scope
}

// A Scope limits a site to some of its traffic. The zero Scope is all of it.
type Scope struct {
	By By
	ID int32 // of the rack or the end
}

// By is what a Scope selects by.
type By int32

// What a Scope may select by.
const (
	All By = iota
	ToRack
	ToEnd
	FromRack
	FromEnd
)

// Scope returns the scope of a sort that holds the route.
func (r Route) Scope(by By) Scope {
	return Scope{by, [...]int32{0, r.Way.To, int32(r.Dst), r.Way.From, int32(r.Src)}[by]}
}

// Compare orders sites.
func Compare(a, b Site) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Link, b.Link), cmp.Compare(a.Device, b.Device),
		cmp.Compare(a.Scope.By, b.Scope.By), cmp.Compare(a.Scope.ID, b.Scope.ID))
}

// LinkSite returns the site of one link.
func LinkSite(l topology.LinkID) Site { return Site{Kind: Link, Link: l} }

// CableSite returns the site of a link and its reverse.
func (f *Fabric) CableSite(l topology.LinkID) Site {
	return Site{Kind: Cable, Link: min(l, f.Links[l].Reverse)}
}

// Members returns the links of a site. Everywhere has none.
func (f *Fabric) Members(s Site) []topology.LinkID { return slices.Clone(f.LinksOf(s)) }

// LinksOf is Members without the copy. Callers must not change them.
func (f *Fabric) LinksOf(s Site) []topology.LinkID {
	switch s.Kind {
	case Link:
		return []topology.LinkID{s.Link}
	case Cable:
		return []topology.LinkID{s.Link, f.Links[s.Link].Reverse}
	case Everywhere:
		return nil
	}
	links := &f.members[s.Device][s.Kind-Switch]
	if d := &f.Devices[s.Device]; *links == nil {
		all := append(append([]topology.LinkID{}, d.In...), d.Out...)
		*links = slices.DeleteFunc(all, func(l topology.LinkID) bool { return !f.Has(s, l) })
	}
	return *links
}

// Has reports whether l is one of a site's links.
func (f *Fabric) Has(s Site, l topology.LinkID) bool {
	switch from, to := f.joins[l][0], f.joins[l][1]; s.Kind {
	case Link:
		return l == s.Link
	case Cable:
		return l == s.Link || f.Links[l].Reverse == s.Link
	case Switch:
		return to == s.Device && !f.Devices[to].Host || from == s.Device && f.Devices[from].Host
	case FromBelow:
		return to == s.Device && f.slopes[l] == rising
	case FromAbove:
		return to == s.Device && f.slopes[l] == falling
	case Upwards:
		return from == s.Device && f.slopes[l] == rising
	case Downwards:
		return from == s.Device && f.slopes[l] == falling
	}
	return false
}

// A slope says whether a link leads to a higher tier.
type slope int8

const falling, level, rising slope = -1, 0, 1

func (f *Fabric) rises(l *topology.Link) bool { return f.Devices[l.To].Tier > f.Devices[l.From].Tier }

// Around returns the larger sites that l is part of, or leads out of: its switches, and their sides.
func (f *Fabric) Around(l topology.LinkID) (sites []Site) {
	link := &f.Links[l]
	out, in := Downwards, FromAbove
	if f.rises(link) {
		out, in = Upwards, FromBelow
	}
	for _, side := range [...]Site{{Kind: out, Device: link.From}, {Kind: in, Device: link.To}} {
		if f.Devices[side.Device].Host {
			continue
		}
		sites = append(sites, Site{Kind: Switch, Device: side.Device})
		// A side of one link is that link, and a switch with only one side is that switch.
		if n := len(f.LinksOf(side)); n > 1 && n < len(f.Devices[side.Device].In) && !f.sideways(l) {
			sites = append(sites, side)
		}
	}
	return sites
}

// Siblings returns the other links or cables in use between the lower switch of a link or cable and the tier above.
func (f *Fabric) Siblings(s Site) (sites []Site) {
	if s.Kind > Cable || f.HostLink(s.Link) || f.sideways(s.Link) {
		return nil
	}
	link := &f.Links[s.Link]
	side := Site{Kind: FromAbove, Device: link.To}
	if f.rises(link) {
		side = Site{Kind: Upwards, Device: link.From}
	}
	for _, l := range f.LinksOf(side) {
		switch {
		case l == s.Link || f.weights[l] == 0 || f.sideways(l):
		case s.Kind == Cable:
			sites = append(sites, f.CableSite(l))
		default:
			sites = append(sites, LinkSite(l))
		}
	}
	return sites
}

// Crosses returns the chance that a route crosses a site.
func (f *Fabric) Crosses(s Site, r Route) float32 {
	if s.Kind == Everywhere || s.Scope.By != All {
		return f.crossesRare(s, r)
	}
	return f.withEnds(f.trunkP(s, r.Way), s, r)
}

// crossesRare is Crosses for the whole fabric, and for a site with a scope.
func (f *Fabric) crossesRare(s Site, r Route) float32 {
	switch {
	case s.Scope.By != All && r.Scope(s.Scope.By) != s.Scope:
		return 0
	case s.Kind == Everywhere:
		return f.Length(r.Way.Switches)
	}
	return f.withEnds(f.trunkP(s, r.Way), s, r)
}

// withEnds adds a route's first and last links to the chance that its way crosses a site.
func (f *Fabric) withEnds(p float32, s Site, r Route) float32 {
	switch {
	case f.attached[r.Src].near(s) || f.attached[r.Dst].near(s):
		return f.withHostLinks(p, s, r)
	case s.Kind > Cable && p > 1:
		return 1
	}
	return p
}

func (f *Fabric) withHostLinks(p float32, s Site, r Route) float32 {
	if s.Kind <= Cable && !f.HostLink(s.Link) && (len(f.idle) == 0 || !f.sideways(s.Link)) && !f.hasStandby(r.Dst) {
		return p
	}
	f.HostLinks(r, func(l topology.LinkID, q float32) {
		if f.Has(s, l) {
			p += q
		}
	})
	return min(p, 1)
}

// Length returns the length of a path over so many switches, as a share of the longest. Loss that is everywhere goes by that.
func (f *Fabric) Length(switches int) float32 { return min(float32(switches+1)/float32(2*f.tiers), 1) }

// MayCross reports whether any train that takes a way can cross a site.
func (f *Fabric) MayCross(s Site, w *Way) bool {
	near := func(d topology.DeviceID) bool {
		return slices.Contains(f.Racks[w.From].Switches, d) || slices.Contains(f.Racks[w.To].Switches, d)
	}
	switch {
	case s.Scope.By == ToRack && s.Scope.ID != w.To, s.Scope.By == ToEnd && f.Ends[s.Scope.ID].Rack != w.To:
		return false
	case s.Kind == Everywhere, s.Kind <= Cable && len(f.idle) > 0 && f.sideways(s.Link) && near(f.Links[s.Link].From):
		return true
	case s.Kind <= Cable && (f.HostLink(s.Link) || f.handedOver[s.Link] != nil):
		return near(f.Links[s.Link].From) || near(f.Links[s.Link].To) || f.trunkP(s, w) > 0
	case s.Kind > Cable && (f.Devices[s.Device].Host || near(s.Device)):
		return true
	}
	return f.trunkP(s, w) > 0
}

func (f *Fabric) trunkP(s Site, w *Way) (p float32) {
	switch s.Kind {
	case Link:
		return w.P(s.Link)
	case Cable:
		return w.P(s.Link) + w.P(f.Links[s.Link].Reverse)
	}
	if w.lacks.devices&bitOf(s.Device) != 0 {
		return 0
	}
	if w.asked == s {
		return w.answer
	}
	links := w.Links
	// A way that goes on from a switch says in a few links, which lie together, what it takes all of them to show otherwise.
	if !w.Narrow() && f.isBetween(s.Device, w.From, w.To) {
		if links = f.leaving(w, s.Device); s.Kind == Switch {
			for _, c := range links {
				p += c.P
			}
			return p
		} else if len(links) > 0 && (s.Kind == FromBelow || s.Kind == FromAbove) {
			links = w.Links
		}
	}
	for _, c := range links {
		if ends := f.joins[c.Link]; (ends[0] == s.Device || ends[1] == s.Device) && f.Has(s, c.Link) {
			p += c.P
		}
	}
	w.asked, w.answer = s, p
	return p
}

// isBetween reports whether a device is a switch, and of neither of two racks.
func (f *Fabric) isBetween(d topology.DeviceID, from, to int32) bool {
	return !f.Devices[d].Host && f.Left(d, to) > 0 && f.Left(d, from) > 0
}

// leaving returns a way's links out of a switch. Ids run by device.
func (f *Fabric) leaving(w *Way, d topology.DeviceID) []Crossing {
	out := f.Devices[d].Out
	from, _ := slices.BinarySearchFunc(w.Links, out[0], func(c Crossing, l topology.LinkID) int { return int(c.Link - l) })
	until := from
	for until < len(w.Links) && w.Links[until].Link <= out[len(out)-1] {
		until++
	}
	return w.Links[from:until]
}

// Each calls visit for every link that a route may cross, the hosts' own included.
func (f *Fabric) Each(r Route, visit func(l topology.LinkID, p float32)) {
	f.HostLinks(r, visit)
	for _, c := range r.Way.Links {
		visit(c.Link, c.P)
	}
}

// HostLinks calls visit for the links at the two ends of a route, and those that lead around an idle one.
func (f *Fabric) HostLinks(r Route, visit func(l topology.LinkID, p float32)) {
	if up, down := f.attached[r.Src].up, f.attached[r.Dst].down; up >= 0 && down >= 0 {
		visit(up, 1)
		visit(down, 1)
		return
	}
	src, dst := &f.Ends[r.Src], &f.Ends[r.Dst]
	for _, l := range src.Up {
		if p := f.hostP(src, l, r.Way.First); p > 0 {
			visit(l, p)
		}
	}
	if f.HasIdleLeg(r.Dst) {
		f.aroundIdleLeg(r, visit)
		return
	}
	for _, l := range dst.Up {
		if f.ActiveLeg(r.Dst, l) {
			visit(f.Links[l].Reverse, 1)
		} else if p := f.hostP(dst, l, r.Way.Last); p > 0 {
			visit(f.Links[l].Reverse, p)
		}
	}
	f.pastStandby(r, visit)
}

// hostP shares the chance of a switch among an end's cables to it.
func (f *Fabric) hostP(e *End, l topology.LinkID, chances []float32) float32 {
	if len(e.Up) == 1 {
		return 1
	}
	to, parallel := f.Links[l].To, float32(0)
	for _, m := range e.Up {
		if f.Links[m].To == to {
			parallel++
		}
	}
	if i := slices.Index(f.Racks[e.Rack].Switches, to); i >= 0 {
		return chances[i] / parallel
	}
	return 0
}

// HostLink is as the topology's, from a table that is packed closer.
func (f *Fabric) HostLink(l topology.LinkID) bool { return f.atHost[l] }

// Joins returns the devices that a link leads from and to, from a table that is packed closer than Links.
func (f *Fabric) Joins(l topology.LinkID) (from, to topology.DeviceID) {
	return f.joins[l][0], f.joins[l][1]
}
