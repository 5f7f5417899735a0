package score

import (
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
)

func TestAWrongPlaceOfAnyKindInAnyVersion(t *testing.T) {
	for _, kind := range api.Kinds() {
		r := floorRig(t, "")
		early := finding("f", kind, 10.1, 10.5)
		early.Severity, early.Suspects = api.Warning, []api.Link{r.link("tor-0-0-0", "agg-0-0-1"), r.link("agg-0-0-0", "tor-0-0-1")}
		r.show(11, early)
		r.show(13, r.loss("f", 10.1, 11.8))
		s := r.expect("wrong place")
		if len(s.WrongPlaces) != 1 || len(s.Grave) != 1 || !strings.HasSuffix(s.WrongPlaces[0], "on then: a (drop tor-0-0-0->agg-0-0-0)") {
			t.Errorf("%s: the wrong places are %q, and grave are %q", kind, s.WrongPlaces, s.Grave)
		}
	}
}

func TestAWrongKindIsNoWrongPlace(t *testing.T) {
	r := floorRig(t, "")
	f := r.loss("f", 10.1, 11.8)
	f.Kind = api.Congestion
	r.show(13, f)
	if s := r.expect("went unpaged as congestion"); len(s.WrongPlaces) != 0 || s.WrongKinds != 1 || len(s.UnpagedAsCongestion) != 1 || len(s.Grave) != 1 {
		t.Errorf("got %+v", s)
	}
	r.show(14, r.loss("f", 10.1, 11.8))
	if s := r.expect("wrong kind"); len(s.Grave) != 0 {
		t.Errorf("it paged in the end, but grave are %q", s.Grave)
	}
}

func TestHarm(t *testing.T) {
	start := func() (*rig, api.Finding) {
		r := floorRig(t, "")
		f := r.loss("f", 10.1, 10.5)
		f.Kind, f.Severity = api.Harm, api.Warning
		r.show(10.75, f)
		return r, f
	}
	r, _ := start()
	if !Waiting(r.Run) {
		t.Error("it does not wait for harm to become something")
	}
	if s := r.expect("not critical"); s.Faults[0].InTime || s.Faults[0].PagedSeconds != nil {
		t.Errorf("got %+v", s.Faults[0])
	}
	r.show(13, r.loss("f", 10.1, 11.8))
	if f := r.expect("").Faults[0]; *f.Seconds != 0.75 || *f.PagedSeconds != 3 || !f.InTime || f.Overlaps || !f.Floor {
		t.Errorf("got %+v", f)
	}
	r.Sightings[1].Finding.Opened = at(13)
	r.expect("did not keep the time")

	r, f := start()
	f.Severity = api.Critical
	r.show(11, f)
	r.show(13, r.loss("f", 10.1, 11.8))
	r.expect("must be a warning")

	r = newRig(t, fleet, "{at: 10, for: 2, do: agent_pause, agent: {pod: 1, rack: 0, host: 0}}")
	r.show(13, label("l", witness, api.Paused, 10, 12))
	r.show(11, finding("f", api.Harm, 10, 11))
	r.expect("nothing behind it")
}

func TestAPageWithoutAFault(t *testing.T) {
	r := floorRig(t, "")
	r.show(13, r.loss("f", 10.1, 11.8))
	r.show(3, finding("g", api.Loss, 0, 1))
	if s := r.expect("pages for no fault"); len(s.FalsePages) != 1 || len(s.Grave) != 1 {
		t.Errorf("got %+v", s)
	}
}

func TestLateProbesAreNoLoss(t *testing.T) {
	for severity, failure := range map[api.Severity]string{api.Warning: "came within 2 s", api.Critical: "pages for no fault"} {
		r := newRig(t, fleet, "{id: a, at: 10, for: 2, do: reorder, rate: 0.1, hold_ms: 2000, "+uplink+"}")
		f := finding("f", api.Loss, 10, 12)
		f.Severity = severity
		r.show(13, f)
		r.expect(failure)
		f.Link = &r.uplink
		r.show(14, f)
		if s := r.expect("wrong kind"); len(s.Grave) != count(severity == api.Critical) {
			t.Errorf("as a %s on the link, grave are %q", severity, s.Grave)
		}
	}
}

func TestHostsThatReachEachOtherAreNotUnreachable(t *testing.T) {
	r := floorRig(t, "")
	f := r.loss("f", 10.1, 11.8)
	f.Unreachable = []api.Reach{{From: "tor-0-0-0", To: witness}}
	r.show(13, f)
	r.expect("reach each other")
}

func TestTwinsAreThoseOfTheTime(t *testing.T) {
	const third = "port: {tier: tor-up, rack: 2, uplink: 0}"
	for event, want := range map[string]Outcome{
		"{at: 5, for: 9, do: drain, " + third + "}":                      ExactShortlist,
		"{at: 5, for: 9, do: link_down, converge_ms: 50, " + third + "}": ExactShortlist,
		"{at: 5, for: 9, do: agent_pause, agents: {rack: 2}}":            ExactShortlist,
		"{at: 5, for: 6, do: drain, " + third + "}":                      OtherShortlist,
		"{at: 11, for: 6, do: drain, " + third + "}":                     OtherShortlist,
		"{at: 5, for: 9, do: partition, agents: {rack: 2}}":              OtherShortlist,
	} {
		r := newFabricRig(t, "topology: {hosts: [[[2, 2, 2]]], ecmp: 2}\nduration: 100\n", floor, event)
		r.Truth.Add(fabric.Harm{Event: "a", Time: at(10.1), Link: r.uplink, Change: "drop", Probe: true})
		f := finding("f", api.Loss, 10.1, 11.8)
		f.Suspects = []api.Link{r.uplink, r.link("agg-0-0-0", "tor-0-0-1")}
		r.show(13, f)
		for _, got := range Judge(r.Run).Faults {
			if got.ID == "a" && (got.Outcome != want || !got.Overlaps) {
				t.Errorf("beside %s: got %+v; want %s", event, got, want)
			}
		}
	}
}

func TestAPoolKeepsTheGraveFailuresOfSpoiltRuns(t *testing.T) {
	var pool Pool
	r := floorRig(t, "name: good\n")
	r.show(13, r.loss("f", 10.1, 11.8))
	pool.Add(Judge(r.Run))
	pool.Add(Judge(floorRig(t, "name: missed\n").Run))
	r = floorRig(t, "name: spoilt\n")
	r.Counts.Drops["x"], r.Problems = 1, []string{"crashed"}
	pool.Add(Judge(r.Run))
	var text strings.Builder
	pool.Print(&text)
	if pool.Share() != 0.5 || pool.Spoilt != 1 || !strings.Contains(text.String(), "- spoilt: crashed\n") || !strings.Contains(text.String(), "p50 3.00 s, p90 never") {
		t.Error(text.String())
	}
}

func TestAMissByChanceNeedsProof(t *testing.T) {
	for _, c := range []struct {
		met     uint64
		more    []float64
		failure string
	}{
		{60000, []float64{11}, ""},
		{60000, []float64{11, 11.1}, "not found"},
		{49000, nil, "not found"},
	} {
		r := floorRig(t, "")
		r.drop("a", r.near, c.more...)
		r.Counts.Exposed["a"] = c.met
		if s := r.expect(c.failure); s.Tally.ByChance != count(s.OK) || s.Tally.Unreported != 1 || s.Tally.InTime != 0 {
			t.Errorf("%+v: the tally is %#v", c, s.Tally)
		}
	}
}

func TestAPortBesideAFainterSwitchNeedsItsOwnFinding(t *testing.T) {
	r := newRig(t, fleet, "{id: s, at: 10, for: 2, do: drop, rate: 0.002, switch: agg-0-0-0}", "{id: a, at: 10, for: 2, do: drop, rate: 0.6, "+uplink+"}")
	r.drop("s", r.near, 10.1)
	r.drop("a", r.near, 10.1)
	whole := r.loss("f", 10.1, 11.8)
	whole.Link, whole.Device, whole.Suspects = nil, "agg-0-0-0", r.Events[0].Links
	r.show(14, whole)
	r.expect("fault a (drop")
	r.show(13, r.loss("g", 10.1, 11.8))
	r.expect("")
}

func TestASwitchIsNotDatedFromAPortThatHasItsOwnFinding(t *testing.T) {
	for from, failure := range map[float64]string{10.1: "", 9.1: "first_loss is 1000 ms off"} {
		r := newRig(t, fleet, "{id: s, at: 10, for: 2, do: drop, rate: 0.002, switch: agg-0-0-0}", "{id: a, at: 9, for: 2, do: drop, rate: 0.6, "+uplink+"}")
		r.drop("s", r.near, 10.1)
		r.drop("a", r.near, 9.1)
		whole := r.loss("f", from, 11.8)
		whole.Link, whole.Device, whole.Suspects = nil, "agg-0-0-0", r.Events[0].Links
		r.show(14, whole)
		r.show(13, r.loss("g", 9.1, 10.8))
		r.expect(failure)
	}
}

func TestARebootIsOneFindingForItsSwitch(t *testing.T) {
	tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
		r := newRig(t, fleet, "{id: a, at: 10, for: 8, do: link_down, converge_ms: 500, switch: agg-0-0-0}")
		r.drop("a", r.near, 10.1, 10.4)
		f := r.loss("f", 10.1, 10.4)
		f.Link, f.Device, f.Suspects, f.Severity = nil, "agg-0-0-0", r.Events[0].Links, api.Warning
		return r, f
	},
		change{"critical", "pages for a", func(_ *rig, f *api.Finding) { f.Severity = api.Critical }},
		change{"the next switch", "wrong place", func(_ *rig, f *api.Finding) { f.Device = "tor-0-0-0" }},
		change{"a cable beside it", "has 2 findings", func(r *rig, _ *api.Finding) {
			cable := r.loss("g", 10.1, 10.4)
			cable.Severity = api.Warning
			r.show(13, cable)
		}},
	)
}

func TestAWrongPlaceThatWasConfirmedIsCountedApart(t *testing.T) {
	for confirmed, want := range map[bool]int{false: 0, true: 1} {
		r := floorRig(t, "")
		wrong := finding("f", api.Loss, 10.1, 10.5)
		wrong.Link, wrong.Confirmed = new(r.link("tor-0-0-0", "agg-0-0-1")), confirmed
		r.show(11, wrong)
		right := r.loss("f", 10.1, 11.8)
		right.Confirmed = true
		r.show(13, right)
		if s := r.expect("wrong place"); s.WrongConfirmed != want {
			t.Errorf("confirmed %v: %d are counted", confirmed, s.WrongConfirmed)
		}
	}
}
