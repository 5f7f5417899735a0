package hosthealth

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/locate/finding"
	"dropsight/internal/locate/interval"
)

// labels returns an error unless those hosts are labelled, when only a1's version reports lost messages. A host's rack is the first letter of its name.
func labels(peers []string, want ...string) error {
	hs, now := Hosts{Mates: func(host string) []string { return []string{host[:1] + "1", host[:1] + "2"} }}, api.Instant(1e9)
	for _, peer := range peers {
		hs.Filtered("a1", peer, interval.Of(now.Add(-2*filteredFor), now), now)
	}
	var labelled []string
	for _, f := range hs.Due(&finding.Publisher{Now: now.Add(filteredWait + time.Second)}) {
		labelled = append(labelled, f.Host)
	}
	if slices.Sort(labelled); !slices.Equal(labelled, want) {
		return fmt.Errorf("with the peers %v, %v are labelled", peers, labelled)
	}
	return nil
}

func TestACanaryIsLabelledOnlyForItsOwnFilter(t *testing.T) {
	if err := errors.Join(labels([]string{"b1", "b2"}, "b1", "b2"), labels([]string{"a2", "b1", "b2", "c1"}, "a1")); err != nil {
		t.Error(err)
	}
}

func TestACanaryIsNotLabelledForTwoFilteredRacks(t *testing.T) {
	peers := []string{"b1", "b2", "c1", "c2"}
	known.Expect(t, "canary-labelled", `\[a1\] are labelled`, labels(peers, peers...))
}
