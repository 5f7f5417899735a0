package render

import (
	"encoding/json"
	"flag"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"
	"unicode"

	"dropsight/internal/api"
)

var update = flag.Bool("update", false, "rewrite testdata/all.txt")

func TestMain(m *testing.M) {
	time.Local = time.UTC
	m.Run()
}

// everything renders each view of a fleet in which one switch is called name.
func everything(t *testing.T, name string) string {
	start := time.Date(2027, 1, 5, 9, 30, 0, 123e6, time.UTC)
	link := api.Link{FromDevice: name, FromPort: "swp49", ToDevice: "agg7", ToPort: "swp3"}
	rival := api.Link{FromDevice: "agg7", FromPort: "swp33", ToDevice: "spine28", ToPort: "swp1"}
	hit := api.Tuple{Src: netip.MustParseAddr("198.18.0.2"), Dst: netip.MustParseAddr("198.18.4.6"), Proto: "udp", SrcPort: 28704, DstPort: 28672}
	clean := api.Tuple{Src: netip.MustParseAddr("fd00::2"), Dst: netip.MustParseAddr("fd00::46"), Proto: "udp", SrcPort: 28709, DstPort: 28675}
	findings := []api.Finding{
		{
			State: api.Open, Kind: api.Loss, Link: &link, LossRate: 0.000312345, Hits: 17, Harmed: 18, Pending: api.Pending{Hits: 12, Harmed: 13}, Classes: []int{0, 46},
			Why: "All 17 traced hits left " + name + " by this port.", Tuples: []api.Tuple{hit}, CleanTuples: []api.Tuple{clean},
			Paths: []api.Route{
				{Tuple: hit, Devices: []string{"web17", name, "agg7", "", "tor9", "db4"}},
				{Tuple: clean, Hops: []netip.Addr{netip.MustParseAddr("fd00::1"), {}}},
			},
			Rivals:       []api.Rival{{Link: rival, Explains: 5}},
			Witnesses:    []api.Witness{{Receiver: name, FirstLoss: start, Onset: start.Add(-50e6), OnsetEarliest: start.Add(-500e6)}},
			Timeline:     []api.Moment{{OffsetMS: 0, Harmed: 4}, {OffsetMS: 500}, {OffsetMS: 1000, Harmed: 13}, {OffsetMS: 1500, Harmed: 1}},
			Acknowledged: &api.Acknowledgement{By: name, Note: "draining " + name, At: start.Add(time.Minute)},
		},
		{State: api.Closed, Kind: api.Corruption, Suspects: []api.Link{link, rival}, Flips: []api.Flip{
			{Layer: "udp", Offset: 6, Count: 1}, {Layer: "payload", Offset: 77, Bit: 3, Count: 2}, {Layer: "payload", Offset: 77, Bit: 3, Value: 1, Count: 1},
		}},
		{State: api.Open, Kind: api.Delay, Device: name, DelayMS: 2500},
		{State: api.Withdrawn, Kind: api.Host, Host: name, Cause: api.Paused},
		{
			State: api.Closed, Kind: api.Loss, Severity: api.Warning, Ending: api.Drained, Suspects: []api.Link{link, link.Reverse()},
			LossRate: 0.015, LossRateLow: 0.012, LossRateHigh: 0.019, BySize: true, Sizes: []api.SizeLoss{{MinBytes: 1401, MaxBytes: 1500, Harmed: 80, LossRate: 1}},
			Unreachable:      []api.Reach{{From: name, To: "tor9"}, {From: name, To: "db4"}},
			Verified:         []api.Verification{{At: start, By: name, Outcome: api.Harmed, Summary: "9 of 2,000 lost from " + name}},
			Acknowledgements: []api.Acknowledgement{{By: "kim", At: start}, {By: name, Note: "optic changed", At: start}},
		},
		{State: api.Open, Kind: api.Loss, Link: &link, Host: name, Unreachable: []api.Reach{{From: name, To: "tor9"}, {From: name, To: "db4"}}},
	}
	var out strings.Builder
	feed, list := Feed{W: &out}, ReportList{W: &out}
	for i := range findings {
		f := &findings[i]
		f.ID, f.Started, f.Opened, f.LastSeen = "F"+string(rune('1'+i)), start, start.Add(3e9), start.Add(2*time.Second<<(6*(i%4)))
	}
	counted := findings[0]
	counted.LossRate *= 2
	for _, err := range []error{
		Findings(&out, findings), Findings(&out, nil), Finding(&out, &findings[0]), Finding(&out, &findings[1]),
		Finding(&out, &findings[4]), feed.Show(&findings[4]), feed.Show(&findings[0]), feed.Show(&counted), feed.Show(&findings[3]),
		Status(&out, &api.Status{
			Profile: "standard", Background: 1e-7, Notices: []string{name + " never answers traces"},
			Collectors: []api.CollectorStatus{{Address: "192.0.2.1:7000", Role: "leader", Index: 12}},
			Agents: []api.AgentStatus{
				{Name: "web17", State: "probing"}, {Name: name, State: "never-seen"},
				{Name: "db4", State: "probing", LastSeen: start, Spooled: 3, DiskFull: true, Counters: api.Counters{Sent: 9000, Received: 8999, Lost: 1}},
			},
		}, false),
		Silences(&out, []api.Mute{{Device: name, Until: start, By: name, Note: name}}),
		list.Add(&api.SavedReport{Seq: 1, Report: api.Report{
			ID: api.ReportID{Run: 0xabc, N: 1}, Agent: name, Wall: start,
			Hits: []api.Hit{{Kind: api.Loss, Harmed: 2, Path: &api.Path{}}}, Host: []api.HostEvent{{Cause: api.Overload}, {Cause: api.Overload}},
		}}), list.End(),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return out.String()
}

func TestViews(t *testing.T) {
	const golden = "testdata/all.txt"
	got := everything(t, "tor3")
	if *update {
		if err := os.WriteFile(golden, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(golden); err != nil || got != string(want) {
		t.Errorf("differs from %s (%v):\n%s", golden, err, got)
	}
}

const hostile = "x\x1b]0;owned\a\x1b[2J\r\n\t\u009b31m\u202e\x7f\U000e0041"

func active(r rune) bool { return r != '\n' && !unicode.IsGraphic(r) }

func TestNamesStayInert(t *testing.T) {
	got := everything(t, hostile+"\xff")
	if strings.ContainsFunc(got, active) || strings.Count(got, "\n") != strings.Count(everything(t, "tor3"), "\n") {
		t.Errorf("%q", got)
	}
	if name := "zürich-東京 a\\b"; Inert(name) != name {
		t.Errorf("%q became %q", name, Inert(name))
	}
}

func TestJSONListsAreArraysAndInert(t *testing.T) {
	for n := range 3 {
		var out strings.Builder
		list := ReportList{W: &out, AsJSON: true}
		for range n {
			if err := list.Add(&api.SavedReport{Report: api.Report{Agent: hostile}}); err != nil {
				t.Fatal(err)
			}
		}
		var got []api.SavedReport
		if list.End() != nil || json.Unmarshal([]byte(out.String()), &got) != nil || got == nil || len(got) != n ||
			n > 0 && got[0].Agent != hostile || strings.ContainsFunc(out.String(), active) {
			t.Errorf("%d reports: %q", n, out.String())
		}
	}
}

func TestCorruptionIsNotCalledLoss(t *testing.T) {
	if got := What(&api.Finding{Kind: api.Corruption, LossRate: 0.01}); got != "corrupted packets" {
		t.Error(got)
	}
}
