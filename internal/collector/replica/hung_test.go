package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"dropsight/internal/collector/store/kv"
)

// hasRole waits until a leader gives a node that role.
func (g *group) hasRole(n *testNode, role string) {
	g.Helper()
	g.eventually("it shows as "+role, func() bool {
		return slices.ContainsFunc(g.leader().leadership.Load().Members(), func(m Member) bool {
			return m.Address == n.address && m.Role() == role
		})
	})
}

func TestANodeWhoseWriteHangsWithdrawsAndSaysWhy(t *testing.T) {
	t.Parallel()
	for _, name := range []string{stateFile, logFile} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := running(t, 3)
			n := g.others(g.leader())[0]
			s := n.node.Load().current.Load()
			db := map[string]*kv.DB{stateFile: s.state, logFile: s.log.db}[name]
			hung, works := make(chan struct{}), make(chan struct{})
			release := sync.OnceFunc(func() { close(works) })
			defer release()
			go func() { _ = db.Update(func(*kv.Tx) error { close(hung); <-works; return errors.ErrUnsupported }) }()
			<-hung
			g.write(1)
			g.eventually("the deadline passes", func() bool {
				s.waits.age(diskDeadline)
				return strings.HasSuffix(fmt.Sprint(s.waits.hung()), name)
			})

			g.waiting(n, "its disk has taken over")
			g.hasRole(n, "unreachable")
			if s.Ready() == nil {
				t.Error("it says that it is ready")
			}
			g.write(1)

			release()
			g.converge(g.nodes...)
			g.eventually("it is ready", func() bool { return s.Ready() == nil })
		})
	}
}

func TestManySlowWritesAreNoHang(t *testing.T) {
	var d diskWaits
	for range 3 {
		if err := d.during("write", func() error { d.age(diskDeadline - diskPoll); return d.hung() }); err != nil {
			t.Fatal(err)
		}
	}
}
