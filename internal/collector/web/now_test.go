package web

import (
	"net/url"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func TestTheHeadlineIsNotGreenWhileFaultsMayBeThere(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 0, api.Closed)
	b.open(f.serve(t, creds.Viewer).URL())
	b.sees(".verdict.good", "No faults open")

	f.change(func() { f.status.AnalysisLag = 70 })
	b.sees(".verdict.loss", "the analysis is 70 s behind")
	b.screenshot("blind")

	link := f.link("tor-0-1-1", "agg-0-1-3")
	f.change(func() {
		f.status.AnalysisLag, f.failed = 0.1, []api.Verification{testOf(link, api.Harmed, time.Now())}
		f.failed[0].Summary = "612 of 2,000,000 lost"
	})
	b.sees(".verdict.warn", "1 link is not repaired")
	b.sees("[data-key='Failed their last test'] tr", "agg-0-1-3")

	f.change(func() {
		f.status.PausedHosts = 2
		f.status.Pauses = []api.Pause{{Since: time.Now()}, {Device: "tor-0-0-0", Resumed: true}, {Device: "x", Resumed: true}}
	})
	b.sees(".notice", "paused for 2 of ")
	b.sees(".notice", "the fleet except tor-0-0-0 and 1 more")
	b.screenshot("failed-test")
}

func TestALiveFaultItsTicketAndItsDialog(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Open)
	fault := &f.findings[0]
	fault.LastSeen = time.Now().Add(-31 * time.Second)
	fault.Witnesses[0].OnsetEarliest = time.Date(2027, 1, 5, 14, 2, 3, 456e6, time.UTC)
	b.open(f.serve(t, creds.Operator).URL())
	b.sees("[data-key=f0]", "ongoing")
	b.visit("#/findings/f0")
	b.sees("[data-key='Last seen']", "ongoing")
	f.change(func() { fault.LastSeen = time.Now().Add(-5 * time.Minute) }) // as when its hosts are paused
	b.sees("[data-key='Last seen']", "5 min ago")

	b.until("navigator.clipboard.writeText = async (text) => { window.copied = text }")
	b.press("Copy for a ticket")
	b.until("window.copied?.includes('No earlier than 2027-01-05 14:02:03.456')")

	b.press("Acknowledge")
	b.sees("dialog", "agg-0-1-3")
	b.sees("dialog", "finding f0")
	b.screenshot("acknowledge")
	b.visit("#/hosts")
	b.until("!$('dialog')")
}

func TestCleanSaysForWhichTraffic(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Closed)
	fault, traffic := &f.findings[0], api.Probed([]int{0, 26}, 9000)
	fault.Verified = []api.Verification{testOf(*fault.Link, api.Clean, time.Now())}
	fault.Verified[0].Traffic = traffic
	f.between = func(url.Values) (any, error) { return api.Between{Outcome: api.Clean, Traffic: traffic}, nil }
	b.open(f.serve(t, creds.Viewer).URL())
	for route, shown := range map[string]string{"between?a=db4&b=web17": ".verdict", "findings/f0": ".test"} {
		b.visit("#/" + route)
		b.sees(shown, "UDP probes with DSCP 0, 26, of up to 9000 bytes")
		b.screenshot("traffic" + shown)
	}
}
