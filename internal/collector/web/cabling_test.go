package web

import (
	"net/url"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func TestTheObservedCablingIsListedOnRequest(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), troubled(t)
	f.routes = routes{api.PathObservedTopology: func(url.Values, []byte) (any, error) {
		return api.Cabling{Rows: []api.CablingRow{
			{Device: "web1", Role: "host", PeerDevice: "leaf1"},
			{Device: "leaf1", Role: "switch", PeerDevice: "web1"},
			{Device: "leaf1", Role: "switch", PeerDevice: "198.19.0.7"},
		}}, nil
	}}
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/coverage")
	b.click(`[data-key="Observed cabling"] summary`)
	b.sees("[data-key=leaf1]", "leaf11198.19.0.7")
}
