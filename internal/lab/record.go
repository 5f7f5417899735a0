package lab

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
)

const maxProblems = 50

// record gathers what the scorer needs while a lab runs. It is safe for concurrent use.
type record struct {
	mu      sync.Mutex
	run     score.Run
	abort   func(error)
	onSight func(api.Finding)

	truthMu sync.Mutex // guards run.Truth and what follows
	truth   *truthLog  // or nil
}

func newRecord(s *scenario.Scenario, truth io.Writer) *record {
	r := &record{run: score.Run{Scenario: s, Truth: score.NewTruth(s.Clos), Clocks: map[string][]score.ClockSetting{}}}
	if truth != io.Discard {
		r.truth = newTruthLog(truth, defaultTruthLimits)
	}
	return r
}

// update gives f the run to read or change, all but its Truth.
func (r *record) update(f func(*score.Run)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.run)
}

func (r *record) setZero(began, zero time.Time) {
	r.update(func(run *score.Run) { run.Zero, run.Startup = zero, zero.Sub(began) })
}

func (r *record) zero() (t time.Time) {
	r.update(func(run *score.Run) { t = run.Zero })
	return t
}

func (r *record) harm(h fabric.Harm) {
	r.truthMu.Lock()
	defer r.truthMu.Unlock()
	r.run.Truth.Add(h)
	if r.truth != nil {
		r.truth.add(h)
	}
}

func (r *record) flush(last bool) error {
	r.truthMu.Lock()
	defer r.truthMu.Unlock()
	if r.truth == nil {
		return nil
	}
	return r.truth.flush(last)
}

func (r *record) sight(f api.Finding) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.onSight != nil {
		r.onSight(f)
	}
	// The scorer wants these only of a finding's last version.
	f.Paths, f.Timeline, f.Rivals, f.Tuples, f.CleanTuples, f.Reports = nil, nil, nil, nil, nil, nil
	r.run.Sightings = append(r.run.Sightings, score.Sighting{At: now, Finding: f})
}

func (r *record) problem(err error) {
	r.update(func(run *score.Run) {
		if len(run.Problems) < maxProblems {
			run.Problems = append(run.Problems, err.Error())
		}
	})
}

func (r *record) crashed(name string, err error) {
	err = fmt.Errorf("%s ended by itself: %w", name, err)
	r.problem(err)
	r.update(func(*score.Run) {
		if r.abort != nil {
			r.abort(err)
		}
	})
}

// onCrash passes crashes to abort until stop is called.
func (r *record) onCrash(abort func(error)) (stop func()) {
	r.update(func(*score.Run) { r.abort = abort })
	return func() { r.update(func(*score.Run) { r.abort = nil }) }
}

// watchStalls notes when the machine held the lab up for so long that agents may truly have been paused too.
func (r *record) watchStalls(ctx context.Context) {
	const step, stall = 20 * time.Millisecond, 100 * time.Millisecond
	for before := time.Now(); clock.Sleep(ctx, step); before = time.Now() {
		if now := time.Now(); now.Sub(before) > stall {
			r.update(func(run *score.Run) { run.Stalls = append(run.Stalls, score.Span{Start: before, End: now}) })
		}
	}
}

// inspect gives f the run so far. Its findings are the latest that were sighted.
func (r *record) inspect(f func(*score.Run)) {
	r.mu.Lock()
	run := r.run
	run.End, run.Events = time.Now(), slices.Clone(run.Events)
	r.mu.Unlock()
	run.Findings = score.Latest(run.Sightings)
	r.truthMu.Lock()
	defer r.truthMu.Unlock()
	f(&run)
}

// snapshot returns what inspect would give.
func (r *record) snapshot() (run *score.Run) {
	r.inspect(func(now *score.Run) { run = now })
	return run
}

// forget keeps a lab that nobody scores from growing. It returns the problems since the last call.
func (r *record) forget() (problems []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.truthMu.Lock()
	defer r.truthMu.Unlock()
	problems, r.run.Problems, r.run.Sightings, r.run.Stalls = r.run.Problems, nil, nil, nil
	r.run.Truth = score.NewTruth(r.run.Scenario.Clos)
	return problems
}
