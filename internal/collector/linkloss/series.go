package linkloss

import (
	"iter"
	"slices"
	"time"

	"dropsight/internal/topology"
)

// A link stands out if it has leastOwn losses, which are mostOfPath of all that crossed it, and twice the mean rate.
// A healthy neighbour is given a few of its losses too, but never most of those on its own paths.
const leastOwn, mostOfPath, overMean = 20, 0.6, 2

// Series adds up the days of a span in steps. A day's loss counts as even over that day.
type Series struct {
	since, until time.Time
	step         time.Duration
	links        []keyed   // in the order of their keys
	steps        [][]Count // by step, and then like links; nil for a step without any
}

type keyed struct {
	key  uint64
	link topology.LinkID
}

// NewSeries returns an empty one for the links of a topology.
func NewSeries(t *topology.Topology, since, until time.Time, step time.Duration) *Series {
	s := &Series{since: since, until: until, step: step, steps: make([][]Count, (until.Sub(since)+step-1)/step)}
	for l := range topology.LinkID(len(t.Links)) {
		s.links = append(s.links, keyed{keyOf(t.StableLink(l)), l})
	}
	slices.SortFunc(s.links, func(a, b keyed) int { return byKey(Count{Key: a.key}, Count{Key: b.key}) })
	return s
}

// Add takes in a day.
func (s *Series) Add(day Stretch) {
	for i := range s.steps {
		from := s.since.Add(time.Duration(i) * s.step)
		length := min(s.step, s.until.Sub(from))
		overlap := min(day.Until.Sub(from), length) - max(day.From.Sub(from), 0)
		if overlap > 0 && len(day.Counts) > 0 {
			s.addPart(i, day.Counts, float32(overlap.Seconds()/day.Until.Sub(day.From).Seconds()))
		}
	}
}

func (s *Series) addPart(step int, counts Counts, part float32) {
	if s.steps[step] == nil {
		s.steps[step] = make([]Count, len(s.links))
	}
	i := 0
	for _, c := range counts {
		for i < len(s.links) && s.links[i].key < c.Key {
			i++
		}
		if i < len(s.links) && s.links[i].key == c.Key {
			s.steps[step][i].add(Count{0, part * c.Seconds, part * c.Harm, part * c.Crossed, part * c.Own})
		}
	}
}

// Outstanding yields each link that stands out in any step or in the whole span, with its count for every step.
// The link stands for its twins too.
func (s *Series) Outstanding() iter.Seq2[topology.LinkID, []Count] {
	whole := make([]Count, len(s.links))
	for _, step := range s.steps {
		for i, c := range step {
			whole[i].add(c)
		}
	}
	stands := make([]bool, len(s.links))
	for _, counts := range append(slices.Clip(s.steps), whole) {
		var harm, seconds float64
		for _, c := range counts {
			harm, seconds = harm+float64(c.Harm), seconds+float64(c.Seconds)
		}
		for i, c := range counts {
			aboveMean := float64(c.Harm)*seconds >= overMean*harm*float64(c.Seconds)
			stands[i] = stands[i] || c.Own >= leastOwn && c.Own >= mostOfPath*c.Crossed && aboveMean
		}
	}
	return func(yield func(topology.LinkID, []Count) bool) {
		for i, l := range s.links {
			if !stands[i] {
				continue
			}
			counts := make([]Count, len(s.steps))
			for n, step := range s.steps {
				if step != nil {
					counts[n] = step[i]
				}
			}
			if !yield(l.link, counts) {
				return
			}
		}
	}
}
