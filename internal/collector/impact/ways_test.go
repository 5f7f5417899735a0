package impact

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

func allTraced(t *topology.Topology) Fabric {
	return Fabric{Topology: t, States: slices.Repeat([]State{Traced}, len(t.Links)), Faulty: map[topology.DeviceID]bool{}}
}

func (f Fabric) with(state State, links ...topology.LinkID) Fabric {
	for _, l := range links {
		f.States[l] = state
	}
	return f
}

// cables returns both directions of those from one device to some others.
func cables(t *topology.Topology, from string, to ...string) (links []topology.LinkID) {
	for _, name := range to {
		l := link(t, from, name)
		links = append(links, l, t.Links[l].Reverse)
	}
	return links
}

func TestADrainMustLeaveEachPairOfRacksAHealthyWay(t *testing.T) {
	fabric := newClos(t, 1, 2, 8, 1, 4)
	device := func(name string) topology.DeviceID { d, _ := fabric.Named(name); return d }
	const far, distant = "tor-0-0-1", "tor-0-1-0"
	others := cables(fabric, far, "agg-0-0-1", "agg-0-0-2", "agg-0-0-3")
	dark := func(rack topology.DeviceID) bool { return rack == device(far) }
	for name, c := range map[string]struct {
		arrange func(*Fabric)
		want    string
	}{
		"all is well": {func(*Fabric) {}, "safe"},
		"a rack is down to that plane": {
			func(f *Fabric) { f.with(Out, others...) }, "leave no way between tor-0-0-0 and " + far},
		"one in another pod is": {
			func(f *Fabric) { f.with(Out, cables(fabric, distant, "agg-0-1-1", "agg-0-1-2", "agg-0-1-3")...) },
			"no way between tor-0-0-0 and " + distant},
		"they are dead one way":       {func(f *Fabric) { f.with(Out, others[0], others[3], others[4]) }, "no way"},
		"they are suspected":          {func(f *Fabric) { f.with(Suspected, others...) }, "no healthy way"},
		"it is down to another plane": {func(f *Fabric) { f.with(Out, others[2:]...) }, "safe"},
		"its other ways lead through faulty switches": {func(f *Fabric) {
			f.Faulty = map[topology.DeviceID]bool{device("agg-0-1-1"): true, device("agg-0-1-2"): true}
			f.with(Out, link(fabric, distant, "agg-0-1-3"))
		}, "no healthy way between tor-0-0-0 and " + distant},
		"a sibling's switch is faulty":  {func(f *Fabric) { f.Faulty[device("agg-0-0-1")] = true }, "2 healthy uplinks"},
		"a rack's own switch is faulty": {func(f *Fabric) { f.Faulty[device(far)] = true }, "safe"},
		"a rack is paused":              {func(f *Fabric) { f.with(Unwatched, others...) }, "no other way"},
		"its uplinks are reserved":      {func(f *Fabric) { f.with(Reserved, others...) }, "unknown"},
		"they are parallel cables":      {func(f *Fabric) { f.with(Inferred, others...) }, "safe"},
		"it is dark":                    {func(f *Fabric) { f.with(Unwatched, others...); f.Dark = dark }, "safe"},
		"it is dark, on that plane":     {func(f *Fabric) { f.with(Out, others...); f.Dark = dark }, "no way"},
		"the analysis is blind":         {func(f *Fabric) { f.Doubt = "it is blind" }, "but it is blind"},
		"that hides no known harm":      {func(f *Fabric) { f.with(Out, others...); f.Doubt = "blind" }, "no way"},
	} {
		f := allTraced(fabric)
		c.arrange(&f)
		d := f.Drain(link(fabric, "tor-0-0-0", "agg-0-0-0"))
		got := fmt.Sprintf("%s: %s", d.Safety, d.Summary)
		if !strings.Contains(got, c.want) || (d.Safety == api.Safe) != (c.want == "safe") ||
			d.Pending != (d.Safety == api.SafetyUnknown) {
			t.Errorf("%s:\ngot  %s\nwant %s", name, got, c.want)
		}
	}
}

func TestRacksThatShareNoNetworkNeedNoWay(t *testing.T) {
	for vrf, want := range map[string]State{"": Out, "red": Inferred} {
		fabric, err := topology.Parse([]byte("device,role,port,address,peer_device,peer_port,vrf\n" +
			"a,host,eth0,192.0.2.1,t1,p1,\nb,host,eth0,192.0.2.2,t2,p1," + vrf + "\nt1,switch,u1,,t2,u1,\n" +
			"t2,switch,lo,198.51.100.2,,,\n"))
		if err != nil {
			t.Fatal(err)
		}
		if got := allTraced(fabric).worstPair(cables(fabric, "t1", "t2")); got.best != want {
			t.Errorf("with b in the VRF %q, the best way is %d, want %d", vrf, got.best, want)
		}
	}
}

// pathByPath finds the worst pair's best way by walking every shortest path between every two racks.
func pathByPath(f Fabric, gone []topology.LinkID) State {
	isGone := func(l topology.LinkID) bool {
		return slices.Contains(gone, l) || slices.Contains(gone, f.Links[l].Reverse)
	}
	var racks []topology.DeviceID
	for d, device := range f.Devices {
		if device.Tier == 1 && !isGone(device.Out[slices.IndexFunc(device.Out, f.HostLink)]) {
			racks = append(racks, topology.DeviceID(d))
		}
	}
	worst := Inferred
	for i, a := range racks {
		for _, b := range racks[:i] {
			best, moved := Out, false
			var walk func(at topology.DeviceID, state State, crossed bool)
			walk = func(at topology.DeviceID, state State, crossed bool) {
				if at == b {
					best, moved = max(best, state), moved || crossed
				} else if at != a && f.Faulty[at] {
					state = min(state, Suspected)
				}
				for _, l := range f.Trunks(at) {
					switch to := f.Links[l].To; {
					case f.Distance(to, b) >= f.Distance(at, b):
					case isGone(l):
						walk(to, Out, true)
					case max(f.States[l], f.States[f.Links[l].Reverse]) > Out:
						walk(to, min(state, f.cable(l)), crossed)
					}
				}
			}
			if walk(a, Traced, false); moved {
				worst = min(worst, best)
			}
		}
	}
	if worst > Suspected && worst < Inferred {
		return Untraced
	}
	return worst
}

func TestTheWorstPairAgreesWithEveryPath(t *testing.T) {
	random, seen := rand.New(rand.NewPCG(1, 2)), map[State]int{}
	for _, c := range []struct {
		fabric *topology.Topology
		tries  int
	}{{newClos(t, 2, 2, 2, 1, 2), 600}, {newClos(t, 1, 2, 70, 1, 2), 6}} { // the last has over 64 racks a side
		for range c.tries {
			f, spoilt := allTraced(c.fabric), random.IntN(len(c.fabric.Links)/8)
			for range spoilt {
				l, state := topology.LinkID(random.IntN(len(f.Links))), State(random.IntN(int(Traced)))
				f.with(state, l, []topology.LinkID{l, f.Links[l].Reverse}[random.IntN(2)])
			}
			f.Faulty[topology.DeviceID(random.IntN(len(f.Devices)))] = true
			d := topology.DeviceID(random.IntN(len(f.Devices)))
			for f.Devices[d].Host {
				d = topology.DeviceID(random.IntN(len(f.Devices)))
			}
			gone := f.Devices[d].In
			if trunks := f.Trunks(d); random.IntN(4) > 0 {
				gone = []topology.LinkID{trunks[random.IntN(len(trunks))]}
			}
			got, want := f.worstPair(gone), pathByPath(f, gone)
			if seen[want]++; got.best != want {
				t.Fatalf("without the links %v, the worst pair is %+v, want %d", gone, got, want)
			}
		}
	}
	if len(seen) != 4 {
		t.Errorf("the cases lack an outcome: %v", seen)
	}
}

func BenchmarkDrain(b *testing.B) {
	for _, clusters := range []int{1, 10} {
		f := allTraced(newClos(b, clusters, 3, 70, 19, 16))
		for tier := 1; ; tier++ {
			d := slices.IndexFunc(f.Devices, func(d topology.Device) bool { return d.Tier == tier+1 })
			if d < 0 {
				break
			}
			device := &f.Devices[d]
			leadsDown := func(l topology.LinkID) bool { return f.Devices[f.Links[l].To].Tier == tier }
			cable := []topology.LinkID{device.Out[slices.IndexFunc(device.Out, leadsDown)]}
			for name, gone := range map[string][]topology.LinkID{"cable": cable, "switch": device.In} {
				b.Run(fmt.Sprintf("hosts=%d/tier=%d/%s", clusters*3990, tier+1, name), func(b *testing.B) {
					for b.Loop() {
						f.worstPair(gone)
					}
				})
			}
		}
	}
}
