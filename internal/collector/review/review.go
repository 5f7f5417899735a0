package review

import (
	"iter"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/latency"
	"dropsight/internal/collector/linkloss"
	"dropsight/internal/collector/watch"
	"dropsight/internal/topology"
)

// mostSteps bounds a series. It gives a month a step for each day.
const mostSteps = 31

// Question asks about a span that is not empty.
type Question struct {
	Since, Until time.Time
	Topology     *topology.Topology
	Labels       api.Labels
	By           string // one of the Labels, or empty
	// Unsaved has the round trips that are not yet in the diary. It is nil unless the span reaches the present day.
	Unsaved map[api.StableID]latency.Histogram
	// UnsavedLoss is the links' faint loss since the last entry.
	UnsavedLoss linkloss.Stretch
	// UnsavedRates are likewise those of the findings, on the day of Now.
	UnsavedRates Rates
	Now          time.Time
	// Lost has the times whose findings the store may lack.
	Lost []watch.Stretch
}

type reviewer struct {
	Question
	whole  minutes
	step   time.Duration
	days   map[int64]day
	groups *groups
	bad    [][]minutes // by group
	places map[string]*place
	harmed map[*site][]int // groups
}

func (r *reviewer) steps() int { return int((r.Until.Sub(r.Since) + r.step - 1) / r.step) }

// Answer reviews the findings that overlap the span. They must come in the order of their last changes.
func (q Question) Answer(saved Notes, findings iter.Seq2[*Outline, error]) (_ *api.Review, err error) {
	q.Since = q.Since.Truncate(time.Minute)
	r := &reviewer{Question: q, whole: minutesOf(q.Since.UnixMicro(), q.Until.UnixMicro())}
	r.places, r.harmed = map[string]*place{}, map[*site][]int{}
	r.step = time.Duration((r.whole.end-r.whole.first+mostSteps-1)/mostSteps) * time.Minute
	r.groups = newGroups(q.Topology, q.Labels[q.By])
	r.bad = make([][]minutes, len(r.groups.names))
	if r.days, err = readDays(saved, q.Since, q.Until); err != nil {
		return nil, err
	}
	for f, err := range findings {
		if err != nil {
			return nil, err
		}
		r.add(f)
	}
	unseen, err := watch.Unseen(saved, q.Topology, q.Since, q.Until, r.groups.hosts)
	if err != nil {
		return nil, err
	}
	answer := &api.Review{Since: q.Since, Until: q.Until, By: q.By, Step: r.step.Seconds(), Groups: []api.GroupReview{}}
	answer.Columns = append([]string{}, slices.Sorted(maps.Keys(q.Labels))...)
	for i, trips := range r.roundTrips() {
		g := r.countMinutes(i, slices.Concat(unseen[i], q.Lost))
		g.RoundTrips, g.P50MS, g.P99MS = trips.Count(), trips.QuantileMS(0.5), trips.QuantileMS(0.99)
		answer.Groups = append(answer.Groups, g)
	}
	faint, err := r.faintPlaces(saved)
	r.listPlaces(answer, faint)
	return answer, err
}

func (r *reviewer) add(f *Outline) {
	var spells []spell
	for _, s := range f.spells {
		if s = (spell{max(s.from, r.Since.UnixMicro()), min(s.until, r.Until.UnixMicro())}); s.from <= s.until {
			spells = append(spells, s)
		}
	}
	if len(spells) == 0 {
		return
	}
	if f.critical {
		if r.harmed[f.site] == nil {
			r.harmed[f.site] = r.groups.harmedBy(&f.site.finding)
		}
		for _, g := range r.harmed[f.site] {
			for _, s := range spells {
				r.bad[g] = append(r.bad[g], minutesOf(s.from, s.until))
			}
		}
	}
	if f.harmsPackets && f.site.key != "" {
		r.addToPlace(f, spells)
	}
}

// countMinutes calls a minute good only if it is neither bad nor, in any part, unseen.
func (r *reviewer) countMinutes(group int, unseen []watch.Stretch) api.GroupReview {
	g, step := api.GroupReview{Name: r.groups.names[group], Hosts: len(r.groups.hosts[group])}, int64(r.step.Minutes())
	g.Bad, g.BadMinutes = perStep(r.bad[group], r.whole, step)
	notGood := slices.Clone(r.bad[group])
	for _, s := range unseen {
		notGood = append(notGood, minutesOf(s.From, s.Until))
	}
	counts, total := perStep(notGood, r.whole, step)
	for i, n := range counts {
		g.Unwatched = append(g.Unwatched, n-g.Bad[i])
	}
	g.UnwatchedMinutes, g.GoodMinutes = total-g.BadMinutes, int(r.whole.end-r.whole.first)-total
	return g
}

// roundTrips returns those of each group's racks.
func (r *reviewer) roundTrips() []latency.Histogram {
	byGroup := make([]latency.Histogram, len(r.groups.names))
	for _, d := range append(slices.Collect(maps.Values(r.days)), day{RoundTrips: r.Unsaved}) {
		for rack, h := range d.RoundTrips {
			if tor, ok := r.Topology.DeviceByStable(rack); ok {
				for _, g := range r.groups.of[tor] {
					byGroup[g] = byGroup[g].Plus(h)
				}
			}
		}
	}
	return byGroup
}
