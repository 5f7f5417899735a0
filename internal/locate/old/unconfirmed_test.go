package old_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/api"
)

// A host's probes go missing on all paths for a second, and it dies. Each receiver warns first, and then reports.
func TestUnconfirmedLossesOfOneSenderBlameNoLink(t *testing.T) {
	for _, c := range []struct {
		trains      int
		unconfirmed bool
	}{{8, true}, {30, true}, {30, false}, {200, true}, {200, false}} {
		d := newDesk(t, build(t, narrow))
		own, others := d.addresses()
		for range 5 {
			d.vouch("")
		}
		hits := map[string][]api.Hit{}
		for i := range c.trains {
			to := others[7*i%len(others)]
			host, _ := d.topo.Owner(to)
			hits[d.topo.Devices[host].Name] = append(hits[d.topo.Devices[host].Name], api.Hit{
				Kind: api.Loss, Size: 100, Trains: 1, Sent: 64, Harmed: 1, At: at(d.now - sec + sec*time.Duration(i)/time.Duration(c.trains)),
				Tuple: api.Tuple{Src: own, Dst: to, SrcPort: uint16(i)},
			})
		}
		for _, dev := range d.topo.Devices {
			if some := hits[dev.Name]; len(some) > 0 {
				d.locator.Heartbeat(dev.Name, &api.Heartbeat{Run: 1, Warnings: slices.Clone(some[:min(len(some), api.MaxWarnings)])}, at(d.now))
			}
		}
		d.vouch("")
		d.vouch(victim)
		for _, dev := range d.topo.Devices {
			if some := hits[dev.Name]; len(some) > 0 {
				for i := range some {
					some[i].Unconfirmed = c.unconfirmed
				}
				d.report(dev.Name, api.Report{Hits: evidence.MergeHits(some, 4), Tallies: d.tallies(dev.Addrs[0])})
			}
		}
		for range 15 {
			d.vouch(victim)
		}
		blamed := slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Kind == api.Loss })
		theHosts := slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Host == victim && f.Cause == api.Unlocated })
		if blamed == c.unconfirmed || theHosts != c.unconfirmed {
			t.Errorf("%+v: a link is blamed: %t; the host: %t", c, blamed, theHosts)
		}
	}
}
