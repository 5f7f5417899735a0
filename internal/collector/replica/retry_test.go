package replica

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestANodeWhoseDiskKeepsFailingSeldomDeposesTheLeader(t *testing.T) {
	t.Parallel()
	g := running(t, 5)
	followers := g.others(g.leader())
	g.stop(followers[0])
	tries := 0 // in which it got as far as taking part
	for end := time.Now().Add(5 * retryPause); time.Now().Before(end); time.Sleep(tick) {
		if s := followers[1].node.Load().current.Load(); s != nil {
			if settled, _ := ask(s, func() bool { return s.promise != nil }); settled {
				s.fail(reopen{func() error { // only a disk that has lost something costs a term
					tries++
					return errors.Join(syscall.EIO, os.Remove(s.disk.path(stateFile)))
				}})
				<-s.ended
			}
		}
	}
	if tries > 2 {
		t.Errorf("it cost the group %d terms", tries-1)
	}
	g.write(1)
	g.converge(followers[1:]...)
}

func TestADiskThatFailsAndLosesNothingCostsNoTerm(t *testing.T) {
	t.Parallel()
	g := running(t, 5)
	followers := g.others(g.leader())
	g.stop(followers[0])
	node := followers[1].node.Load()
	for try := range 2 {
		s := node.current.Load()
		s.fail(syscall.EIO)
		<-s.ended
		g.write(1)
		g.converge(followers[1:]...)
		if fenced, _ := ask(node.current.Load(), func() bool { return node.fenced }); fenced {
			t.Errorf("try %d moved the others to a new term", try)
		}
	}
}
