package engine

import (
	"testing"
	"time"

	"dropsight/internal/agent/wire"
)

func TestUnreadRoutesExcuseNoLossThatOutlastsAReading(t *testing.T) {
	t.Parallel()
	// Readings come once a second, until an ack is late.
	for lasts, want := range map[time.Duration]string{100 * time.Millisecond: "nothing", 2500 * time.Millisecond: "the link"} {
		const from = 1300 * time.Millisecond
		p := start(func(_ *play, c *Check) { c.Unread = true }, func(p *play, sender, _ int, _ *wire.Outgoing) bool {
			return sender == 0 && p.after(from) && !p.after(from+lasts)
		})
		if p.run(2 * lapse); p.nodes[0].blames() != want {
			t.Errorf("after %v of loss it blames %s", lasts, p.nodes[0].blames())
		}
	}
}
