package watch

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestAHostsDelayMayHaveBegunBeforeItsFinding(t *testing.T) {
	r := newRig(t, leafSpine())
	r.change(store.Change{Findings: []api.Finding{{
		ID: "f", State: api.Closed, Kind: api.Unknown, Host: "a1", Cause: api.Unlocated, Started: at(53), LastSeen: at(58),
	}}})
	r.runTo(100)
	r.want("a1 a2", 40, 50, "unknown; f maybe")
	r.want("a1 a2", 20, 40, "clean")
	r.want("b1 a2", 40, 50, "clean")
}
