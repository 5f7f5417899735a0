package fleet

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/discover"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
	"dropsight/internal/topology/correct"
)

// Traces overrule the operator's file: the topology in use is the file as they have corrected it.
// See journal/traces-overrule-the-file.md.

const (
	// fileNote holds the operator's file while the topology in use differs from it.
	fileNote = "collector/topology-file"

	comparePeriod = 250 * time.Millisecond
	// A large fleet is compared as much less often as takes a fiftieth of a core, or a fifth while traces contradict it.
	quietRest, contradictedRest = 50, 5
	longestRest                 = 5 * time.Minute
	// comparedSpan is how far back traces count.
	comparedSpan = 10 * time.Minute
	// Traces that arrive within loadMargin and a heartbeat of a load may have been made before it.
	loadMargin = 2 * time.Second

	mostDifferenceNotices = 100
)

// An overruled file is one that differs from the topology in use.
type overruled struct {
	file        *topology.Topology
	differences []api.Difference
}

// file returns the topology that the operator gave, or nil if there is no topology.
func (s *settings) file() *topology.Topology {
	if s.overruled != nil {
		return s.overruled.file
	}
	return s.topology
}

func (s *settings) fileDigest() string { return cmp.Or(s.File, s.Topology) }

func (s *settings) differences() []api.Difference {
	if s.overruled != nil {
		return s.overruled.differences
	}
	return []api.Difference{}
}

// setFile says which file the topology in use comes from.
func (s *settings) setFile(file *topology.Topology) {
	s.overruled, s.File = nil, ""
	if differences := correct.Differences(file, s.topology); len(differences) > 0 {
		s.overruled, s.File = &overruled{file, differences}, Digest(file)
	}
}

// loadFile puts an operator's file in use, without the errors that it shares with the last.
func (m *Manager) loadFile(s *settings, file *topology.Topology) error {
	if s.overruled == nil {
		return m.replaceTopology(s, file)
	}
	if Digest(file) == s.File {
		return nil
	}
	if err := m.replaceTopology(s, correct.Carry(s.file(), s.topology, file)); err != nil {
		return err
	}
	s.setFile(file)
	return nil
}

// keepCorrected compares the cabling with the topology for the rest of the term.
func (m *Manager) keepCorrected() {
	var compared api.Instant // the latest trace
	var rounds resurveys
	var ended, took time.Duration // the last comparison
	for clock.Sleep(m.Ctx, comparePeriod) {
		began, o, found := clock.Mono(), m.orders.Load(), m.analysis.Latest()
		rest := quietRest * took
		if found.Contradicted {
			rest = contradictedRest * took
		}
		if m.comparable(o) != nil || began < ended+min(rest, longestRest) {
			continue
		}
		var err error
		if traces := m.Observations().Traces; len(traces) > 0 && traces[len(traces)-1].At != compared {
			compared, err = traces[len(traces)-1].At, m.correct(o)
		}
		if current := m.orders.Load(); err == nil && rounds.due(current.topology, &found, clock.Mono()) {
			err = m.amend(func(s *settings) { s.Resurvey++ })
		}
		if err != nil && m.Ctx.Err() == nil {
			m.Log.Warn("cannot correct the topology", "error", err)
		}
		ended = clock.Mono()
		took = ended - began
	}
}

// comparable says why the cabling is not compared, if it is not.
func (m *Manager) comparable(o *orders) error {
	switch {
	case o.enrols():
		return httpapi.Refuse(http.StatusNotFound, "no topology file has been loaded, so there is nothing to compare")
	case m.Format() < store.Format8: // an older leader would take the correction for the file
		return httpapi.Refuse(http.StatusConflict, "the cabling is compared once every collector has been upgraded")
	}
	return nil
}

// evidence returns the observations that count against a topology, and when a load last changed its cabling, or 0.
func (m *Manager) evidence(o *orders) (observed discover.Observations, loaded api.Instant) {
	for _, part := range seam.DecodeCabling(o.cabling) {
		loaded = max(loaded, part.Since)
	}
	since := m.Timeline.Now().Add(-comparedSpan)
	if loaded != 0 {
		since = max(since, loaded.Add(loadMargin+o.interval))
	}
	return m.Observations().Since(since), loaded
}

func (m *Manager) correct(o *orders) error {
	observed, loaded := m.evidence(o)
	c := correct.Fit(o.file(), o.topology, observed)
	if c.Topology == o.topology {
		return nil
	}
	return m.amend(func(s *settings) {
		if s.topology != o.topology || s.overruled != o.overruled {
			return // a load has come meanwhile
		}
		s.setTopology(c.Topology.After(o.topology).Dated(o.topology, m.Timeline.Now(), m.Wall()), false)
		s.setFile(o.file())
		s.Resurvey++ // one error may have hidden another
		// The cabling did not change just now, so earlier evidence is judged by the correction too.
		s.recabled = new(max(c.Since, loaded))
		m.Log.Info("traces have corrected the topology", "differences", len(s.differences()))
	})
}

// differenceTexts returns the first differences in words, and how many more there are.
func (s *settings) differenceTexts() (texts []string) {
	all := s.differences()
	for _, d := range all[:min(len(all), mostDifferenceNotices)] {
		texts = append(texts, d.Text)
	}
	if more := len(all) - len(texts); more > 0 {
		texts = append(texts, fmt.Sprintf("`dropsight topology diff` lists %d more differences", more))
	}
	return texts
}

// TopologyDiff returns how the observed cabling differs from the operator's file.
func (m *Manager) TopologyDiff(ctx context.Context) (*api.TopologyDiff, error) {
	o, err := m.confirmedOrders(ctx)
	if err != nil {
		return nil, err
	}
	if err := m.comparable(o); err != nil {
		return nil, err
	}
	observed, _ := m.evidence(o)
	return &api.TopologyDiff{Differences: o.differences(), Traces: len(observed.Traces)}, nil
}

// ServeApplyDiff makes the corrected topology the operator's file.
func (m *Manager) ServeApplyDiff(w http.ResponseWriter, r *http.Request) error {
	diff, err := m.TopologyDiff(r.Context())
	if err != nil {
		return err
	}
	err = m.amend(func(s *settings) {
		diff.Differences, diff.Applied = s.differences(), s.overruled != nil
		s.overruled, s.File = nil, ""
	})
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, diff)
}
