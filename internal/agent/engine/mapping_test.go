package engine

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const mappedTuples = 12

func withMapping(a *api.Assignment) {
	a.Train = 16
	a.Mapping = &api.Mapping{
		Tuples: mappedTuples, Share: 0.8, Train: 16, Distances: []api.Distance{{Hops: hops, Weight: 1, Traces: 10}},
	}
}

// newMappedNet returns a fleet whose small wheels are all in use.
func newMappedNet(seed uint64, hosts int) *testNet {
	n := newNet(seed, hosts)
	reassign(withMapping, n.nodes...)
	n.run(5 * time.Second)
	return n
}

// history returns all that a node can tell of its five-tuples.
func (nd *node) history() []api.TupleNews { return nd.MapNews(true).Tuples }

// mapped returns the five-tuples of one origin that have not ended.
func (nd *node) mapped(origin api.Origin) []api.TupleNews {
	return slices.DeleteFunc(nd.history(), func(t api.TupleNews) bool { return t.Ended != 0 || t.New.Origin != origin })
}

func rateOf(t api.TupleNews) float64 {
	if len(t.Paces) == 0 {
		return 0
	}
	return float64(t.Paces[len(t.Paces)-1].Rate)
}

// trainsBy counts the trains that the paces promise up to a time.
func trainsBy(paces []api.Pace, until api.Instant) (trains float64) {
	for _, p := range slices.Backward(paces) {
		trains += math.Ceil(max(until.Sub(p.From).Seconds(), 0) * float64(p.Rate))
		until = min(until, p.From)
	}
	return trains
}

// dropProbes loses the probes of the five-tuples that pick chooses.
func (n *testNet) dropProbes(pick func(api.Tuple) bool) {
	n.fate = func(_, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
		if isProbe(out) && pick(out.Tuple) {
			return nil
		}
		return onTime
	}
}

func TestBothWheelsKeepToThePlan(t *testing.T) {
	t.Parallel()
	n := newMappedNet(1, 5)
	nd, probes := n.nodes[0], map[api.Tuple]int{}
	n.dropProbes(func(five api.Tuple) bool { probes[five]++; return false })
	before := nd.Counters().Sent
	n.run(10 * time.Second)
	sent, small := float64(nd.Counters().Sent-before), 0.0
	tuples := nd.mapped(api.OriginPlanned)
	for _, m := range tuples {
		small += float64(probes[m.New.Tuple])
		last := m.Traces[len(m.Traces)-1]
		if m.Traces[0].Path.At > m.Paces[0].From || last.Path.Hops[1] != router(m.New.Tuple, 2) {
			t.Errorf("used before its path was known: %+v", m)
		}
		if age := nd.Now().Sub(max(last.Path.At, last.Held)); age > 7*time.Second {
			t.Errorf("last traced %v ago", age)
		}
	}
	if len(tuples) != mappedTuples || math.Abs(sent/20000-1) > 0.03 || math.Abs(small/sent-0.8) > 0.03 {
		t.Errorf("%.0f probes, %.0f of them on %d five-tuples", sent, small, len(tuples))
	}
	// Without a small wheel, each host would have been through as many five-tuples.
	if wanted := 5 * 20000 / 14.5; float64(len(probes)) < 0.98*wanted {
		t.Errorf("%d five-tuples were probed, not %.0f", len(probes), wanted)
	}
	n.drain()
	if c := checkBooks(t, n); c.Received != c.Sent {
		t.Errorf("counters %+v", c)
	}
	if f := nd.found; len(f.Hits)+len(f.Unanswered)+len(f.Unheard)+len(f.Host)+len(f.Surveys) > 0 {
		t.Errorf("evidence from a clean fleet: %+v", f)
	}
}

// Whatever the orders, and however the host stalls, the paces give the trains that left.
func TestPacesCountTheTrainsSent(t *testing.T) {
	t.Parallel()
	n := newNet(2, 4)
	nd := n.nodes[0]
	trains, reader := map[api.Tuple]map[uint32]bool{}, wire.Reader{Ports: nd.ports, Keys: nd.plan.Keys}
	n.fate = func(from, _ int, _ *wire.Outgoing, packet []byte) []time.Duration {
		reader.Read(slices.Clone(packet), false, func(a *wire.Arrival) {
			if from == 0 && a.Header.Pinned && a.Header.Kind == wire.KindProbe {
				if trains[a.Tuple] == nil {
					trains[a.Tuple] = map[uint32]bool{}
				}
				trains[a.Tuple][a.Header.Window] = true
			}
		})
		return onTime
	}
	reassign(withMapping, n.nodes...)
	tuples, paces := map[api.MapID]api.Tuple{}, map[api.MapID][]api.Pace{}
	var ids []api.MapID
	for round := range 60 {
		nd.paused = round%10 == 7
		n.run(time.Duration(20+n.random.IntN(400)) * time.Millisecond)
		nd.paused = false
		news := nd.MapNews(false)
		for _, m := range news.Tuples {
			if m.New != nil {
				tuples[m.ID], ids = m.New.Tuple, append(ids, m.ID)
			}
			paces[m.ID] = append(paces[m.ID], m.Paces...)
		}
		for id, five := range tuples {
			told, sent := trainsBy(paces[id], news.Through-1), float64(len(trains[five]))
			if sent < told || sent > trainsBy(paces[id], nd.now+1) {
				t.Fatalf("round %d: told %v trains, sent %v: %+v", round, told, sent, paces[id])
			}
		}
		nd.Steer(api.Steering{Orders: []api.MapOrder{
			{ID: ids[n.random.IntN(len(ids))], Weight: 4 * n.random.Float32()},
			{ID: ids[n.random.IntN(len(ids))], Rate: 200 * n.random.Float32(), For: 300 * time.Millisecond},
		}})
	}
	if len(trains) != mappedTuples {
		t.Errorf("trains on %d five-tuples", len(trains))
	}
}

func TestMappedLossReportedIsLossInjected(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := newMappedNet(seed, 3+int(seed))
			r, lost := n.random, map[api.Tuple]int{}
			n.fate = func(_, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
				switch {
				case r.Float64() < 0.005 || out.Tuple.SrcPort%97 < 6:
					if isProbe(out) {
						lost[out.Tuple]++
					}
					return nil
				case r.Float64() < 0.005:
					return []time.Duration{time.Duration(r.Int64N(int64(2 * time.Second)))}
				}
				return onTime
			}
			n.run(6 * time.Second)
			n.fate = nil
			n.run(3 * time.Second)
			n.drain()
			checkBooks(t, n)
			hits, _ := n.hits(api.Loss)
			mapped := 0
			for _, h := range hits {
				lost[h.Tuple] -= h.Harmed
				if h.Mapped {
					mapped++
				}
				if h.Retest || h.Before != nil && h.Before.Hops[1] != router(h.Tuple, 2) {
					t.Fatalf("hit %+v", h)
				}
			}
			for five, left := range lost {
				if left != 0 {
					t.Errorf("%d lost probes of %v are not reported", left, five)
				}
			}
			if 4*mapped < len(hits) {
				t.Errorf("%d of %d hits are mapped", mapped, len(hits))
			}
		})
	}
}

func TestDeadFiveTupleIsWarnedOfAndQuestioned(t *testing.T) {
	t.Parallel()
	n := newMappedNet(3, 2)
	sender, receiver := n.nodes[0], n.nodes[1]
	dead := sender.mapped(api.OriginPlanned)[0].New.Tuple
	n.dropProbes(func(five api.Tuple) bool { return five == dead })
	n.reply = func(out *wire.Outgoing) netip.Addr {
		if out.Tuple == dead && out.TTL == 3 {
			return netip.Addr{}
		}
		return router(out.Tuple, out.TTL)
	}
	n.run(600 * time.Millisecond)
	warnings := receiver.Warnings()
	if len(warnings) < 2 || !warnings[0].Mapped || !warnings[0].Whole() || warnings[0].Before == nil {
		t.Errorf("warnings %+v", warnings)
	}
	if !sender.HasUrgentNews() {
		t.Error("the question waits for the next heartbeat")
	}
	traces := sender.mapped(api.OriginPlanned)[0].Traces
	last := traces[len(traces)-1]
	if !last.Dead || !last.Path.Hops[1].IsValid() || last.Path.Hops[2].IsValid() || last.Path.Asked&4 == 0 {
		t.Errorf("its last trace is %+v", last)
	}
	n.fate, n.reply = nil, nil
	n.run(2 * time.Second)
	if traces = sender.mapped(api.OriginPlanned)[0].Traces; traces[len(traces)-1].Dead {
		t.Error("it is still taken for dead")
	}
}

// A receiver that hears nothing of a five-tuple reports nothing, so its sender must.
func TestCutOffFiveTuplesAreUnacked(t *testing.T) {
	t.Parallel()
	n := newMappedNet(4, 4)
	nd := n.nodes[0]
	cut := nd.Now()
	n.fate = func(from, to int, _ *wire.Outgoing, _ []byte) []time.Duration {
		if from == 0 && to == 1 {
			return nil
		}
		return onTime
	}
	n.run(500 * time.Millisecond)
	unacked := nd.MapNews(false).Unacked
	if len(unacked) != mappedTuples/3 || unacked[0].Since.Sub(cut).Abs() > 150*time.Millisecond {
		t.Errorf("cut at %d: %+v", cut, unacked)
	}
	n.run(4 * time.Second)
	reported := map[api.Tuple]bool{}
	for _, u := range nd.found.Unanswered {
		reported[u.Tuple] = u.Mapped && u.Before != nil
	}
	for _, m := range nd.mapped(api.OriginPlanned) {
		if five := m.New.Tuple; reported[five] != (five.Dst == n.nodes[1].addr) {
			t.Errorf("%v: reported is %v", five, reported[five])
		}
	}
	n.fate = nil
	n.run(3 * time.Second)
	hits, _ := n.hits(api.Loss)
	if len(hits) < 100 || slices.ContainsFunc(hits, func(h api.Hit) bool { return h.Mapped && h.Before == nil }) {
		t.Errorf("afterwards there are %d hits, and not every mapped one has its earlier path", len(hits))
	}
}

func TestAnAdoptionOutlastsABriefRaiseAndThenEnds(t *testing.T) {
	t.Parallel()
	n := newMappedNet(5, 3)
	nd := n.nodes[0]
	adopted := &api.MappedTuple{Tuple: nd.ports.Slot(nd.addr, n.nodes[1].addr, 77).Tuple, Size: 100, Origin: api.OriginAdopted}
	nd.Steer(api.Steering{Orders: []api.MapOrder{
		{New: adopted, Rate: 8, For: 3 * time.Second, Beside: 2}, {New: adopted, Rate: 50, For: time.Second},
	}})
	n.run(2 * time.Second)
	extra := slices.Concat(nd.mapped(api.OriginAdopted), nd.mapped(api.OriginBeside))
	for _, m := range extra {
		if m.New.Tuple.Dst != adopted.Tuple.Dst || m.New.Size != adopted.Size || rateOf(m) != 8 {
			t.Errorf("%+v has the paces %+v", m.New, m.Paces)
		}
	}
	n.run(3 * time.Second)
	if left := len(nd.mapped(api.OriginAdopted)) + len(nd.mapped(api.OriginBeside)); len(extra) != 3 || left > 0 {
		t.Errorf("%d of %d are left", left, len(extra))
	}
}

func TestOrderedFiveTupleIsTracedBeforeAndAfter(t *testing.T) {
	t.Parallel()
	n := newMappedNet(6, 3)
	nd := n.nodes[0]
	fresh := nd.ports.Slot(nd.addr, n.nodes[1].addr, 77).Tuple
	foreign, otherPort := fresh, fresh
	foreign.Dst, otherPort.DstPort = netip.MustParseAddr("192.0.2.1"), 53
	for _, five := range []api.Tuple{fresh, foreign, otherPort} {
		order := api.MapOrder{New: &api.MappedTuple{Tuple: five, Size: 9000}, Rate: 20, For: time.Second}
		nd.Steer(api.Steering{Orders: []api.MapOrder{order}})
	}
	n.run(3 * time.Second)
	all := slices.DeleteFunc(nd.history(), func(m api.TupleNews) bool { return m.New.Origin != api.OriginOrdered })
	if len(all) != 1 || all[0].New.Tuple != fresh || all[0].New.Size != nd.plan.MTU || all[0].Ended == 0 {
		t.Fatalf("%+v", all)
	}
	m, last := all[0], all[0].Traces[len(all[0].Traces)-1]
	trains, stopped := trainsBy(m.Paces, nd.Now()), m.Paces[len(m.Paces)-1].From
	if trains < 19 || trains > 21 || m.Traces[0].Path.At > m.Paces[0].From || max(last.Path.At, last.Held) < stopped {
		t.Errorf("%v trains: %+v", trains, m)
	}
}

func TestSmallWheelLeavesAnAbsentPeer(t *testing.T) {
	t.Parallel()
	n := newMappedNet(7, 5)
	nd, absent := n.nodes[0], n.nodes[4].addr
	reassign(func(a *api.Assignment) { withMapping(a); a.Absent = []netip.Addr{absent} }, nd)
	n.run(2 * time.Second)
	for _, m := range nd.history() {
		if gone := m.New.Tuple.Dst == absent; gone != (m.Ended != 0) || gone != (rateOf(m) == 0) {
			t.Errorf("%+v: %+v", m.New, m)
		}
	}
	if left := len(nd.mapped(api.OriginPlanned)); left != mappedTuples {
		t.Errorf("%d are left", left)
	}
}

func TestPauseAndLimitBindTheSmallWheel(t *testing.T) {
	t.Parallel()
	const mbit = 1.5
	n := newMappedNet(8, 3)
	nd := n.nodes[0]
	flood := func() (bytes int) {
		for _, m := range nd.history() {
			nd.Steer(api.Steering{Orders: []api.MapOrder{{New: m.New, Rate: 100, For: time.Minute, Trace: api.TraceUnknown}}})
		}
		before := nd.bytes
		n.run(time.Second)
		return nd.bytes - before
	}
	reassign(func(a *api.Assignment) { withMapping(a); a.MaxMbit = mbit }, n.nodes...)
	for range 4 {
		if sent := float64(flood()) * 8 / 1e6; sent > mbit || sent < 0.7*mbit {
			t.Errorf("sent %.2f Mbit in a second", sent)
		}
	}
	reassign(func(a *api.Assignment) { withMapping(a); a.Paused = true }, n.nodes...)
	if sent := flood(); sent > 0 {
		t.Errorf("sent %d bytes while paused", sent)
	}
	reassign(withMapping, n.nodes...)
	n.run(5 * time.Second)
	if hits, _ := n.hits(api.Loss); len(hits) > 0 || rateOf(nd.mapped(api.OriginPlanned)[0]) == 0 {
		t.Errorf("after the pause: %+v", hits)
	}
}
