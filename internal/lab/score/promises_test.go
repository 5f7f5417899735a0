package score

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
)

func label(id, host string, cause api.Cause, from, until float64) api.Finding {
	f := finding(id, api.Host, from, until)
	f.Host, f.Cause = host, cause
	return f
}

func TestHostLabels(t *testing.T) {
	const pause = "{id: p, at: 10, for: 2, do: agent_pause, agent: {pod: 1, rack: 0, host: 0}"
	right := label("f", witness, api.Paused, 10, 12)
	for _, c := range []struct {
		event, failure string
		labelled       int
		findings       []api.Finding
	}{
		{pause + "}", "", 1, []api.Finding{right}},
		{pause + "}", "got no label", 0, nil},
		{pause + "}", "got no label", 0, []api.Finding{label("f", witness, "", 10, 12)}},
		{pause + ", repeat: {every: 30, times: 2}}", "p#2", 1, []api.Finding{right}},
		{pause + ", cause: overload}", "not overload", 1, []api.Finding{right}},
		{pause + "}", "healthy host host-0-1-0-1", 1, []api.Finding{right, label("g", "host-0-1-0-1", api.Paused, 10, 12)}},
	} {
		r := newRig(t, fleet, c.event)
		for _, f := range c.findings {
			r.show(13, f)
		}
		if s := r.expect(c.failure); s.HostEventsLabelled != c.labelled {
			t.Errorf("%s: %d labelled; want %d", c.event, s.HostEventsLabelled, c.labelled)
		}
	}

	r := newRig(t, fleet, pause+"}")
	r.show(13, right)
	r.show(61, label("g", witness, api.Silent, 55, 60))
	r.expect("healthy host")

	r = newRig(t, fleet, pause+"}")
	blame := finding("g", api.Loss, 10, 12)
	blame.Link = new(r.link("tor-0-1-0", witness))
	r.show(13, right)
	r.show(13, blame)
	r.expect("false blame")
}

func TestFlips(t *testing.T) {
	bit := api.Flip{Layer: "payload", Offset: 50, Bit: 3, Value: 1}
	times := func(n int, f api.Flip) api.Flip { f.Count = n; return f }
	for _, c := range []struct {
		flips                         []api.Flip
		delivered, reported, invented int
	}{
		{[]api.Flip{times(2, bit)}, 2, 2, 0},
		{[]api.Flip{times(1, bit)}, 2, 1, 0},
		{[]api.Flip{times(3, bit)}, 3, 3, 0}, // the blinded host caught its own after all
		{[]api.Flip{times(4, bit)}, 3, 3, 1},
		{[]api.Flip{times(2, bit), {Layer: "payload", Offset: 51, Bit: 3, Value: 1, Count: 1}}, 2, 2, 1},
		{[]api.Flip{{Layer: "payload", Offset: 50, Bit: 3, Value: 0, Count: 2}}, 2, 0, 2},
		{[]api.Flip{{Layer: "payload", Offset: 50, Bit: 4, Value: 1, Count: 2}}, 2, 0, 2},
		{[]api.Flip{{Layer: "udp", Offset: 50, Bit: 3, Value: 1, Count: 2}}, 2, 0, 2},
	} {
		r := newRig(t, fleet,
			"{id: a, at: 10, for: 2, do: flip, count: 5, offset: 50, bit: 3, "+uplink+"}",
			"{at: 9, for: 5, do: agent_pause, agent: {pod: 0, rack: 1, host: 0}}")
		r.show(15, label("h", "host-0-0-1-0", api.Paused, 9, 14))
		message := r.far
		message.DstPort += 16
		for _, h := range []fabric.Harm{
			{Tuple: r.far, Probe: true, DeliveredTo: witness},
			{Tuple: message, DeliveredTo: witness},
			{Tuple: r.near, Probe: true, DeliveredTo: "host-0-0-1-0"},
			{Tuple: r.far, Probe: true}, // discarded on the way
			{Tuple: r.far},              // a trace
		} {
			h.Event, h.Time, h.Link, h.Packets, h.Flips = "a", at(11), r.uplink, 1, []api.Flip{times(1, bit)}
			r.Truth.Add(h)
		}
		f := finding("moved", api.Corruption, 11, 11)
		f.Link, f.Flips, f.State = &r.uplink, c.flips, api.Withdrawn
		r.show(12, f)
		f.ID, f.State = "f", api.Open
		r.show(12, f)
		failure := "flips of"
		if c.delivered == c.reported && c.invented == 0 {
			failure = ""
		}
		s := r.expect(failure)
		if s.FlipsInjected != 4 || s.FlipsDelivered != c.delivered || s.FlipsReported != c.reported || s.FlipsInvented != c.invented {
			t.Errorf("%v: %d injected, %d delivered, %d reported, %d invented", c.flips, s.FlipsInjected, s.FlipsDelivered, s.FlipsReported, s.FlipsInvented)
		}
	}
}

func TestReports(t *testing.T) {
	ids := func(ns ...uint64) (ids []api.ReportID) {
		for _, n := range ns {
			ids = append(ids, api.ReportID{Run: 7, N: n})
		}
		return ids
	}
	for _, c := range []struct {
		acked, owed, saved []api.ReportID
		lost, duplicated   int
		failure            string
	}{
		{ids(1, 2, 2), ids(1, 2, 3), ids(1, 2, 3, 4), 0, 0, ""},
		{ids(1, 2), ids(1, 2), ids(1), 1, 0, "acknowledged: true"},
		{ids(1, 2), ids(1, 2, 3), ids(1, 2), 1, 0, "acknowledged: false"},
		{ids(1, 2), nil, ids(1, 2, 1), 0, 1, "more than once"},
	} {
		r := newRig(t, fleet)
		r.Acked, r.Owed, r.Saved = c.acked, c.owed, c.saved
		if s := r.expect(c.failure); s.ReportsAcked != 2 || s.ReportsLost != c.lost || s.ReportsDuplicated != c.duplicated {
			t.Errorf("%+v: %d acknowledged, %d lost, %d duplicated", c, s.ReportsAcked, s.ReportsLost, s.ReportsDuplicated)
		}
	}
}

func TestAListingThatBrokeOffFailsGravelyButLosesNoReport(t *testing.T) {
	r := newRig(t, fleet)
	r.Acked, r.Saved, r.SavedInPart = []api.ReportID{{N: 1}, {N: 2}}, []api.ReportID{{N: 1}}, true
	if s := r.expect("1 could not be checked"); s.ReportsLost != 0 || len(s.Grave) != 1 {
		t.Errorf("%d reports are lost, and the grave failures are %q", s.ReportsLost, s.Grave)
	}
}

func TestOtherFailures(t *testing.T) {
	const stale = "stale_topology: {unlisted: {tier: tor-up, pod: 0, rack: 0, uplink: 0}}\n"
	for _, c := range []struct {
		header, failure string
		change          func(*rig)
	}{
		{"", "3 packets by accident, 2 of them in b", func(r *rig) { r.Counts.Drops = map[string]uint64{"a": 1, "b": 2} }},
		{"", "crashed", func(r *rig) { r.Problems = []string{"crashed"} }},
		{"", "could not be checked", func(r *rig) { r.Saved = []api.ReportID{{}} }},
		{"", "later gone", func(r *rig) { r.show(1, finding("f", api.Unknown, 0, 1)); r.Findings = nil }},
		{"require_coverage: true\n", "3 paths", func(r *rig) { r.Minutes = []fabric.Coverage{{}, {PathsMissed: 3}, {PathsMissed: 1}} }},
		{"require_coverage: true\n", "0 full minutes", func(*rig) {}},
		{stale, "out of date", func(*rig) {}},
		{stale, "", func(r *rig) { r.Notices = []string{"Traces contradict the topology."} }},
	} {
		r := newRig(t, fleet+c.header)
		c.change(r)
		r.expect(c.failure)
	}
}

func TestThinnestPort(t *testing.T) {
	r := newRig(t, fleet, "{at: 10, for: 50, do: agent_pause, agent: {pod: 0, rack: 0, host: 0}}", "{do: clock_skew, offset_s: 1}")
	paused := r.link("host-0-0-0-0", "tor-0-0-0")
	r.Counts.PerLink[paused], r.Counts.PerLink[r.link("host-0-0-0-1", "tor-0-0-0")] = 100*15000, 100*20000
	if s := Judge(r.Run); s.ThinnestPort != paused || s.ThinnestPortPPS != 15000 || s.ThinnestUntroubledPPS != 20000 {
		t.Errorf("%s has %.0f, and the thinnest untroubled port %.0f", s.ThinnestPort, s.ThinnestPortPPS, s.ThinnestUntroubledPPS)
	}
}

func TestWaiting(t *testing.T) {
	r := floorRig(t, "")
	if !Waiting(r.Run) {
		t.Error("it does not wait for a fault's finding")
	}
	r.show(13, r.loss("f", 10.1, 11.8))
	if Waiting(r.Run) {
		t.Error("it waits for nothing")
	}
}

func TestAStallExcusesOnlyTheHostsOfItsPart(t *testing.T) {
	for stalled, failure := range map[string]string{witness: "", "host-0-0-0-0": "healthy host"} {
		r := newRig(t, fleet)
		r.Stalls = []Span{{at(10), at(10.3)}}
		r.StallsAt = map[string][]Span{stalled: r.Stalls}
		r.show(11, label("f", witness, api.Paused, 10, 10.3))
		r.expect(failure)
	}
}
