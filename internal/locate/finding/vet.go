package finding

import (
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/veto"
	"dropsight/internal/topology"
)

// vetEvery is how often a place is checked again, while measurements that could narrow it may still come.
const vetEvery = 200 * time.Millisecond

// Delay never pages, so its place is checked only every vetSeldom if that takes over costlyVeto work, or about 4 ms.
// A large congested fabric has dozens of such places, and loss would wait for them.
const vetSeldom, costlyVeto = 2 * time.Second, 200_000

// dwell is how long a place must pass the veto before it is named, if it is in doubt.
const dwell = time.Second

// A finding with far times the hits of another may be the cause of those.
const far = 3

// A link is listed with its switch if leastPart of the hits may have crossed it.
const leastPart = 0.2

// A vetting is what the veto has made of a finding's place. Nothing else is ever published.
type vetting struct {
	proposed, public place
	covered          bool   // other findings may have caused all of its hits
	proven           bool   // the proposed place stands for good
	tested           string // what a test showed, if one has named the place
	at               api.Instant
	costly           bool        // see vetSeldom
	trains           int         // that it had then
	passed           api.Instant // since when the veto has had nothing against the proposed place; 0 if it has
}

func (v *vetting) isRecent(now api.Instant) bool {
	return now.Sub(v.at) < vetEvery || v.costly && now.Sub(v.at) < vetSeldom
}

// vet brings a finding's vetting up to date.
func (t *Tracker) vet(f *finding, now api.Instant) {
	v := &f.vetting
	hits := f.recountHits()
	if v.proven && v.tested == "" && 2*f.total.trains < v.trains && !f.total.hole() && len(hits) > 0 {
		v.proven, v.passed, f.Changed = false, 0, true // the hits that it passed on have gone to others
	}
	if f.equal(&v.proposed) && (v.proven || v.isRecent(now) || len(hits) == 0 || !f.Changed && v.passed == 0 && now.Sub(hits[len(hits)-1].Arrived) > narrowFor) {
		return
	}
	was, passed := v.public, now
	if f.equal(&v.proposed) && v.passed != 0 {
		passed = v.passed
	}
	*v = vetting{proposed: f.place, public: f.place, at: now, trains: f.total.trains, proven: t.Fabric == nil || len(f.sites) == 0 || f.form < shortlist || f.form == atHost}
	if !v.proven {
		claim := f.claim()
		claim.Settled = !t.unsettled(f)
		claim.Rerouted = !claim.Whole && !claim.Settled
		others, peers := t.contemporaries(f, claim.Rerouted)
		if f.pool != nil {
			claim.Nearby, claim.Around = f.pool.During(claim.During), f.pool.During
			claim.Background = f.pool.PerTrain() * t.Meter.PresumedAt(claim.During.Middle()).Trains() * claim.During.Length().Seconds()
		}
		ruling := t.measurements(f).Check(claim, claims(others), claims(peers))
		v.costly = f.kind == api.Delay && ruling.Work > costlyVeto
		slog.Debug("veto", "finding", f.number, "sites", t.Fabric.Label(f.sites...), "whole", claim.Whole, "covered", ruling.Covered,
			"selective", ruling.Selective, "uncleared", t.Fabric.Label(ruling.Suspects...), "hits", f.total.trains)
		// The search needs a peer's site as well as this one, so it is no alternative. That is unless one fault that picks pairs of hosts was taken for two.
		ruling.Suspects = slices.DeleteFunc(ruling.Suspects, func(s route.Site) bool {
			return !claim.Rerouted && (claim.Whole || !ruling.Selective) && slices.ContainsFunc(peers, func(g *finding) bool {
				return far*g.total.trains >= f.total.trains && g.named() && t.partOf(&g.place, &place{form: oneCable, links: t.Fabric.Members(s)}) && s.Kind <= route.Cable
			})
		})
		if v.covered = ruling.Covered; v.covered {
			for _, g := range others {
				ruling.Suspects = append(ruling.Suspects, g.vetting.public.sites...)
			}
		}
		v.public = t.widened(f, ruling.Suspects)
		v.covered = v.covered && !t.exceeds(f, others, now)
		// The search takes a fault that picks pairs of hosts for many, at those hosts. One finding is enough.
		v.covered = v.covered || ruling.Selective && len(ruling.Suspects) > 0 && slices.ContainsFunc(slices.Concat(others, peers), func(g *finding) bool {
			return (g.Published == api.Open || g.total.trains > f.total.trains) && !g.vetting.covered && !g.vetting.public.named() && g.vetting.public.overlaps(&v.public)
		})
		v.proven = !v.covered && len(ruling.Suspects) == 0 && t.pinned(&f.place)
		if v.proven && !claim.Whole && f.kind == api.Loss && now.Sub(passed) < dwell && t.inDoubt(f, &was, claim.Rerouted, slices.Concat(others, peers)) {
			if v.proven, v.covered, v.passed = false, f.Published == "", passed; f.Published != "" && len(was.links) > 0 {
				v.public = was
			}
		}
	}
	if !v.public.equal(&was) && f.Published != "" && f.Published != api.Withdrawn {
		f.Changed, f.Urgent = true, true
	}
}

// inDoubt reports whether reports that are still to come may well change a finding's place: it has been published with another,
// routes have moved, or its hits share paths with another finding. A verdict on a fault's first hits, or on the first part of a backlog, often does not last.
func (t *Tracker) inDoubt(f *finding, was *place, rerouted bool, others []*finding) bool {
	const part = 0.1
	if f.Published != "" {
		return !was.equal(&f.place)
	}
	some := filter(spread(f.hits, 64), (*pool.Hit).Mapped)
	return rerouted || slices.ContainsFunc(others, func(g *finding) bool {
		shared := 0.0
		for _, h := range some {
			shared += float64(t.crosses(&g.place, h.Taken()))
		}
		return shared > part*float64(len(some))
	})
}

// contemporaries returns the other findings of f's kind and time: those that are far larger, or that came first and shadow or overlap it, and the rest.
// Only loads show that a finding is needed beside a somewhat larger or an earlier one, so those count as larger too while routes are unsettled.
func (t *Tracker) contemporaries(f *finding, unsettled bool) (larger, peers []*finding) {
	for _, g := range t.all {
		switch earlier := f.Published == "" && g.Published != ""; {
		case t.hidesFlips(g, f):
			peers = append(peers, g)
		case g == f || g.settled || g.kind != f.kind || g.Published == api.Withdrawn || len(g.sites) == 0 || !g.recount().during.Widen(time.Second).Meets(f.total.during):
		case g.total.trains > far*f.total.trains, earlier && t.stands(g) && (t.shadows(g, f) || f.overlaps(&g.place)),
			unsettled && (earlier || g.total.trains > f.total.trains):
			larger = append(larger, g)
		case g.total.trains > 0:
			peers = append(peers, g)
		}
	}
	return larger, peers
}

// unsettled reports whether routes have lately changed at a switch of a finding's place, or at one that most of its hits passed.
func (t *Tracker) unsettled(f *finding) bool {
	return slices.ContainsFunc(slices.Concat(t.Fabric.Members(f.sites[0]), t.traversed(f.hits)), func(l topology.LinkID) bool {
		link := &t.Fabric.Links[l]
		return !t.Fabric.HostLink(l) && (t.Meter.Unsettled(link.From, f.total.during) || t.Meter.Unsettled(link.To, f.total.during))
	})
}

// traversed returns the links that most of the traced hits crossed.
func (t *Tracker) traversed(hits []*pool.Hit) []topology.LinkID {
	return t.shared(filter(spread(hits, 256), func(h *pool.Hit) bool { return h.Mapped() && h.Taken().Traced() }))
}

// shadows reports whether all of f's hits that were traced crossed g's place.
func (t *Tracker) shadows(g, f *finding) bool {
	traced := filter(spread(f.hits, 64), func(h *pool.Hit) bool { return h.Mapped() && h.Taken().Traced() })
	return len(traced) > 0 && count(traced, func(h *pool.Hit) bool { return t.crosses(&g.place, h.Taken()) >= route.Certain }) == len(traced)
}

func (t *Tracker) measurements(f *finding) veto.Measurements {
	down := slices.DeleteFunc(slices.Clone(t.all), func(g *finding) bool {
		return g == f || g.Published == api.Withdrawn || !g.recount().hole() || g.total.during.From > f.total.during.Until || g.total.during.Until.Add(downFor) < f.total.during.From
	})
	return veto.Measurements{Fabric: t.Fabric, Meter: t.Meter, Surveys: t.Surveys, Untraced: t.Untraced, Unsettled: func(r route.Route) bool {
		return slices.ContainsFunc(down, func(g *finding) bool { return len(g.sites) > 0 && t.Fabric.Crosses(g.sites[0], r) >= route.Certain })
	}}
}

func claims(findings []*finding) (claims []veto.Claim) {
	for _, f := range findings {
		claims = append(claims, f.claim())
	}
	return claims
}

func (f *finding) claim() veto.Claim {
	during := f.total.during
	if f.early { // its hits so far are only those that led to its test
		during.Until = during.Until.Add(reportLag)
	}
	return veto.Claim{
		Sites: f.sites, Links: f.links, Switch: f.form == oneSwitch, Hits: f.hits, During: during,
		Whole: f.total.hole(), Rate: f.perTrain, Noise: f.usual / max(f.usual+f.perSecond, 1e-9),
		Usual: f.usual * f.total.during.Length().Seconds(),
	}
}

// widened returns a finding's place with the suspects that some hit may have crossed.
func (t *Tracker) widened(f *finding, suspects []route.Site) place {
	if len(suspects) == 0 && (f.form != shortlist || t.pinned(&f.place)) {
		return f.place
	}
	// Findings that cover each other take in each other's sites at every vetting.
	p := place{form: shortlist, sites: distinct(slices.Concat(f.sites, suspects)), links: slices.Clone(f.links), why: f.why}
	if len(suspects) > 0 {
		p.why = "No measurement clears any of the suspects."
	}
	some := pool.Spread(f.hits, 256)
	// The veto takes a switch to stand for the links out of it too. A list has only links, so it must have those.
	if s := f.sites[0]; s.Kind == route.Switch && s.Scope.By == route.All {
		p.add(slices.DeleteFunc(slices.Clone(t.Fabric.Devices[s.Device].Out), func(l topology.LinkID) bool {
			return leastPart*float64(len(some)) > float64(count(some, func(h *pool.Hit) bool { return h.Mapped() && t.Fabric.Crosses(route.LinkSite(l), h.Taken()) > 0 }))
		})...)
	}
	for _, s := range suspects {
		links := t.Fabric.Members(s)
		if s.Kind == route.Switch && f.total.hole() {
			links = slices.Concat(links, t.Fabric.Devices[s.Device].Out)
		}
		p.add(slices.DeleteFunc(links, func(l topology.LinkID) bool {
			return s.Kind > route.Cable && !slices.ContainsFunc(some, func(h *pool.Hit) bool {
				return h.Mapped() && t.Fabric.Crosses(route.LinkSite(l), h.Route.Untraced()) > 0
			})
		})...)
	}
	return p
}

// stands reports whether a finding is placed as well as can be, by a test or past the veto. A likelihood does not undo that.
func (t *Tracker) stands(f *finding) bool {
	return f.vetting.proven && f.equal(&f.vetting.proposed) && t.pinned(&f.place) && f.Published != api.Withdrawn
}

// sparing leaves out the hits that may have crossed the place of a finding that stands, although this weighing has no verdict for it.
// Its cable or its switch may take them.
func (t *Tracker) sparing(hits []*pool.Hit, at *place, upheld map[*finding]bool) []*pool.Hit {
	return filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		return g == nil || !t.stands(g) || upheld[g] || g.overlaps(at) || g.beyond(h) || t.crosses(&g.place, h.Taken()) == 0 || h.Whole() != g.total.hole() || at.form >= oneCable && t.partOf(&g.place, at)
	})
}

// partOf reports whether a place is one direction of a cable, or a link or cable of a switch.
func (t *Tracker) partOf(p, whole *place) bool {
	return p.form < whole.form && slices.ContainsFunc(p.links, func(l topology.LinkID) bool {
		link := &t.Fabric.Links[l]
		return whole.has(l) || whole.form == oneSwitch && (link.From == whole.sites[0].Device || link.To == whole.sites[0].Device)
	})
}
