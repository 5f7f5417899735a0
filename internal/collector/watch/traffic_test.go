package watch

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/topology"
)

func TestAnAnswerHoldsOnlyForTheTrafficThatWasProbedThroughout(t *testing.T) {
	r := newRig(t, leafSpine())
	r.Classes, r.MTU = []int{0, 26}, 1500
	r.runTo(200)
	r.elect(2 * time.Second)
	r.Classes, r.MTU = []int{0, 46}, 9000
	r.runTo(600)
	for _, c := range []struct {
		from, until float64
		classes     []int
		mtu         int
	}{
		{10, 150, []int{0, 26}, 1500},
		{10, 500, []int{0}, 1500},
		{195, 500, []int{0}, 1500}, // The new leader recorded the start of this.
		{280, 500, []int{0, 46}, 9000},
	} {
		got := r.want("a1 a2", c.from, c.until, "clean").Traffic
		if got.Protocol != "udp" || !slices.Equal(got.DSCP, c.classes) || got.MaxBytes != c.mtu {
			t.Errorf("from %g to %g: %+v", c.from, c.until, got)
		}
	}

	r.recorder.add(record{fact{fleet, kept, 0}, span{momentOf(at(-100)), momentOf(at(-12))}}) // by version 0.4
	r.runTo(602)
	answer, err := r.answer("a1", "a2", at(-50), at(100))
	if r.must(err); answer.Traffic.DSCP != nil || answer.Traffic.MaxBytes != 0 {
		t.Errorf("for a time without a record of the traffic: %+v", answer.Traffic)
	}
}

func TestAnAnswerHoldsOnlyUpToTheMTUOfItsHosts(t *testing.T) {
	r := newRig(t, leafSpine())
	small, _ := r.Topology.Named("a2")
	r.Classes, r.MTU, r.SmallMTUs = []int{0}, 9000, map[topology.DeviceID]int{small: 1500}
	r.runTo(200)
	r.SmallMTUs = nil
	r.runTo(600)
	for _, c := range []struct {
		pair        string
		from, until float64
		mtu         int
	}{{"a1 a2", 10, 150, 1500}, {"a2 a1", 195, 500, 1500}, {"a1 b1", 10, 150, 9000}, {"a1 a2", 300, 500, 9000}} {
		if got := r.want(c.pair, c.from, c.until, "clean").Traffic; got.MaxBytes != c.mtu {
			t.Errorf("%s from %g to %g: %+v", c.pair, c.from, c.until, got)
		}
	}
}
