package watch

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestOnlyWhatWasWatchedAndJudgedIsClean(t *testing.T) {
	r := newRig(t, leafSpine())
	r.want("a1 a2", -20, -10, "unknown; too_recent -20--10")
	r.runTo(600)
	if a := r.want("A1 198.18.2.1", 10, 500, "clean"); a.Links != 12 || a.Floor != 0.0003 || a.A != "a1" || a.B != "a2" {
		t.Errorf("%+v", a)
	}
	for pair, doubt := range map[string]bool{"a1 a2": true, "a1 b1": false} {
		if a := r.want(pair, 10, 500, "clean"); strings.Contains(a.Summary, "drain") != doubt {
			t.Errorf("%s: %s", pair, a.Summary)
		}
	}
	r.want("a1 a2", -100, 10, "unknown; no_history -100--12")
	r.want("a1 a2", -100, -100, "unknown; no_history -100.000001--100")
	if a := r.want("a1 a2", 500, 700, "unknown; too_recent 585-600"); !a.Pending {
		t.Error("it is not pending")
	}
	r.Behind = time.Minute
	r.runTo(602)
	r.want("a1 a2", 500, 560, "unknown; too_recent 527-560")
	r.Behind = time.Hour
	r.runTo(604)
	r.want("a1 a2", 100, 200, "unknown; too_recent 100-200")
}

func TestASpanWithoutEndsIsTheLatestThatCanBeJudged(t *testing.T) {
	r := newRig(t, leafSpine())
	r.down["a2"] = "never-seen"
	r.elect(0)
	r.runTo(10)
	clear(r.down)
	for now, since := range []float64{60: 10, 900: 600} {
		if since == 0 {
			continue
		}
		r.runTo(float64(now))
		if a, err := r.answer("a1", "a2", time.Time{}, time.Time{}); err != nil || a.Outcome != api.Clean || !a.Since.Equal(at(since)) || !a.Until.Equal(at(float64(now)-15)) {
			t.Errorf("at %d: %+v, %v", now, a, err)
		}
	}
	r.change(store.Change{Findings: []api.Finding{{ID: "new", Kind: api.Loss, State: api.Open, Link: new(link("s1", "leaf1")), Started: at(897), LastSeen: at(898)}}})
	if a, err := r.answer("a1", "a2", time.Time{}, time.Time{}); err != nil || a.Outcome != api.Harmed || !a.Until.Equal(at(900)) {
		t.Errorf("with a fault of a moment ago: %+v, %v", a, err)
	}
}

func TestHostsAndLinksThatWereNotWatchedAreNamed(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(100)
	r.down["a1"] = "paused"
	r.runTo(104)
	r.down = map[string]string{"a2": "stopped", "b2": "silent"}
	r.runTo(120)
	r.rates[link("leaf2", "s1")] = 0 // for want of hosts
	r.runTo(400)
	clear(r.down)
	r.rates = map[api.Link]float64{link("leaf3", "s1"): 0, link("s1", "leaf3"): 0, link("leaf1", "s2"): target / 3}
	r.runTo(450)
	clear(r.rates)
	r.runTo(900)
	r.want("a1 b1", 50, 350, "unknown; a1 paused 100-104")
	r.want("a1 b1", 105, 800, "clean")
	r.want("b1 a2", 50, 800, "unknown; a2 stopped 101-400")
	r.want("b2 a3", 350, 800, "unknown; b2 silent 350-400; leaf3:s1 -> s1:leaf3 + no_probes 383-450")
	r.want("b1 a3", 0, 380, "clean")
	if thin, usual := r.want("b1 a2", 410, 420, "clean").Floor, r.want("b1 a2", 500, 600, "clean").Floor; thin != 0.0012 || usual != 0.0003 {
		t.Errorf("the floor is %g with a thin link, and %g without", thin, usual)
	}
}

func TestTheHistoryOutlastsItsLeaderButShowsALongOutageOrAWrongClock(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(50)
	r.down["b3"] = "stopped"
	r.runTo(100)
	r.elect(10 * time.Second)
	r.runTo(170)
	r.rates[link("leaf3", "s1")] = 0
	r.runTo(180)
	clear(r.rates)
	r.runTo(184)
	r.elect(0)
	r.runTo(200)
	r.elect(200 * time.Second)
	r.runTo(500)
	r.Wall = r.Wall.Add(48 * time.Hour)
	r.runTo(48*3600 + 520)
	r.Wall = r.Wall.Add(-48 * time.Hour)
	r.runTo(700)
	r.want("a1 b3", 0, 150, "unknown; b3 stopped 47-150")
	r.want("a1 a3", 0, 185, "unknown; leaf3:s1 -> s1:leaf3 no_probes 153-180")
	r.want("a1 a2", 0, 600, "unknown; no_history 188-330; no_history 488-508")
}

func TestAFindingThatIsSavedWhileTheClockIsWrongStillBearsOnItsTime(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -5 * time.Minute} {
		r := newRig(t, leafSpine())
		r.runTo(600)
		from := r.Now
		r.runTo(640)
		r.Wall = r.Wall.Add(wrong)
		r.runTo(664 + wrong.Seconds())
		r.change(store.Change{Findings: []api.Finding{{
			ID: "f", Kind: api.Loss, State: api.Closed, Link: new(link("s1", "leaf1")), Hits: 1000,
			From: from, Until: from.Add(44 * time.Second), Started: at(600).Add(wrong), LastSeen: at(644).Add(wrong),
		}}})
		r.Wall = r.Wall.Add(-wrong)
		r.runTo(800)
		r.want("a1 a2", 602, 608, "harmed; f harmed")
		r.want("a1 a2", 500, 590, "clean")
		r.want("a1 a2", 700, 750, "clean")
	}
}

func TestPathsAreThoseOfTheTime(t *testing.T) {
	r := newRig(t, leafSpine("c1,host,eth0,198.18.1.3,leaf1,c"))
	r.runTo(100)
	r.load(leafSpine("c1,host,eth0,198.18.1.3,leaf3,c"))
	r.runTo(200)
	r.load(leafSpine())
	r.runTo(400)
	r.load(leafSpine("leaf1,switch,s3,,s3,leaf1", "leaf2,switch,s3,,s3,leaf2", "s3,switch,lo,198.19.1.3,,"))
	r.runTo(500)
	loss := func(id string, l api.Link, from float64) api.Finding {
		return api.Finding{ID: id, Kind: api.Loss, State: api.Closed, Link: &l, Started: at(from), LastSeen: at(from + 2)}
	}
	r.change(store.Change{Findings: []api.Finding{loss("early", link("leaf3", "s1"), 50), loss("late", link("leaf3", "s1"), 150), loss("new", link("s3", "leaf2"), 450)}})
	r.want("c1 a1", 0, 80, "clean")
	r.want("c1 a1", 0, 180, "harmed; late harmed")
	r.want("c1 a1", 180, 350, "unknown; no_path 188-350")
	r.want("a1 a2", 0, 380, "clean")
	r.want("a1 a2", 0, 480, "harmed; new harmed")
	for pair, want := range map[string]error{"a1 z9": ErrNoSuchHost, "a1 leaf1": ErrNoPair, "a1 198.18.1.1": ErrNoPair, "a1 ": ErrNoPair} {
		a, b, _ := strings.Cut(pair, " ")
		if _, err := r.answer(a, b, at(0), at(100)); !errors.Is(err, want) {
			t.Errorf("%s: %v", pair, err)
		}
	}
}

func TestWhatEachFindingMeansForAPair(t *testing.T) {
	on, back, off := link("leaf1", "s1"), link("s2", "leaf1"), link("leaf3", "s1")
	tuples := func(src, dst string) []api.Tuple {
		return []api.Tuple{{Src: netip.MustParseAddr("198.18." + src), Dst: netip.MustParseAddr("198.18." + dst)}}
	}
	bursts := []api.Moment{{Harmed: 900}, {OffsetMS: 100}, {OffsetMS: 1500, Harmed: 900}, {OffsetMS: 1600}, {OffsetMS: 2900, Harmed: 900}}
	const harmed, maybe = "harmed; f harmed", "unknown; f maybe"
	for name, c := range map[string]struct {
		api.Finding
		want string
	}{
		"on the way there":         {api.Finding{Link: &on}, harmed},
		"on the way back":          {api.Finding{Link: &back, Kind: api.Delay}, harmed},
		"elsewhere":                {api.Finding{Link: &off, Tuples: tuples("3.1", "1.1")}, "clean"},
		"on a detour":              {api.Finding{Link: &off, Tuples: tuples("2.1", "1.1")}, harmed},
		"withdrawn":                {api.Finding{Link: &on, State: api.Withdrawn}, "clean"},
		"a shortlist on the paths": {api.Finding{Suspects: []api.Link{on, back}}, harmed},
		"one that is partly":       {api.Finding{Suspects: []api.Link{on, off}}, maybe},
		"a switch":                 {api.Finding{Device: "s1", Suspects: []api.Link{on, off}}, harmed},
		"a black hole":             {api.Finding{Suspects: []api.Link{off}, Unreachable: []api.Reach{{From: "leaf2", To: "a1"}}}, harmed},
		"unlocated, and apart":     {api.Finding{Kind: api.Unknown, Tuples: tuples("3.1", "3.2")}, "clean"},
		"unlocated, and near":      {api.Finding{Kind: api.Unknown, Tuples: tuples("3.1", "1.2")}, maybe},
		"a host's clock":           {api.Finding{Kind: api.Host, Host: "a2", Cause: api.ClockJump}, "clean; f host"},
		"a host's drops":           {api.Finding{Kind: api.Host, Host: "a2", Cause: api.SendDrops}, maybe},
		"a host's interface":       {api.Finding{Kind: api.Host, Host: "a1", Cause: api.InterfaceDown}, harmed},
		"a host's delay, earlier":  {api.Finding{Kind: api.Unknown, Host: "a1", Cause: api.Unlocated, Started: at(20), LastSeen: at(22)}, maybe},
		"a delay just before":      {api.Finding{Kind: api.Delay, Link: &on, Hits: 1000, Started: at(20), LastSeen: at(38)}, maybe},
		"a delay well before":      {api.Finding{Kind: api.Delay, Link: &on, Hits: 1000, Started: at(20), LastSeen: at(36)}, "clean"},
		"a rack-mate's cable":      {api.Finding{Link: &api.Link{FromDevice: "b1", ToDevice: "leaf1"}, Unreachable: []api.Reach{{From: "leaf1", To: "leaf2"}}}, "clean"},
		"another host":             {api.Finding{Kind: api.Host, Host: "b1", Cause: api.InterfaceDown}, "clean"},
		"still open":               {api.Finding{Link: &on, State: api.Open, Started: at(10), LastSeen: at(31)}, harmed},
		"open, but long quiet":     {api.Finding{Link: &on, State: api.Open, Started: at(10), LastSeen: at(11)}, maybe},
		"ended shortly before":     {api.Finding{Link: &on, Hits: 1000, Started: at(20), LastSeen: at(38)}, "clean"},
		"faint, just before":       {api.Finding{Link: &on, Hits: 64, LossRate: 0.0003, Started: at(38), LastSeen: at(39.1)}, maybe},
		"heavy, just before":       {api.Finding{Link: &on, Hits: 64, LossRate: 0.05, Started: at(38), LastSeen: at(39.1)}, "clean"},
		"in bursts, before":        {api.Finding{Link: &on, Hits: 200, Started: at(35), LastSeen: at(38), Timeline: bursts}, maybe},
		"in bursts, after":         {api.Finding{Link: &on, Hits: 200, Started: at(52), LastSeen: at(55), Timeline: bursts}, maybe},
		"in bursts, well after":    {api.Finding{Link: &on, Hits: 200, Started: at(58), LastSeen: at(61), Timeline: bursts}, "clean"},
		"and too faint to be sure": {api.Finding{Link: &on, Hits: 10, Started: at(20), LastSeen: at(38)}, maybe},
	} {
		t.Run(name, func(t *testing.T) {
			r, f := newRig(t, leafSpine()), c.Finding
			if f.ID = "f"; f.Started.IsZero() {
				f.Started, f.LastSeen = at(45), at(47)
			}
			f.Kind, f.State = cmp.Or(f.Kind, api.Loss), cmp.Or(f.State, api.Closed)
			r.change(store.Change{Findings: []api.Finding{f}})
			r.runTo(100)
			r.want("a1 a2", 40, 50, c.want)
		})
	}
}

func TestHarmShowsBehindAnyNumberOfOtherFindings(t *testing.T) {
	r := newRig(t, leafSpine())
	findings := []api.Finding{{ID: "harm", Kind: api.Loss, State: api.Closed, Link: new(link("leaf1", "s1")), Started: at(10), LastSeen: at(12)}}
	for i := range 2 * maxListed {
		findings = append(findings, api.Finding{ID: fmt.Sprint(i), Kind: api.Host, State: api.Closed, Host: "a1", Cause: api.ClockJump, Started: at(20), LastSeen: at(20)})
	}
	r.change(store.Change{Findings: findings})
	r.runTo(100)
	if a, err := r.answer("a1", "a2", at(0), at(50)); err != nil || a.Outcome != api.Harmed || !a.More || a.Findings[0].ID != "harm" || len(a.Findings) > maxListed+1 {
		t.Errorf("%s with %d findings: %v", a.Outcome, len(a.Findings), err)
	}
}

func TestTheHistoryHoldsChangesAndKeepsOnlyItsDays(t *testing.T) {
	r := newRig(t, leafSpine())
	r.down["a3"], r.rates[link("leaf1", "s1")] = "stopped", 0
	r.runTo(400)
	if written := r.runTo(600); written > 100*len(r.note(markNote)) {
		t.Errorf("100 looks at a steady fleet wrote %d bytes", written)
	}
	first := layoutNote(subjectOf(r.Digest))
	r.load(leafSpine("c1,host,eth0,198.18.1.3,leaf1,c"))
	for day := 1.0; day <= 5; day++ {
		r.elect(24 * time.Hour)
		r.recorder.keepDays = 3
		r.runTo(day*86400 + 600 + day*100)
	}
	if r.note(first) != nil || r.note(pageNote(momentOf(zero)/day, ofHosts, 0)) != nil || len(r.recorder.days) != 3 {
		t.Errorf("it still has the first day, or %d days", len(r.recorder.days))
	}
	r.want("a1 b1", 100, 110, "unknown; no_history 100-110")
	r.want("a1 b1", 4*86400+950, 4*86400+960, "clean")
}

func TestATimeWhoseFindingsAreGoneIsNotClean(t *testing.T) {
	r := newRig(t, leafSpine())
	r.runTo(100)
	r.change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Loss, State: api.Closed, Link: new(link("leaf1", "s1")), Started: at(98), LastSeen: at(100), Until: r.Now}}})
	r.runTo(400)
	r.want("a1 a2", 90, 300, "harmed; f harmed")
	r.change(store.Change{Prune: &store.Prune{FindingsBefore: r.Now}})
	r.want("a1 a2", 90, 300, "unknown; pruned 90-160")
	gaps, err := json.Marshal([]api.Gap{{From: at(250), To: at(260)}})
	r.must(err)
	r.change(store.Change{Notes: map[string][]byte{store.GapsNote: gaps}})
	r.want("a1 a2", 200, 300, "unknown; restored 235-260")
}
