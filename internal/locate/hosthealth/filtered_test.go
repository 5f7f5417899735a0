package hosthealth

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
)

// labels returns an error unless those hosts are labelled, when only a1's version reports lost messages. A host's rack is the first letter of its name.
func labels(peers []string, want ...string) error { return labelsAfter(nil, peers, want...) }

// labelsAfter is labels, once a1 has given some round trips.
func labelsAfter(trips []api.RoundTrips, peers []string, want ...string) error {
	hs, now := Hosts{Mates: func(host string) []string { return []string{host[:1] + "1", host[:1] + "2"} }}, api.Instant(1e9)
	hs.Reached("a1", trips, now)
	for _, peer := range peers {
		hs.Filtered("a1", peer, interval.Of(now.Add(-2*filteredFor), now), now)
	}
	var labelled []string
	for _, f := range hs.Due(&publish.Publisher{Now: now.Add(filteredWait + time.Second)}) {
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
	if err := labels(peers, peers...); err != nil {
		t.Error(err)
	}
}

// The filter is on its switch's uplinks, so its rack-mates answer it, and no other rack does.
func TestACanaryThatNoOtherRackAnswersIsLabelled(t *testing.T) {
	trips := []api.RoundTrips{{Rack: 1, Unanswered: 9}, {Rack: 2, Unanswered: 9}}
	if err := labelsAfter(trips, []string{"b1", "b2", "c1", "c2"}, "a1"); err != nil {
		t.Error(err)
	}
}
