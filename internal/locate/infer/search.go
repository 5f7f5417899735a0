package infer

import (
	"cmp"
	"maps"
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

const (
	maxFaults = 256
	// rounds bounds how often the search looks for more faults, and how often it tries to replace each.
	rounds = 4
	// better is the gain that counts as an improvement.
	better = 0.5
)

// search is a set of faults on its way to the best.
type search struct {
	Evidence
	Params
	index   *route.Index
	sheet   *route.Sheet
	nearby  []int32 // scratch
	entries []entry // likewise
	cells   []cell  // likewise
	logs    logCache
	columns map[route.Site]*column
	picks   map[*column]pick // of the faults that pick pairs

	pairNumbers []int32 // by hit; nil until needed
	pairPlaces  []int32 // by that number: one more than the pair's index in pairsOf, and zero between calls

	thronged bool // the crowd has so many links that they harm most paths
	evenOnly bool // no fault may pick pairs for now

	tried                map[sort]bool // it has been compared with the best set without it, or need not be
	postponed            bool          // there was no time to try some
	improving, rivalling budget

	faults     []*fault
	intensity  []float64 // by hit: its chance under the baseline and the faults
	likelihood float64   // over the baseline alone, less the faults' costs
	work       int
}

func newSearch(e Evidence, p Params) *search {
	s := &search{
		Evidence: e, Params: p, columns: map[route.Site]*column{}, picks: map[*column]pick{},
		intensity: make([]float64, len(e.Hits)), work: 2 * len(e.Hits), tried: map[sort]bool{},
	}
	s.index = e.Fabric.NewIndex(len(e.Hits), func(i int) route.Route {
		h := &e.Hits[i]
		if s.intensity[i] = h.floor(); s.mayStray(h) {
			return h.Untraced()
		}
		return h.Route
	})
	s.sheet = e.Fabric.NewSheet(len(e.Hits), func(i int) route.Route {
		r := e.Hits[i].Route
		if !s.mayStray(&e.Hits[i]) { // its prior is not asked about
			r.Prior = r.Way
		}
		return r
	})
	return s
}

func (s *search) add(f *fault) {
	f.each(func(e *entry) {
		s.likelihood += float64(e.w) * s.logs.log1p(f.harm(e)/s.intensity[e.hit])
		s.intensity[e.hit] += f.harm(e)
	})
	s.likelihood -= f.cost
	s.faults = append(s.faults, f)
}

func (s *search) remove(f *fault) {
	f.each(func(e *entry) {
		s.intensity[e.hit] = max(s.intensity[e.hit]-f.harm(e), s.Hits[e.hit].floor())
		s.likelihood -= float64(e.w) * s.logs.log1p(f.harm(e)/s.intensity[e.hit])
	})
	s.likelihood += f.cost
	s.faults = slices.DeleteFunc(s.faults, func(g *fault) bool { return g == f })
}

// restore goes back to an earlier set of faults.
func (s *search) restore(faults []*fault) {
	for _, f := range slices.Clone(s.faults) {
		if !slices.Contains(faults, f) {
			s.remove(f)
		}
	}
	for _, f := range faults {
		if !slices.Contains(s.faults, f) {
			s.add(f)
		}
	}
}

// explain adds faults greedily. A greedy choice can be one wide fault in place of several narrow ones,
// or can hide another among its hits, so each is then tried against the best set without it.
func (s *search) explain() {
	s.beginWithLasting()
	if s.Crowded { // A switch would otherwise be taken first, in place of a few of its links.
		s.evenOnly = true
		s.grow(s.screen(), nil)
		s.refit(slices.DeleteFunc(slices.Clone(s.faults), s.setAside))
		s.evenOnly, s.thronged = false, len(s.faults) >= Throng
	}
	for range rounds {
		before := slices.Clone(s.faults)
		s.grow(s.candidates(), nil)
		for _, f := range s.inTurn() {
			if !slices.Contains(s.faults, f) {
				i := slices.IndexFunc(s.faults, func(g *fault) bool { return g.site == f.site })
				if i < 0 {
					continue
				}
				f = s.faults[i] // it has been fitted again
			}
			if key := s.sortOf(f); !s.tried[key] && !s.setAside(f) {
				s.tried[key] = s.decided(f) || s.evident(f) || s.examine(&s.improving, func() { s.improve(f) })
				s.postponed = s.postponed || !s.tried[key]
			}
		}
		if slices.EqualFunc(before, s.faults, func(f, _ *fault) bool {
			return slices.ContainsFunc(s.faults, func(g *fault) bool { return g.site == f.site })
		}) {
			return
		}
	}
}

// A sort tells apart the faults at one site. A switch that picks pairs can stand in for several unlike faults at once.
type sort struct {
	site  route.Site
	picks int // its commonest class from 1 on, or 0 if it is even
}

func (s *search) sortOf(f *fault) sort {
	if s.picking(f) {
		return sort{f.site, 1 + slices.Index(f.rate[:], slices.Max(f.rate[:]))}
	}
	return sort{site: f.site}
}

// beginWithLasting adds the lasting faults that have many hits, and takes them as tried. Their places are settled, and to seek
// others for those hits at every weighing would leave no time for new faults. They still give way to one that explains their hits better.
func (s *search) beginWithLasting() {
	const many = 200
	for _, site := range distinct(slices.Collect(maps.Keys(s.Known))) {
		if k := s.Known[site]; !k.Lasting && (!s.Crowded || !k.Placed) {
			continue
		}
		if f := s.fitBest(site, nil); f != nil && f.known && f.gain > 0 && (s.setAside(f) || f.plain >= many && !s.stoppedOrBegan(f)) {
			s.add(f)
		}
	}
	s.refit(slices.Clone(s.faults))
	for _, f := range s.faults {
		s.tried[s.sortOf(f)] = true
	}
}

// stoppedOrBegan reports whether a fault was off for most of the evidence's time. Its hits may then be those of the next fault on its paths.
func (s *search) stoppedOrBegan(f *fault) bool {
	return 2*s.hull(f).Length() < s.Hits[len(s.Hits)-1].At.Sub(s.Hits[0].At)
}

// improve merges a fault with its neighbours, replaces it, or adds what hides among its hits.
func (s *search) improve(f *fault) {
	own := s.own(f)
	sites := s.explainers(own, f)
	was := s.state()
	improved := func() bool {
		if old, fresh := s.changed(was, f); s.lead(was.likelihood-s.likelihood, old, fresh) < -better {
			return true
		}
		s.restore(was.faults)
		return false
	}
	for _, site := range sites {
		if s.merge(f, site, improved) {
			return
		}
	}
	if s.shed(f, sites) && improved() {
		return
	}
	for _, narrow := range s.ways(f) {
		if s.replace(f, own, sites, narrow); improved() {
			return
		}
	}
	if ports := s.ports(f, own); ports != nil {
		if s.replace(f, own, ports, true); improved() {
			return
		}
	}
	s.grow(sites, nil)
}

// ways says how to replace a fault. One that is wide or picks pairs is tried with even links alone too, or another such would always take its place.
func (s *search) ways(f *fault) (narrow []bool) {
	if f.site.Kind <= route.Cable && !s.picking(f) && (f.site.Kind == route.Link || !s.onlyLong(f)) {
		return []bool{false}
	}
	return []bool{false, true}
}

// merge puts a fault at a site in the place of f and of the others like it whose hits cross that site.
// It reports whether there are such others, and the result was accepted. If not, it changes nothing.
func (s *search) merge(f *fault, site route.Site, accept func() bool) bool {
	if site == f.site || !s.covers(site, f) {
		return false
	}
	var parts []*fault
	for _, g := range s.faults {
		if g == f || g.site.Kind != route.Everywhere && s.mayJoin(g, site) && s.alike(f, g) && (g.site == site || s.covers(site, g)) {
			parts = append(parts, g)
		}
	}
	if len(parts) < 2 {
		return false
	}
	faults := slices.Clone(s.faults)
	for _, fit := range [...]func(route.Site, []run) *fault{s.fitBest, s.fit} {
		for _, g := range parts {
			s.remove(g)
		}
		merged := fit(site, nil)
		if merged != nil {
			if s.add(merged); accept() {
				return true
			}
		}
		if s.restore(faults); merged == nil || !s.picking(merged) {
			break
		}
	}
	return false
}

// covers reports whether nearly all of a fault's hits may have crossed a site.
func (s *search) covers(site route.Site, f *fault) bool {
	const nearlyAll = 0.8
	var covered, missed, all float64
	f.each(func(e *entry) { all += f.harm(e) / s.intensity[e.hit] })
	f.each(func(e *entry) {
		if missed > (1-nearlyAll)*all {
			return
		}
		own := f.harm(e) / s.intensity[e.hit]
		if s.mayHaveTaken(site, &s.Hits[e.hit]) { // the site's column may be far longer
			covered += own
		} else {
			missed += own
		}
	})
	return covered >= nearlyAll*all
}

// replace takes a fault out, and explains its hits as well as the other sites can.
func (s *search) replace(f *fault, own []int32, sites []route.Site, narrow bool) {
	allowed := func() []route.Site {
		return slices.DeleteFunc(slices.Clone(sites), func(site route.Site) bool { return narrow && site.Kind > route.Cable })
	}
	s.evenOnly = narrow
	s.remove(f)
	others := slices.Clone(s.faults)
	first := allowed()
	for round := 0; s.grow(allowed(), f) && round < rounds; round++ {
		own = slices.DeleteFunc(slices.Clone(own), func(hit int32) bool { return !s.unexplained(hit) })
		sites = s.explainers(own, nil)
	}
	// The first choice had to explain all of the hits, which favours the sites that explain any hit a little.
	if _, fresh := s.changed(state{faults: others}, nil); len(fresh) > 1 {
		s.swap(fresh, first, f)
	}
	s.evenOnly = false
	s.refit(s.fittedAgain(f))
}

// swap moves the widest of some faults to the best of the sites, given the rest.
func (s *search) swap(faults []*fault, sites []route.Site, barred *fault) {
	g := slices.MaxFunc(faults, func(a, b *fault) int { return cmp.Compare(a.exposure, b.exposure) })
	was := s.state()
	s.remove(g)
	if s.grow(sites, barred); s.likelihood < was.likelihood {
		s.restore(was.faults)
	}
}

// grow adds the best of the sites, other than the barred fault's, for as long as that pays. It reports whether it added any.
// A fault can only lose by the addition of another, so a site is fitted again only when it may be the best.
func (s *search) grow(sites []route.Site, barred *fault) (grew bool) {
	var queue []*fault // the best last
	enqueue := func(f *fault) {
		if f != nil && f.gain > 0 && !s.standsIn(f) && s.needed(f) {
			i, _ := slices.BinarySearchFunc(queue, f, func(a, b *fault) int { return cmp.Compare(a.gain, b.gain) })
			queue = slices.Insert(queue, i, f)
		}
	}
	for _, site := range sites {
		if barred == nil || site != barred.site {
			enqueue(s.fitBest(site, nil))
		}
	}
	for len(queue) > 0 && len(s.faults) < maxFaults+len(s.Known) {
		f := queue[len(queue)-1]
		if queue = queue[:len(queue)-1]; grew {
			if f = s.fitBest(f.site, nil); f == nil || f.gain <= 0 || !s.needed(f) || len(queue) > 0 && f.gain < queue[len(queue)-1].gain-better {
				enqueue(f)
				continue
			}
		}
		near := s.fittedAgain(f)
		s.add(f)
		if grew = true; len(near) > 0 {
			s.refit(append(near, f))
		}
	}
	return grew
}

// needed reports whether a fault pays for itself even if the others' rates are off by the slack. One that does not would only fit noise.
func (s *search) needed(f *fault) bool {
	doubted, penalty := s.doubtsMemory(f), f.penalty
	if f.known && slices.ContainsFunc(s.faults, func(g *fault) bool { return g.known && s.alike(f, g) && s.covers(g.site, f) }) {
		penalty += s.Continued * f.weight // the finding's fault is that other one
	}
	for scale := 1.0; scale > 0.01; scale /= 4 {
		gain := -scale*sum(f.rate)*f.exposure - penalty
		f.each(func(e *entry) {
			if h := &s.Hits[e.hit]; !doubted || !h.Remembered {
				gain += float64(e.w) * s.logs.log1p(scale*f.harm(e)/(s.Slack*s.intensity[e.hit]-(s.Slack-1)*h.floor()))
			}
		})
		if gain > 0 {
			return true
		}
	}
	return false
}

// doubtsMemory reports whether the earlier traces that point at a fault may be out of date:
// there is another fault like it, and fresh traces get across its site.
func (s *search) doubtsMemory(f *fault) bool {
	const few = 0.2 // crossings for each remembered hit
	remembered := 0.0
	f.each(func(e *entry) {
		if s.Hits[e.hit].Remembered {
			remembered += float64(e.p)
		}
	})
	return remembered > 0 && slices.ContainsFunc(s.faults, func(g *fault) bool { return g != f && s.alike(f, g) }) &&
		float64(s.Exposure.Crossed(f.site, s.hull(f).Widen(-interval.Grain))) > few*remembered
}

// A state is a set of faults with its likelihood.
type state struct {
	faults     []*fault
	likelihood float64
}

func (s *search) state() state { return state{slices.Clone(s.faults), s.likelihood} }

// changed returns the faults whose sites have gone since an earlier state, with f among them, and those whose sites are new.
func (s *search) changed(was state, f *fault) (old, fresh []*fault) {
	at := func(faults []*fault, site route.Site) bool {
		return slices.ContainsFunc(faults, func(g *fault) bool { return g != f && g.site == site })
	}
	old = slices.DeleteFunc(slices.Clone(was.faults), func(g *fault) bool { return g != f && at(s.faults, g.site) })
	return old, slices.DeleteFunc(slices.Clone(s.faults), func(g *fault) bool { return at(was.faults, g.site) })
}

// near returns the other faults that share hits with f.
func (s *search) near(f *fault) (faults []*fault) {
	const share = 0.02 // of a hit, below which a fault has no part in it
	hull := s.hull(f)
	for _, g := range s.faults {
		if g == f || !s.hull(g).Meets(hull) {
			continue
		}
		mine, shared := f.entries[f.on[0].lo:f.on[len(f.on)-1].hi+1], false
		g.each(func(e *entry) {
			for len(mine) > 0 && mine[0].hit < e.hit {
				mine = mine[1:]
			}
			if len(mine) > 0 && mine[0].hit == e.hit {
				a, b := f.harm(&mine[0]), g.harm(e)
				shared = shared || min(a, b) > share*max(a, b)
			}
		})
		if shared {
			faults = append(faults, g)
		}
	}
	return faults
}

// refit fits each of the faults again beside the others, and drops those that no longer pay.
func (s *search) refit(faults []*fault) {
	for range min(len(faults), 2) {
		for i, f := range faults {
			if f == nil {
				continue
			}
			before := s.likelihood
			s.remove(f)
			g := s.fitBest(f.site, f.on)
			if was := before - s.likelihood; g == nil || g.gain < was {
				g = f
				if was <= 0 {
					g = nil
				}
			} else if g.gain <= 0 {
				g = nil
			}
			if faults[i] = g; g != nil {
				s.add(g)
			}
		}
	}
}

// own returns the hits that are mostly a fault's.
func (s *search) own(f *fault) (hits []int32) {
	const mostly = 0.4
	f.each(func(e *entry) {
		if f.harm(e) > mostly*s.intensity[e.hit] {
			hits = append(hits, e.hit)
		}
	})
	return hits
}

// unexplained reports whether a hit is mostly the baseline's.
func (s *search) unexplained(hit int32) bool {
	const faint = 0.02 // as from a stray trace
	h := &s.Hits[hit]
	return s.intensity[hit] < 2*h.floor() || h.Traced() && s.intensity[hit] < h.floor()+faint*float64(s.Stray)
}
