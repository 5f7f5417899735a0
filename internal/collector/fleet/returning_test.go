package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/topology"
)

// linkOfC returns the cable that threeHosts has, and twoHosts lacks.
func linkOfC(o *orders) topology.LinkID {
	host, _ := o.named("c")
	return o.topology.Devices[host].Out[0]
}

func TestADrainedLinkIsTestedOnItsReturnWhateverWasLoadedMeanwhile(t *testing.T) {
	t.Parallel()
	newSwitch := strings.ReplaceAll(threeHosts, "tor", "leaf")
	newPort := strings.ReplaceAll(threeHosts, "swp3", "Ethernet3")
	for name, c := range map[string]struct {
		ending api.Ending
		loads  []string
		tests  int
	}{
		"its switch is renamed":      {api.Drained, []string{newSwitch}, 1},
		"its port is renamed":        {api.Drained, []string{newPort}, 1},
		"one load lacks it":          {api.Drained, []string{twoHosts, threeHosts}, 1},
		"renamed, and then lacking":  {api.Drained, []string{newPort, twoHosts, newPort}, 1},
		"unplugged after it closed":  {api.UnderTraffic, []string{twoHosts, threeHosts}, 1},
		"renamed, and never drained": {api.UnderTraffic, []string{newPort}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, w := startManager(t, threeHosts), newDrainWatch()
			o, err := m.currentOrders(t.Context())
			must(t, err)
			f := &api.Finding{ID: "f", Kind: api.Loss, State: api.Closed, Ending: c.ending}
			f.Link, f.LastSeen = new(o.topology.API(linkOfC(o))), time.Now().Add(-time.Hour)
			o.topology.Identify(f)
			must(t, m.Change(store.Change{Findings: []api.Finding{*f}}))
			look := func(rate float64) {
				var found analysis.Overview
				found.Rates = slices.Repeat([]float64{rate}, len(o.topology.Links))
				m.followDrains(w)
				m.testReturned(w, o, &found)
			}
			for _, csv := range c.loads {
				m.load(t, csv+"# dropsight end\n")
				o, err = m.currentOrders(t.Context())
				must(t, err)
				look(0)
			}
			go performTasks(t, m, o)
			termtest.Eventually(t, "the agents are there", func() bool { return m.registry.heard("c") })
			look(o.plan.Load(linkOfC(o)))
			look(o.plan.Load(linkOfC(o)))
			f, err = m.Finding(t.Context(), "f")
			if must(t, err); len(f.Verified) != c.tests || c.tests > 0 && f.Verified[0].Outcome != api.Clean {
				t.Errorf("its tests are %+v", f.Verified)
			}
		})
	}
}
