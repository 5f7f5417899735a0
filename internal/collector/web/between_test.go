package web

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
)

func TestWasItTheNetwork(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Closed)
	const markup = "<img src=x>"
	reply := api.Between{Outcome: api.CannotSay, Pending: true, Unwatched: []api.Unwatched{{What: markup, Others: 3, Why: "it was paused"}}}
	f.between = func(q url.Values) (any, error) {
		if q.Get("b") == "typo" {
			return nil, &client.Refusal{Status: http.StatusNotFound, Message: `there is no host "typo"`}
		}
		reply.A, reply.B = q.Get("a"), q.Get("b")
		reply.Since, _ = time.Parse(time.RFC3339, q.Get("since"))
		reply.Until, _ = time.Parse(time.RFC3339, q.Get("until"))
		return reply, nil
	}
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/between?a=db4&b=web17&since=2027-01-05T14:02&until=2027-01-05T14:02")
	b.sees(".verdict.warn", "Cannot say: db4 ↔ web17From 2027-01-05 14:02:00 to 2027-01-05 14:02:59")
	b.sees("[data-key='Not watched'] tr", markup+" and 3 moreit was paused")

	f.change(func() { reply = api.Between{Outcome: api.Clean, Summary: "All 68 links were watched."} })
	b.sees(".verdict.good", "All 68 links")
	b.typeIn("[name=b]", "typo"+kb.Enter)
	b.sees(".notice", `no host "typo"`)
	b.until("!$('.verdict')")

	f.change(func() {
		reply = api.Between{Outcome: api.Harmed, Findings: []api.Relevant{{Finding: f.findings[0].Brief(), Bearing: api.OnPath}}}
	})
	b.typeIn("[name=b]", " web9 "+kb.Enter)
	b.sees(".verdict.loss", "db4 ↔ web9")
	b.click(".row-link")
	b.sees(".port", "agg-0-1-3")
}
