package tape

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/golang/snappy"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// Outcome is what one step gave in the run, and in the replay.
type Outcome struct {
	seam.Moment
	Recorded, Replayed []api.Finding
}

// Same reports whether the two agree in every field, in any order.
func (o Outcome) Same() bool {
	return len(o.Recorded) == len(o.Replayed) && !slices.ContainsFunc(o.Recorded, func(was api.Finding) bool {
		return !slices.ContainsFunc(o.Replayed, func(is api.Finding) bool { return reflect.DeepEqual(was, is) })
	})
}

// Replay makes a tape's calls on a new locator, and tells each of every step.
func Replay(file io.Reader, open Open, each func(Outcome)) error {
	calls := api.NewDecoder(snappy.NewReader(file))
	var first call
	if err := calls.Decode(&first); err != nil || first.Opening == nil {
		return errors.New("this is not a tape")
	}
	start, err := first.Opening.start()
	if err != nil {
		return err
	}
	var asked int
	var tired []int
	locator := open(start, func() bool { asked++; return slices.Contains(tired, asked) })
	defer locator.Close()
	for {
		var c call
		switch err := calls.Decode(&c); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("the tape breaks off: %w", err)
		case c.Input != nil:
			locator.Apply(*c.Input)
		case c.Coverage != nil:
			locator.Coverage(*c.Coverage)
		case c.Step != nil:
			tired = c.Step.Tired
			replayed, err := asRecorded(locator.Step(c.Step.Moment).Findings)
			if err != nil {
				return err
			}
			each(Outcome{c.Step.Moment, c.Step.Findings, replayed})
		}
	}
}

func (o *opening) start() (seam.Start, error) {
	start := o.Start
	for i, checkpoint := range o.Checkpoints[:min(len(o.Checkpoints), len(start.Findings))] {
		start.Findings[i].Checkpoint = checkpoint
	}
	if o.Topology != nil {
		t, err := topology.Parse(o.Topology)
		if err != nil {
			return start, fmt.Errorf("the tape's topology: %w", err)
		}
		start.Topology = t.WithIDs(o.IDs)
	}
	return start, nil
}

// asRecorded returns the findings as they would come back from a tape.
func asRecorded(findings []api.Finding) (copies []api.Finding, err error) {
	data, err := api.Marshal(findings)
	if err == nil {
		err = api.Unmarshal(data, &copies)
	}
	return copies, err
}
