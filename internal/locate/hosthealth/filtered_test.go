package hosthealth

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/finding"
	"dropsight/internal/locate/interval"
)

// Only the canary's version reports lost messages. A host's rack is the first letter of its name.
func TestACanaryIsLabelledOnlyForItsOwnFilter(t *testing.T) {
	for _, c := range []struct{ peers, want []string }{
		{[]string{"b1", "b2"}, []string{"b1", "b2"}},
		{[]string{"b1", "b2", "c1"}, []string{"a1"}},
	} {
		hs, now := Hosts{Mates: func(host string) []string { return []string{host[:1] + "1", host[:1] + "2"} }}, api.Instant(1e9)
		for _, peer := range c.peers {
			hs.Filtered("a1", peer, interval.Of(now.Add(-2*filteredFor), now), now)
		}
		var labelled []string
		for _, f := range hs.Due(&finding.Publisher{Now: now.Add(filteredWait + time.Second)}) {
			labelled = append(labelled, f.Host)
		}
		if slices.Sort(labelled); !slices.Equal(labelled, c.want) {
			t.Errorf("with the peers %v, %v are labelled", c.peers, labelled)
		}
	}
}
