package exposure

import (
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A Load is the mean traffic during some time, in trains/s.
type Load struct {
	m         *Meter
	during    interval.Interval
	confirmed bool
	seenOnly  bool // links that no trace has crossed since during began carry nothing
	version   int  // of the weights

	racks   []rackLoad
	trunks  []float32                   // by link; nil until needed
	spent   int                         // links that those have weighed
	few     map[topology.LinkID]float32 // trunks that were worked out alone
	scoped  map[route.Site]float64
	seen    *Load
	lengths float64 // see everywhere; 0 until needed
}

type rackLoad struct {
	sent      float64 // by its ends
	usual     float64 // what one of them sends, for those that have not said
	probed    float64 // how many of its ends peers send to
	listeners float64 // how many of those count
	spread    float64 // the sum of its mix over all probed ends
	inbound   float64 // to each probed end
	reach     float64 // the share of what it sends that goes to listeners
}

func (m *Meter) load(v interval.Interval, confirmed bool) *Load {
	l := &Load{m: m, during: v, confirmed: confirmed, version: m.version, racks: make([]rackLoad, len(m.fabric.Racks))}
	for i, rack := range m.fabric.Racks {
		r, known := &l.racks[i], 0.0
		for _, id := range rack.Ends {
			if s := m.ends[id].sent; len(s) > 0 {
				r.usual, known = r.usual+s[len(s)-1].rate, known+1
			}
		}
		if r.usual /= max(known, 1); known == 0 {
			r.usual = usualRate
		}
		for _, id := range rack.Ends {
			r.sent += l.sends(id)
			if e := &m.ends[id]; e.alive.Add(3*presumeFor) > v.From || e.heard.end() > v.From {
				r.probed++
			}
		}
	}
	l.pairs(func(from, to int32) { l.racks[from].spread += l.mix(from, to) * l.peers(from, to, l.racks[to].probed) })
	l.pairs(func(from, to int32) {
		l.racks[to].inbound += l.each(from, to) * l.peers(from, to, l.racks[to].probed)
	})
	for i, rack := range m.fabric.Racks {
		r := &l.racks[i]
		r.inbound /= max(r.probed, 1)
		for _, id := range rack.Ends {
			r.listeners += l.listens(id)
		}
	}
	l.pairs(func(from, to int32) { l.racks[from].reach += l.Between(from, to) })
	for i := range l.racks {
		l.racks[i].reach /= max(l.racks[i].sent, 1e-9)
	}
	return l
}

func (l *Load) pairs(visit func(from, to int32)) {
	for from := range int32(len(l.racks)) {
		for to := range int32(len(l.racks)) {
			visit(from, to)
		}
	}
}

// mix is the relative rate from an end of one rack to an end of another. It is even until it has been measured.
func (l *Load) mix(from, to int32) float64 {
	if mix := l.m.mixes[from]; mix != nil {
		return float64(mix[to])
	}
	f := l.m.fabric
	if f.Network(f.Ends[f.Racks[from].Ends[0]].Addr) != f.Network(f.Ends[f.Racks[to].Ends[0]].Addr) {
		return 0
	}
	return 1
}

// peers takes the sender itself out of n ends of a rack.
func (l *Load) peers(from, to int32, n float64) float64 {
	if from == to {
		return n * (1 - 1/max(l.racks[to].probed, 1))
	}
	return n
}

// each returns what one rack sends to each probed end of another.
func (l *Load) each(from, to int32) float64 {
	return l.racks[from].sent * l.mix(from, to) / max(l.racks[from].spread, 1e-9)
}

// Between returns the trains/s from one rack to another.
func (l *Load) Between(from, to int32) float64 {
	return l.each(from, to) * l.peers(from, to, l.racks[to].listeners)
}

// sends returns an end's rate.
func (l *Load) sends(id route.EndID) float64 {
	e := &l.m.ends[id]
	covered, rate := e.sent.mean(l.during)
	if l.confirmed {
		// One that hears nothing is never asked about its losses, so only its peers can show that its way out works.
		reached, _ := e.implied.mean(l.during)
		if listening, heard := e.heard.mean(l.during); listening > 0 && heard/listening < rate/covered/10 && reached < 0.8 {
			return 0
		}
		return rate * l.trusted(e)
	}
	usual := l.racks[l.m.fabric.Ends[id].Rack].usual
	if len(e.sent) > 0 {
		usual = e.sent[len(e.sent)-1].rate
	}
	if covered > 0.999 {
		return rate
	}
	implied, _ := e.implied.mean(l.during)
	return rate + usual*min(1-covered, max(implied-covered, l.presumed(e, e.sent)))
}

// listens returns how fully an end counts as a receiver.
func (l *Load) listens(id route.EndID) float64 {
	const slack = 1.25
	e := &l.m.ends[id]
	covered, rate := e.heard.mean(l.during)
	if witnessed, _ := e.witnessed.mean(l.during.Clip(interval.Of(0, e.heard.end()))); !l.confirmed && l.during.From < e.heard.end() {
		covered = max(covered, witnessed*min(1, float64(e.heard.end()-l.during.From)/float64(max(l.during.Until-l.during.From, 1))))
	}
	switch {
	case l.confirmed:
	case l.m.behind(e):
		return covered
	case !e.tallied: // its hits count at all times
		return max(covered, l.presumed(e, nil))
	default:
		return covered + l.presumed(e, e.heard)
	}
	// One that hears less than its rack-mates is not being probed, or is cut off.
	return min(covered, slack*rate/max(l.racks[l.m.fabric.Ends[id].Rack].inbound, 1e-9)) * l.trusted(e)
}

// trusted is 0 for an agent without tallies in a fleet that has them: the two do not probe each other.
func (l *Load) trusted(e *end) float64 {
	if l.m.tallied && !e.tallied {
		return 0
	}
	return 1
}

// presumed returns the share of the time, after s, in which an end is taken to have gone on probing.
func (l *Load) presumed(e *end, s spans) float64 {
	until := e.alive.Add(presumeFor)
	if e.gone || e.alive == 0 {
		until = e.alive
	}
	tail := interval.Of(s.end(), until).Clip(l.during)
	return float64(max(tail.Until-tail.From, 0)) / float64(max(l.during.Until-l.during.From, 1))
}

// Through returns the trains/s that cross a site.
func (l *Load) Through(s route.Site) (rate float64) {
	f := l.m.fabric
	switch {
	case s.Scope.By != route.All:
		return l.throughScoped(s)
	case s.Kind == route.Link:
		return l.Link(s.Link)
	case s.Kind == route.Everywhere:
		return l.everywhere()
	}
	for _, link := range f.LinksOf(s) {
		rate += l.Link(link)
	}
	return rate
}

// Link returns the trains/s that cross a link.
func (l *Load) Link(id topology.LinkID) (rate float64) {
	f := l.m.fabric
	if !f.HostLink(id) {
		for _, end := range f.IdleBeyond(id) {
			rate += l.listens(end) * l.racks[f.Ends[end].Rack].inbound / float64(len(f.Ends[end].Up))
		}
		for end, part := range f.HandedOver(id) {
			rate += l.listens(end) * l.racks[f.Ends[end].Rack].inbound * float64(part)
		}
		return rate + float64(l.trunk(id))
	}
	link := &f.Links[id]
	host, up := link.From, id
	if !f.Devices[host].Host {
		host, up = link.To, link.Reverse
	}
	for _, end := range f.EndsOf(host) {
		e := &f.Ends[end]
		if !slices.Contains(e.Up, up) {
			continue
		}
		if r := &l.racks[e.Rack]; up == id {
			rate += l.sends(end) * r.reach / float64(len(e.Up))
		} else if f.HasIdleLeg(end) || f.ActiveLeg(end, up) {
			rate += l.listens(end) * r.inbound
		} else {
			rate += l.listens(end) * r.inbound / float64(len(e.Up))
		}
	}
	return rate
}

// throughScoped adds up the pairs of racks in a scope.
func (l *Load) throughScoped(s route.Site) (rate float64) {
	if rate, ok := l.scoped[s]; ok {
		return rate
	}
	f := l.m.fabric
	rack, part := s.Scope.ID, 1.0
	switch id := route.EndID(s.Scope.ID); s.Scope.By {
	case route.ToEnd:
		rack = f.Ends[id].Rack
		part = l.listens(id) / max(l.racks[rack].listeners, 1e-9)
	case route.FromEnd:
		rack = f.Ends[id].Rack
		part = l.sends(id) / max(l.racks[rack].sent, 1e-9)
	}
	for other := range int32(len(l.racks)) {
		from, to := other, rack
		if s.Scope.By >= route.FromRack {
			from, to = to, from
		}
		if w := f.Prior(from, to); w != nil && f.MayCross(s, w) {
			rate += part * l.Between(from, to) * meanCrosses(f, s, w)
		}
	}
	if l.scoped == nil {
		l.scoped = map[route.Site]float64{}
	}
	l.scoped[s] = rate
	return rate
}

// meanCrosses returns the chance that a train in the site's scope that takes w crosses the site.
func meanCrosses(f *route.Fabric, s route.Site, w *route.Way) float64 {
	srcs, dsts := f.Racks[w.From].Ends, f.Racks[w.To].Ends
	switch one := []route.EndID{route.EndID(s.Scope.ID)}; s.Scope.By {
	case route.ToEnd:
		dsts = one
	case route.FromEnd:
		srcs = one
	}
	// Only a site at one host depends on the ends.
	host := s.Device
	if s.Kind <= route.Cable {
		if host = f.Links[s.Link].From; !f.Devices[host].Host {
			host = f.Links[s.Link].To
		}
	}
	at := func(e route.EndID) bool { return f.Ends[e].Host == host }
	r := route.Route{Way: w, Prior: w, Src: srcs[0], Dst: dsts[0]}
	if !f.Devices[host].Host {
		return float64(f.Crosses(s, r))
	}
	p := 0.0
	if i := slices.IndexFunc(srcs, at); i >= 0 {
		r.Src, r.Dst = srcs[i], dsts[max(0, slices.IndexFunc(dsts, func(e route.EndID) bool { return !at(e) }))]
		p += float64(f.Crosses(s, r)) / float64(len(srcs))
	}
	if i := slices.IndexFunc(dsts, at); i >= 0 {
		r.Src, r.Dst = srcs[max(0, slices.IndexFunc(srcs, func(e route.EndID) bool { return !at(e) }))], dsts[i]
		p += float64(f.Crosses(s, r)) / float64(len(dsts))
	}
	return p
}

// trunk works out one link between switches. Most confirmed loads are asked about only a few,
// so each is worked out alone until that has cost a good part of what all would.
func (l *Load) trunk(id topology.LinkID) float32 {
	f := l.m.fabric
	rate, known := l.few[id]
	switch {
	case known:
		return rate
	case !l.confirmed || l.trunks != nil || 16*l.spent > len(f.Racks)*len(f.Links):
		return l.trunkRates()[id]
	case l.few == nil:
		l.few = map[topology.LinkID]float32{}
	}
	l.few[id] = l.propagate(id)[id]
	return l.few[id]
}

// Complete works out every link at once, which is quicker if all will be asked about.
func (l *Load) Complete() { l.trunkRates() }

// trunkRates works out the links between switches. A presumed load takes them from the last one, if that was much the same.
func (l *Load) trunkRates() []float32 {
	switch {
	case l.trunks != nil:
	case l.confirmed:
		l.trunks = l.propagate(everyLink)
	default:
		if l.trunks = l.rescaled(l.m.latest); l.trunks == nil {
			l.trunks, l.m.latest = l.propagate(everyLink), l
		}
	}
	return l.trunks
}

const everyLink topology.LinkID = -1

// propagate sends each rack's inbound traffic down the shortest paths, by the links' weights.
// Given one link, it leaves out what cannot cross that, so the other rates are wrong.
func (l *Load) propagate(only topology.LinkID) []float32 {
	f := l.m.fabric
	var senders, receivers []bool
	if only != everyLink {
		senders, receivers = f.Sides(nil, nil, []topology.LinkID{only})
	}
	rates := make([]float32, len(f.Links))
	flow := make([]float64, len(f.Devices))
	var entries []topology.DeviceID
	var byDistance [][]topology.DeviceID
	add := func(d topology.DeviceID, to int32, left int, rate float64) {
		if flow[d] == 0 && left > 0 && rate > 0 {
			byDistance = append(byDistance, make([][]topology.DeviceID, max(0, left+1-len(byDistance)))...)
			byDistance[left] = append(byDistance[left], d)
		}
		if left > 0 {
			flow[d] += rate
			return
		}
		across := f.PeerLinks(d, to)
		for _, link := range across {
			rates[link] += float32(rate) / float32(len(across))
		}
	}
	detours := l.newDetours()
	for to := range int32(len(f.Racks)) {
		detours.towards(to)
		for _, c := range f.Hairpin(to) {
			rates[c.Link] += c.P * float32(l.Between(to, to))
		}
		nearest := 0
		if only != everyLink {
			if nearest = f.Left(f.Links[only].From, to); !receivers[to] {
				continue
			}
		}
		for from := range int32(len(f.Racks)) {
			if only != everyLink && !senders[from] {
				continue
			}
			var left int
			entries, left = f.Entries(entries[:0], from, to)
			for _, d := range entries {
				add(d, to, left, l.Between(from, to)/float64(len(entries)))
			}
		}
		for left := len(byDistance) - 1; left > 0; left-- {
			for _, d := range byDistance[left] {
				if only != everyLink && f.Distance(d, f.Links[only].From) != left-nearest { // it is not on the way there
					flow[d] = 0
					continue
				}
				next := f.Next(d, to)
				weights, total := detours.weigh(next)
				l.spent += len(next)
				for i, link := range next {
					if left == nearest && link != only {
						continue
					}
					rate := flow[d] * weights[i] / total
					rates[link] += float32(rate)
					if _, onward := f.Joins(link); left > 1 && flow[onward] != 0 { // as for nearly every link
						flow[onward] += rate
					} else {
						add(onward, to, left-1, rate)
					}
				}
				flow[d] = 0
			}
			byDistance[left] = byDistance[left][:0]
		}
	}
	return rates
}

func (l *Load) withSeenLinks() *Load {
	if l.seen == nil {
		l.seen = &Load{m: l.m, during: l.during, confirmed: true, seenOnly: true, racks: l.racks}
	}
	return l.seen
}

func (m *Meter) ratesSpan(now api.Instant) interval.Interval {
	return interval.Of(max(m.began, now.Add(-3*presumeFor/2)), now.Add(-presumeFor/2))
}

// ProbeRates returns the measured probes/s of every link, a few seconds ago. It is nil until they are known.
func (m *Meter) ProbeRates(now api.Instant) []float64 {
	v := m.ratesSpan(now)
	if m.began == 0 || v.Length() < Slot {
		return nil
	}
	l := m.ConfirmedDuring(v)
	rates := make([]float64, len(m.fabric.Links))
	for id := range rates {
		rates[id] = math.Round(l.Link(topology.LinkID(id)) * m.trainLength)
	}
	return rates
}
