package settle_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/settle"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/topology"
)

// counting is 48 hosts that send 150,000 trains in 5 s.
type counting struct {
	*surveytest.Fleet
	harm   map[topology.LinkID]float64         // the chance for each train
	traced func(sender topology.DeviceID) bool // nil if all are
}

func newCounting(t *testing.T) *counting {
	spec := clos.Spec{Hosts: [][][]int{{slices.Repeat([]int{8}, 6)}}, ECMP: 8, AggUplinks: 2}
	return &counting{Fleet: surveytest.New(t, spec, 1), harm: map[topology.LinkID]float64{}}
}

// faults plays the trains, and returns the chance of harm that a census gives each link that it names.
func (c *counting) faults() map[topology.LinkID]float64 {
	const trains, length = 150_000, 5 * time.Second
	var hits []*pool.Hit
	loads := make([]float64, len(c.Fabric.Links))
	for i := range trains {
		w, at, spared := c.Draw(), start.Add(time.Duration(i)*length/trains), 1.0
		for _, l := range w.Links {
			loads[l], spared = loads[l]+1/length.Seconds(), spared*(1-c.harm[l])
		}
		if c.Random.Float64() < spared {
			continue
		}
		h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: w.Tuple, Sent: 100, Harmed: 1, At: at}, Seq: 1}
		if h.Route = c.Path(w, at).Route; c.traced != nil && !c.traced(w.From) {
			h.Route = h.Route.Untraced()
		}
		hits = append(hits, h)
	}
	census := settle.NewCensus(c.Fabric, hits, func(l topology.LinkID) float64 { return loads[l] })
	named := map[topology.LinkID]float64{}
	for _, f := range census.Faults(interval.Of(start, start.Add(length)), true) {
		named[f.Link] = f.Count.Hits / f.Count.Trains
	}
	return named
}

// background gives each link its part of a path's harm. One in 16 has six times as much as the others.
func (c *counting) background(perPath float64) {
	for l := range topology.LinkID(len(c.Fabric.Links)) {
		if c.harm[l] = perPath / 4 * 16 / 21; l%16 == 3 {
			c.harm[l] *= 6
		}
	}
}

func (c *counting) namesExactly(named map[topology.LinkID]float64, faulty ...topology.LinkID) {
	c.Helper()
	for l, rate := range named {
		if !slices.Contains(faulty, l) {
			c.Errorf("%s is healthy", c.Fabric.API(l))
		} else if math.Abs(math.Log(rate/c.harm[l])) > 0.4 {
			c.Errorf("%s harms %.2g of its trains, and not %.2g", c.Fabric.API(l), c.harm[l], rate)
		}
	}
	if len(named) < len(faulty) {
		c.Errorf("%d of %d faults are named", len(named), len(faulty))
	}
}

func (c *counting) fail(rate float64, names ...string) (links []topology.LinkID) {
	for _, name := range names {
		c.harm[c.Link(name)], links = rate, append(links, c.Link(name))
	}
	return links
}

var scattered = []string{
	"tor-0-0-0>agg-0-0-1", "tor-0-0-0>agg-0-0-2", "tor-0-0-0>agg-0-0-3", "agg-0-0-1>tor-0-0-2", "agg-0-0-5>tor-0-0-4",
	"tor-0-0-3>agg-0-0-6", "host-0-0-1-2>tor-0-0-1", "tor-0-0-2>host-0-0-2-5",
}

func TestACensusNamesScatteredFaultsBesideABackground(t *testing.T) {
	t.Parallel()
	c := newCounting(t)
	c.background(0.01)
	faulty := c.fail(0.15, scattered...)
	c.namesExactly(c.faults(), faulty...)
}

func TestACensusNamesNothingInAHeavyBackground(t *testing.T) {
	t.Parallel()
	c := newCounting(t)
	c.background(0.1)
	c.namesExactly(c.faults())
}

// Its link has several times the traced losses of its peers, and all are the background's or other links'.
func TestTheOneHostWhoseTracesAreAnsweredIsNotNamed(t *testing.T) {
	t.Parallel()
	c := newCounting(t)
	c.background(0.02)
	faulty := c.fail(0.5, scattered...)
	c.traced = func(host topology.DeviceID) bool { return host == c.Device("host-0-0-0-0") || c.Random.IntN(5) == 0 }
	for l := range c.faults() {
		if !slices.Contains(faulty, l) {
			t.Errorf("%s is healthy", c.Fabric.API(l))
		}
	}
}

func TestACensusLeavesALossySwitchToTheSearch(t *testing.T) {
	t.Parallel()
	c := newCounting(t)
	faulty := c.fail(0.15, scattered...)
	for _, l := range c.Fabric.Devices[c.Device("agg-0-0-7")].In {
		c.harm[l] = 0.15
	}
	c.namesExactly(c.faults(), faulty...)
}
