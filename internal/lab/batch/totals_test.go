package batch

import (
	"errors"
	"io"
	"testing"

	"dropsight/internal/lab/score"
)

func TestWhatABatchForgives(t *testing.T) {
	good := score.Score{OK: true, Tally: score.Tally{Due: 1, Named: 1}}
	for name, c := range map[string]struct {
		run    score.Score
		err    error
		times  int
		passes bool
	}{
		"one shortlist":             {score.Score{Failures: []string{"miss"}, Misses: 1, Tally: score.Tally{Due: 1, OtherShortlist: 1}}, nil, 1, true},
		"two shortlists":            {score.Score{Failures: []string{"miss"}, Misses: 1, Tally: score.Tally{Due: 1, OtherShortlist: 1}}, nil, 2, false},
		"an unreported fault":       {score.Score{Failures: []string{"miss"}, Misses: 1, Tally: score.Tally{Due: 1, Unreported: 1}, Faults: []score.Fault{{Binding: true, Outcome: score.Unreported}}}, nil, 1, false},
		"a false blame":             {score.Score{Failures: []string{"false blame"}, FalseBlames: 1}, nil, 1, false},
		"a lost report":             {score.Score{Failures: []string{"lost"}}, nil, 1, false},
		"one spoilt run":            {score.Score{Failures: []string{"drops"}, LabDrops: 1}, nil, 1, true},
		"many spoilt runs":          {score.Score{Failures: []string{"drops"}, LabDrops: 1}, nil, 2, false},
		"a spoilt run that crashed": {score.Score{Failures: []string{"drops", "crash"}, Grave: []string{"crash"}, LabDrops: 1}, nil, 1, false},
		"a lab that broke":          {score.Score{}, errors.New("no start"), 1, false},
	} {
		totals := &Totals{out: io.Discard}
		for range 10 {
			totals.add("good", &good, nil)
		}
		for range c.times {
			totals.add(name, &c.run, c.err)
		}
		if totals.Passed(1) != c.passes {
			t.Errorf("%s: passed is %t", name, !c.passes)
		}
	}
}

func TestABatchAsAWhole(t *testing.T) {
	totals := &Totals{out: io.Discard}
	totals.add("a", &score.Score{Failures: []string{"miss"}, Tally: score.Tally{Due: 100, Named: 95, InTime: 93}}, nil)
	if !totals.Reached(93) || totals.Reached(93.1) {
		t.Errorf("the share is %v", totals.Share())
	}
	if totals.add("b", &score.Score{Grave: []string{"wrong place"}}, nil); totals.Reached(0) {
		t.Error("it passes with a wrong place")
	}
}
