package web

import (
	"net/url"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func testOf(l api.Link, outcome api.Outcome, at time.Time) api.Verification {
	return api.Verification{At: at, Outcome: outcome, Directions: []api.LinkTest{{Link: l, Outcome: outcome}, {Link: l.Reverse(), Outcome: outcome}}}
}

func TestThePageFollowsARepair(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Closed)
	fault, link := &f.findings[0], *f.findings[0].Link
	fault.Ending, fault.Acknowledged = api.UnderTraffic, &api.Acknowledgement{By: "Ines"}
	b.open(f.serve(t, creds.Viewer).URL())
	step := func(change func(), headline, advice, tag string) {
		t.Helper()
		f.change(change)
		b.visit("#/")
		b.sees(headline, "")
		b.visit("#/findings/f0")
		b.sees(".caveat", advice)
		b.sees(".status", tag)
	}
	tested := func(outcome api.Outcome, after time.Duration) func() {
		return func() {
			f.drained, fault.Verified = nil, append(fault.Verified, testOf(link, outcome, fault.LastSeen.Add(after)))
		}
	}
	const green, waiting = ".verdict.good", ".stack:has(.verdict.warn) [data-key='Not repaired'] [data-key=f0]"
	step(func() {}, green, "Verify it before", "closed")
	step(func() { f.drained = []api.Link{link} }, waiting, "No probes cross the link now", "drained")
	step(func() { fault.Ending = api.Drained }, waiting, "That is no repair", "drained")
	b.visit("#/")
	b.sees(".verdict h1", "1 link is not repaired")
	b.screenshot("unrepaired")
	step(tested(api.Harmed, time.Second), waiting, "The last test found the fault", "last test: harmed")
	step(tested(api.Clean, 2*time.Second), green, "repair is proven", "last test: clean")
	step(tested(api.Untested, 3*time.Second), green, "repair is proven", "last test: clean")

	const noGreen = "!$('main .tag.good')"
	seen := fault.LastSeen
	step(func() { fault.State, fault.LastSeen, fault.Verified = api.Open, time.Now(), fault.Verified[:2] }, ".verdict.loss", "not repaired", "harmed since a clean test")
	b.until(noGreen)
	step(func() { // it comes back as another finding
		fault.State, fault.LastSeen = api.Closed, seen
		f.findings = append(f.findings, f.fault("again", api.Loss, 1, "host-0-1-1-0", "tor-0-1-1", "agg-0-1-3"))
	}, ".verdict.loss", "harmed again since", "harmed since a clean test")
	b.until(noGreen)
	b.click(".port-name")
	b.until("$$('.test').length === 2 && " + noGreen)

	f.change(func() { f.findings[1].State, f.unlisted = api.Closed, true }) // as when all that is long ago
	b.visit("#/")
	b.sees(green, "")
	for route, shown := range map[string]string{"findings/f0": ".status", "history": "[data-key=f0]"} {
		b.visit("#/" + route)
		b.sees(shown, "harmed since a clean test")
	}
}

func TestOlderFindingsAndTestsShowAsTheyAre(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Closed)
	old := &f.findings[0]
	old.Started = time.Date(2024, 3, 1, 14, 2, 30, 0, time.UTC)
	old.Kind, old.LastSeen, old.Sizes = api.Corruption, old.Started, []api.SizeLoss{{MinBytes: 64, MaxBytes: 1500, Harmed: 7, LossRate: 0.01}}
	f.mutes = []api.Mute{{Device: "AGG-0-1-3", Port: old.Link.ToPort, Until: time.Now().Add(time.Hour)}}
	spare := f.link("agg-0-0-0", "spine-0-0-1")
	f.tests = []api.Verification{testOf(spare, api.Clean, time.Now())}
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/findings/f0")
	b.sees(".status", "silenced")
	b.sees("h2", "Corruption by packet size")
	b.until("$$('.hero, h2, th').every((e) => !/lost|loss/i.test(e.textContent))")
	b.visit("#/history?since=2024-03-01T14:02&until=2024-03-01T14:02")
	b.sees("[data-key=f0]", "silenced")
	b.visit("#/link?device=agg-0-0-0&port=" + spare.FromPort)
	b.sees(".test .good", "clean")
}

func TestWhichFaultsAreUnrepaired(t *testing.T) {
	now := time.Now()
	a, b := api.Link{FromDevice: "tor", FromPort: "1", ToDevice: "agg1"}, api.Link{FromDevice: "tor", FromPort: "2", ToDevice: "agg2"}
	gone := api.Link{FromDevice: "retired"}
	tested := func(l api.Link, outcome api.Outcome, after time.Duration) []api.Verification {
		return []api.Verification{testOf(l, outcome, now.Add(after))}
	}
	for name, test := range map[string]struct {
		findings []api.Finding
		want     []string
	}{
		"drained after it closed": {[]api.Finding{{ID: "x", Link: &a}, {ID: "y", Link: &b}}, []string{"x"}},
		"repaired, drained again": {[]api.Finding{{ID: "x", Link: &a}, {ID: "y", Link: new(a.Reverse()), Verified: tested(a, api.Clean, 1)}}, nil},
		"clean before the harm":   {[]api.Finding{{ID: "x", Link: &a, Verified: tested(a, api.Clean, -1)}}, []string{"x"}},
		"half a shortlist clean":  {[]api.Finding{{ID: "x", Suspects: []api.Link{a, b}, Verified: tested(b, api.Clean, 1)}}, []string{"x"}},
		"failed a test":           {[]api.Finding{{ID: "x", Link: &b, Verified: tested(b, api.Harmed, 1)}}, []string{"x"}},
		"failed while harmed":     {[]api.Finding{{ID: "x", Link: &b, Verified: slices.Concat(tested(b, api.Harmed, -2), tested(b, api.Untested, -1))}}, []string{"x"}},
		"failed, harmed again":    {[]api.Finding{{ID: "x", Link: &b, Verified: tested(b, api.Harmed, -1)}, {ID: "y", Link: &b}}, []string{"y"}},
		"a warning that failed":   {[]api.Finding{{ID: "x", Link: &b, Severity: api.Warning, Verified: tested(b, api.Harmed, 1)}}, []string{"x"}},
		"left the topology":       {[]api.Finding{{ID: "x", Link: &gone, Ending: api.Drained}}, nil},
		"a faint warning":         {[]api.Finding{{ID: "x", Link: &a, Severity: api.Warning}}, nil},
	} {
		repairs := Repairs{}
		for i, f := range test.findings {
			f.State, f.Kind, f.LastSeen, f.Until = api.Closed, api.Loss, now, api.Instant(i)
			repairs.Note(&f)
		}
		var got []string
		for _, f := range repairs.Unrepaired(func(l api.Link) (crossed, known bool) { return l == b, l != gone }, now) {
			got = append(got, f.ID)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: %q, want %q", name, got, test.want)
		}
	}
}

func TestALinkThatFailedATestWhileItsFaultWasOnIsNotGreen(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Closed)
	fault := &f.findings[0]
	fault.Ending, fault.Acknowledged = api.UnderTraffic, &api.Acknowledgement{By: "Ines"}
	fault.Verified = []api.Verification{testOf(*fault.Link, api.Harmed, fault.LastSeen.Add(-time.Second))}
	b.open(f.serve(t, creds.Viewer).URL())
	b.sees(".verdict.warn", "1 link is not repaired")
	b.sees("[data-key='Not repaired'] [data-key=f0]", "last test: harmed")
}

func TestAFilteredListKnowsOfHarmSinceACleanTest(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 2, api.Closed)
	old := &f.findings[0]
	old.Started = time.Date(2024, 3, 1, 14, 2, 30, 0, time.UTC)
	old.LastSeen, old.Verified, f.unlisted = old.Started, []api.Verification{testOf(*old.Link, api.Clean, old.Started.Add(time.Hour))}, true
	f.between = func(url.Values) (any, error) {
		return api.Between{Outcome: api.Harmed, Findings: []api.Relevant{{Finding: old.Brief(), Bearing: api.OnPath}}}, nil
	}
	b.open(f.serve(t, creds.Viewer).URL())
	for route, card := range map[string]string{"history?until=2024-03-02T00:00": "History", "between?a=db4&b=web17": "Findings"} {
		b.visit("#/" + route)
		b.sees("[data-key="+card+"] [data-key=f0]", "harmed since a clean test")
	}
}
