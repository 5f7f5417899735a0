package locate

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
)

// Host a's visits to its three peers, or theirs to it, go unanswered for 12 s, while probes come from the other end.
func TestAHostWhoseMessagesAreFilteredIsLabelled(t *testing.T) {
	addr := func(name byte) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, name}) }
	for name, c := range map[string]struct {
		pairs     []string // sender and receiver
		heardFrom int      // the second from which the receivers hear the senders
		want      []string
	}{
		"to it":               {[]string{"ab", "ac", "ad"}, 0, []string{"a"}},
		"from it":             {[]string{"ba", "ca", "da"}, 0, []string{"a"}},
		"both ways":           {[]string{"ab", "ba", "ca", "ac", "da", "ad"}, 0, []string{"a"}},
		"an outage that ends": {[]string{"ba", "ca", "da"}, 14, nil},
	} {
		l, began := New(nil, Options{}, nil), api.Instant(1e9)
		var labelled []string
		for second := range 20 {
			now := began.Add(time.Duration(second) * time.Second)
			for _, p := range c.pairs {
				src, dst := addr(p[0]), addr(p[1])
				if second >= c.heardFrom {
					l.unanswered.report(&api.SavedReport{Saved: now, Report: api.Report{Agent: p[1:], Unheard: []api.Unheard{{Src: src, Dst: dst, At: now, Until: now}}}})
				}
				if second == 8 || second == 14 {
					l.unanswered.report(&api.SavedReport{Saved: now, Report: api.Report{Agent: p[:1], Unanswered: []api.Unanswered{{
						Tuple: api.Tuple{Src: src, Dst: dst}, At: now.Add(-8 * time.Second), Until: now.Add(-api.UnansweredAfter), OnlyProbes: true,
					}}}})
				}
			}
			for _, f := range l.Step(now, time.Unix(int64(second), 0)) {
				if f.Cause == api.Filtered && f.State == api.Open && !slices.Contains(labelled, f.Host) {
					labelled = append(labelled, f.Host)
				}
			}
		}
		if !slices.Equal(labelled, c.want) {
			t.Errorf("%s: %v are labelled", name, labelled)
		}
	}
}
