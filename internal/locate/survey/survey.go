// Package survey remembers traces of five-tuples that were drawn at random, by the links that they crossed.
// They show which way traffic went at some time, and they are the five-tuples that tests send on.
package survey

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	keptPerLink, keptGaps = 32, 16
	leastGap              = 500 * time.Millisecond
	thinning              = 3               // the gaps between a link's paths are up to their age over this
	keptFor               = 3 * time.Minute // before the link's latest
)

// A Path is a five-tuple with its trace.
type Path struct {
	Tuple  api.Tuple
	Trace  api.Path
	Route  route.Route
	Sites  []route.Site // that the route may cross, once a test has worked them out
	Moved  bool         // a test has found it on another path since
	Chosen bool         // by a test, so it says nothing of how traffic is shared
}

// A Book is not safe for concurrent use.
type Book struct {
	fabric *route.Fabric
	byLink [][]*Path       // in order of time
	times  [][]api.Instant // of those paths, side by side, since Add goes through them all
	latest api.Instant
	counts []Count
	gaps   []interval.Interval // without any survey, as when there is no leader
}

// NewBook returns an empty one.
func NewBook(f *route.Fabric) *Book {
	return &Book{fabric: f, byLink: make([][]*Path, len(f.Links)), times: make([][]api.Instant, len(f.Links))}
}

// Add files a path under each link that it certainly crossed, and under parallel links if it crossed one of them.
func (b *Book) Add(p *Path) {
	if p.Trace.At.Sub(b.latest) > leastGap {
		b.gaps = append(b.gaps[max(0, len(b.gaps)+1-keptGaps):], interval.Of(b.latest, p.Trace.At))
	}
	b.latest = max(b.latest, p.Trace.At)
	b.fabric.Each(p.Route, func(l topology.LinkID, chance float32) {
		if chance < route.Certain && (!p.Route.Way.Narrow() || b.fabric.BundleP(p.Route.Way, l) < route.Certain) {
			return
		}
		b.file(p, l)
	})
}

func (b *Book) file(p *Path, l topology.LinkID) {
	i, _ := slices.BinarySearch(b.times[l], p.Trace.At+1)
	paths, times := slices.Insert(b.byLink[l], i, p), slices.Insert(b.times[l], i, p.Trace.At)
	old, _ := slices.BinarySearch(times, times[len(times)-1].Add(-keptFor))
	paths, times = slices.Delete(paths, 0, old), slices.Delete(times, 0, old)
	if len(paths) > keptPerLink {
		i := mostCrowded(times)
		paths, times = slices.Delete(paths, i, i+1), slices.Delete(times, i, i+1)
	}
	b.byLink[l], b.times[l] = paths, times
}

// mostCrowded returns the path whose loss leaves the shortest gap for its age. So the past thins out, and the latest stay.
func mostCrowded(times []api.Instant) (crowded int) {
	const recent = 10 * time.Second
	latest, least := times[len(times)-1], 2.0
	for i := 1; i < len(times)-1; i++ {
		before, after := times[i-1], times[i+1]
		if gap := after.Sub(before).Seconds() / (latest.Sub(before) + recent).Seconds(); gap < least {
			crowded, least = i, gap
		}
	}
	return crowded
}

func since(paths []*Path, t api.Instant) int {
	i, _ := slices.BinarySearchFunc(paths, t, func(p *Path, t api.Instant) int { return cmp.Compare(p.Trace.At, t) })
	return i
}

// Around widens v by a time of surveying on either side. Old surveys thin out, so it is wider for an old v.
// It begins at 0 if the Book does not go back so far.
func (b *Book) Around(v interval.Interval, by time.Duration) interval.Interval {
	return b.Near(v, max(by, b.latest.Sub(v.Until)/thinning))
}

// Near is Around without the allowance for v's age.
func (b *Book) Near(v interval.Interval, by time.Duration) interval.Interval {
	around := v.Widen(by)
	for _, gap := range b.gaps {
		if gap.Meets(v.Widen(by)) {
			around = around.Join(gap.Widen(by))
		}
	}
	around.From = max(around.From, 0)
	return around
}

// Empty reports whether there has never been a path.
func (b *Book) Empty() bool { return b.latest == 0 }

// Across returns the paths over a link, oldest first. Callers must not change them.
func (b *Book) Across(l topology.LinkID) []*Path { return b.byLink[l] }

// During returns those of them that were traced in v.
func (b *Book) During(l topology.LinkID, v interval.Interval) []*Path {
	paths := b.byLink[l][since(b.byLink[l], v.From):]
	return paths[:since(paths, v.Until+1)]
}
