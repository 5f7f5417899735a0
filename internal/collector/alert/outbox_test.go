package alert

import (
	"fmt"
	"testing"
)

func TestSlowAnswersHoldUpNoOtherPage(t *testing.T) {
	const faults = 100
	r := newRig(t)
	r.sender.parallel, r.sender.most = 4, 512
	begun := 0
	r.sender.outbox.start = func(func()) { begun++ } // and never answered
	for i := range faults {
		r.put(fmt.Sprint(i))
	}
	for _, want := range []int{4, 12, 28, 60, faults} {
		if check(t, r.sender.round(t.Context())); begun != want {
			t.Fatalf("%d sends are under way, want %d", begun, want)
		}
		r.elapsed += roundEvery
	}
}
