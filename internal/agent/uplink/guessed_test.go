package uplink

import (
	"testing"
	"time"

	"dropsight/internal/agent/spool"
	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/must"
)

func TestEvidenceFromAfterARebootWithASlowClockGetsItsTrueTime(t *testing.T) {
	c, dir := newCollector(t), t.TempDir()
	_, stop := c.start(dir)
	c.set(func() { c.cutOff = true })
	stop()
	disk, before := must.Get(spool.Open(dir)), snapshot{}
	disk.LoadState(&before)
	before.Boot, before.Anchor.Instant = "an earlier one", before.Anchor.Instant.Add(-30*time.Second)
	must.Do(disk.SaveState(before))
	must.Do(disk.Close())

	u, _ := c.start(dir)
	now, r := clock.Mono(), event("after the reboot")
	r.Host[0].At = u.Instant(now)
	u.Submit(r)
	c.set(func() { c.cutOff = false })
	c.await("the report", func() bool { return len(c.saved) > 0 })
	for _, r := range c.saved {
		if off := r.Host[0].At.Sub(api.Instant(0).Add(now + fleetAhead)); off.Abs() > 10*time.Second || r.Guessed {
			t.Errorf("it is %v off; guessed: %v", off, r.Guessed)
		}
	}
}
