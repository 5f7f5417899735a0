package analysis

import (
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/topology"
)

func TestAFindingTakesNewNamesOnlyIfItsHarmOutlastsTheLoad(t *testing.T) {
	const loaded = 100
	parse := func(csv string) *topology.Topology {
		parsed, err := topology.Parse([]byte(csv))
		if err != nil {
			t.Fatal(err)
		}
		return parsed
	}
	before := parse(termtest.TwoHosts)
	for name, c := range map[string]struct {
		old, new       string
		state          api.State
		until          api.Instant
		given, renamed bool // the locator gets the new names; they are saved
	}{
		"a renamed switch":                {"tor", "leaf", api.Open, loaded + 1, true, true},
		"a fault that returns after that": {"tor", "leaf", api.Closed, loaded + 1, true, true},
		"a renamed port":                  {"swp1", "Ethernet0", api.Open, loaded + 1, true, true},
		"a move to a healthy port":        {"swp1", "swp9", api.Open, loaded - 1, true, false},
		"a move after it has closed":      {"swp1", "swp9", api.Closed, loaded - 1, false, false},
	} {
		after := parse(strings.ReplaceAll(termtest.TwoHosts, c.old, c.new)).After(before).Dated(before, loaded, time.Time{})
		findings := []api.Finding{{ID: "f", State: c.state, Link: new(before.API(0))}}
		p := Relabel(after, findings)
		given := *findings[0].Link == after.API(0)
		findings[0].Until = c.until
		p.Identify(findings)
		if renamed := *findings[0].Link == after.API(0); given != c.given || renamed != c.renamed {
			t.Errorf("%s: the locator got the new names: %v, and %s is saved", name, given, findings[0].Link)
		}
	}
}
