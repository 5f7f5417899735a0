package watch

import (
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
	unseen, err := Unseen(r.note, at(-100), at(800), [][]string{{"a1", "b1"}, {"a1", "b1", "a2"}})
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
