package watch

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAGroupIsUnseenWithoutHistoryOrHalfOfItsHosts(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(100)
	r.down["a1"] = "paused"
	r.runTo(200)
	clear(r.down)
	r.runTo(300)
	r.elect(200 * time.Second)
	r.Began = r.Now
	r.runTo(800)
	unseen, err := Unseen(r.note, r.Topology, at(-100), at(800), [][]string{{"a1", "b1"}, {"a1", "b1", "a2"}})
	r.must(err)
	for second, want := range map[float64][2]bool{
		-50: {true, true}, 50: {}, 150: {true, false}, 250: {}, 400: {true, true}, 480: {true, true}, 600: {}, 795: {true, true},
	} {
		var got [2]bool
		for group, stretches := range unseen {
			for _, s := range stretches {
				got[group] = got[group] || s.From <= at(second).UnixMicro() && at(second).UnixMicro() < s.Until
			}
		}
		if got != want {
			t.Errorf("at %g s the groups are unseen: %v", second, got)
		}
	}
}

func TestAGroupIsJudgedByTheTopologyOfEachTime(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(100)
	r.down["a1"] = "paused"
	r.runTo(200)
	clear(r.down)
	r.runTo(300)
	// a1 and a2 trade their names, and a host joins.
	r.load(strings.NewReplacer("a1,", "a2,", "a2,", "a1,").Replace(leafSpine("new,host,eth0,198.18.3.9,leaf3,new")))
	r.runTo(600)
	groups := [][]string{{"a2"}, {"a1"}, {"new"}, {"new", "b1", "b2"}}
	unseen, err := Unseen(r.note, r.Topology, at(0), at(600), groups)
	r.must(err)
	for second, want := range map[float64]string{50: "new", 150: "a2 new", 250: "new", 400: ""} {
		var got []string
		for i, stretches := range unseen {
			holds := func(s Stretch) bool { return s.From <= at(second).UnixMicro() && at(second).UnixMicro() < s.Until }
			if slices.ContainsFunc(stretches, holds) {
				got = append(got, strings.Join(groups[i], "+"))
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("at %g s the unseen groups are %q, want %q", second, got, want)
		}
	}
}
