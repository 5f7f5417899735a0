package web

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// small is a small fabric with n findings on one link, f0 being the oldest.
func small(t *testing.T, n int, state api.State) *fleet {
	f := newFleet(t, 1, 2, 3, 2, 4, 2)
	for i := range n {
		f.findings = append(f.findings, f.fault(fmt.Sprint("f", i), api.Loss, 1, "host-0-1-1-0", "tor-0-1-1", "agg-0-1-3"))
		f.findings[i].State = state
	}
	return f
}

func TestUpdatesKeepSelectionFocusAndScroll(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 40, api.Open)
	b.open(f.serve(t, creds.Operator).URL())
	const kept = "String(getSelection()) === %q && document.activeElement === window.held && Math.abs(held.getBoundingClientRect().y - window.heldAt) < 2"
	hold := func(control, text string) {
		b.until("(window.held = $(%q)) && !held.focus() && !getSelection().selectAllChildren($(%q)) && (window.heldAt = held.getBoundingClientRect().y)", control, text)
	}
	hold("[data-key=f30] a", "[data-key=f30] .end b")
	f.change(func() {
		f.findings[30].LossRate, f.findings[30].From = 0.5, 99 // which moves its row
		f.findings = f.findings[1:]
	})
	b.sees("[data-key=f30]", "50% loss")
	b.until("String(getSelection()) === 'tor-0-1-1' && document.activeElement === held")

	b.visit("#/findings/f1")
	hold("[data-key='Copy the hit five-tuples']", ".tuple")
	f.change(func() {
		f.findings[0].Harmed, f.findings[0].Tuples = 777, append(f.findings[0].Tuples[9:], f.findings[0].Tuples...)
	})
	b.sees(".facts", "777 probes")
	b.until(kept, "udp 198.18.0.2:29000 → 198.18.9.14:28672")
}

func TestASlowSaveSaysSoAndCannotBeCancelled(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Open)
	f.held = make(chan struct{})
	b.open(f.serve(t, creds.Operator).URL())
	b.visit("#/findings/f0")
	b.press("Acknowledge")
	b.typeIn("dialog [name=by]", "Ines"+kb.Enter)
	b.sees("dialog .progress", "has not answered yet")
	b.until("!$('dialog').textContent.includes('Cancel')")
	b.screenshot("slow")
	b.press("Close")
	close(f.held)
	b.sees("#outcomes", "Acknowledge: saved")
	b.sees(".status", "acknowledged by Ines")

	b.press("Silence")
	f.change(func() { f.down = true })
	b.click("dialog .primary")
	b.sees("dialog .problem", "may have been saved")
}

func TestCopyForATicket(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Open)
	f.findings[0].Flips = []api.Flip{{Layer: "payload", Offset: 41, Bit: 3, Value: 1, Count: 12}}
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/findings/f0")
	b.until("navigator.clipboard.writeText = async (text) => { window.copied = text }")
	b.press("Copy for a ticket")
	for _, want := range []string{
		f.findings[0].Link.String() + ": 0.031% loss\nFinding f0: critical", "0.019% to 0.048%", "payload byte 41, bit 3: 0->1, 12 times",
		"udp 198.18.0.2:29000 -> 198.18.9.14:28672", " UTC on the clock of agg-0-1-3", "/#/findings/f0",
	} {
		b.until("window.copied?.includes(%q)", want)
	}
	b.until("!/undefined|false|NaN/.test(copied) && !(navigator.clipboard.writeText = undefined)")
	b.press("Copy for a ticket")
	b.until("$('dialog textarea')?.value === copied")
}

func TestVerifyFromAFindingAndItsLink(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 2, api.Closed)
	f.outcome, f.findings[0].Ending = api.Harmed, api.Drained
	b.open(f.serve(t, creds.Operator).URL())
	b.visit("#/findings/f1")
	b.press("Verify")
	b.sees(".problem", "too many tests")
	b.visit("#/findings/f0")
	b.sees(".caveat", "routes moved off the link")
	b.press("Verify")
	b.sees(".status", "last test: harmed")
	b.until("$$('.test').length === 1")

	f.change(func() { f.outcome = api.Clean })
	b.click(".port-name")
	b.until("$$('[data-key=History] tbody tr').length === 2 && $$('.hero tbody tr').length === 2")
	b.press("Verify")
	b.until("$$('.test .tag').map((e) => e.textContent).join() === 'clean,harmed'")
	b.sees(".test td", "0.00015%")
	b.screenshot("link")
}

func TestHistorySearchesAndPagesOn(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 230, api.Closed)
	old := &f.findings[7]
	old.Started = time.Date(2024, 3, 1, 12, 0, 0, 0, time.UTC)
	old.LastSeen, old.Link = old.Started, new(f.link("agg-0-0-0", "spine-0-0-1"))
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/history")
	const rows = "$$('tbody tr').length === %d && $('tbody tr').dataset.key === %q"
	b.until(rows, 100, "f229")
	b.press("Older")
	b.until(rows, 100, "f129")
	b.press("Older")
	b.until(rows, 30, "f29")
	b.press("Newer")
	b.until(rows, 100, "f129")

	b.typeIn("[name=q]", old.Link.String()+kb.Enter)
	b.until(rows+" && document.activeElement.name === 'q' && location.hash.includes('q=agg-0-0-0')", 1, "f7")
	b.visit("#/history?since=2024-03-01T12:01&until=2024-03-02T00:00")
	b.sees(".note", "No finding fits")
	b.visit("#/history?since=2024-03-01T11:59&until=2024-03-02T00:00")
	b.until(rows, 1, "f7")
}
