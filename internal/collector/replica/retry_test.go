package replica

import (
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
				s.fail(syscall.EIO)
				<-s.ended
				tries++
			}
		}
	}
	if tries > 2 {
		t.Errorf("it cost the group %d terms", tries-1)
	}
	g.write(1)
	g.converge(followers[1:]...)
}
