package web

import (
	"fmt"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// BenchmarkOpen times a new tab until it shows what its reader came for, with 20 faults open.
func BenchmarkOpen(b *testing.B) {
	for _, f := range []*fleet{newFleet(b, 1, 3, 70, 19, 16, 4), newFleet(b, 6, 5, 70, 19, 16, 4)} {
		for i := range 20 {
			tor := fmt.Sprint("tor-0-1-", i)
			f.findings = append(f.findings, f.fault(fmt.Sprint("f", i), api.Loss, 1, "agg-0-1-0", tor, "agg-0-1-3"))
		}
		l := f.findings[0].Link
		for _, goal := range []struct{ name, route, selector string }{
			{"headline", "", ".verdict"}, {"picture", "", ".callout"}, {"finding", "findings/f0", ".port"}, {"history", "history", "td"},
			{"link", "link?device=" + l.FromDevice + "&port=" + l.FromPort, ".port"}, {"coverage", "coverage", "td"}, {"loss", "loss", "canvas"},
		} {
			b.Run(fmt.Sprintf("hosts=%d/%s", len(f.status.Agents), goal.name), func(b *testing.B) {
				tab, g := newBrowser(b), f.serve(b, creds.Viewer)
				tab.open(g.URL())
				for b.Loop() {
					tab.open("about:blank")
					tab.open("http://" + g.listener.Addr().String() + "/#/" + goal.route)
					tab.until("$(%q)", goal.selector)
				}
			})
		}
	}
}
