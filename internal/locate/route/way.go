package route

import (
	"cmp"
	"slices"

	"dropsight/internal/topology"
)

// LeastWeight stands in for the weight of a link that seems unused, since it may have come back.
const LeastWeight = 0.02

// Certain is the probability from which a crossing is taken for a fact.
const Certain = 0.95

// A Way is where a train between two racks may have gone. Its chances never change.
type Way struct {
	lacks    filter
	Version  int        // of the fabric's weights
	From, To int32      // racks
	Links    []Crossing // between switches, in order of id
	// First and Last are the chances of each of the two racks' Switches.
	First, Last []float32
	Switches    int    // on any one path, but for the one beyond a peer link
	Silent      uint16 // has a bit for each place that its trace asked in vain, and got past

	// The last switch site that trunkP was asked about. One is asked of many hits in a row, and untraced hits share their ways.
	asked  Site
	answer float32
}

// A filter has a bit for each hash that none of a way's links or switches has. A way is asked about hundreds of sites
// and crosses few, so this answers most questions. The zero filter rules out nothing.
type filter struct{ links, devices uint64 }

func bitOf[ID ~int32](id ID) uint64 { return 1 << (uint32(id) * 0x9e3779b1 >> 26) }

func (f *Fabric) filterOf(links []Crossing) filter {
	var has filter
	for _, c := range links {
		has.links |= bitOf(c.Link)
		has.devices |= bitOf(f.joins[c.Link][0]) | bitOf(f.joins[c.Link][1])
	}
	return filter{^has.links, ^has.devices}
}

// A Crossing is a link that a train may have crossed.
type Crossing struct {
	Link topology.LinkID
	P    float32
	Into uint8 // the place on the path of the switch that it leads to, from 0
}

// P returns the chance that the way crosses a link between switches.
func (w *Way) P(l topology.LinkID) float32 {
	if w.lacks.links&bitOf(l) != 0 {
		return 0
	}
	lo, hi := 0, len(w.Links)
	for lo < hi {
		if mid := (lo + hi) / 2; w.Links[mid].Link < l {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	if lo < len(w.Links) && w.Links[lo].Link == l {
		return w.Links[lo].P
	}
	return 0
}

// A hop is what a trace says about one place on the path.
type hop struct {
	answered bool
	device   topology.DeviceID
	port     topology.LinkID // by which the probe came in, if hasPort
	hasPort  bool
	silent   bool // it was asked, and a later switch answered
}

// walker is the scratch space of walk.
type walker struct {
	forward, backward []float64 // by device; zero between walks
	reached           []topology.DeviceID
	edges             []edge
}

type edge struct {
	link topology.LinkID
	p    float64
	into uint8
}

// walk weighs every shortest path between two racks by its ECMP shares and by the hops. It returns nil if none fits.
func (f *Fabric) walk(from, to int32, hops []hop) *Way {
	k := &f.walker
	var left int
	k.reached, left = f.Entries(k.reached[:0], from, to)
	k.edges = k.edges[:0]
	defer func() {
		for _, d := range k.reached {
			k.forward[d], k.backward[d] = 0, 0
		}
	}()
	for _, d := range k.reached {
		k.forward[d] = f.fits(hops, 0, d, true)
	}
	begin := 0
	for into := 1; into <= left && begin < len(k.reached); into++ {
		end := len(k.reached)
		for _, d := range k.reached[begin:end] {
			if k.forward[d] > 0 {
				f.stepFrom(d, to, into, hops)
			}
		}
		begin = end
	}
	total := 0.0
	for _, d := range k.reached[begin:] {
		k.backward[d] = 1
		total += k.forward[d]
	}
	if total == 0 {
		return nil
	}
	crossed := 0
	for _, e := range slices.Backward(k.edges) {
		if ends := f.joins[e.link]; k.backward[ends[1]] > 0 {
			k.backward[ends[0]] += e.p * k.backward[ends[1]]
			crossed++
		}
	}
	w := &Way{From: from, To: to, Version: f.version, Switches: left + 1, Links: make([]Crossing, 0, crossed)}
	for _, e := range k.edges {
		if ends := f.joins[e.link]; k.backward[ends[1]] > 0 {
			w.Links = append(w.Links, Crossing{e.link, float32(k.forward[ends[0]] * e.p * k.backward[ends[1]] / total), e.into})
		}
	}
	for place, h := range hops {
		if h.silent {
			w.Silent |= 1 << place
		}
	}
	w.First, w.Last = f.chances(from, to, left, total), f.chances(to, to, 0, total)
	f.crossPeerLinks(w, total)
	if from == to {
		w.Links = append(w.Links, f.Hairpin(to)...)
	}
	slices.SortFunc(w.Links, func(a, b Crossing) int { return cmp.Compare(a.Link, b.Link) })
	w.lacks = f.filterOf(w.Links)
	return w
}

func (f *Fabric) stepFrom(d topology.DeviceID, rack int32, into int, hops []hop) {
	k := &f.walker
	next := f.Next(d, rack)
	sum := 0.0
	for _, l := range next {
		sum += f.Share(l, rack)
	}
	for _, l := range next {
		to := f.joins[l][1]
		if into < len(hops) && hops[into].answered && hops[into].device != to {
			continue
		}
		p := f.fits(hops, into, to, f.InUse(l, rack)) * f.Share(l, rack) / sum
		if p == 0 || into < len(hops) && hops[into].hasPort && hops[into].port != l && f.Links[hops[into].port].From == d {
			continue
		}
		if k.forward[to] == 0 {
			k.reached = append(k.reached, to)
		}
		k.forward[to] += k.forward[d] * p
		k.edges = append(k.edges, edge{l, p, uint8(into)})
	}
}

// fits returns how likely what the trace shows at a place is, if the switch there is d.
// A switch that no traffic reaches has never answered either, which does not make it the one that was silent.
func (f *Fabric) fits(hops []hop, place int, d topology.DeviceID, inUse bool) float64 {
	const unanswered = 0.05 // by a switch that does answer
	switch {
	case place >= len(hops):
	case hops[place].answered && hops[place].device != d:
		return 0
	case hops[place].silent && (!inUse || !f.replies.mute(d)):
		return unanswered
	}
	return 1
}

var sole = []float32{1}

// chances returns how likely each of a rack's switches is to be the one that has left links to go.
func (f *Fabric) chances(rack, to int32, left int, total float64) []float32 {
	switches := f.Racks[rack].Switches
	if len(switches) == 1 {
		return sole
	}
	p := make([]float32, len(switches))
	for i, d := range switches {
		if f.Left(d, to) == left {
			p[i] = float32(f.walker.forward[d] * f.walker.backward[d] / total)
		}
	}
	return p
}
