package score

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"io"
	"slices"

	"dropsight/internal/lab/scenario"
)

// stored is a run without what its scenario file gives, and without its routes.
type stored struct {
	Run    Run
	Events []storedEvent
}

type storedEvent struct {
	ID    string
	Span  Span
	Nodes []string
}

// Write stores a run, so that other findings can be judged against its truth.
func (r *Run) Write(w io.Writer) error {
	s := stored{Run: *r}
	s.Run.Scenario, s.Run.Events, s.Run.Routes = nil, nil, nil
	for _, e := range r.Events {
		s.Events = append(s.Events, storedEvent{e.ID, e.Span, e.Nodes})
	}
	z := gzip.NewWriter(w)
	if err := gob.NewEncoder(z).Encode(s); err != nil {
		return err
	}
	return z.Close()
}

// ReadRun returns what Write stored of a run of s. The caller must add the routes.
func ReadRun(r io.Reader, s *scenario.Scenario) (*Run, error) {
	z, err := gzip.NewReader(r)
	if err != nil {
		return nil, err
	}
	var file stored
	if err := gob.NewDecoder(z).Decode(&file); err != nil {
		return nil, err
	}
	run := &file.Run
	run.Scenario = s
	for _, e := range file.Events {
		i := slices.IndexFunc(s.Timeline, func(a scenario.Action) bool { return a.ID == e.ID })
		if i < 0 {
			return nil, fmt.Errorf("the scenario has no event %q", e.ID)
		}
		run.Events = append(run.Events, Event{s.Timeline[i], e.Span, e.Nodes})
	}
	return run, nil
}
