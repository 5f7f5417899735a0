package watch

import (
	"fmt"
	"testing"
	"time"
)

func TestAClassHoldsOnlyIfItsECNBitsStayedTheSame(t *testing.T) {
	r := newRig(t, leafSpine())
	r.Classes, r.MTU = []int{0, 26}, 1500
	r.runTo(200)
	r.elect(2 * time.Second)
	r.ECT = []int{26}
	r.runTo(600)
	for span, want := range map[[2]float64]string{{10, 150}: "[0 26] []", {10, 500}: "[0] []", {280, 500}: "[0 26] [26]"} {
		if got := r.want("a1 a2", span[0], span[1], "clean").Traffic; fmt.Sprint(got.DSCP, got.ECT) != want {
			t.Errorf("during %v: %+v", span, got)
		}
	}
}
