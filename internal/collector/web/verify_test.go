package web

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
)

func TestTheVerifyViewTestsASwitchThroughAFailover(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 0, api.Open)
	cables, calls, tests := []string{"agg-0-1-0", "agg-0-1-1", "agg-0-1-2"}, 0, map[string]int{}
	f.routes = routes{api.PathVerifyBatch: func(_ url.Values, body []byte) (any, error) {
		var request api.BatchRequest
		if json.Unmarshal(body, &request) != nil || request.Targets[0] != "tor-0-1-1" {
			return nil, &client.Refusal{Status: http.StatusNotFound, Message: "no such device"}
		}
		if calls++; calls == 2 {
			return nil, errors.New("the leader was lost")
		}
		next := cables[slices.IndexFunc(cables, func(name string) bool { return !slices.Contains(request.Skip, name) })]
		v := api.Verification{Outcome: api.Clean, Directions: []api.LinkTest{{Link: f.link("tor-0-1-1", next)}}}
		if tests[next]++; next == cables[1] && tests[next] == 1 {
			v.Outcome = api.Harmed
		}
		return api.Batch{Cables: cables, Tested: []string{next}, Results: []api.Verification{v}}, nil
	}}
	b.open(f.serve(t, creds.Operator).URL())
	b.visit("#/verify")
	b.until("$('button.primary:enabled') && ($('[name=minutes]').value = '5')")
	b.typeIn("[name=targets]", "typo"+kb.Enter)
	b.sees(".notice", "no such device")
	b.typeIn("[name=targets]", "tor-0-1-1"+kb.Enter)
	b.sees("[data-key=Cables] p", "Pass 3: 3 of 3 cables tested, 1 harmed")
	b.screenshot("verify")
	b.press("Stop")
	b.sees("[data-key=Cables] p", "Ended")
	b.sees("[data-key=agg-0-1-1]", "harmed1")
	b.sees("[data-key=agg-0-1-2]", "clean")
}
