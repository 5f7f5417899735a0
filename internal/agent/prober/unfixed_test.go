package prober

import (
	"errors"
	"testing"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/hostnet"
	"dropsight/internal/clock"
	"dropsight/internal/known"
)

func TestOthersDropsInAQdiscThatSplitsTrainsVoidNoProbes(t *testing.T) {
	d, c := departures{egress: hostnet.Egress{Whole: false}}, engine.Check{}
	var err error
	if d.amend(&c, 1, clock.Mono()); c.Outbound > 0 {
		err = errors.New("it counts as a probe")
	}
	known.Expect(t, "behind-a-shaper", "^it counts as a probe$", err)
}
