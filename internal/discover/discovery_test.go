package discover

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

var (
	twoRacks  = clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2}
	twoTier   = clos.Spec{Hosts: [][][]int{{{3, 3, 3, 3}}}, ECMP: 3}
	twoPods   = clos.Spec{Hosts: [][][]int{{{3, 3}, {3, 3}}}, ECMP: 2}
	threeTier = clos.Spec{Hosts: [][][]int{{{3, 3}, {3, 3}, {3, 3}}}, ECMP: 3}
	fourTier  = clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}, {{4, 4}, {4}}, {{4}, {4}}}, ECMP: 2}
	uneven    = clos.Spec{Hosts: [][][]int{{{20, 20, 1}, {20, 2}, {4}}}, ECMP: 4}
	wide      = clos.Spec{Hosts: [][][]int{{{3, 8}, {2}}}, ECMP: 8}
	oneUplink = clos.Spec{Hosts: [][][]int{{{2, 2, 2}}}, ECMP: 1}
)

// eachSeed runs a test for both kinds of reply, on DISCOVER_SEEDS fabrics that hash differently.
func eachSeed(t *testing.T, spec clos.Spec, test func(f *fabric)) {
	seeds, _ := strconv.ParseUint(os.Getenv("DISCOVER_SEEDS"), 10, 64)
	for _, habit := range []string{loopback, ingress} {
		for seed := range max(seeds, 2) {
			t.Run(fmt.Sprint(habit, seed), func(t *testing.T) { test(newFabric(t, spec, habit, seed)) })
		}
	}
}

func TestTheFirstLoadIsTheWholeFabric(t *testing.T) {
	for name, spec := range map[string]clos.Spec{
		"two racks": twoRacks, "two tiers": twoTier, "two pods": twoPods, "three tiers": threeTier,
		"four tiers": fourTier, "uneven": uneven, "wide": wide, "one uplink": oneUplink,
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, spec, func(f *fabric) {
				f.Log(f.start("").discovers(time.Minute), f.traces)
				traces := f.traces
				if f.run(time.Minute, nil); len(f.loads) != 1 || f.traces != traces {
					f.Errorf("%d loads, and %d traces after the first", len(f.loads), f.traces-traces)
				}
			})
		})
	}
}

func TestFourThousandHostsTakeUnderTwoMinutesWithinTheBudget(t *testing.T) {
	for _, habit := range []string{loopback, ingress} {
		t.Run(habit, func(t *testing.T) {
			f := newFabric(t, clos.Tessaloop(), habit, 1).start("")
			took := f.discovers(2 * time.Minute)
			t.Logf("%v, %d traces, and at most %d a second at one switch", took, f.traces, f.mostAsked)
			if len(f.loads) != 1 || f.mostAsked > plan.DefaultTraceRate/2 {
				t.Errorf("%d loads", len(f.loads))
			}
		})
	}
}

func TestLeavesMayShareAGateway(t *testing.T) {
	eachSeed(t, threeTier, func(f *fabric) {
		f.gateway = netip.MustParseAddr("198.19.99.1")
		if f.start("").discovers(time.Minute); len(f.fleet.Topology.Owners(f.gateway)) != 6 {
			f.Errorf("the gateway is on %v", f.fleet.Topology.Owners(f.gateway))
		}
	})
}

func TestSpinesMayAnswerFromLoopbacksBesideLeavesThatDoNot(t *testing.T) {
	for _, habit := range []string{ingress, egress} {
		f := newFabric(t, twoTier, habit, 1)
		f.habit = habits(loopback, "tor", habit)
		f.start("").discovers(time.Minute)
	}
}

// habits gives the switches whose names begin with a prefix another habit than the usual.
func habits(usual, prefix, theirs string) func(string) string {
	return func(name string) string {
		if strings.HasPrefix(name, prefix) {
			return theirs
		}
		return usual
	}
}

func TestNumberedParallelCablesAreToldApart(t *testing.T) {
	spec := threeTier
	spec.Parallel = 2
	f := newFabric(t, spec, ingress, 1).start("")
	f.discovers(time.Minute)
	for _, l := range f.fleet.Topology.Links {
		if near, err := netip.ParseAddr(l.FromPort); err == nil {
			out, _ := f.truth.PortLink(near)
			if far := f.addressOf(f.truth.Links[out].Reverse); far.String() != l.ToPort {
				t.Errorf("%s is cabled to %s, not %s", near, far, l.ToPort)
			}
		}
	}
}

func TestTwoLeavesOverTheSameHostsAreOneSwitch(t *testing.T) {
	spec := twoTier
	spec.DualHomed = true
	eachSeed(t, spec, func(f *fabric) {
		f.start("").run(time.Minute, nil)
		cables := slices.Compact(f.cables(f.fleet.Topology))
		unpaired := func(cable string) bool { return strings.Count(cable, together) != 1 }
		if len(cables) != 12+4*3 || slices.ContainsFunc(cables, unpaired) {
			f.Errorf("%q, %s", cables, f.discovery.Doubt)
		}
	})
}

func TestNothingIsLoadedWhileAddressesCannotBeJoined(t *testing.T) {
	for _, spec := range []clos.Spec{twoRacks, twoTier, twoPods, threeTier} {
		eachSeed(t, spec, func(f *fabric) {
			if f.habit("") == ingress {
				f.habit = habits(egress, "", egress)
			} else {
				f.habit = habits(ingress, "tor", loopback)
			}
			f.start("").refuses("which addresses are one switch")
		})
	}
}

func TestNothingIsLoadedBesideASwitchThatDoesNotAnswer(t *testing.T) {
	for prefix, reason := range map[string]string{
		"": "no leaves", "tor": "no leaves", "tor-0-1-0": "no leaves",
		"agg-0-1-2": "no answer", "spine-0-1-0": "no answer", "spine": "no answer",
	} {
		t.Run(prefix, func(t *testing.T) {
			eachSeed(t, threeTier, func(f *fabric) {
				f.habit = habits(f.habit(""), prefix, mute)
				f.start("").refuses(reason)
			})
		})
	}
}

func TestACableThatIsDeadFromTheStartIsInTheMap(t *testing.T) {
	for _, cable := range [][2]string{{"tor-0-1-0", "agg-0-1-2"}, {"agg-0-2-1", "spine-0-1-0"}} {
		for _, ways := range []string{"up", "down", "up and down"} {
			t.Run(cable[0]+" "+ways, func(t *testing.T) {
				eachSeed(t, threeTier, func(f *fabric) {
					f.dead[f.link(cable[0], cable[1])] = strings.Contains(ways, "up")
					f.dead[f.link(cable[1], cable[0])] = strings.Contains(ways, "down")
					if f.Log(f.start("").discovers(3 * time.Minute)); len(f.loads) != 1 {
						f.Errorf("%d loads", len(f.loads))
					}
				})
			})
		}
	}
}

func TestADrainedOrDeadCableStaysThroughAFailoverAndANewRack(t *testing.T) {
	eachSeed(t, threeTier, func(f *fabric) {
		f.start("host-0-0").start("host-0-1").start("host-0-2-0").run(time.Minute, nil)
		f.bothWays(f.drained, "tor-0-0-0", "agg-0-0-1", true)
		f.bothWays(f.dead, "agg-0-1-0", "spine-0-0-1", true)
		f.run(time.Minute, nil)
		f.failOver()
		if f.run(time.Minute, nil); len(f.loads) != 1 {
			f.Errorf("%d loads", len(f.loads))
		}
		f.Log(f.start("").discovers(2 * time.Minute))
	})
}

func TestCablesThatAreAddedLaterAreFound(t *testing.T) {
	for name, cables := range map[string][][2]string{
		"an uplink": {{"tor-0-1-0", "agg-0-1-2"}},
		"a spine":   {{"agg-0-0-1", "spine-0-1-0"}, {"agg-0-1-1", "spine-0-1-0"}, {"agg-0-2-1", "spine-0-1-0"}},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, threeTier, func(f *fabric) {
				for _, c := range cables {
					f.bothWays(f.drained, c[0], c[1], true)
				}
				f.start("").run(time.Minute, nil)
				if lacks := len(f.cables(f.truth)) - len(f.cables(f.fleet.Topology)); lacks != len(cables) {
					f.Fatalf("it lacks %d cables: %s", lacks, f.discovery.Doubt)
				}
				clear(f.drained)
				f.Log(f.discovers(3 * time.Minute))
			})
		})
	}
}

func TestAFleetIsFollowedAsItIsRolledOut(t *testing.T) {
	eachSeed(t, threeTier, func(f *fabric) {
		for _, prefix := range []string{"host-0-0-0-0", "host-0-0-0", "host-0-0-1-0", "host-0-0", "host-0-1-0", "host-0-1"} {
			f.start(prefix).run(90*time.Second, nil)
		}
		f.Log(f.start("").discovers(time.Minute))
		for _, t := range f.loads {
			for _, cable := range f.cables(t) {
				if !slices.Contains(f.cables(f.truth), cable) && !strings.HasPrefix(cable, " ") {
					f.Errorf("a load had %s", cable)
				}
			}
		}
	})
}

// recable has the truth change, by replacing names in the rows that a test chooses.
func (f *fabric) recable(edit func(*topology.Row)) {
	rows := f.truth.Rows()
	for i := range rows {
		edit(&rows[i])
	}
	f.truth = f.must(topology.New(rows))
}

func TestAHostThatIsMovedGoesToItsNewLeaf(t *testing.T) {
	eachSeed(t, threeTier, func(f *fabric) {
		f.start("").discovers(time.Minute)
		f.gateway = netip.MustParseAddr("198.19.99.1")
		f.recable(func(r *topology.Row) {
			if r.Device == "host-0-0-0-1" && r.PeerDevice != "" {
				r.PeerDevice, r.PeerPort = "tor-0-2-1", "moved"
			} else if r.PeerDevice == "host-0-0-0-1" {
				r.PeerDevice, r.PeerPort = "", ""
			}
		})
		f.Log(f.discovers(2 * time.Minute))
	})
}

func TestAReplacedLeafTakesOverItsHosts(t *testing.T) {
	eachSeed(t, threeTier, func(f *fabric) {
		f.start("").discovers(time.Minute)
		next := netip.MustParseAddr("198.19.99.0")
		f.recable(func(r *topology.Row) {
			if r.Device == "tor-0-1-0" && r.Address != "" {
				next = next.Next()
				r.Address = next.String()
			}
		})
		f.Log(f.discovers(2 * time.Minute))
	})
}

func TestSwappedCablesLeaveTheirOldPorts(t *testing.T) {
	eachSeed(t, threeTier, func(f *fabric) {
		if f.habit("") != ingress {
			f.Skip("only a port's address shows that its old cable is gone")
		}
		f.start("").discovers(time.Minute)
		a, b := f.truth.API(f.link("agg-0-1-0", "spine-0-0-0")), f.truth.API(f.link("agg-0-1-1", "spine-0-1-0"))
		a.ToDevice, a.ToPort, b.ToDevice, b.ToPort = b.ToDevice, b.ToPort, a.ToDevice, a.ToPort
		f.recable(func(r *topology.Row) {
			for _, l := range []api.Link{a, b, a.Reverse(), b.Reverse()} {
				if r.Device == l.FromDevice && r.Port == l.FromPort {
					r.PeerDevice, r.PeerPort = l.ToDevice, l.ToPort
				}
			}
		})
		f.Log(f.discovers(3 * time.Minute))
	})
}

func TestAMapIsGivenUpWhenMostHostsCannotBePlaced(t *testing.T) {
	f := newFabric(t, threeTier, loopback, 1)
	f.habit = habits(loopback, "spine", mute)
	if f.start("host-0-0").run(time.Minute, nil); len(f.loads) != 1 || f.gaveUp {
		t.Fatalf("%d loads", len(f.loads))
	}
	if f.start("").run(3*time.Minute, nil); !f.gaveUp {
		t.Errorf("it keeps %q", f.cables(f.fleet.Topology))
	}
}
