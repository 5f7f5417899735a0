package uplink

import (
	"testing"

	"dropsight/internal/clock"
)

func TestNoTallyRestsOnAReportThatIsSetAside(t *testing.T) {
	c := newCollector(t)
	c.refuse = "harm"
	u, _ := c.start(t.TempDir())
	before := clock.Mono()
	u.Submit(event("harm"))
	u.Submit(event("later"))
	c.await("the later report", func() bool { return len(c.saved) == 1 && u.spool.Len() == 1 })
	if saved := u.Saved(); saved >= before {
		t.Errorf("reports count as saved until %v after the refused one", saved-before)
	}
	c.set(func() { c.refuse = "nothing" })
	c.await("both reports to count as saved", func() bool { return len(c.saved) == 2 && u.Saved() >= before })
}
