package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestALongOutageIsTimedByItsFirstUnansweredVisit(t *testing.T) {
	t.Parallel()
	for _, down := range []bool{false, true} {
		n := newNet(5, 6)
		start, first := n.now, time.Hour
		n.cut(func(from, to int, _ *wire.Outgoing) bool { return down && to == 0 || !down && from == 0 })
		n.run(12 * time.Second)
		for i, nd := range n.nodes {
			for _, u := range nd.found.Unanswered {
				if i > 0 && u.Tuple.Dst != n.nodes[0].addr {
					t.Errorf("down %v: two healthy hosts have %+v", down, u)
				}
				if down == (i > 0) {
					first = min(first, u.At.Sub(nd.offset))
				}
			}
			// Only those that still hear their peer can say which way is at fault.
			if heard := down == (i > 0); (len(nd.found.Unheard) > 0) != heard {
				t.Errorf("down %v: host %d has the lost acks %+v", down, i, nd.found.Unheard)
			}
		}
		const visit = 16 * time.Millisecond // the first may have been under way
		if off := first - start; off > 50*time.Millisecond || off < -50*time.Millisecond-visit {
			t.Errorf("down %v: the first unanswered visit is %v off", down, off)
		}
	}
}

func TestLossBesideAFullBacklogIsTheHosts(t *testing.T) {
	t.Parallel()
	for backlog, want := range map[uint64][]api.Cause{0: nil, 2: {api.Overload}} {
		n := newNet(5, 4)
		nd := n.nodes[0]
		checkFor(nd, time.Second, Check{})
		n.cut(func(_, to int, out *wire.Outgoing) bool { return to == 0 && isProbe(out) && n.random.IntN(100) == 0 })
		checkFor(nd, 2*time.Second, Check{Backlog: backlog})
		n.fate = nil
		checkFor(nd, 4*time.Second, Check{})
		if hits, _ := n.hits(api.Loss); !slices.Equal(nd.causes(), want) || (len(hits) == 0) != (backlog > 0) {
			t.Errorf("with a backlog of %d: causes %v, and %d hits", backlog, nd.causes(), len(hits))
		}
	}
}
