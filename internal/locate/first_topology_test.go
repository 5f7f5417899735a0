package locate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

// flat returns the topology that collectors make up while they have none.
func (r rig) flat() *topology.Topology {
	file := "device,role,port,address,peer_device,peer_port\nfabric,switch,p,,,\n"
	for i, d := range r.topo.Devices {
		if d.Host {
			file += fmt.Sprintf("%s,host,nic,%s,fabric,p%d\n", d.Name, d.Addrs[0], i)
		}
	}
	return parse(r, file)
}

func TestTheFirstTopologyGivesAFindingItsPlace(t *testing.T) {
	loaded := func(at time.Duration, rate float64, links ...string) func(r rig) {
		return func(r rig) {
			r.Load(r.flat())
			for _, link := range links {
				r.drop(link, 5*sec, time.Hour, rate)
			}
			r.At(at, func() { r.Load(r.topo) })
			r.run(at + 15*sec)
			for _, f := range r.Findings() {
				// Two faults at once may first get a list, whatever the topology's age.
				if first := f.ID == r.Saved[0].ID; first && (f.State != api.Open || f.Link == nil) || !first && len(links) == 1 {
					r.Fatalf("%s", r.summary())
				}
			}
			last := map[string]api.Finding{}
			for _, v := range r.Saved {
				if old, known := last[v.ID]; known && v.ID == r.Saved[0].ID && v.At > at && v.ReturnsAfter(&old) {
					r.Fatalf("at %v it pages again:\n%s", v.At, r.summary())
				}
				last[v.ID] = v.Finding
			}
		}
	}
	cfg := on(t, twoTiers)
	cfg.Tests = true
	eachCase(t, cfg, map[string]func(r rig){
		"soon":       loaded(15*sec, 0.002, "agg-0-0-1>tor-0-0-1"),
		"later":      loaded(50*sec, 0.01, "agg-0-0-1>tor-0-0-1"),
		"two faults": loaded(30*sec, 0.005, "agg-0-0-1>tor-0-0-1", "tor-0-0-0>agg-0-0-0"),
	})
}

func TestAFaultThatBeginsWithTheFirstTopologyHasItsOwnFinding(t *testing.T) {
	eachSeed(t, on(t, twoTiers), func(r rig) {
		r.Load(r.flat())
		r.drop("agg-0-0-1>tor-0-0-1", 5*sec, 10*sec, 0.002)
		r.At(15*sec, func() { r.Load(r.topo) })
		later := r.drop("agg-0-0-0>tor-0-0-0", 16*sec, time.Hour, 0.002)
		r.run(25 * sec)
		if r.named(later, deadline).ID == r.Saved[0].ID {
			r.Fatalf("it went to the earlier fault's finding:%s", r.summary())
		}
	})
}

func TestWithoutATopologyAFaultBeginsBeforeItsFirstLoss(t *testing.T) {
	eachSeed(t, on(t, twoTiers), func(r rig) {
		r.Load(r.flat())
		fault := r.drop("agg-0-0-1>tor-0-0-1", 5*sec, 5*sec, floor)
		r.run(15 * sec)
		w := r.count(1)[0].Witnesses[0]
		if earliest := r.TrueTime(w.Receiver, w.OnsetEarliest); earliest > fault.At || earliest < fault.At-2*sec {
			r.Fatalf("it began at %v, and is said to have begun from %v on", fault.At, earliest)
		}
	})
}

func TestOneRackOnALayer2SwitchHasItsPortNamed(t *testing.T) {
	file := "device,role,port,address,peer_device,peer_port\n"
	for i := range 6 {
		file += fmt.Sprintf("h%d,host,eth0,198.18.0.%d,leaf,p%[1]d\nleaf,switch,p%[1]d,,,\n", i, i+2)
	}
	cfg := sim.Config{Topology: parse(t, file+"leaf,switch,lo,198.19.0.1,,\n"), Believed: parse(t, file), Mute: []string{"leaf"}}
	eachSeed(t, cfg, func(r rig) {
		fault := r.drop("h2>leaf", 5*sec, 4*sec, 0.003)
		r.run(15 * sec)
		r.exactly(deadline, fault)
	})
}

func TestARoutedFleetThatIsListedUnderOneSwitchHasNoPortNamed(t *testing.T) {
	listedUnderOneSwitch(t, on(t, twoTiers))
}

func TestAFleetWithSilentRoutersThatIsListedUnderOneSwitchHasNoPortNamed(t *testing.T) {
	cfg := on(t, twoTiers)
	for _, d := range cfg.Topology.Devices {
		if !d.Host {
			cfg.Mute = append(cfg.Mute, d.Name)
		}
	}
	listedUnderOneSwitch(t, cfg)
}

func listedUnderOneSwitch(t *testing.T, cfg sim.Config) {
	eachSeed(t, cfg, func(r rig) {
		r.Load(parse(r, strings.ReplaceAll(string(r.flat().CSV()), "fabric", "net")))
		r.drop("agg-0-0-1>tor-0-0-1", 5*sec, 5*sec, 0.003)
		r.run(15 * sec)
		r.blamesOnly()
		if f := r.count(1)[0]; f.Cause != api.Unlocated || f.Severity != api.Critical || len(f.Paths) == 0 && cfg.Mute == nil {
			r.Fatalf("want a page with hops and no place:%s", r.summary())
		}
	})
}

func TestTheFirstTopologyMayLackAHostThatAFindingHit(t *testing.T) {
	eachSeed(t, on(t, twoTiers), func(r rig) {
		r.Load(r.flat())
		r.drop("agg-0-0-1>tor-0-0-1", 5*sec, time.Hour, 0.01)
		rows := strings.SplitAfter(string(r.topo.CSV()), "\n")
		rows = slices.DeleteFunc(rows, func(row string) bool { return strings.Contains(row, "host-0-0-2-0,") })
		r.At(20*sec, func() { r.Load(parse(r, strings.Join(rows, ""))) })
		r.run(35 * sec)
		if f := r.count(1)[0]; f.ID != r.Saved[0].ID || f.Link == nil {
			r.Fatalf("want the first finding, with its link:%s", r.summary())
		}
	})
}
