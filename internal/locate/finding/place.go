package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// form is how well a finding is placed.
type form uint8

const (
	unlocated form = iota // nothing isolates a port
	path                  // too few flips to weigh; the links are those of their route
	shortlist             // one of the links is at fault
	atHost                // the trouble is a host's, and has its own finding
	// The rest name a site.
	oneLink
	oneCable
	oneSwitch
)

// A place is where a finding says that the fault is.
type place struct {
	form  form
	sites []route.Site      // a named one, or a black hole's scopes; or those of a shortlist, the likeliest first
	links []topology.LinkID // in order
	why   string            // if it is not named
}

const maxSuspects = 512

func (p *place) named() bool { return p.form >= oneLink }

// same reports whether two places name the same link, cable or switch.
func (p *place) same(q *place) bool {
	return p.named() && p.form == q.form && (p.sites[0] == q.sites[0] || p.form == oneSwitch && p.sites[0].Device == q.sites[0].Device && p.picks() == q.picks())
}

// picks reports whether a named switch discards the traffic for some destinations.
func (p *place) picks() bool { return p.sites[0].Scope.By != route.All }

func (p *place) equal(q *place) bool { return p.form == q.form && slices.Equal(p.links, q.links) }

// add keeps the links in order.
func (p *place) add(links ...topology.LinkID) {
	p.links = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.links, links))))
}

func (p *place) overlaps(q *place) bool { return slices.ContainsFunc(p.links, q.has) }

func (p *place) within(q *place) bool {
	return !slices.ContainsFunc(p.links, func(l topology.LinkID) bool { return !q.has(l) })
}

func (p *place) has(l topology.LinkID) bool {
	_, found := slices.BinarySearch(p.links, l)
	return found
}

// placeOf says what may be made of a verdict with these hits.
func (t *Tracker) placeOf(kind api.Kind, v *infer.Verdict, hits []*pool.Hit) place {
	const doubtful = 4 // one hit in so many
	f := t.Fabric
	if v.Site.Kind == route.Everywhere {
		return place{why: "They are spread over the whole fabric."}
	}
	if doubtful*count(hits, t.Doubtful) > len(hits) {
		return place{why: outOfDate}
	}
	p := place{sites: []route.Site{v.Site}, links: t.linksOf(v.Site, hits)}
	rivals := v.Rivals
	if v.Site.Kind == route.Link {
		// Links in series that carry the same traffic are rivals, whatever the counts say.
		for _, twin := range f.Twins(v.Site.Link) {
			if site := route.LinkSite(twin); site != v.Site && f.Links[twin].From != f.Links[v.Site.Link].From && !slices.Contains(rivals, site) &&
				(t.Untraced || !t.toldApart(twin, hits) && !t.toldApart(v.Site.Link, hits)) {
				rivals = append(slices.Clip(rivals), site)
			}
		}
	}
	if mostlyWhole(hits) {
		rivals = slices.Concat(rivals, t.inSeries(v.Site, v.Hull()))
	}
	for _, rival := range rivals {
		links := t.linksOf(rival, hits)
		if v.Site.Kind == route.Cable && (&place{links: links}).within(&p) {
			continue // its two directions
		}
		p.sites = append(p.sites, rival)
		p.add(links...)
	}
	switch {
	case v.Misfit:
		p.form, p.why = shortlist, "No one link or switch accounts for which hosts they were between. The suspects are what their paths share."
		p.add(t.shared(hits)...)
	case len(p.sites) > 1:
		p.form, p.why = shortlist, "Each of the suspects would explain them about as well."
	case v.Site.Kind == route.Link && kind == api.Delay && f.HostLink(v.Site.Link), v.Site.Kind == route.Switch && f.Devices[v.Site.Device].Host:
		p.form = atHost
	case v.Site.Kind == route.Link:
		p.form = oneLink
	case v.Site.Kind == route.Cable:
		p.form = oneCable
	case v.Site.Kind == route.Switch:
		p.form = oneSwitch
	default:
		for _, l := range p.links {
			p.add(f.Twins(l)...)
		}
		p.form, p.why = shortlist, "They are spread over this group of links. Either all of it is at fault, or traces do not show which link a probe takes."
	}
	if p.form == shortlist && p.within(&place{links: t.wholeCable(p)}) { // the rivals have no links of their own, so all of the way is suspect
		p.add(t.along(hits)...)
	}
	p.links = p.links[:min(len(p.links), maxSuspects)]
	return p
}

// wholeCable returns the links that a shortlist must go beyond, or it would be read as naming them: its first,
// and the way back too if a switch is among its sites.
func (t *Tracker) wholeCable(p place) []topology.LinkID {
	if len(p.links) == 0 || !slices.ContainsFunc(p.sites, func(s route.Site) bool { return s.Scope.By != route.All }) {
		return p.links[:min(len(p.links), 1)]
	}
	return t.Fabric.Members(t.Fabric.CableSite(p.links[0]))
}

// withoutLiveCable returns a link's rivals, less its own cable if trains are known to have got across that the other way.
// A cable that is down loses both ways.
func (t *Tracker) withoutLiveCable(v *infer.Verdict, hits []*pool.Hit) []route.Site {
	const enough, few = 50, 0.1
	if v.Site.Kind != route.Link || !slices.Contains(v.Rivals, t.Fabric.CableSite(v.Site.Link)) {
		return v.Rivals
	}
	back, during := route.LinkSite(t.Fabric.Links[v.Site.Link].Reverse), v.Hull()
	sent, _ := t.Meter.ConfirmedRange(back, during)
	lost := 0
	for _, h := range hits {
		if g := t.byNumber[h.Owner]; g != nil && g.named() && !g.has(back.Link) && !g.has(v.Site.Link) {
			continue
		}
		if h.Whole() && h.Mapped() && h.During().Meets(during) && t.Fabric.Crosses(back, h.Route.Untraced()) > 0 {
			lost += h.Count()
		}
	}
	if sent < enough || float64(lost) > few*sent {
		return v.Rivals
	}
	return slices.DeleteFunc(slices.Clone(v.Rivals), func(s route.Site) bool { return s == t.Fabric.CableSite(v.Site.Link) })
}

// linksOf returns, in order, the links of a site that some hit may have crossed. Those of a black hole lead towards its victims.
func (t *Tracker) linksOf(s route.Site, hits []*pool.Hit) []topology.LinkID {
	f := t.Fabric
	links := f.Members(s)
	if s.Scope.By != route.All {
		links = slices.Clone(f.Devices[s.Device].Out)
	}
	if s.Kind > route.Cable {
		some := spread(hits, 256)
		links = slices.DeleteFunc(links, func(l topology.LinkID) bool {
			return !slices.ContainsFunc(some, func(h *pool.Hit) bool { return f.Crosses(route.LinkSite(l), h.Taken()) > 0 })
		})
	}
	slices.Sort(links)
	return links
}

// shared returns the links that at least half of the hits may have crossed.
func (t *Tracker) shared(hits []*pool.Hit) (links []topology.LinkID) {
	hits = spread(hits, 64)
	crossed := map[topology.LinkID]int{}
	for _, h := range hits {
		t.Fabric.Each(h.Taken(), func(l topology.LinkID, _ float32) {
			if crossed[l]++; crossed[l] == (len(hits)+1)/2 {
				links = append(links, l)
			}
		})
	}
	return links
}

// along returns the links of one typical hit's way.
func (t *Tracker) along(hits []*pool.Hit) []topology.LinkID { return t.shared(hits[len(hits)/2:][:1]) }

// twins reports whether no traffic could tell the links of a shortlist apart.
func (t *Tracker) twins(p *place) bool {
	return len(p.links) > 0 && p.within(&place{links: t.Fabric.Twins(p.links[0])}) && t.evenlyBundled(p)
}

// pinned reports whether a place is as narrow as any evidence could make it.
func (t *Tracker) pinned(p *place) bool { return p.named() || p.form == shortlist && t.twins(p) }

// placeIn finds a published finding's place in the topology, which may have changed since.
func (t *Tracker) placeIn(f *api.Finding) (p place) {
	if t.Fabric == nil {
		return p
	}
	for _, link := range f.Links() {
		if id, ok := t.Fabric.Find(link); ok {
			p.links = append(p.links, id)
		}
	}
	slices.Sort(p.links)
	d, isSwitch := t.Fabric.Named(f.Device)
	switch {
	case isSwitch:
		p.form, p.sites = oneSwitch, []route.Site{{Kind: route.Switch, Device: d}}
	case len(p.links) == 0:
	case f.Link != nil && len(f.Suspects) == 0:
		p.form, p.sites = oneLink, []route.Site{route.LinkSite(p.links[0])}
	case len(p.links) == 2 && t.Fabric.Links[p.links[0]].Reverse == p.links[1]:
		p.form, p.sites = oneCable, []route.Site{t.Fabric.CableSite(p.links[0])}
	case f.Kind == api.Corruption && f.LossRate == 0:
		p.form = path
	default:
		p.form = shortlist
		for _, l := range p.links {
			p.sites = append(p.sites, route.LinkSite(l))
		}
	}
	return p
}

func count(hits []*pool.Hit, test func(*pool.Hit) bool) (n int) {
	for _, h := range hits {
		if test(h) {
			n++
		}
	}
	return n
}

func spread(hits []*pool.Hit, n int) []*pool.Hit { return pool.Spread(hits, n) }

func filter(hits []*pool.Hit, keep func(*pool.Hit) bool) []*pool.Hit {
	return slices.DeleteFunc(slices.Clone(hits), func(h *pool.Hit) bool { return !keep(h) })
}

// toldApart reports whether traces of the hits show which of some parallel cables they took. A link in series with those is then no twin of one.
func (t *Tracker) toldApart(l topology.LinkID, hits []*pool.Hit) bool {
	members := t.Fabric.Parallel(l)
	return len(members) > 1 && slices.ContainsFunc(spread(hits, 256), func(h *pool.Hit) bool {
		return !h.Whole() && slices.ContainsFunc(members, func(m topology.LinkID) bool { return t.Fabric.Crosses(route.LinkSite(m), h.Taken()) >= route.Certain })
	})
}
