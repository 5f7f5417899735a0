package fleet

import (
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestATestJoinsAFindingWhoseLinkIsNowSpeltInCapitals(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	must(t, m.awaitOrders())
	link, capitals := parse(t, twoHosts).API(0), parse(t, strings.ToUpper(twoHosts))
	seen := m.Wall().Add(-1e9)
	must(t, m.Change(store.Change{Findings: []api.Finding{{ID: "a", State: api.Closed, Kind: api.Loss, Link: &link, Started: seen, LastSeen: seen}}}))
	findings, err := m.findingsOn(t.Context(), capitals, 0)
	must(t, err)
	must(t, m.record(m.orders.Load(), []api.Verification{{Outcome: api.Clean, Directions: []api.LinkTest{{Link: capitals.API(0)}}}}, "me", findings))
	findings, err = m.findingsOn(t.Context(), capitals, 0)
	if err != nil || len(findings) != 1 || findings[0].Proof() != api.Clean {
		t.Errorf("%+v, %v", findings, err)
	}
}
