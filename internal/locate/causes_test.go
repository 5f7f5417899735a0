package locate

import (
	"fmt"
	"testing"

	"dropsight/internal/api"
)

func TestATrainIsSplitByWhereItsProbesWereFlipped(t *testing.T) {
	stuck := stuckBits{{Layer: "payload", Offset: 90}: 100}
	for _, c := range []struct {
		name   string
		harmed int
		flips  [][2]int // offset and count
		want   string   // each part's probes and flips
	}{
		{"two stuck bits", 7, [][2]int{{20, 6}, {44, 1}}, "6/1 1/1 "},
		{"one probe has both", 6, [][2]int{{20, 6}, {44, 1}}, "5/1 1/1 "},
		{"a pair that keeps the checksum", 3, [][2]int{{20, 3}, {44, 3}}, "3/2 "},
		{"the only probe has a stuck bit and another", 1, [][2]int{{90, 1}, {44, 1}}, "1/1 1/1 "},
		{"a garbled word", 2, [][2]int{{20, 1}, {21, 2}, {23, 1}}, "2/3 "},
		{"bits at random", 4, [][2]int{{10, 1}, {30, 1}, {50, 1}, {70, 1}}, "4/4 "},
	} {
		h, got := api.Hit{Kind: api.Corruption, Trains: 1, Sent: 128, Harmed: c.harmed}, ""
		for _, flip := range c.flips {
			h.Flips = append(h.Flips, api.Flip{Layer: "payload", Offset: flip[0], Count: flip[1]})
		}
		for _, part := range stuck.byCause(h) {
			got += fmt.Sprintf("%d/%d ", part.Harmed, len(part.Flips))
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}
