package locate

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/interval"
)

func TestTheWarningOfAFollowUpIsNoRepeatOfTheLossThatItFollows(t *testing.T) {
	const start = api.Instant(1e9)
	l := New(clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2, AggUplinks: 2}), Options{}, nil)
	l.Step(start, time.Time{})
	sender, receiver := l.fabric.Ends[0], l.fabric.Ends[3]
	first := api.Hit{Kind: api.Loss, Tuple: api.Tuple{Src: sender.Addr, Dst: receiver.Addr}, Sent: 100, Harmed: 1, At: start}
	second := first
	second.At, second.Retest = start.Add(200*time.Millisecond), true
	now := start.Add(time.Second)
	for range 2 {
		l.Heartbeat(l.fabric.Devices[receiver.Host].Name, &api.Heartbeat{Warnings: []api.Hit{first, second}}, now)
	}
	if hits := l.pools[0].During(interval.Of(start, now)); len(hits) != 2 {
		t.Errorf("two losses have given %d hits", len(hits))
	}
}
