package wire_test

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestMarksOfAnECNCapableTrain(t *testing.T) {
	const plain, sent, marked = 26 << 2, 26<<2 | 2, 26<<2 | 3
	cleared := []api.Flip{{Layer: "ip", Offset: 1, Bit: 1, Value: 0, Count: 2}}
	for name, c := range map[string]struct {
		usual, odd uint8
		want       []api.Flip
	}{
		"a queue marks a few":       {sent, marked, nil},
		"a queue marks most":        {marked, sent, nil},
		"a flip clears the ECT bit": {sent, plain, cleared},
	} {
		var marks wire.Marks
		for i := range 32 {
			a := wire.Arrival{First: i, N: 1, TOS: c.usual, ECT: true}
			if i == 3 || i == 20 {
				a.TOS = c.odd
			}
			marks.Add(&a)
		}
		if flips, _ := marks.Take(netip.MustParseAddr("198.18.0.2"), 26); !slices.Equal(flips, c.want) {
			t.Errorf("%s: %+v", name, flips)
		}
	}
}
