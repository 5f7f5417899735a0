package route

import (
	"math/bits"

	"dropsight/internal/topology"
)

// fewLinks is the most that a way may have to be indexed link by link. One with more is indexed by its racks.
const fewLinks = 24

// An Index finds, among many routes, those that may cross a site.
type Index struct {
	fabric *Fabric
	racks  [][2]int32 // by route: from and to

	bySrc, byDst, byLink, byFrom, byTo lists
	marks                              []uint64 // by route; zero between calls
}

// lists hold routes' numbers by some key, each list from the last to the first.
type lists struct {
	head  []int32 // by key: one more than the place of its last item
	items []struct{ route, next int32 }
}

func newLists(keys, items int) lists {
	return lists{make([]int32, keys), make([]struct{ route, next int32 }, 0, items)}
}

func (l *lists) add(key, route int32) {
	l.items = append(l.items, struct{ route, next int32 }{route, l.head[key]})
	l.head[key] = int32(len(l.items))
}

func (l *lists) each(key int32, visit func(route int32)) {
	for i := l.head[key]; i != 0; i = l.items[i-1].next {
		visit(l.items[i-1].route)
	}
}

// Narrow reports whether a way has few links, as it has once a trace has shown its key hops.
func (w *Way) Narrow() bool { return len(w.Links) <= fewLinks }

// NewIndex numbers n routes from 0.
func (f *Fabric) NewIndex(n int, route func(i int) Route) *Index {
	x := &Index{
		fabric: f, racks: make([][2]int32, 0, n),
		bySrc: newLists(len(f.Ends), n), byDst: newLists(len(f.Ends), n), byLink: newLists(len(f.Links), 4*n),
		byFrom: newLists(len(f.Racks), 0), byTo: newLists(len(f.Racks), 0),
	}
	for i := range n {
		x.Add(route(i))
	}
	return x
}

// Add gives a route the next number.
func (x *Index) Add(r Route) {
	i := int32(len(x.racks))
	if x.racks = append(x.racks, [2]int32{r.Way.From, r.Way.To}); i%64 == 0 {
		x.marks = append(x.marks, 0)
	}
	x.bySrc.add(int32(r.Src), i)
	x.byDst.add(int32(r.Dst), i)
	if !r.Way.Narrow() {
		x.byFrom.add(r.Way.From, i)
		x.byTo.add(r.Way.To, i)
		return
	}
	for _, c := range r.Way.Links {
		x.byLink.add(int32(c.Link), i)
	}
}

// Near appends, in order, the numbers of all the routes that may cross a site, and perhaps of some others.
func (x *Index) Near(routes []int32, s Site) []int32 {
	f := x.fabric
	mark := func(route int32) { x.marks[route/64] |= 1 << (route % 64) }
	for i := int32(0); s.Kind == Everywhere && i < int32(len(x.racks)); i++ {
		mark(i)
	}
	var trunks []topology.LinkID
	for _, l := range f.LinksOf(s) {
		for _, end := range f.EndsOf(f.joins[l][0]) {
			x.bySrc.each(int32(end), mark)
		}
		for _, end := range f.EndsOf(f.joins[l][1]) {
			x.byDst.each(int32(end), mark)
		}
		for _, end := range f.IdleBeyond(l) {
			x.byDst.each(int32(end), mark)
		}
		for end := range f.HandedOver(l) {
			x.byDst.each(int32(end), mark)
		}
		if !f.HostLink(l) {
			x.byLink.each(int32(l), mark)
			trunks = append(trunks, l)
		}
	}
	if len(trunks) > 0 && len(x.byFrom.items) > 0 {
		x.markWide(f.sidesOf(s, trunks), mark)
	}
	for word, marks := range x.marks {
		for ; marks != 0; marks &= marks - 1 {
			routes = append(routes, int32(64*word+bits.TrailingZeros64(marks)))
		}
	}
	clear(x.marks)
	return routes
}

// sidesOf remembers the Sides of a site's trunks.
func (f *Fabric) sidesOf(s Site, trunks []topology.LinkID) [2][]bool {
	const mostKept = 4096
	sides, known := f.sides[s]
	if !known {
		if f.sides == nil || len(f.sides) >= mostKept {
			f.sides = map[Site][2][]bool{}
		}
		sides[0], sides[1] = f.Sides(nil, nil, trunks)
		f.sides[s] = sides
	}
	return sides
}

func (x *Index) markWide(sides [2][]bool, mark func(route int32)) {
	near, far, by, end := sides[0], sides[1], &x.byFrom, 1
	if countTrue(far) < countTrue(near) {
		near, far, by, end = far, near, &x.byTo, 0
	}
	for rack, is := range near {
		if is {
			by.each(int32(rack), func(route int32) {
				if far[x.racks[route][end]] {
					mark(route)
				}
			})
		}
	}
}

func countTrue(flags []bool) (n int) {
	for _, is := range flags {
		if is {
			n++
		}
	}
	return n
}

// Sides returns, by rack, whether any of some links between switches leads away from it, and whether any leads towards it.
// Only traffic from one of the first to one of the second can cross them. It reuses from and to.
func (f *Fabric) Sides(from, to []bool, trunks []topology.LinkID) (_, _ []bool) {
	from, to = append(from[:0], make([]bool, len(f.Racks))...), append(to[:0], make([]bool, len(f.Racks))...)
	for rack := range int32(len(f.Racks)) {
		for _, l := range trunks {
			step := f.Left(f.Links[l].To, rack) - f.Left(f.Links[l].From, rack)
			// Distances do not show who sends over a peer link, or by which links a rack with a peer does.
			from[rack] = from[rack] || step > 0 || f.sideways(l) || len(f.Racks[rack].peers) > 0
			to[rack] = to[rack] || step < 0 || f.isPeer(f.Links[l].From, rack) && f.sideways(l)
		}
	}
	return from, to
}
