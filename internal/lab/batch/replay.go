package batch

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/api"
	"dropsight/internal/lab"
	"dropsight/internal/lab/fabric/fast"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
	"dropsight/internal/locate/record"
)

// Replay says how to judge recorded runs again.
type Replay struct {
	Verbose bool // print each run's faults beside its findings
	AsRun   bool // judge the findings that the run had, not those of this binary's locator
}

// Run judges the runs in those folders or directly below them, and prints a line for each and their totals.
func (r Replay) Run(dirs []string, out io.Writer) (*Totals, error) {
	var runs []string
	for _, dir := range dirs {
		own, _ := filepath.Glob(filepath.Join(dir, lab.RunFile))
		below, _ := filepath.Glob(filepath.Join(dir, "*", lab.RunFile))
		if len(own)+len(below) == 0 {
			return nil, fmt.Errorf("%s holds no output of lab run or lab random", dir)
		}
		runs = slices.Concat(runs, own, below)
	}
	totals := &Totals{out: out}
	var g errgroup.Group
	g.SetLimit(runtime.NumCPU())
	for _, file := range runs {
		g.Go(func() error {
			var detail strings.Builder
			result, err := r.judge(filepath.Dir(file), &detail)
			totals.add(filepath.Base(filepath.Dir(file)), result, err, detail.String())
			return nil
		})
	}
	err := g.Wait()
	totals.print()
	return totals, err
}

func (r Replay) judge(dir string, detail io.Writer) (result *score.Score, err error) {
	defer func() {
		if cause := recover(); cause != nil { // one run's panic must not hide the others' results
			err = fmt.Errorf("panic: %v", cause)
			fmt.Fprintf(detail, "%s\n", debug.Stack())
		}
	}()
	run, err := readRun(dir)
	if err != nil {
		return nil, err
	}
	if !r.AsRun {
		if err := relocate(run, filepath.Join(dir, lab.RecordDir)); err != nil {
			return nil, err
		}
	}
	routing, err := fast.NewRouting(run.Scenario.FabricConfig())
	if err != nil {
		return nil, err
	}
	if err := run.AddRoutes(routing, run.Truth.Tuples()); err != nil {
		return nil, err
	}
	if result = score.Judge(run); r.Verbose {
		score.Narrate(detail, run, result)
	}
	return result, nil
}

func readRun(dir string) (*score.Run, error) {
	s, err := scenario.Load(filepath.Join(dir, lab.ScenarioFile))
	if err != nil {
		return nil, err
	}
	if s.Fabric != "fast" {
		return nil, errors.New("only the fast fabric's routes can be worked out again")
	}
	file, err := os.Open(filepath.Join(dir, lab.RunFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return score.ReadRun(file, s)
}

// relocate replaces a run's findings with those that this binary's locator makes of the recording.
// Each is sighted at once, so it is some milliseconds earlier than it would have been.
func relocate(run *score.Run, recording string) error {
	if run.SkewsCollectors() {
		return errors.New("the recording's times are on collectors' clocks that the scenario sets wrong")
	}
	run.Sightings = nil
	err := record.Replay(recording, func(findings []api.Finding, wall time.Time) {
		for _, f := range findings {
			if !wall.After(run.End) {
				run.Sightings = append(run.Sightings, score.Sighting{At: wall, Finding: f})
			}
		}
	})
	run.Findings = score.Latest(run.Sightings)
	return err
}
