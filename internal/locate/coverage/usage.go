package coverage

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A link that routes can avoid is known to be in use only from one trace across it to the next,
// and only if no five-tuple was seen to keep off it in between.

const (
	// Traces that are at most leastLapse apart show all the time between them. That hides no fault of the promised 2 s.
	// A drain also moves five-tuples off links that stay in use, and those are soon shown again.
	leastLapse = 1500 * time.Millisecond
	// Traces that are over longestGap apart show none of it.
	longestGap = 30 * time.Second
	// tracesLag is how long a lapse waits for the traces of other agents, which may shorten it.
	tracesLag = 4 * time.Second
	// memory is how long a lapse is reported after its end.
	memory = time.Minute
)

// usage is what the traces say of one link.
type usage struct {
	bundle []topology.LinkID // it and its parallel links, if it has any
	// needed says that some five-tuple may cross it, and avoidable that one of those has another way.
	needed, avoidable bool
	bypassed          bool
	crossed           api.Instant

	shown   []interval.Interval // in order, and over leastLapse apart
	avoided []api.Instant       // when five-tuples that have crossed it kept off it; none is within shown
}

func newUsage(f *route.Fabric) []usage {
	links := make([]usage, len(f.Links))
	for l := range topology.LinkID(len(links)) {
		if bundle := f.Parallel(l); len(bundle) > 1 {
			links[l].bundle = bundle
		}
	}
	for _, end := range f.Ends {
		for _, up := range end.Up {
			for _, l := range [...]topology.LinkID{up, f.Links[up].Reverse} {
				links[l].needed, links[l].avoidable = true, len(f.Racks[end.Rack].Switches) > 1
			}
		}
	}
	return links
}

// forced reports whether routes have no way around the link.
func (u *usage) forced() bool { return u.needed && !u.avoidable }

// left reports whether a five-tuple has kept off the link since the last trace across it.
func (u *usage) left() bool { return len(u.avoided) > 0 && slices.Max(u.avoided) > u.lastShown(0) }

func (u *usage) lastShown(ifNever api.Instant) api.Instant {
	if len(u.shown) == 0 {
		return ifNever
	}
	return u.shown[len(u.shown)-1].Until
}

// shownAt takes in a trace across the link. Those of different agents come in any order.
func (u *usage) shownAt(at api.Instant) {
	joined, end := interval.At(at), len(u.shown)
	for end > 0 && u.shown[end-1].From.Sub(at) > leastLapse {
		end--
	}
	first := end
	for first > 0 && at.Sub(u.shown[first-1].Until) <= leastLapse {
		first--
		joined = joined.Join(u.shown[first])
	}
	u.shown = slices.Replace(u.shown, first, end, joined)
	u.avoided = slices.DeleteFunc(u.avoided, joined.Holds)
}

func (u *usage) avoidedAt(at api.Instant) {
	u.avoidable = true
	known := func(other api.Instant) bool { return at.Sub(other).Abs() < leastLapse/10 }
	holds := func(v interval.Interval) bool { return v.Holds(at) }
	if !slices.ContainsFunc(u.avoided, known) && !slices.ContainsFunc(u.shown, holds) {
		u.avoided = append(u.avoided, at)
	}
}

// appendLapses appends the gaps between traces that do not count as in use, and forgets those that are long past.
func (u *usage) appendLapses(lapses []locate.Lapse, l topology.LinkID, began, now api.Instant) []locate.Lapse {
	for len(u.shown) > 1 && now.Sub(u.shown[1].From) > memory {
		u.shown[1].From = u.shown[0].From
		u.shown = u.shown[1:]
		u.avoided = slices.DeleteFunc(u.avoided, u.shown[0].Holds)
	}
	if u.forced() {
		return lapses
	}
	for i := range len(u.shown) + 1 {
		gap := locate.Lapse{Link: l, Interval: interval.Of(began, now), Open: i == len(u.shown)}
		if i > 0 {
			gap.From = u.shown[i-1].Until
		}
		if !gap.Open {
			gap.Until = u.shown[i].From
		}
		gap.Unshown = !slices.ContainsFunc(u.avoided, func(at api.Instant) bool {
			return gap.Holds(at) && now.Sub(at) > tracesLag
		})
		if (!gap.Unshown || gap.Length() > longestGap) && now.Sub(gap.Until) <= memory {
			lapses = append(lapses, gap)
		}
	}
	return lapses
}
