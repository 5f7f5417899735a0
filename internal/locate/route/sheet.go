package route

import (
	"slices"

	"dropsight/internal/topology"
)

// A Sheet gives the same chances as Fabric.Crosses, for many routes and one site at a time.
//
// A way that no trace has narrowed has a hundred links or more. To look a site up in each of a thousand such ways
// takes several reads from main memory for each. A Sheet sorts their links once, and then reads only the site's own.
type Sheet struct {
	fabric *Fabric
	rows   []row
	wide   []*Way     // numbered from 1
	racks  [][2]int32 // of those: from and to

	starts []int32 // by link: where its shares begin. It is nil until a site between switches is asked about
	shares []share

	site    Site
	rare    bool              // the Sheet has no quicker answer for it
	chances []float32         // by wide way: of crossing the site between switches
	trunks  []topology.LinkID // scratch
	touched []int32           // the ways whose chances may not be 0
}

// A row is a route with the numbers of its two ways, or 0 for a narrow one.
type row struct {
	Route
	way, prior int32
}

// A share is the chance that a wide way crosses a link.
type share struct {
	way int32
	p   float32
}

// NewSheet numbers n routes from 0. The fabric must not change while the Sheet is in use.
func (f *Fabric) NewSheet(n int, route func(i int) Route) *Sheet {
	x := &Sheet{fabric: f, rows: make([]row, n), wide: []*Way{nil}, racks: [][2]int32{{}}}
	numbers := map[*Way]int32{}
	number := func(w *Way) int32 {
		if w.Narrow() {
			return 0
		}
		if numbers[w] == 0 {
			numbers[w], x.wide, x.racks = int32(len(x.wide)), append(x.wide, w), append(x.racks, [2]int32{w.From, w.To})
		}
		return numbers[w]
	}
	for i := range x.rows {
		r := route(i)
		x.rows[i] = row{r, number(r.Way), number(r.Prior)}
	}
	x.chances = make([]float32, len(x.wide))
	return x
}

// sort files the links of the wide ways by link.
func (x *Sheet) sort() {
	x.starts = make([]int32, len(x.fabric.Links)+2)
	for _, w := range x.wide[1:] {
		for _, c := range w.Links {
			x.starts[c.Link+2]++
		}
	}
	for l := range x.starts[1:] {
		x.starts[l+1] += x.starts[l]
	}
	x.shares = make([]share, x.starts[len(x.starts)-1])
	for i, w := range x.wide[1:] {
		for _, c := range w.Links {
			x.shares[x.starts[c.Link+1]] = share{int32(i + 1), c.P}
			x.starts[c.Link+1]++
		}
	}
}

// Turn chooses the site that Crosses and CrossesUntraced answer for.
func (x *Sheet) Turn(s Site) {
	f := x.fabric
	for _, way := range x.touched {
		x.chances[way] = 0
	}
	x.site, x.rare, x.touched = s, s.Kind == Everywhere || s.Scope.By != All, x.touched[:0]
	if x.rare || len(x.wide) == 1 {
		return
	}
	if s.Kind != Switch {
		x.add(f.LinksOf(s), nil)
		return
	}
	// Rounding makes the links into a switch differ from those out of it. Each way goes by the same ones as in trunkP.
	between := func(way int32) bool { return f.isBetween(s.Device, x.racks[way][0], x.racks[way][1]) }
	if f.endsWays(s.Device) {
		x.add(f.LinksOf(s), func(way int32) bool { return !between(way) })
		x.add(f.Devices[s.Device].Out, between)
	} else {
		x.add(f.Devices[s.Device].Out, nil)
	}
}

// add adds some links to the chances of the ways that are wanted, or of all.
func (x *Sheet) add(links []topology.LinkID, wanted func(way int32) bool) {
	x.trunks = slices.DeleteFunc(append(x.trunks[:0], links...), x.fabric.HostLink)
	slices.Sort(x.trunks) // as a way has them, so that sums round alike
	for _, l := range x.trunks {
		if x.starts == nil {
			x.sort()
		}
		for _, s := range x.shares[x.starts[l]:x.starts[l+1]] {
			if wanted == nil || wanted(s.way) {
				x.chances[s.way], x.touched = x.chances[s.way]+s.p, append(x.touched, s.way)
			}
		}
	}
}

// Crosses returns the chance that a route crosses the site.
func (x *Sheet) Crosses(i int) float32 { return x.crosses(x.rows[i].Route, x.rows[i].way) }

// CrossesUntraced returns that chance as the topology alone gives it.
func (x *Sheet) CrossesUntraced(i int) float32 {
	return x.crosses(x.rows[i].Untraced(), x.rows[i].prior)
}

func (x *Sheet) crosses(r Route, way int32) float32 {
	if way == 0 || x.rare {
		return x.fabric.Crosses(x.site, r)
	}
	return x.fabric.withEnds(x.chances[way], x.site, r)
}
