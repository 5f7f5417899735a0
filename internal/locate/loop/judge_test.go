package loop_test

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
)

const second = time.Second

func TestAFloorFaultIsNamedOnEveryTier(t *testing.T) {
	for _, link := range []string{"host-0-0-1-3>tor-0-0-1", hostLink, uplink, "agg-0-1-2>tor-0-1-1", "agg-0-2-0>spine-0-0-1", "spine-0-3-0>agg-0-0-3"} {
		t.Run(link, func(t *testing.T) {
			seeds(t, pods, func(r *rig) {
				r.drop(floor, link)
				r.suspect(2*second, link)
				r.names(link)
				for _, p := range r.proofs {
					if rate := float64(p.Missing) / float64(p.Probes); rate < floor/2 || rate > 2*floor || len(p.Hits) == 0 || p.Controls == 0 {
						r.Errorf("the proof is %+v", p)
					}
				}
			})
		})
	}
}

func TestTwoFaultsInSeriesAreBothNamed(t *testing.T) {
	const next = "agg-0-0-1>spine-0-1-0"
	seeds(t, pods, func(r *rig) {
		r.drop(floor, uplink, next)
		for range 20 {
			r.warn(1, uplink)
			r.warn(1, next)
			r.run(100 * ms)
		}
		r.names(uplink, next)
	})
}

// The warnings all cross the suspect, and so do the losses of its witnesses, but the fault is somewhere else.
func TestASuspectIsNotNamedForItsNeighbours(t *testing.T) {
	for name, places := range map[string][]string{
		"nothing":           nil,
		"its switch":        {"agg-0-0-1"},
		"the switch before": {"tor-0-0-0"},
		"every link after":  {"agg-0-0-1>spine-0-1-0", "agg-0-0-1>spine-0-1-1", "agg-0-0-1>tor-0-0-1"},
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, pods, func(r *rig) {
				r.drop(floor, places...)
				if r.suspect(2*second, uplink); r.faulty[r.Link(uplink)] || len(r.proofs) > 0 && len(places) < 2 {
					r.namesNothing()
				}
			})
		})
	}
}

func TestLossEverywhereNamesNoLink(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.loss = func(played.Flow) float64 { return floor } // and the baseline has yet to learn it
		r.suspect(2*second, uplink)
		r.namesNothing()
	})
}

// Harm on a link that loses 0.005% or less is a wrong place, however clean the fabric around it.
func TestALinkThatLosesNextToNothingIsNotNamed(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.baseline = 1e-9
		r.drop(5e-5, uplink)
		r.suspect(30*second, uplink)
		r.namesNothing()
	})
}

func TestALinkMustStandOutFromItsBaseline(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.baseline = floor * train
		r.drop(floor, uplink)
		for range 20 {
			r.warn(12, uplink)
			r.run(100 * ms)
		}
		r.namesNothing()
	})
}

// Such a fault may be anywhere on those paths, as when a switch picks an inner path by the addresses.
func TestAFaultThatPicksItsVictimsIsNotNamed(t *testing.T) {
	for name, rates := range map[string][2]float64{"it spares some": {0.01, 0}, "it harms some far more": {0.01, floor}} {
		t.Run(name, func(t *testing.T) {
			seeds(t, pods, func(r *rig) {
				turn, rate := 0, map[api.Tuple]float64{}
				r.loss = func(w played.Flow) float64 {
					if _, known := rate[w.Tuple]; !known && r.Crosses(w, uplink) {
						rate[w.Tuple], turn = rates[turn%2], turn+1
					}
					return rate[w.Tuple]
				}
				r.warn(6, uplink)
				r.run(250 * ms)
				r.namesNothing()
			})
		})
	}
}

// A receiver that drops probes itself looks just like its link, until its counters show it.
func TestAHostsLinkIsNamedOnlyOnItsWord(t *testing.T) {
	for name, doubt := range map[string]func(*api.TaskResult){
		"it does not vouch":    func(result *api.TaskResult) { result.Vouched = false },
		"its counters are old": func(result *api.TaskResult) { result.Covered = false },
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, pods, func(r *rig) {
				r.drop(10*floor, hostLink)
				r.tamper = func(task api.Task, result *api.TaskResult) {
					if len(task.Count) > 0 && r.Crosses(r.True.FlowOf(task.Count[0]), hostLink) {
						doubt(result)
					}
				}
				r.suspect(2*second, hostLink)
				r.namesNothing()
			})
		})
	}
}

func TestALinkBetweenSwitchesNeedsNoFreshCounters(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.drop(floor, uplink)
		r.tamper = func(_ api.Task, result *api.TaskResult) { result.Covered = false }
		r.suspect(2*second, uplink)
		r.names(uplink)
	})
}

func TestPathsMustBeConfirmedAfterTheRound(t *testing.T) {
	for name, change := range map[string]func(r *rig, result *api.TaskResult){
		"no switch answers": func(r *rig, result *api.TaskResult) {
			r.mute = true
			for i := range result.Paths {
				clear(result.Paths[i].Hops)
			}
		},
		"routes have moved": func(r *rig, result *api.TaskResult) {
			for _, p := range result.Paths {
				for i, hop := range p.Hops {
					if hop.IsValid() && i > 0 {
						p.Hops[i] = r.nextPlane(hop)
					}
				}
			}
		},
		"probes took a detour": func(_ *rig, result *api.TaskResult) {
			for i := range result.Counted {
				result.Counted[i].Detoured = true
			}
		},
		"the counts cannot be": func(_ *rig, result *api.TaskResult) {
			for i := range result.Counted {
				result.Counted[i].Missing = -1
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			seeds(t, pods, func(r *rig) {
				r.drop(10*floor, uplink)
				r.tamper = func(_ api.Task, result *api.TaskResult) { change(r, result) }
				r.suspect(second, uplink)
				r.namesNothing()
			})
		})
	}
}

// nextPlane returns the address of the switch that stands in the same place as a given one, in the next plane.
func (r *rig) nextPlane(hop netip.Addr) netip.Addr {
	d, _ := r.Fabric.Owner(hop)
	name := []byte(r.Fabric.Devices[d].Name)
	if i, ok := map[byte]int{'a': len("agg-0-0-"), 's': len("spine-0-")}[name[0]]; ok {
		name[i] = '0' + (name[i]-'0'+1)%4
	}
	return r.Fabric.Devices[r.Device(string(name))].Addrs[0]
}

// With two uplinks, a few five-tuples that were traced over the lossy one may all have taken it by chance.
func TestTracesThatMayNotFollowProbesNeedMoreWitnesses(t *testing.T) {
	seeds(t, clos.Spec{Hosts: [][][]int{{{8, 8, 8}}}, ECMP: 2}, func(r *rig) {
		r.followed = false
		r.drop(10*floor, uplink)
		r.suspect(2*second, uplink)
		if r.names(uplink); len(r.proofs) == 1 && r.proofs[0].Tuples < 10 {
			r.Errorf("the proof is %+v", r.proofs[0])
		}
	})
}

func TestLinksThatNoFiveTupleSeparatesAreNamedTogether(t *testing.T) {
	seeds(t, clos.Spec{Hosts: [][][]int{{{8, 8}}}, ECMP: 4}, func(r *rig) {
		r.drop(floor, uplink)
		r.suspect(2*second, uplink)
		if len(r.proofs) != 1 || len(r.proofs[0].Links) != 2 || !slices.Contains(r.proofs[0].Links, r.Link(uplink)) || !slices.Contains(r.proofs[0].Links, r.Link("agg-0-0-1>tor-0-0-1")) {
			r.Errorf("the proofs are %+v", r.proofs)
		}
	})
}

func TestAHeavyFaultThatSparesOneFiveTupleIsNotNamed(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		var spared api.Tuple
		r.loss = func(w played.Flow) float64 {
			if !r.Crosses(w, uplink) {
				return 0
			}
			if spared = cmp.Or(spared, w.Tuple); spared == w.Tuple {
				return 0
			}
			return 0.01
		}
		r.warn(6, uplink)
		r.run(250 * ms)
		r.namesNothing()
	})
}

// Real loss depends a little on a train's length and luck, which enough counts would always show.
func TestAHeavyFaultThatIsALittleUnevenIsNamed(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.loss = func(w played.Flow) float64 {
			if !r.Crosses(w, uplink) {
				return 0
			}
			return 0.006 + 0.004*float64(w.SrcPort%2)
		}
		r.warn(6, uplink)
		r.run(250 * ms)
		r.names(uplink)
	})
}
