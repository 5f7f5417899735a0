package exposure

import (
	"math"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

func second(n float64) api.Instant {
	return api.Instant(1e9).Add(time.Duration(n * float64(time.Second)))
}

// tell gives the meter a heartbeat from an end that vouches for the given times.
func tell(m *Meter, id route.EndID, now api.Instant, times ...interval.Interval) {
	var spans []api.Span
	for _, v := range times {
		trains := int64(300 * v.Length().Seconds())
		spans = append(spans, api.Span{From: v.From, Until: v.Until, Trains: trains, Probes: 100 * trains})
	}
	end := &m.fabric.Ends[id]
	m.Heartbeat(end.Host, &api.Heartbeat{Tallies: []api.Tally{{Addr: end.Addr, Sent: spans, Heard: spans}}}, now)
}

func steadyFleet(t *testing.T) *Meter {
	topo := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{4, 3}, {4, 2}, {3, 3}}}, ECMP: 3, AggUplinks: 2})
	m := New(route.New(topo))
	for range 2 {
		for id := range route.EndID(len(m.ends)) {
			tell(m, id, second(10), interval.Of(second(0), second(9.8)))
		}
	}
	return m
}

func TestASlotIsWorkedOutAgainOnlyForNews(t *testing.T) {
	m := steadyFleet(t)
	at, uplink := second(10.6), route.LinkSite(m.fabric.Trunks(m.fabric.Racks[0].Switches[0])[0])
	load, usual := m.PresumedAt(at), m.Presumed(uplink, at)
	if tell(m, 0, second(12), interval.Of(second(0), second(11.8))); m.PresumedAt(at) != load {
		t.Error("a tally that confirmed the load had it worked out again")
	}
	tell(m, 1, second(12), interval.Of(second(0), second(10)), interval.Of(second(11.5), second(11.8)))
	if own, rack := m.Presumed(route.LinkSite(m.fabric.Ends[1].Up[0]), at), m.Presumed(uplink, at); own != 0 || math.Abs(rack/usual-0.75) > 0.02 {
		t.Errorf("with one of four hosts paused, its link carries %g and an uplink %g of %g", own, rack, usual)
	}
}

func TestALinkAloneGetsWhatItDoesAmongAll(t *testing.T) {
	m := steadyFleet(t)
	m.setWeight(m.fabric.Trunks(m.fabric.Racks[0].Switches[0])[0], 0.3)
	v := interval.Of(second(2), second(4))
	for l, want := range m.load(v, true).trunkRates() {
		if got := m.load(v, true).Link(topology.LinkID(l)); !m.fabric.HostLink(topology.LinkID(l)) && (want == 0 || math.Abs(got/float64(want)-1) > 1e-4) {
			t.Errorf("%v carries %g, or %g", m.fabric.API(topology.LinkID(l)), got, want)
		}
	}
}
