// Package rowtest plays trains over a topology, and keeps them as rows for tests.
package rowtest

import (
	"math"
	"math/rand/v2"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// Start is when a fleet begins to send.
const Start api.Instant = 1e9

// train is the number of probes in each.
const train = 116

// Fault harms the probes that cross some links.
type Fault struct {
	Links []topology.LinkID
	Kind  api.Kind // Loss if empty
	Rate  float64  // for each probe
	// It is on From until Until after Start, or for ever if that is 0. With a Period, only for On of each.
	From, Until, Period, On time.Duration
	// Picks says which rows it harms. If it is nil, it harms all.
	Picks func(*row.Row) bool

	hazard float64
}

func (f *Fault) harms(r *row.Row, at api.Instant) bool {
	t := at.Sub(Start)
	on := t >= f.From && (f.Until == 0 || t < f.Until) && (f.Period == 0 || (t-f.From)%f.Period < f.On)
	return on && (f.Picks == nil || f.Picks(r))
}

// Fleet is a row.Source with one row for each five-tuple. Tests may change what the rows say of their paths.
type Fleet struct {
	Rows []*row.Row
	Now  api.Instant

	rng    *rand.Rand
	paths  [][]topology.LinkID // the true ones, by row
	next   []api.Instant       // by row
	gap    time.Duration       // between a row's trains
	across [][]*row.Row        // by link
	faults [][]*Fault          // by link
}

// New returns a fleet in which each host sends 320 trains a second on so many five-tuples to random peers.
func New(t *topology.Topology, tuples int, seed uint64) *Fleet {
	f := &Fleet{
		Now: Start, rng: rand.New(rand.NewPCG(seed, 0)), gap: time.Duration(tuples) * time.Second / 320,
		across: make([][]*row.Row, len(t.Links)), faults: make([][]*Fault, len(t.Links)),
	}
	var hosts []topology.DeviceID
	for id, d := range t.Devices {
		if d.Host {
			hosts = append(hosts, topology.DeviceID(id))
		}
	}
	for i, src := range hosts {
		for port := range tuples {
			dst := hosts[(i+1+f.rng.IntN(len(hosts)-1))%len(hosts)]
			path := f.route(t, src, dst)
			f.Rows = append(f.Rows, &row.Row{
				Tuple: api.Tuple{Src: t.Devices[src].Addrs[0], Dst: t.Devices[dst].Addrs[0], SrcPort: uint16(port)},
				Src:   src, Dst: dst, Path: row.Path{Certain: path},
				During: interval.At(Start), Sent: []api.Span{{From: Start, Until: Start}},
			})
			f.paths = append(f.paths, path)
			f.next = append(f.next, Start.Add(time.Duration(f.rng.Int64N(int64(f.gap)))))
		}
	}
	f.Index()
	return f
}

// route draws one of the shortest paths.
func (f *Fleet) route(t *topology.Topology, src, dst topology.DeviceID) []topology.LinkID {
	path, last := []topology.LinkID{t.Devices[src].Out[0]}, t.Devices[dst].In[0]
	goal := t.Links[last].From
	for at := t.Links[path[0]].To; at != goal; {
		l := t.Trunks(at)[f.rng.IntN(len(t.Trunks(at)))]
		if next := t.Links[l].To; t.Distance(next, goal) < t.Distance(at, goal) {
			path, at = append(path, l), next
		}
	}
	return append(path, last)
}

// Index must be called after the rows' paths were changed.
func (f *Fleet) Index() {
	clear(f.across)
	for _, r := range f.Rows {
		for l := range r.Path.Links {
			f.across[l] = append(f.across[l], r)
		}
	}
}

// Add adds a fault.
func (f *Fleet) Add(fault Fault) {
	if fault.Kind == "" {
		fault.Kind = api.Loss
	}
	fault.hazard = -math.Log1p(-fault.Rate)
	for _, l := range fault.Links {
		f.faults[l] = append(f.faults[l], &fault)
	}
}

// Play sends the trains of some more time, and returns their hits.
func (f *Fleet) Play(d time.Duration) (hits []*row.Hit) {
	f.Now = f.Now.Add(d)
	for i, r := range f.Rows {
		r.During.Until, r.Traced, r.Sent[0].Until = f.Now, f.Now, f.Now
		for ; f.next[i] < f.Now; f.next[i] = f.next[i].Add(f.gap) {
			r.Sent[0].Trains++
			r.Sent[0].Probes += train
			if h := f.send(r, f.paths[i], f.next[i]); h != nil {
				r.Hits = append(r.Hits, h)
				hits = append(hits, h)
			}
		}
	}
	return hits
}

func (f *Fleet) send(r *row.Row, path []topology.LinkID, at api.Instant) *row.Hit {
	left, kind := train, api.Loss
	for _, l := range path {
		for _, fault := range f.faults[l] {
			if !fault.harms(r, at) {
				continue
			}
			if n := f.draw(left, fault.hazard); n > 0 {
				left, kind = left-n, fault.Kind
			}
		}
	}
	if left == train {
		return nil
	}
	return &row.Hit{
		Hit:  api.Hit{Kind: kind, Tuple: r.Tuple, Trains: 1, Sent: train, Harmed: train - left, At: at},
		Path: r.Path, Src: r.Src, Dst: r.Dst, State: row.Final,
	}
}

// draw returns how many of some probes are harmed.
func (f *Fleet) draw(probes int, hazard float64) (harmed int) {
	for sent := 0.0; ; harmed++ {
		sent += 1 + math.Floor(f.rng.ExpFloat64()/hazard)
		if sent > float64(probes) {
			return harmed
		}
	}
}

// Across implements row.Source.
func (f *Fleet) Across(rows []*row.Row, l topology.LinkID, during interval.Interval) []*row.Row {
	for _, r := range f.across[l] {
		if r.During.Meets(during) {
			rows = append(rows, r)
		}
	}
	return rows
}

// Load implements row.Source.
func (f *Fleet) Load(l topology.LinkID) float64 { return float64(len(f.across[l])) / f.gap.Seconds() }

// Unmapped implements row.Source.
func (f *Fleet) Unmapped(topology.LinkID, interval.Interval) float64 { return 0 }

// Estimated returns what has been played as the large wheel would show it: a row for each hit, and for each link
// an estimate of its trains that is off by up to a fifth.
func (f *Fleet) Estimated() row.Source {
	e := &estimated{Fleet: Fleet{across: make([][]*row.Row, len(f.across))}, played: f}
	for _, r := range f.Rows {
		for i, h := range r.Hits {
			h.Tuple.DstPort, h.Chosen = uint16(i), true
			e.Rows = append(e.Rows, &row.Row{
				Tuple: h.Tuple, Src: r.Src, Dst: r.Dst, Path: r.Path,
				During: interval.At(h.At), Traced: h.At, Hits: []*row.Hit{h}, Chosen: true,
			})
		}
	}
	e.Index()
	return e
}

type estimated struct {
	Fleet
	played *Fleet
}

func (e *estimated) Load(l topology.LinkID) float64 {
	return e.played.Load(l) * (0.8 + 0.1*float64(l%5))
}

func (e *estimated) Unmapped(l topology.LinkID, during interval.Interval) float64 {
	return e.Load(l) * max(0, during.Clip(interval.Of(Start, e.played.Now)).Length().Seconds())
}
