package web

import (
	"fmt"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// BenchmarkLink times a new tab from an alert's link to the port's name, and to the fabric picture.
func BenchmarkLink(b *testing.B) {
	for _, f := range []*fleet{newFleet(b, 1, 3, 70, 19, 16, 4), newFleet(b, 6, 5, 68, 19, 16, 4)} {
		f.findings = []api.Finding{f.fault("a", api.Loss, 1, "host-0-1-1-0", "tor-0-1-1", "agg-0-1-3")}
		for _, goal := range []string{"port", "callout"} {
			b.Run(fmt.Sprintf("hosts=%d/%s", len(f.status.Agents), goal), func(b *testing.B) {
				tab, g := newBrowser(b), f.serve(b, creds.Viewer)
				tab.open(g.URL())
				for b.Loop() {
					tab.open("about:blank")
					tab.open("http://" + g.listener.Addr().String() + "/#/findings/a")
					tab.until("$('.%s')", goal)
				}
			})
		}
	}
}
