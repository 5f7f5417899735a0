// Package surveytest gives tests a fabric whose five-tuples can be drawn, traced and surveyed by hand.
package surveytest

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// Fleet is a fabric as it truly routes, and as the locator knows it.
type Fleet struct {
	*testing.T
	True   *played.Fabric
	Fabric *route.Fabric
	Book   *survey.Book
	Random *rand.Rand
}

// New returns a Fleet with an empty Book.
func New(t *testing.T, spec clos.Spec, seed uint64) *Fleet {
	topo := clostest.Topology(t, spec)
	f := &Fleet{T: t, True: played.NewFabric(topo), Fabric: route.New(topo), Random: rand.New(rand.NewPCG(seed, 1))}
	f.Book = survey.NewBook(f.Fabric)
	return f
}

// Device finds one by its name.
func (f *Fleet) Device(name string) topology.DeviceID {
	f.Helper()
	d, ok := f.Fabric.Named(name)
	if !ok {
		f.Fatalf("no device %s", name)
	}
	return d
}

// Link finds the first link of "FROM>TO".
func (f *Fleet) Link(name string) topology.LinkID {
	f.Helper()
	from, to, _ := strings.Cut(name, ">")
	out := f.Fabric.Devices[f.Device(from)].Out
	i := slices.IndexFunc(out, func(l topology.LinkID) bool { return f.Fabric.Links[l].To == f.Device(to) })
	if i < 0 {
		f.Fatalf("no link %s", name)
	}
	return out[i]
}

// Crosses reports whether a flow takes the link "FROM>TO", or passes the device of that name.
func (f *Fleet) Crosses(w played.Flow, name string) bool {
	if strings.Contains(name, ">") {
		return slices.Contains(w.Links, f.Link(name))
	}
	d := f.Device(name)
	return w.From == d || slices.ContainsFunc(w.Links, func(l topology.LinkID) bool { return f.Fabric.Links[l].To == d })
}

// Draw returns a five-tuple that crosses each of the places, and none of those that begin with "!".
func (f *Fleet) Draw(places ...string) played.Flow {
	f.Helper()
	for range 1_000_000 {
		from := f.True.Hosts[f.Random.IntN(len(f.True.Hosts))]
		w := f.True.Flow(from, f.True.Other(from, f.Random), f.Random)
		if !slices.ContainsFunc(places, func(place string) bool {
			name, avoided := strings.CutPrefix(place, "!")
			return f.Crosses(w, name) == avoided
		}) {
			return w
		}
	}
	f.Fatalf("no five-tuple crosses %q", places)
	return played.Flow{}
}

// Path returns a flow with a whole trace.
func (f *Fleet) Path(w played.Flow, at api.Instant) *survey.Path {
	trace := f.True.Trace(w, at)
	t, _ := f.Fabric.Trace(w.Tuple, trace)
	return &survey.Path{Tuple: w.Tuple, Trace: *trace, Route: t.Route}
}

// Survey files n paths, drawn as by Draw.
func (f *Fleet) Survey(n int, at api.Instant, places ...string) {
	for range n {
		f.Book.Add(f.Path(f.Draw(places...), at))
	}
}
