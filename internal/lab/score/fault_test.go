package score

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func floorRig(t *testing.T, header string, more ...string) *rig {
	r := newRig(t, fleet+header, append([]string{floor}, more...)...)
	r.drop("a", r.near, 10.1, 10.9)
	r.drop("a", r.far, 10.5, 11.8)
	return r
}

func TestARightFindingPasses(t *testing.T) {
	r := floorRig(t, "")
	r.show(13, r.loss("f", 10.1, 11.8))
	s := r.expect("")
	text, err := json.Marshal(s)
	if want := `"faults":[{"id":"a","hits":4,"found":true,"seconds":3,"first_loss_error_ms":0,"onset_error_ms":20,`; err != nil || !strings.Contains(string(text), want) {
		t.Errorf("score.json is %s (%v); want it to hold %s", text, err, want)
	}
	if *s.SecondsP99 != 3 || *s.OnsetEarliestHeld != 1 || s.ThinnestPortPPS != 30000 {
		t.Errorf("figures are wrong: %s", text)
	}
}

func TestAWrongFindingFails(t *testing.T) {
	for _, c := range []struct {
		name, failure string
		blames        int
		change        func(*rig, *api.Finding)
	}{
		{"wrong port", "false blame", 1, func(r *rig, f *api.Finding) { f.Link = new(r.link("tor-0-0-0", "agg-0-0-1")) }},
		{"wrong direction", "false blame", 1, func(r *rig, f *api.Finding) { f.Link = new(r.link("agg-0-0-0", "tor-0-0-0")) }},
		{"wrong kind", "false blame", 1, func(_ *rig, f *api.Finding) { f.Kind = api.Corruption }},
		{"withdrawn", "not found", 0, func(_ *rig, f *api.Finding) { f.State = api.Withdrawn }},
		{"needless shortlist", "among 2 links", 0, func(r *rig, f *api.Finding) {
			f.Link, f.Suspects = nil, []api.Link{r.uplink, r.link("agg-0-0-0", "tor-0-0-1")}
		}},
		{"shortlist without it", "false blame", 2, func(r *rig, f *api.Finding) {
			f.Link, f.Suspects = nil, []api.Link{r.link("tor-0-0-0", "agg-0-0-1"), r.link("agg-0-0-0", "tor-0-0-1")}
		}},
		{"whole switch", "false blame", 2, func(r *rig, f *api.Finding) {
			f.Link, f.Device, f.Suspects = nil, "agg-0-0-0", []api.Link{r.uplink, r.link("agg-0-0-0", "tor-0-0-1")}
		}},
		{"no tuples", "no five-tuples", 0, func(_ *rig, f *api.Finding) { f.Tuples = nil }},
		{"stray tuple", "does not cross", 0, func(r *rig, f *api.Finding) { f.Tuples = append(f.Tuples, r.beside) }},
		{"tuples share more", "do not clear", 0, func(r *rig, f *api.Finding) { f.Tuples, f.CleanTuples = f.Tuples[:1], []api.Tuple{r.beside} }},
		{"clean tuple crosses", "clean five-tuple", 0, func(r *rig, f *api.Finding) { f.CleanTuples = []api.Tuple{r.far} }},
		{"no witness", "no witness", 0, func(_ *rig, f *api.Finding) { f.Witnesses = nil }},
		{"first loss late", "51 ms off", 0, func(_ *rig, f *api.Finding) { f.Witnesses[0].FirstLoss = at(10.151) }},
		{"one witness early", "60 ms off", 0, func(_ *rig, f *api.Finding) {
			f.Witnesses = append(f.Witnesses, api.Witness{Receiver: "host-0-0-1-0", FirstLoss: at(10.04)})
		}},
		{"not the receiver's clock", "30000 ms off", 0, func(r *rig, _ *api.Finding) {
			r.Clocks[witness] = []ClockSetting{{From: zero, Offset: 30 * time.Second}}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := floorRig(t, "")
			f := r.loss("f", 10.1, 11.8)
			c.change(r, &f)
			r.show(13, f)
			if s := r.expect(c.failure); s.FalseBlames != c.blames || s.Misses != 1 {
				t.Errorf("%d false blames and %d misses; want %d and 1", s.FalseBlames, s.Misses, c.blames)
			}
		})
	}
}

func TestCleanTuplesClearSharedLinks(t *testing.T) {
	r := floorRig(t, "")
	f := r.loss("f", 10.1, 11.8)
	f.Tuples = f.Tuples[:1]
	f.CleanTuples = []api.Tuple{r.beside, r.tuple(witness, "tor-0-1-0", "agg-0-1-0", "spine-0-0-0", "agg-0-0-0", "tor-0-0-1", "host-0-0-1-0")}
	r.show(13, f)
	r.expect("")
}

func TestLateFindings(t *testing.T) {
	for _, c := range []struct {
		event, failure string
		nodes          []string
	}{
		{"{do: partition, at: 9, for: 10, agents: {pod: 2}}", "only after 15.1 s", nil},
		{"{do: partition, at: 9, for: 10}", "", nil},
		{"{do: collector_kill, at: 9, for: 10, node: leader}", "only after 15.1 s", []string{"0"}},
		{"{do: collector_kill, at: 9, for: 10, node: all}", "", []string{"0", "1", "2"}},
	} {
		r := floorRig(t, "", c.event)
		r.Events[0].Nodes = c.nodes
		vague := r.loss("f", 10.1, 11.8)
		vague.Link, vague.Suspects = nil, []api.Link{r.uplink, r.link("agg-0-0-0", "tor-0-0-1")}
		r.show(13, vague)
		r.show(25.1, r.loss("f", 10.1, 11.8))
		r.expect(c.failure)
	}
}

func TestABlameCountsAfterItsWithdrawal(t *testing.T) {
	r := floorRig(t, "")
	wrong := r.loss("g", 10.1, 11.8)
	wrong.Link = new(r.link("agg-0-0-0", "tor-0-0-1"))
	r.show(12, wrong)
	wrong.State, wrong.Link = api.Withdrawn, nil
	r.show(13, wrong)
	r.show(13, r.loss("f", 10.1, 11.8))
	if s := r.expect("false blame"); s.FalseBlames != 1 || !s.Faults[0].Found {
		t.Errorf("got %+v", s)
	}
}

func TestOneFindingEach(t *testing.T) {
	r := floorRig(t, "")
	r.show(13, r.loss("f", 10.1, 11.8))
	r.show(14, r.loss("g", 10.1, 11.8))
	r.expect("has 2 findings")

	flapping := func() *rig {
		r := newRig(t, fleet, "{id: a, at: 10, for: 2, repeat: {every: 6, times: 2}, do: drop, rate: 0.001, "+uplink+"}")
		r.drop("a#1", r.near, 10.1)
		r.drop("a#2", r.far, 16.2)
		r.show(13, r.loss("f", 10.1, 11.8))
		return r
	}
	flapping().expect("fault a#2")
	r = flapping()
	r.show(19, r.loss("g", 16.2, 17.8))
	r.expect("has 2 findings")
	r = flapping()
	r.show(19, r.loss("f", 10.1, 17.8))
	if f := r.expect("").Faults[1]; f.Continues != "a#1" || *f.Seconds != 3 {
		t.Errorf("the second flap is %+v", f)
	}
}

func TestWhatThePromiseBinds(t *testing.T) {
	const ownLink = "port: {tier: host, pod: 0, rack: 0, host: 0, direction: up}"
	for event, binds := range map[string]bool{
		"for: 2, do: drop, rate: 0.0003, " + uplink:                    true, // although it hit nothing
		"for: 2, do: drop, rate: 0.0002, " + uplink:                    false,
		"for: 1.9, do: drop, rate: 1, " + uplink:                       false,
		"for: 2, do: drop, rate: 0.0003, min_bytes: 1400, " + uplink:   false,
		"for: 2, do: drop, rate: 0.0002, expect: found, " + uplink:     true,
		"for: 9, do: link_down, converge_ms: 500, " + uplink:           false,
		"for: 9, do: link_down, converge_ms: 2000, " + uplink:          true,
		"for: 9, do: delay, ms: 100, " + uplink:                        false,
		"for: 2, do: drop, rate: 0.0003, " + ownLink:                   false, // its only witness is cut off
		"for: 9, do: drop, rate: 0.0003, " + ownLink:                   true,
		"for: 2, do: drop, rate: 0.0003, expect: nothing, " + uplink:   false,
		"for: 2, do: flip, rate: 0.0003, offset: 1, bit: 0, " + uplink: false,
	} {
		r := newRig(t, fleet, "{at: 10, "+event+"}", "{at: 9, for: 3, do: firewall, agent: {pod: 0, rack: 0, host: 0}}")
		if s := Judge(r.Run); s.Faults[0].Binding != binds || s.OK == binds || s.SecondsMax != nil {
			t.Errorf("%s: binding is %t and ok is %t", event, s.Faults[0].Binding, s.OK)
		}
	}
}

func TestTolerance(t *testing.T) {
	floorRig(t, "tolerance: {misses: 1}\n").expect("")
	r := floorRig(t, "tolerance: {misses: 1}\n")
	f := r.loss("f", 10.1, 11.8)
	f.Link = new(r.link("agg-0-0-0", "tor-0-0-0"))
	r.show(13, f)
	r.expect("false blame")
}

func TestLossOnALinkThatOnlyDelays(t *testing.T) {
	for _, c := range []struct {
		event, failure string
		state          api.State
	}{
		{"do: delay, ms: 1900", "false blame", api.Withdrawn},
		{"do: duplicate, rate: 1", "false blame", api.Open},
		{"do: reorder, rate: 0.1, hold_ms: 3000", "false blame", api.Closed},
		{"do: reorder, rate: 0.1, hold_ms: 3000", "", api.Withdrawn},
	} {
		r := newRig(t, fleet, "{at: 10, for: 2, "+c.event+", "+uplink+"}")
		f := r.loss("f", 10.1, 11.8)
		r.show(13, f)
		f.State = c.state
		r.show(14, f)
		r.expect(c.failure)
	}
}

func TestTimesAreOnTheReceiversClockThen(t *testing.T) {
	r := floorRig(t, "")
	r.Clocks[witness] = []ClockSetting{
		{From: zero, Offset: -time.Hour},
		{From: at(0.1), Offset: 30 * time.Second, DriftPPM: 10000},
		{From: at(12.5), Offset: time.Hour},
	}
	f := r.loss("f", 10.1, 11.8)
	f.Witnesses[0].FirstLoss = at(40.21)
	r.show(13, f)
	if off := *r.expect("").Faults[0].FirstLossErrorMS; off != 10 {
		t.Errorf("first_loss is %v ms off; want 10", off)
	}
}

func TestPreciseScoresTheOnset(t *testing.T) {
	for onset, failure := range map[float64]string{10.04: "", 10.06: "onset is 60 ms off"} {
		r := floorRig(t, "profile: precise\n")
		f := r.loss("f", 10.1, 11.8)
		f.Witnesses[0].Onset = at(onset)
		r.show(13, f)
		r.expect(failure)
	}
}

func TestAFirstLossThatNobodyCouldKnow(t *testing.T) {
	const other = "{at: 5, for: 9, do: drop, rate: 0.0001, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}"
	const blinded = "{at: 5, for: 9, do: firewall, agent: {pod: 0, rack: 1, host: 0}}"
	const copied = "{at: 5, for: 9, do: duplicate, rate: 0.05, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}"
	for _, event := range []string{other, blinded, copied} {
		for firstLoss, failure := range map[float64]string{10.5: "", 10.9: "800 ms off"} {
			r := floorRig(t, "", event)
			r.show(13, r.loss("f", firstLoss, 11.8))
			if s := r.expect(failure); s.OK && s.FirstLossExcused != 1 {
				t.Errorf("%d are counted as excused", s.FirstLossExcused)
			}
		}
	}
}

func TestAWholeSwitchIsOneFinding(t *testing.T) {
	r := newRig(t, fleet, "{id: a, at: 10, for: 2, do: drop, rate: 1, switch: agg-0-0-0}")
	r.drop("a", r.near, 10.1)
	f := r.loss("f", 10.1, 11.8)
	f.Link, f.Device, f.Suspects = nil, "agg-0-0-0", r.Events[0].Links
	r.show(13, f)
	r.expect("")
	r.show(14, r.loss("g", 10.1, 11.8))
	r.expect("the failure of agg-0-0-0 in a has 2 findings")
}

func TestTheExactShortlistIsFound(t *testing.T) {
	r := floorRig(t, "")
	twin := r.link("tor-0-0-0", "agg-0-0-1")
	r.Scenario.Twins()[r.uplink] = []api.Link{r.uplink, twin}
	f := r.loss("f", 10.1, 11.8)
	f.Link, f.Suspects = nil, []api.Link{twin, r.uplink}
	r.show(13, f)
	r.expect("")
}
