package score

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/scenario"
)

// change alters a right finding, and names the failure that must follow.
type change struct {
	name, failure string
	apply         func(*rig, *api.Finding)
}

func tryChanges(t *testing.T, start func(*testing.T) (*rig, api.Finding), changes ...change) {
	for _, c := range append(changes, change{"unchanged", "", func(*rig, *api.Finding) {}}) {
		t.Run(c.name, func(t *testing.T) {
			r, f := start(t)
			c.apply(r, &f)
			r.show(20, f)
			r.expect(c.failure)
		})
	}
}

func TestABlameMustOverlapTheFault(t *testing.T) {
	r := floorRig(t, "")
	r.show(13, r.loss("f", 10.1, 11.8))
	r.show(43, r.loss("g", 40, 42))
	if s := r.expect("false blame"); s.FalseBlames != 1 || s.Misses != 0 {
		t.Errorf("%d false blames and %d misses", s.FalseBlames, s.Misses)
	}
	r = floorRig(t, "")
	r.show(13, r.loss("early", 5, 7))
	if s := r.expect("false blame"); s.Tally.Unreported != 1 {
		t.Errorf("the tally is %+v", s.Tally)
	}
}

func TestAFaultMayBeFoundBeforeTimeZero(t *testing.T) {
	r := newRig(t, fleet, "{id: a, before_start: true, do: drop, rate: 0.0003, "+uplink+"}")
	r.Events[0].Start = at(-5)
	r.drop("a", r.near, -3)
	r.show(-1, r.loss("f", -3, -2))
	r.expect("")
}

func TestACableThatIsRoutedAround(t *testing.T) {
	tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
		r := newRig(t, fleet, "{id: a, at: 10, for: 2, repeat: {every: 4, times: 2}, do: link_down, converge_ms: 500, "+uplink+"}")
		r.drop("a#1", r.near, 10.1, 10.4)
		r.drop("a#2", r.near, 14.1, 14.4)
		f := r.loss("f", 10.1, 14.4)
		f.Link, f.Suspects, f.Severity = nil, []api.Link{r.uplink, scenario.Reverse(r.uplink)}, api.Warning
		return r, f
	},
		change{"its group", "", func(r *rig, f *api.Finding) { f.Suspects = append(f.Suspects, r.link("tor-0-0-0", "agg-0-0-1")) }},
		change{"more than its group", "not its group", func(r *rig, f *api.Finding) { f.Suspects = append(f.Suspects, r.link("agg-0-0-0", "tor-0-0-1")) }},
		change{"unlocated", "not its group", func(_ *rig, f *api.Finding) { f.Suspects = nil }},
		change{"critical", "pages for a#1", func(_ *rig, f *api.Finding) { f.Severity = api.Critical }},
		change{"critical at first", "pages for a#1", func(r *rig, _ *api.Finding) { r.show(12, r.loss("f", 10.1, 10.4)) }},
		change{"one for each flap", "has 2 findings", func(r *rig, f *api.Finding) {
			second := *f
			second.ID, second.Started, f.LastSeen = "g", at(14.1), at(10.4)
			r.show(17, second)
		}},
		change{"its switch", "false blame", func(_ *rig, f *api.Finding) { f.Device = "agg-0-0-0" }},
		change{"after routes moved", "false blame", func(_ *rig, f *api.Finding) { f.Started, f.LastSeen = at(15.5), at(16) }},
	)
}

func TestACableWithNoWayAroundPages(t *testing.T) {
	tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
		r := newRig(t, fleet, "{id: a, at: 10, for: 4, do: link_down, converge_ms: 500, "+uplink+"}")
		r.drop("a", r.near, 10.1, 13.9)
		return r, r.loss("f", 10.1, 13.9)
	}, change{"warning", "not critical", func(_ *rig, f *api.Finding) { f.Severity = api.Warning }})
}

func TestADrainIsNoFinding(t *testing.T) {
	const drain = "{at: 10, for: 4, do: drain, " + uplink + "}"
	newRig(t, fleet, drain).expect("")
	r := newRig(t, fleet, drain)
	r.show(13, r.loss("f", 10.1, 11))
	r.expect("false blame")
	r = newRig(t, fleet, drain)
	r.show(13, finding("f", api.Unknown, 10.1, 11))
	r.expect("nothing behind it")
}

func TestABlackHole(t *testing.T) {
	tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
		r := newRig(t, fleet, "{id: a, at: 10, for: 4, do: blackhole, switch: agg-0-0-0, to: {host: 0, pod: [0, 1]}}")
		r.drop("a", r.near, 10.1, 10.5, 11, 12)
		r.drop("a", r.far, 10.2, 10.6, 11, 13)
		f := r.loss("f", 10.1, 13)
		f.Link, f.Device = nil, "agg-0-0-0"
		f.Suspects = r.Events[0].Links
		f.Unreachable = []api.Reach{{From: "tor-0-0-0", To: "tor-0-0-1"}, {From: "host-0-0-0-1", To: witness}}
		return r, f
	},
		change{"the links of its switch", "", func(r *rig, f *api.Finding) {
			f.Device, f.Suspects = "", []api.Link{r.uplink, r.link("agg-0-0-0", "tor-0-0-1")}
		}},
		change{"a link of its switch", "wrong place", func(r *rig, f *api.Finding) { f.Device, f.Link = "", &r.uplink }},
		change{"a longer list", "not found (listed)", func(r *rig, f *api.Finding) {
			f.Device, f.Suspects = "", []api.Link{r.link("agg-0-0-0", "tor-0-0-1"), r.link("tor-0-1-0", witness)}
		}},
		change{"the victim's cable", "false blame", func(r *rig, f *api.Finding) { f.Device, f.Link = "", new(r.link("tor-0-1-0", witness)) }},
		change{"a port that the lost probes do not take", "false blame", func(r *rig, f *api.Finding) { f.Device, f.Link = "", new(scenario.Reverse(r.uplink)) }},
		change{"a port with another story", "not found", func(r *rig, f *api.Finding) { f.Device, f.Link, f.Unreachable = "", &r.uplink, nil }},
		change{"the next switch", "false blame", func(_ *rig, f *api.Finding) { f.Device = "tor-0-0-0" }},
		change{"nobody unreachable", "who is unreachable", func(_ *rig, f *api.Finding) { f.Unreachable = nil }},
		change{"the wrong way", "lost nothing", func(_ *rig, f *api.Finding) { f.Unreachable[1] = api.Reach{From: witness, To: "tor-0-0-0"} }},
		change{"a victim left out", "does not give", func(_ *rig, f *api.Finding) { f.Unreachable = f.Unreachable[:1] }},
		change{"warning", "not critical", func(_ *rig, f *api.Finding) { f.Severity = api.Warning }},
	)
}

func TestABlackHoleIsJudgedByItsSwitchsFinding(t *testing.T) {
	r := newRig(t, fleet, "{id: a, at: 10, for: 4, do: blackhole, switch: agg-0-0-0, pair_share: 0.5}", "{id: b, at: 9, for: 1.5, do: drop, rate: 1, "+uplink+"}")
	r.drop("a", r.near, 10.6, 10.7, 11, 11.5, 12, 12.5, 13, 13.5)
	port := r.loss("port", 9, 10.5)
	port.Unreachable = []api.Reach{{From: witness, To: "tor-0-0-0"}}
	r.show(12, port)
	hole := r.loss("hole", 10.6, 13.5)
	hole.Link, hole.Device, hole.Suspects = nil, "agg-0-0-0", r.Events[1].Links
	hole.Unreachable = []api.Reach{{From: "tor-0-0-0", To: "tor-0-0-1"}}
	r.show(14, hole)
	r.expect("")
}

// noisyUplink is a background in which the uplink loses over twice the mean, and its other direction less.
const noisyUplink = "background: 0.00001\nbackground_spread: 1.2\nseed: 22\n"

func TestFaintLossIsAWarning(t *testing.T) {
	for _, c := range [][]string{{noisyUplink}, {"", "{at: 1, do: drop, rate: 0.00005, " + uplink + "}"}} {
		tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
			r := newRig(t, fleet+c[0], c[1:]...)
			f := r.loss("f", 2, 19)
			f.Severity, f.LossRateLow = api.Warning, 1e-6
			return r, f
		},
			change{"critical", "wrong place", func(_ *rig, f *api.Finding) { f.Severity = api.Critical }},
			change{"harm", "wrong place", func(_ *rig, f *api.Finding) { f.Kind = api.Harm }},
			change{"said to be heavy", "false blame", func(_ *rig, f *api.Finding) { f.LossRateLow = 0.5 }},
			change{"heavy, with no range", "false blame", func(_ *rig, f *api.Finding) { f.LossRate = 0.5 }},
			change{"the switch", "false blame", func(r *rig, f *api.Finding) { f.Link, f.Device, f.Suspects = nil, "agg-0-0-0", []api.Link{r.uplink} }},
			change{"an unlocated page", "pages for no fault", func(_ *rig, f *api.Finding) { f.Link, f.Severity = nil, api.Critical }},
		)
	}
}

func TestAWarningMustFitItsPortsBackground(t *testing.T) {
	tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
		r := newRig(t, fleet+noisyUplink)
		f := r.loss("f", 2, 19)
		f.Severity, f.LossRateLow = api.Warning, 1e-7
		return r, f
	},
		change{"overstated", "wrong kind or weight", func(_ *rig, f *api.Finding) { f.LossRateLow = 5e-5 }},
		change{"an ordinary port", "wrong place", func(r *rig, f *api.Finding) { f.Link = new(scenario.Reverse(r.uplink)) }},
	)
}

func TestAFindingClaimsOnlyItsOwnFaultsHarm(t *testing.T) {
	tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
		r := floorRig(t, "")
		return r, r.loss("f", 10.1, 11.8)
	},
		change{"a few stray trains", "", func(_ *rig, f *api.Finding) { f.Hits, f.Harmed, f.LastSeen = 10, 1000, at(17) }},
		change{"another fault's trains", "overstates", func(_ *rig, f *api.Finding) { f.Hits, f.Harmed = 700, 70000 }},
		change{"another fault's start", "overstates", func(_ *rig, f *api.Finding) { f.Started = at(5) }},
	)
}

func TestCongestionNeverPages(t *testing.T) {
	tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
		r := newRig(t, fleet, "{id: a, at: 10, for: 4, do: congest, load: 1, queue_ms: 5, "+uplink+"}")
		r.drop("a", r.near, 10.1, 13)
		f := r.loss("f", 10.1, 13)
		f.Kind = api.Congestion
		return r, f
	},
		change{"critical", "must be a warning", func(_ *rig, f *api.Finding) { f.Severity = api.Critical }},
		change{"critical loss", "pages for a (congest)", func(_ *rig, f *api.Finding) { f.Kind = api.Loss }},
		change{"loss", "about congestion", func(_ *rig, f *api.Finding) { f.Kind, f.Severity = api.Loss, api.Warning }},
		change{"elsewhere", "false blame", func(r *rig, f *api.Finding) { f.Link = new(scenario.Reverse(r.uplink)) }},
	)
}

func TestAFloorFaultPages(t *testing.T) {
	tryChanges(t, func(t *testing.T) (*rig, api.Finding) {
		r := floorRig(t, "")
		return r, r.loss("f", 10.1, 11.8)
	},
		change{"warning", "not critical", func(_ *rig, f *api.Finding) { f.Severity = api.Warning }},
		change{"congestion", "false blame", func(_ *rig, f *api.Finding) { f.Kind = api.Congestion }},
	)
}

func TestOutcomes(t *testing.T) {
	for want, apply := range map[Tally]func(*rig, *api.Finding){
		{Due: 1, Named: 1, Ranges: 1, RangesHeld: 1}: func(_ *rig, f *api.Finding) { f.LossRateLow, f.LossRateHigh = 2e-4, 4e-4 },
		{Due: 1, Named: 1, Ranges: 1}:                func(_ *rig, f *api.Finding) { f.LossRateLow, f.LossRateHigh = 4e-4, 8e-4 },
		{Due: 1, Named: 1, Ranges: 1, Flawed: 1}:     func(_ *rig, f *api.Finding) { f.Tuples = nil },
		{Due: 1, OtherShortlist: 1}: func(r *rig, f *api.Finding) {
			f.Link, f.Suspects = nil, []api.Link{r.uplink, r.link("agg-0-0-0", "tor-0-0-1")}
		},
		{Due: 1, Unlocated: 1}:  func(_ *rig, f *api.Finding) { f.Link = nil },
		{Due: 1, Unreported: 1}: func(r *rig, f *api.Finding) { f.Link, f.Tuples = nil, []api.Tuple{r.beside} },
	} {
		r := floorRig(t, "")
		f := r.loss("f", 10.1, 11.8)
		apply(r, &f)
		r.show(13, f)
		want.Alone, want.InTime, want.AloneInTime = 1, want.Named, want.Named
		if got := Judge(r.Run).Tally; got != want {
			t.Errorf("got %#v; want %#v", got, want)
		}
	}
}

func TestAFirstLossMustBeARealLossThatCouldBeTheFirst(t *testing.T) {
	// The other fault shares the path of near. It dropped probes there, and ended just before this one began.
	const other = "{id: o, at: 8, for: 1.9, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}"
	for firstLoss, fair := range map[float64]bool{8.5: false, 9.2: false, 9.4: false, 9.6: true, 10.1: true, 10.3: false, 10.5: true, 10.9: false} {
		r := floorRig(t, "", other)
		for _, seconds := range []float64{8.5, 9.2, 9.6} {
			r.Truth.Add(fabric.Harm{Event: "o", Time: at(seconds), Link: r.link("agg-0-0-0", "tor-0-0-1"), Tuple: r.near, Change: "drop", Probe: true})
		}
		r.show(13, r.loss("f", firstLoss, 11.8))
		if s := Judge(r.Run); s.OK != fair {
			t.Errorf("a first loss at %g s: %q", firstLoss, s.Failures)
		}
	}
}
