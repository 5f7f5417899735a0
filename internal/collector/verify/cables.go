package verify

import (
	"context"
	"maps"
	"slices"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// MostCables is how many of a finding's cables are tested.
	MostCables = 8
	// mostAtOnce bounds the requests that are carried out at once.
	mostAtOnce = 4
	// keptSurveys are enough to learn how switches answer.
	keptSurveys = 1024
)

// CablesOf returns one link of each cable that a finding names and the topology has.
// It leaves out a cable that carries all the same traffic as an earlier one, since one test covers both.
func CablesOf(t *topology.Topology, f *api.Finding) (links []topology.LinkID) {
	for _, link := range t.LinksOf(f) {
		covers := func(l topology.LinkID) bool {
			return SameCable(t, l, link) || len(t.Parallel(link)) == 1 && slices.Contains(t.Twins(l), link)
		}
		if !slices.ContainsFunc(links, covers) {
			links = append(links, link)
		}
	}
	return links
}

// Unlisted returns a result for the first cable that a finding names and the topology lacks, if there is one.
func Unlisted(t *topology.Topology, f *api.Finding) (v api.Verification, ok bool) {
	present := maps.Collect(t.LinksOf(f))
	for _, name := range f.Links() {
		if _, listed := present[name]; !listed {
			return Untested(name, "the topology no longer has it; name by port any cable that has replaced it"), true
		}
	}
	return v, false
}

// OnCable reports whether a finding names or lists a link's cable.
func OnCable(t *topology.Topology, f *api.Finding, link topology.LinkID) bool {
	for _, l := range t.LinksOf(f) {
		if SameCable(t, l, link) {
			return true
		}
	}
	return false
}

// SameCable reports whether two links are one, or each other's reverse.
func SameCable(t *topology.Topology, a, b topology.LinkID) bool {
	return a == b || a == t.Links[b].Reverse
}

// Turns keeps tests of one cable apart, since they would use up each other's answers from its switches. The zero value is ready.
type Turns struct {
	// Saving is held while results are saved, since the Failures of all cables are saved as one.
	Saving sync.Mutex
	Room   Room

	mu      sync.Mutex
	running map[*[]string]chan struct{} // closed at the end
}

// Take waits until no test of the named cables runs, and few others. Unless ctx has ended, release must follow.
func (t *Turns) Take(ctx context.Context, cables []string) (release func(), err error) {
	for {
		ended, taken := t.try(&cables)
		if taken {
			return func() {
				t.mu.Lock()
				defer t.mu.Unlock()
				delete(t.running, &cables)
				close(ended)
			}, nil
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// try returns the channel of the new turn, or else of one that is in its way.
func (t *Turns) try(cables *[]string) (ended chan struct{}, taken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for others, ended := range t.running {
		if len(t.running) == mostAtOnce || slices.ContainsFunc(*others, func(c string) bool { return slices.Contains(*cables, c) }) {
			return ended, false
		}
	}
	if t.running == nil {
		t.running = map[*[]string]chan struct{}{}
	}
	t.running[cables] = make(chan struct{})
	return t.running[cables], true
}

// Surveys keeps the latest routine traces that have several answers. It is safe for concurrent use, and the zero value is ready.
type Surveys struct {
	mu     sync.Mutex
	latest []api.Survey
	next   int
	visits visits
}

// Add takes those of a heartbeat.
func (s *Surveys) Add(surveys []api.Survey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, survey := range surveys {
		for _, hop := range survey.Path.Hops {
			s.visits.note(hop, survey.Tuple)
		}
		switch {
		case survey.Path.Asked&(survey.Path.Asked-1) == 0:
		case len(s.latest) < keptSurveys:
			s.latest = append(s.latest, survey)
		default:
			s.latest[s.next], s.next = survey, (s.next+1)%keptSurveys
		}
	}
}

// Latest returns them in any order.
func (s *Surveys) Latest() []api.Survey {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.latest)
}
