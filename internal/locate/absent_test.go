package locate_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/topology"
)

// across makes up a traced hit on a train that crossed the link, between hosts whose names pass the test.
func (d *desk) across(link string, random *rand.Rand, when time.Duration, ok func(src, dst string) bool) (receiver string, h api.Hit) {
	from, to, _ := strings.Cut(link, ">")
	hosts := slices.DeleteFunc(slices.Clone(d.topo.Devices), func(dev topology.Device) bool { return !dev.Host })
	for {
		src, dst := hosts[random.IntN(len(hosts))], hosts[random.IntN(len(hosts))]
		if src.Name == dst.Name || !ok(src.Name, dst.Name) {
			continue
		}
		h = api.Hit{Kind: api.Loss, Trains: 1, Sent: 128, Harmed: 1, Size: 140, At: at(when)}
		h.Tuple = api.Tuple{Src: src.Addrs[0], Dst: dst.Addrs[0], SrcPort: uint16(random.Uint32())}
		h.Path = randomPath(d.topo, h.Tuple, h.At, random)
		names := make([]string, len(h.Path.Hops))
		for i, hop := range h.Path.Hops {
			id, _ := d.topo.Owner(hop)
			names[i] = d.topo.Devices[id].Name
		}
		if i := slices.Index(names, from); i >= 0 && i+1 < len(names) && names[i+1] == to {
			return dst.Name, h
		}
	}
}

// holds checks that there is a finding about a port, and that each names the link or has it among its suspects.
func (d *desk) holds(link string) {
	d.Helper()
	ports := slices.DeleteFunc(slices.Clone(d.findings), func(f api.Finding) bool { return f.Host != "" || f.State == api.Withdrawn })
	for _, f := range ports {
		links := f.Suspects
		if f.Link != nil {
			links = []api.Link{*f.Link}
		}
		if !slices.ContainsFunc(links, func(l api.Link) bool { return l.FromDevice+">"+l.ToDevice == link }) {
			d.Errorf("%s is not among %v: %s", link, links, f.Why)
		}
	}
	if len(ports) == 0 {
		d.Errorf("no finding about %s", link)
	}
}

// With a pod of three gone, a link into a spine and one out of it carry the same traffic, though the plan says otherwise.
func TestAPodThatStopsClearsNoLink(t *testing.T) {
	for name, pods := range map[string][][]int{
		"small": {{3, 3}, {3, 3}, {6, 6, 6, 6}},
		"large": {{4, 4}, slices.Repeat([]int{4}, 8), slices.Repeat([]int{8}, 12)},
	} {
		for _, link := range []string{"spine-0-1-0>agg-0-1-1", "agg-0-0-1>spine-0-1-0"} {
			t.Run(name+" "+link, func(t *testing.T) {
				d, random := newDesk(t, build(t, clos.Spec{Hosts: [][][]int{pods}})), rand.New(rand.NewPCG(1, 0))
				for host := range d.beats {
					d.down[host] = strings.HasPrefix(host, "host-0-2-")
				}
				d.wait(2100 * ms)
				for range 20 {
					receiver, h := d.across(link, random, d.now-2100*ms, func(src, dst string) bool { return !d.down[src] && !d.down[dst] })
					d.report(receiver, api.Report{Hits: []api.Hit{h}})
					d.wait(100 * ms)
				}
				d.wait(6 * sec)
				d.holds(link)
			})
		}
	}
}

// The flips of one rack's receivers come after the leader has changed. Alone they would look like that rack's own link.
func TestFlipsThatComeAfterAFailoverJoinTheirFinding(t *testing.T) {
	const link = "agg-0-0-1>spine-0-1-0"
	d, random := newDesk(t, build(t, clos.Spec{Hosts: [][][]int{{{5, 5}, {2, 5}}}, ECMP: 8})), rand.New(rand.NewPCG(1, 0))
	began, late := d.now, func(host string) bool { return strings.HasPrefix(host, "host-0-1-0-") }
	flip := func(i int, wasLate bool) {
		receiver, h := d.across(link, random, began+time.Duration(i)*20*ms, func(_, dst string) bool { return late(dst) == wasLate })
		h.Kind, h.Flips = api.Corruption, []api.Flip{{Layer: "payload", Offset: 70, Count: 1}}
		if i%6 > 0 { // so many flips get few traces
			h.Path = nil
		}
		d.report(receiver, api.Report{Hits: []api.Hit{h}})
	}
	for host := range d.beats {
		d.down[host] = late(host)
	}
	d.wait(3 * sec)
	for i := range 100 {
		flip(i, false)
	}
	d.wait(9 * sec)
	clear(d.down)
	d.failover()
	d.wait(3 * sec)
	for i := range 100 {
		flip(i, true)
	}
	d.wait(12 * sec)
	d.holds(link)
	if i := slices.IndexFunc(d.findings, func(f api.Finding) bool { return f.Kind == api.Corruption }); i >= 0 && d.findings[i].Hits != 200 {
		t.Errorf("the first finding has %d of 200 hits", d.findings[i].Hits)
	}
}

// In a pod of one rack, a ToR's uplink carries just what the links above it do. One fault is likelier than two at once.
func TestOneFaultBeatsAWholeGroup(t *testing.T) {
	const link = "agg-0-2-0>tor-0-2-0"
	const trials = 40
	named := 0
	for seed := range uint64(trials) {
		d, random := newDesk(t, build(t, clos.Spec{Hosts: [][][]int{{{7, 3}, {3, 7}, {4}}}, ECMP: 2})), rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			receiver, h := d.across(link, random, d.now-2100*ms-time.Duration(random.Int64N(int64(50*ms))), func(string, string) bool { return true })
			d.report(receiver, api.Report{Hits: []api.Hit{h}})
			d.wait(time.Duration(random.IntN(4)/3+random.IntN(2)) * 50 * ms)
		}
		d.wait(6 * sec)
		if d.holds(link); d.findings[0].Link != nil {
			named++
		}
	}
	if named < trials*9/10 { // by chance the hits of the others do look like two faults
		t.Errorf("%d of %d were named", named, trials)
	}
}

// The plan's rates follow the background. Hosts that are cut off would not hear of a new plan.
func TestThePlanDoesNotFollowAHeavyFaultOrAPartition(t *testing.T) {
	for name, test := range map[string]struct {
		harmed  int
		cutOff  string
		follows bool
	}{"background": {1, "none", true}, "heavy": {40, "none", false}, "partition": {1, "host-0-0-", false}} {
		d, random := newDesk(t, build(t, clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}}})), rand.New(rand.NewPCG(1, 0))
		for host := range d.beats {
			d.down[host] = strings.HasPrefix(host, test.cutOff)
		}
		for i := range 200 {
			link := fmt.Sprintf("agg-0-%d-%d>tor-0-%[1]d-%[3]d", i%2, i/2%4, i/8%2)
			if receiver, h := d.across(link, random, d.now-2100*ms, func(string, string) bool { return true }); !d.down[receiver] {
				h.Harmed = test.harmed
				d.report(receiver, api.Report{Hits: []api.Hit{h}})
			}
			d.wait(50 * ms)
		}
		if got := d.locator.Background(); got > 0 != test.follows {
			t.Errorf("%s: the background to plan for is %g", name, got)
		}
	}
}

// A restored finding covers both sorts of loss, since it does not say which it was made from.
func TestARepairedLinkDoesNotTakeAStrayHitAfterAFailover(t *testing.T) {
	const link = "agg-0-1-0>tor-0-1-0"
	d, random := newDesk(t, build(t, narrow)), rand.New(rand.NewPCG(1, 0))
	lose := func(probes int) {
		receiver, h := d.across(link, random, d.now-2100*ms, func(string, string) bool { return true })
		h.Harmed = probes
		d.report(receiver, api.Report{Hits: []api.Hit{h}})
	}
	for range 30 {
		lose(1)
		d.wait(100 * ms)
	}
	d.wait(20 * sec)
	d.failover()
	d.wait(5 * sec)
	lose(100)
	d.wait(2 * sec)
	if d.expect("closed loss " + link + " "); d.findings[0].Hits != 30 {
		t.Errorf("it has %d hits, of which 30 are its own", d.findings[0].Hits)
	}
}

// A heavy fault's hits are seldom traced, and after a failover they count as background. They must still be tried together.
func TestAHeavyFaultIsNotSplitAmongItsReceivers(t *testing.T) {
	const link = "agg-0-1-0>tor-0-1-0"
	d, random := newDesk(t, build(t, clos.Spec{Hosts: [][][]int{{{2, 3}, {5}}}, ECMP: 6})), rand.New(rand.NewPCG(1, 0))
	d.wait(sec)
	began := d.now
	d.now += 5 * sec
	for i := range 1200 {
		receiver, h := d.across(link, random, began+time.Duration(i)*2*ms, func(string, string) bool { return true })
		if h.Harmed = 38; i > 60 && i%40 > 0 { // the senders soon spend their budgets
			h.Path = nil
		}
		d.report(receiver, api.Report{Hits: []api.Hit{h}})
	}
	d.failover()
	d.wait(15 * sec)
	d.expect("closed loss " + link + " ")
}
