package web

import (
	"errors"
	"fmt"
	"net/url"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func TestAFindingAndItsLinkSayWhoIsHurtAndWhatADrainWouldLeave(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Open)
	var failure error
	f.routes = routes{api.PathImpact: func(query url.Values, _ []byte) (any, error) {
		impact := api.Impact{Drain: api.Drain{Safety: api.Safe, Summary: "a drain would leave 3 of 4"}}
		if query.Get("finding") == "f0" {
			impact.Drain = api.Drain{Safety: api.Unsafe, Summary: "a drain would leave 1 healthy uplink of 4"}
		}
		for i := range 12 {
			impact.Hosts = append(impact.Hosts, api.HostShare{Host: fmt.Sprint("web", i), Sent: 0.25, Received: 0.02})
		}
		if failure != nil {
			return nil, failure
		}
		return impact, nil
	}}
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/findings/f0")
	b.sees(".drain", "not safe to drain A drain would leave 1 healthy uplink of 4.")
	b.sees("[data-key=web0]", "25%2%")
	b.click("[data-key=Impact] summary")
	b.sees("[data-key=web11]", "25%")
	b.screenshot("impact")
	b.click(".port-name")
	b.sees(".drain .good", "safe to drain")
	f.change(func() { failure = errors.New("no leader") })
	b.sees("[data-key=Impact]", "No answer")
	b.until("!$('.drain')")
}
