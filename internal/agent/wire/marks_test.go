package wire_test

import (
	"fmt"
	"net/netip"
	"testing"

	"dropsight/internal/agent/wire"
	"dropsight/internal/known"
)

func TestAPolicersMarkOnATrainsLastProbeIsNoFlip(t *testing.T) {
	const scavenger = 8
	var marks wire.Marks
	marks.Add(&wire.Arrival{N: 63})
	marks.Add(&wire.Arrival{First: 63, N: 1, TOS: scavenger << 2})
	var err error
	if _, probes := marks.Take(netip.MustParseAddr("198.18.0.2"), 0); probes > 0 {
		err = fmt.Errorf("%d flipped", probes)
	}
	known.Expect(t, "policer-as-corruption", "^1 flipped$", err)
}
