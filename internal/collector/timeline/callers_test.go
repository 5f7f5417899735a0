package timeline

import (
	"errors"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestTimeWithoutALeaderUsesUpNoAgentsWait(t *testing.T) {
	const offset = api.Instant(1e15)
	line := &Timeline{offset: offset, tied: offset, margin: 1}
	for i, leader := range []string{"old", "", "", "new", "new"} {
		line.agents.noteLeader(leader)
		if wait := line.followMajority("a", offset.Add(time.Minute), time.Duration(i)*votingPatience); wait != (i < 4) {
			t.Errorf("in step %d it waits: %t", i, wait)
		}
	}
}

func TestAReadingCountsOnceItsCallerIsKnownToBeAdmitted(t *testing.T) {
	line, unreadable := &Timeline{}, errors.New("behind")
	for _, host := range []api.StableID{"a", ""} {
		c := Caller{Key: string(host), Host: func() (api.StableID, error) { return host, unreadable }}
		line.Consider(c, 1e15, func() string { return "" })
	}
	before := len(line.witnesses)
	unreadable = nil
	if line.checkCallers(); before != 0 || len(line.witnesses) != 1 {
		t.Errorf("%d counted at first, and then %v", before, line.witnesses)
	}
}
