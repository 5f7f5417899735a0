package discover

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
)

func TestTheLogKeepsSurveysThatShowWhichSwitchFollowsWhich(t *testing.T) {
	three, one := make([]netip.Addr, 3), make([]netip.Addr, 1)
	var l Log
	l.AddSurveys([]api.Survey{
		{Path: api.Path{Asked: 0b111, Hops: three}},
		{Path: api.Path{Asked: 0b010, Hops: three}},
		{Path: api.Path{Asked: 0b101, Hops: three}},
		{Path: api.Path{Asked: 0b111, Hops: three, Pieced: true}},
	}, 1)
	l.AddSurveys([]api.Survey{{Path: api.Path{Asked: 1, Hops: one}}}, 2)
	if all := l.Observations(); len(all.Traces) != 2 || len(all.Since(2).Traces) != 1 {
		t.Errorf("it keeps %+v", all.Traces)
	}
}

func TestAFullLogDropsItsOldestTraces(t *testing.T) {
	var l Log
	l.Add(Trace{}, 1)
	early := l.Observations()
	for at := range api.Instant(keptTraces) {
		l.Add(Trace{}, at+2)
	}
	kept := l.Observations().Traces
	if len(kept) > keptTraces || kept[0].At == 1 || kept[len(kept)-1].At != keptTraces+1 || early.Traces[0].At != 1 {
		t.Errorf("it keeps %d, from %d on", len(kept), kept[0].At)
	}
}
