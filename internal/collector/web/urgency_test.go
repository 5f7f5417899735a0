package web

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// crowded has 200 old faults on 4,000 hosts. The worst is acknowledged, f7 comes next, and f9 is new.
func crowded(t testing.TB) *fleet {
	f := newFleet(t, 1, 3, 70, 19, 16, 4)
	for i := range 200 {
		tor, agg := fmt.Sprintf("tor-0-%d-%d", i%3, i/3), fmt.Sprintf("agg-0-%d-%d", i%3, i%15+1)
		fault := f.fault(fmt.Sprint("f", i), api.Loss, 1, fmt.Sprintf("agg-0-%d-0", i%3), tor, agg)
		fault.Opened = time.Now().Add(-time.Hour)
		f.findings = append(f.findings, fault)
	}
	f.findings[3].LossRate, f.findings[3].Acknowledged = 0.5, &api.Acknowledgement{By: "Kim"}
	f.findings[7].LossRate, f.findings[7].Acknowledgements = 0.04, []api.Acknowledgement{{By: "Kim"}}
	f.findings[9].LossRate, f.findings[9].Opened = 0.01, time.Now()
	return f
}

func TestTheWorstFaultIsOnAPhonesFirstScreen(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), crowded(t)
	pair := &f.findings[9]
	pair.Link, pair.Suspects = nil, []api.Link{*pair.Link, f.link("tor-0-0-3", "agg-0-0-12")}
	b.do(chromedp.EmulateViewport(375, 740))
	b.open(f.serve(t, creds.Operator).URL())
	b.sees(".verdict .worst", "First: tor-0-1-2:")
	b.sees(".verdict .worst", "4% loss")
	b.until("$$('tbody tr').slice(0, 3).map((r) => r.dataset.key + ($$('.mark').find((m) => r.contains(m))" +
		"?.textContent ?? '')).join() === 'f7worse,f9new,f199'")
	b.until("$('[data-key=f9]').getBoundingClientRect().bottom <= 740 && document.documentElement.scrollWidth <= 375")
	b.sees("[data-key=f9]", "agg-0-0-10")
	b.sees("[data-key=f9]", "agg-0-0-12")
	b.until("$$('tbody tr').length === 50 && $$('.callout').length === 30")
	b.screenshot("phone-crowded")
	b.press("Show all")
	b.until("$$('tbody tr').length === 200 && $$('tbody tr').at(-1).dataset.key === 'f3'")
}

func TestFaultsAreAcknowledgedTogether(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), crowded(t)
	f.routes = routes{api.PathAcks: func(_ url.Values, body []byte) (any, error) {
		var request api.AckRequest
		err := json.Unmarshal(body, &request)
		for i := range f.findings {
			if slices.Contains(request.Findings, f.findings[i].ID) {
				f.findings[i].Acknowledged = &api.Acknowledgement{By: request.By}
			}
		}
		return nil, err
	}}
	b.open(f.serve(t, creds.Operator).URL())
	b.press("Acknowledge together")
	b.sees("dialog .all", "All 199")
	b.screenshot("acknowledge-together")
	b.click("dialog .all input")
	b.typeIn("dialog [name=by]", "Ines"+kb.Enter)
	b.sees("dialog .problem", "choose at least one")
	b.click("dialog .all input")
	b.click("dialog [value=f9]")
	f.change(func() {
		f.findings = append(f.findings, f.fault("late", api.Loss, 1, "agg-0-0-0", "tor-0-0-1", "agg-0-0-9"))
	})
	b.sees(".verdict h1", "201 faults open")
	b.click("dialog .primary")
	b.until("$$('tbody tr').slice(0, 4).map((r) => r.dataset.key).join() === 'f9,late,f3,f7'")
	b.sees("[data-key=f7]", "acknowledged by Ines")
}

func TestALongNoteLeavesLiftInView(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 0, api.Open)
	f.mutes = []api.Mute{{Device: "tor-0-1-1", Until: time.Now().Add(time.Hour), Note: strings.Repeat("NET4812", 70)}}
	b.open(f.serve(t, creds.Operator).URL())
	b.visit("#/silences")
	b.until("$('td button')?.getBoundingClientRect().right <= innerWidth")
}
