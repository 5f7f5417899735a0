package doctor

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestPayloadInTheHash(t *testing.T) {
	for salted, want := range map[string]bool{"agg1a agg1b": true, "agg1a agg1a": false} {
		results := judgeTraces(&traces{
			src: netip.MustParseAddr("198.18.0.2"), peer: netip.MustParseAddr("198.18.1.2"), complete: true,
			paths:   [][]netip.Addr{answers("acc tor1 agg1a spinea agg2a tor2")},
			repeats: []repeats{{distance: 3, burst: answers("agg1a agg1a agg1a"), salted: answers(salted)}},
		}, testFabric())
		warns := func(r Result) bool { return r.Verdict == Warn && strings.Contains(r.Detail, "payload bytes") }
		if slices.ContainsFunc(results, warns) != want {
			t.Errorf("other payloads go by %s: %v", salted, results)
		}
	}
}
