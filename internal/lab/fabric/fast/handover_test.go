package fast

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// instantTunnel hands a message to the other part's walker at once.
type instantTunnel struct{ walkers []*walker }

func (t *instantTunnel) Send(part int, message []byte) {
	if !t.walkers[part].takeOver(slices.Clone(message)) {
		panic("a part refused a flight")
	}
}

func (*instantTunnel) Receive(func(int, []byte)) {}

// aheadBy is a clock that is so far ahead of the lab's.
type aheadBy time.Duration

func (c aheadBy) Lab(local time.Time) time.Time { return local.Add(-time.Duration(c)) }
func (c aheadBy) Local(lab time.Time) time.Time { return lab.Add(time.Duration(c)) }

// inParts returns the parts of a pod with so many racks of 10. Part i has rack i, and the last one the other switches.
func inParts(t *testing.T, racks int) (benches []*bench) {
	spec, tunnel := clos.Spec{Hosts: [][][]int{{slices.Repeat([]int{10}, racks)}}, ECMP: 1}, &instantTunnel{}
	for part := range racks {
		share := &fabric.Share{Part: part, Parts: racks, Tunnel: tunnel, Clock: aheadBy(time.Duration(part) * time.Hour)}
		b := newBench(t, spec, fabric.Config{Share: share})
		for _, d := range b.clos.Devices {
			share.Owners = append(share.Owners, (d.Rack+racks)%racks)
		}
		benches, tunnel.walkers = append(benches, b), append(tunnel.walkers, b.newWalker())
	}
	return benches
}

func TestAProbeArrivesAndIsCountedInOnePart(t *testing.T) {
	parts := inParts(t, 2)
	parts[0].send(parts[0].tuple(0, 10, 0))
	if here, there := parts[0].probes(), parts[1].probes(); len(here) > 0 || len(there) != 64 {
		t.Errorf("%d probes arrived in the sender's part and %d in the receiver's", len(here), len(there))
	}
	for part, want := range []struct{ probes, pairs int }{{64, 0}, {0, 1}} {
		c := parts[part].Coverage()
		probes, pairs := int(parts[part].Counts().Probes), c.Pairs-c.PairsMissed
		if probes != want.probes || pairs != want.pairs {
			t.Errorf("part %d counted %d probes and %d pairs; want %v", part, probes, pairs, want)
		}
	}
}

func TestASwitchHasOneBudgetOfRepliesForAllParts(t *testing.T) {
	const racks = 3
	parts, began := inParts(t, racks), time.Now()
	for host := range 10 * racks {
		b := parts[host/10]
		for range askerBurst {
			trace := packet.Offloaded(nil, b.tuple(host, (host+10)%(10*racks), 0), 0, 2, make([]byte, 64), 0)
			b.enter(b.clos.Agents[host], trace.Frame)
		}
	}
	replies, most := 0, switchBurst+int(time.Since(began).Seconds()*switchRate)
	for _, b := range parts {
		replies += len(b.arrived)
	}
	if replies < switchBurst || replies > most || len(parts[0].arrived) == 0 {
		t.Errorf("%d replies, %d in part 0; want %d to %d", replies, len(parts[0].arrived), switchBurst, most)
	}
}

func TestACountedFlipIsSpentOnceAndLoggedWhereItArrives(t *testing.T) {
	parts := inParts(t, 3)
	tuples := []api.Tuple{parts[0].tuple(10, 20, 0), parts[0].tuple(0, 20, 0)}
	route := parts[0].Route(tuples[0])
	for _, b := range parts {
		b.start("flip", fabric.Params{Count: 3, Rate: 1, Offset: new(40)}, route[len(route)-1])
	}
	parts[1].send(tuples[0])
	parts[0].send(tuples[1])
	if logged := len(parts[0].harms) + len(parts[1].harms); logged > 0 || len(parts[2].harms) != 3 {
		t.Fatalf("the receiver's part logged %d flips and the others %d; want 3 and 0", len(parts[2].harms), logged)
	}
	for _, h := range parts[2].harms {
		if ahead := time.Until(h.Time).Round(time.Hour); h.DeliveredTo != "host-0-0-2-0" || ahead != 2*time.Hour {
			t.Errorf("a flip reached %q, at a time %s ahead", h.DeliveredTo, ahead)
		}
	}
	if arrived := len(parts[2].probes()); arrived != 128 {
		t.Errorf("%d probes arrived; want 128", arrived)
	}
}
