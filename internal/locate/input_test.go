package locate_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
	"dropsight/internal/locate"
	"dropsight/internal/topology"
)

func TestStaleTopology(t *testing.T) {
	truth := build(t, narrow)
	addressOf := func(name string) string {
		id, _ := truth.Named(name)
		return "," + truth.Devices[id].Addrs[0].String() + ","
	}
	a, b := addressOf("host-0-0-0-0"), addressOf("host-0-1-0-0")
	csv := string(truth.CSV())
	withoutCable := slices.DeleteFunc(strings.Split(csv, "\n"), func(row string) bool {
		return strings.Contains(row, "agg-0-0-1,") && strings.Contains(row, "spine-0-1-0,")
	})
	for link, believed := range map[string]string{
		"host-0-0-0-0>tor-0-0-0": strings.NewReplacer(a, b, b, a).Replace(csv),
		"agg-0-0-1>spine-0-1-0":  strings.Join(withoutCable, "\n"),
	} {
		t.Run(link, func(t *testing.T) {
			eachSeed(t, sim.Config{Topology: truth, Believed: parse(t, believed)}, func(r rig) {
				r.drop(link, 5*sec, 3*sec, 0.001)
				elsewhere := r.drop("tor-0-2-0>agg-0-2-0", 10*sec, 2*sec, 2*floor)
				r.run(20 * sec)
				r.blamesOnly(elsewhere.Link)
				r.named(elsewhere, 6*sec)
				if slices.ContainsFunc(r.Findings(), func(f api.Finding) bool { return f.Link == nil && (f.Kind != api.Unknown || f.Suspects != nil) }) {
					r.Errorf("healthy links are under suspicion:%s", r.summary())
				}
				stale := slices.ContainsFunc(r.Findings(), func(f api.Finding) bool { return f.Kind == api.Unknown && f.Cause == api.StaleTopology })
				if !stale || len(r.Locator().Notices()) == 0 {
					r.Errorf("it was not noticed:%s", r.summary())
				}
			})
		})
	}
}

func TestWithoutATopology(t *testing.T) { harmIsUnlocated(t, nil) }

// The collector makes such a topology of the agents that check in. Its links are not real.
func TestWithOnlyAListOfHosts(t *testing.T) {
	harmIsUnlocated(t, parse(t, "device,role,port,address,peer_device,peer_port\na,host,0,198.18.0.1,net,a\n"+victim+",host,0,198.18.0.2,net,b\nnet,switch,a,,,\n"))
}

func harmIsUnlocated(t *testing.T, believed *topology.Topology) {
	d := newDesk(t, build(t, narrow))
	d.locator = locate.New(believed, locate.Options{}, nil)
	hops := []netip.Addr{netip.MustParseAddr("198.19.0.1")}
	for i := range uint16(10) {
		tuple := api.Tuple{Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("198.18.0.2"), SrcPort: i}
		d.report(victim, api.Report{Hits: []api.Hit{{Kind: api.Loss, Tuple: tuple, Trains: 1, Sent: 64, Harmed: 1, At: at(d.now), Path: &api.Path{Asked: 1, Hops: hops}}}})
		d.wait(300 * ms)
	}
	d.wait(2 * sec)
	d.expect("open loss  unlocated")
	if f := d.findings[0]; len(f.Tuples) != 10 || !slices.Equal(f.Paths[0].Hops, hops) {
		t.Errorf("got %+v", f)
	}
}

func TestWithoutATopologyTotalLossIsUnlocated(t *testing.T) {
	for listened, want := range map[time.Duration]bool{20 * sec: true, 5 * sec: false} { // or else it was down
		d := newDesk(t, build(t, narrow))
		d.locator = locate.New(nil, locate.Options{}, nil)
		src, dst := netip.MustParseAddr("198.18.0.1"), netip.MustParseAddr("198.18.0.2")
		var visits []api.Unanswered
		for i := range 8 {
			visits = append(visits, api.Unanswered{Tuple: api.Tuple{Src: src, Dst: dst, SrcPort: uint16(i)}, Trains: 6, Sent: 600, At: at(8*sec + time.Duration(i)*sec)})
		}
		d.report("a", api.Report{Unanswered: visits})
		heard := []api.Span{{From: at(0), Until: at(listened / 2)}, {From: at(listened / 2), Until: at(listened)}, {From: at(19 * sec), Until: at(20 * sec)}}
		d.report(victim, api.Report{Tallies: []api.Tally{{Addr: dst, Heard: heard}}})
		d.wait(12 * sec)
		if got := slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Cause == api.Unlocated && f.Graded() == api.Critical }); got != want {
			t.Errorf("its peer listened for %v: %+v", listened, d.findings)
		}
	}
}

// Agents are trusted, but a bug in one must not take the collector down.
func TestSenselessReports(t *testing.T) {
	t.Parallel()
	topo := build(t, narrow)
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := newDesk(t, topo)
		pick := func(values ...int) int { return values[random.IntN(len(values))] }
		address := func(host bool) netip.Addr {
			dev := topo.Devices[random.IntN(len(topo.Devices))]
			if dev.Host != host && random.IntN(4) == 0 {
				return netip.Addr{}
			}
			return dev.Addrs[0]
		}
		instant := func() api.Instant {
			return at(d.now) + api.Instant(pick(0, -2e6, -2e6, -2e6, -5e8, -1e10, 1<<60, -1<<60))
		}
		for range 3000 {
			h := api.Hit{
				Kind: []api.Kind{api.Loss, api.Loss, api.Corruption, api.Delay, "other"}[random.IntN(5)], Tuple: api.Tuple{Src: address(true), Dst: address(true)},
				Trains: pick(1, 1, 1, 0, -1, 1e9), Sent: pick(64, 64, 0, -1), Harmed: pick(1, 1, 64, 0, -5, 1e9), At: instant(), Until: instant(),
				Flips: []api.Flip{{Offset: pick(1, -1, 1e9), Count: pick(1, 0, -1)}}[:pick(0, 1, 1)],
			}
			path := api.Path{At: instant(), Asked: uint16(random.Uint32())}
			for range pick(0, 1, 3, 40) {
				path.Hops = append(path.Hops, address(false))
			}
			if random.IntN(2) == 0 {
				h.Path = &path
			}
			if h.Retest, h.FollowUp = random.IntN(4) == 0, pick(0, 0, 1000, -1, 1e9); random.IntN(4) == 0 {
				h.Before = &path
			}
			span := func() []api.Span {
				return []api.Span{{From: instant(), Until: instant(), Probes: 1 << pick(0, 15, 30)}}
			}
			tallies := []api.Tally{{Addr: address(true), Sent: span(), Heard: span()}}
			if random.IntN(2) == 0 {
				d.locator.Heartbeat(victim, &api.Heartbeat{Tallies: tallies, Warnings: []api.Hit{h, h}, Heard: path.Hops}, at(d.now))
			}
			d.report(fmt.Sprint("host-0-0-0-", random.IntN(6)), api.Report{
				Hits: []api.Hit{h}, Surveys: []api.Survey{{Tuple: h.Tuple, Path: path}},
				Recalls:    []api.Recall{{Tuple: h.Tuple, At: instant(), Count: pick(1, -1, 1e9)}},
				Unanswered: []api.Unanswered{{Tuple: h.Tuple, At: instant(), Until: instant(), Trains: h.Trains, Sent: h.Sent, Path: h.Path, Before: h.Before}},
				Unheard:    []api.Unheard{{Src: address(true), Dst: address(true), At: instant(), Until: instant()}},
				Tallies:    tallies,
				Host:       []api.HostEvent{{Cause: "odd", At: instant(), Until: instant()}},
			})
			if random.IntN(15) == 0 {
				d.wait(50 * ms)
			}
			if random.IntN(150) == 0 {
				d.failover()
			}
		}
		_, loss := d.locator.RackLoss(at(d.now))
		if _, err := json.Marshal([]any{d.findings, loss, d.locator.Background(), d.locator.Rates()}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestRackLoss(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop("tor-0-1-0>host-0-1-0-1", sec, 20*sec, 0.002)
		r.run(21 * sec)
		racks, loss := r.Locator().RackLoss(api.Instant(1000e6).Add(21 * sec))
		for _, pair := range loss {
			if racks[pair.To] != "tor-0-1-0" || pair.Rate < fault.Rate/8 || pair.Rate > fault.Rate/2 {
				r.Errorf("%+v of %q: one of four receivers lost %g", pair, racks, fault.Rate)
			}
		}
		if len(loss) != len(racks) {
			r.Errorf("%d of %d racks lost something", len(loss), len(racks))
		}
	})
}

// BenchmarkStorm is one second of a dead spine in a fleet of 1,024 hosts, simulation included.
func BenchmarkStorm(b *testing.B) {
	spec := uneven
	spec.Hosts, spec.AggUplinks = [][][]int{slices.Repeat([][]int{slices.Repeat([]int{16}, 16)}, 4)}, 4
	topo := build(b, spec)
	f, err := sim.New(sim.Config{Topology: topo})
	if err != nil {
		b.Fatal(err)
	}
	spine, _ := topo.Named("spine-0-5-1")
	for _, in := range topo.Devices[spine].In {
		f.Inject(sim.Fault{Link: in, At: 3 * sec, For: time.Hour, Rate: 1})
	}
	for until := 8 * sec; b.Loop(); until += sec {
		if err := f.Run(until); err != nil {
			b.Fatal(err)
		}
	}
	if findings := f.Findings(); len(findings) != 1 || findings[0].Device != "spine-0-5-1" {
		b.Errorf("%d findings", len(findings))
	}
}

// A trace that asks only the spine fits the topology, and would put the fault on a link that does not exist.
func TestCablesSwappedBetweenPlanesNameNoLink(t *testing.T) {
	truth := build(t, narrow)
	rows := strings.Split(string(truth.CSV()), "\n")
	for i, row := range rows {
		if strings.Contains(row, "agg-0-0-0,") && strings.Contains(row, "spine-0-0-0,") || strings.Contains(row, "agg-0-0-1,") && strings.Contains(row, "spine-0-1-0,") {
			rows[i] = strings.NewReplacer("spine-0-0-0,", "spine-0-1-0,", "spine-0-1-0,", "spine-0-0-0,").Replace(row)
		}
	}
	cfg := sim.Config{Topology: truth, Believed: parse(t, strings.Join(rows, "\n"))}
	eachTier(t, cfg, []string{"agg-0-0-0>spine-0-0-0", "spine-0-1-0>agg-0-0-1"}, func(r rig, link string) {
		r.drop(link, 25*sec, 5*sec, floor)
		r.run(40 * sec)
		if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Link != nil || v.Device != "" }) ||
			!slices.ContainsFunc(r.Findings(), func(f api.Finding) bool { return f.Severity == api.Critical }) {
			r.Errorf("want a page that names no link:%s", r.summary())
		}
	})
}
