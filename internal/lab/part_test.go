package lab

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/score"
)

func TestAccountsMergeIntoOneRun(t *testing.T) {
	span := func(from, to int64) score.Span { return score.Span{Start: time.Unix(from, 0), End: time.Unix(to, 0)} }
	run := score.Run{Events: []score.Event{{Span: span(11, 20)}}}
	run.Events[0].ID = "a"
	mergeAccounts(&run, []account{{
		Events: map[string]score.Span{"a": span(11, 20)}, Stalls: []score.Span{span(1, 3), span(8, 9)},
		Counts:  fabric.Counts{Probes: 5, Exposed: map[string]uint64{"a": 2}},
		Minutes: []fabric.Coverage{{Paths: 10, PathsMissed: 4, Pairs: 6, PairsMissed: 3}, {}},
	}, {
		Events: map[string]score.Span{"a": span(10, 21)}, Stalls: []score.Span{span(2, 4)},
		Counts:   fabric.Counts{Probes: 7, Exposed: map[string]uint64{"a": 3}, Drops: map[string]uint64{"a tunnel": 1}},
		Minutes:  []fabric.Coverage{{Paths: 10, PathsMissed: 7, Pairs: 6, PairsMissed: 3}},
		Problems: []string{"a crash"},
	}})
	if got := run.Events[0].Span; got != span(10, 21) {
		t.Errorf("the event lasted %v", got)
	}
	if c := run.Counts; c.Probes != 12 || c.Exposed["a"] != 5 || c.Dropped() != 1 {
		t.Errorf("the counts are %+v", c)
	}
	if !slices.Equal(run.Minutes, []fabric.Coverage{{Paths: 10, PathsMissed: 1, Pairs: 6}}) {
		t.Errorf("the minutes are %+v", run.Minutes)
	}
	if !slices.Equal(run.Stalls, []score.Span{span(1, 4), span(8, 9)}) {
		t.Errorf("the stalls are %v", run.Stalls)
	}
	if !slices.Equal(run.Problems, []string{"part 1: a crash"}) {
		t.Errorf("the problems are %q", run.Problems)
	}
}

func TestAStallBelongsToTheHostsOfItsPart(t *testing.T) {
	stalls := []score.Span{{Start: time.Unix(1, 0), End: time.Unix(2, 0)}}
	var run score.Run
	mergeAccounts(&run, []account{{Hosts: []string{"a"}}, {Hosts: []string{"b"}, Stalls: stalls}})
	if len(run.StallsAt["a"]) > 0 || !slices.Equal(run.StallsAt["b"], stalls) {
		t.Errorf("the hosts' stalls are %v", run.StallsAt)
	}
}
