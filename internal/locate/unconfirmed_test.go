package locate_test

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/api"
	"dropsight/internal/topology"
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

// The probes of two hosts of one rack go missing on all paths for a second, and both die.
func TestUnconfirmedLossesOfTwoSendersBlameNoUplink(t *testing.T) {
	checkDyingSenders(t, 2, []dyingRack{{ofFour, 30, true}, {ofFour, 30, false}, {ofFour, 200, true}, {ofFour, 200, false},
		{ofTwo, 30, true}, {ofTwo, 200, true}, {ofTwo, 30, false}})
}

func TestUnconfirmedLossesOfAWholeRackBlameNoUplink(t *testing.T) {
	checkDyingSenders(t, 4, []dyingRack{{ofFour, 60, true}, {ofFour, 200, true}, {ofFour, 60, false}})
}

const ofFour, ofTwo = "host-0-1-0-", "host-0-2-1-"

type dyingRack struct {
	rack        string
	trains      int
	unconfirmed bool
}

func checkDyingSenders(t *testing.T, senders int, cases []dyingRack) {
	for _, c := range cases {
		d, dying := newDesk(t, build(t, narrow)), []string{c.rack + "0", c.rack + "1", c.rack + "2", c.rack + "3"}[:senders]
		_, others := d.addresses()
		others = slices.DeleteFunc(others, func(a netip.Addr) bool {
			host, _ := d.topo.Owner(a)
			return strings.HasPrefix(d.topo.Devices[host].Name, c.rack)
		})
		for range 5 {
			d.vouch("")
		}
		hits := map[topology.DeviceID][]api.Hit{}
		for i := range c.trains {
			from, _ := d.topo.Named(dying[i%senders])
			tuple := api.Tuple{Src: d.topo.Devices[from].Addrs[0], Dst: others[7*(i/senders)%len(others)], SrcPort: uint16(i)}
			to, _ := d.topo.Owner(tuple.Dst)
			hits[to] = append(hits[to], api.Hit{
				Kind: api.Loss, Tuple: tuple, Size: 100, Trains: 1, Sent: 64, Harmed: 1, Unconfirmed: c.unconfirmed,
				At: at(d.now - sec + sec*time.Duration(i)/time.Duration(c.trains)),
			})
		}
		d.vouch("")
		for _, host := range dying {
			d.down[host] = true
		}
		d.vouch("")
		for _, to := range slices.Sorted(maps.Keys(hits)) {
			dev := d.topo.Devices[to]
			d.report(dev.Name, api.Report{Hits: hits[to], Tallies: d.tallies(dev.Addrs[0])})
		}
		for range 15 {
			d.vouch("")
		}
		if blamed := slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Kind == api.Loss }); blamed == c.unconfirmed {
			t.Errorf("%+v: a link is blamed: %t", c, blamed)
		}
		for _, host := range dying {
			labelled := func(f api.Finding) bool { return f.Host == host && f.Cause == api.Unlocated }
			if slices.ContainsFunc(d.findings, labelled) != c.unconfirmed {
				t.Errorf("%+v: %s has the wrong findings", c, host)
			}
		}
	}
}
