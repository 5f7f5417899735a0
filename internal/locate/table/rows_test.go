package table

import (
	"math"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// twoHosts has one mapped five-tuple, which sends 10 trains a second from time 0.
type twoHosts struct {
	*leaves
	tuple api.Tuple
	seq   uint64
}

func newTwoHosts(t *testing.T) *twoHosts {
	p := &twoHosts{leaves: newLeaves(t, 2), tuple: flow{0, 1, 0}.tuple()}
	p.trace(0, flow{0, 1, 0}, 0)
	p.heard(0, nil)
	return p
}

func spans(edges ...float64) (list []api.Span) {
	for i := 0; i < len(edges); i += 2 {
		trains := int64(300 * (edges[i+1] - edges[i]))
		list = append(list, api.Span{From: second(edges[i]), Until: second(edges[i+1]), Trains: trains, Probes: 20 * trains})
	}
	return list
}

func (p *twoHosts) sent(at float64, unacked []api.Unacked, edges ...float64) (retell bool) {
	p.serials[0]++
	return p.Heartbeat("h0", &api.Heartbeat{
		Run: 1, Tallies: []api.Tally{{Addr: p.tuple.Src, Sent: spans(edges...)}},
		Mapped: &api.MapNews{Serial: p.serials[0], Through: second(at), Unacked: unacked},
	}, second(at))
}

func (p *twoHosts) heard(at float64, warnings []api.Hit, edges ...float64) {
	tallies := []api.Tally{{Addr: p.tuple.Dst, Heard: spans(edges...)}}
	p.Heartbeat("h1", &api.Heartbeat{Run: 1, Tallies: tallies, Warnings: warnings}, second(at))
}

func (p *twoHosts) report(at float64, r api.Report) {
	p.seq++
	p.Report(&api.SavedReport{Report: r, Seq: p.seq, Saved: second(at)})
}

// lost returns a hit for the trains from one time to another.
func (p *twoHosts) lost(from, until float64, each int) api.Hit {
	trains := int(math.Round(10*(until-from))) + 1
	h := api.Hit{Kind: api.Loss, Tuple: p.tuple, Mapped: true, At: second(from), Until: second(until)}
	h.Trains, h.Sent, h.Harmed = trains, 100*trains, each*trains
	return h
}

// expectRows checks the trains in all rows, and how many of them were harmed.
func (p *twoHosts) expectRows(at float64, trains, harmed int) {
	p.t.Helper()
	p.Advance(second(at))
	always, sent, hits := interval.Of(second(0), second(at)), 0.0, 0
	for _, r := range p.Across(nil, p.byTuple[p.tuple].load.path.Certain[0], always) {
		n, _ := r.Trains(always)
		sent += n
		for _, h := range r.Hits {
			hits += h.Trains
		}
	}
	if math.Abs(sent-float64(trains)) > 1 || hits != harmed {
		p.t.Errorf("at %g s the rows have %.0f trains, %d harmed; want %d and %d", at, sent, hits, trains, harmed)
	}
}

func TestARowHasOnlyTheTimesThatBothHostsVouchFor(t *testing.T) {
	p := newTwoHosts(t)
	p.sent(10, nil, 0, 2, 3, 10)
	p.expectRows(10, 0, 0)
	p.heard(10, []api.Hit{p.lost(6, 6, 1), p.lost(9, 9, 1)}, 1, 8)
	p.expectRows(10, 60, 1)
}

func TestWarningsAndTheirMergedReportCountOnce(t *testing.T) {
	p := newTwoHosts(t)
	p.sent(4, nil, 0, 4)
	p.heard(4, []api.Hit{p.lost(2, 2, 1), p.lost(2.1, 2.1, 1), p.lost(3.5, 3.5, 1)}, 0, 4)
	p.report(5, api.Report{Hits: []api.Hit{p.lost(2, 2.4, 1)}})
	p.expectRows(5, 40, 6)
	p.heard(9, nil, 0, 4) // the last warning's probe has come after all
	p.report(9, api.Report{Recalls: []api.Recall{{Tuple: p.tuple, At: second(2), Count: 1}}})
	p.expectRows(9, 40, 4)
}

func TestAMergedHitLeavesNoNeighbouringRowClean(t *testing.T) {
	p := newTwoHosts(t)
	p.sent(12, nil, 0, 6, 6.1, 10)
	p.heard(12, nil, 0, 10)
	p.report(12, api.Report{Hits: []api.Hit{p.lost(2, 8, 1)}})
	p.expectRows(12, 80, 61)
}

func TestUnackedTrainsAreNeverCleanAndAreLostOnce(t *testing.T) {
	p := newTwoHosts(t)
	p.sent(8, []api.Unacked{{ID: 100, Since: second(2)}}, 0, 8)
	p.heard(8, nil, 0, 8)
	p.expectRows(8, 20, 0)
	visit := api.Unanswered{Tuple: p.tuple, Mapped: true, Trains: 21, Sent: 2100, At: second(2), Until: second(4)}
	p.report(8, api.Report{Unanswered: []api.Unanswered{visit}})
	p.expectRows(8.5, 41, 21)
	// The loss has ended, and the receiver finds the whole gap.
	p.sent(9, nil, 0, 9)
	p.report(11, api.Report{Hits: []api.Hit{p.lost(2, 8.5, 100)}})
	p.sent(14, nil, 0, 14)
	p.heard(14, nil, 0, 14)
	p.expectRows(14, 140, 66)
}

func TestRowsStopWhereNewsIsMissing(t *testing.T) {
	p := newTwoHosts(t)
	p.heard(5, nil, 0, 5)
	inOrder := p.sent(2, nil, 0, 2)
	p.serials[0]++
	if retell := p.sent(5, nil, 0, 5); inOrder || !retell {
		t.Errorf("asked to retell: %v in order, %v after a gap", inOrder, retell)
	}
	p.expectRows(5, 20, 0)
}

func TestTalliesDoNotPileUp(t *testing.T) {
	p := newTwoHosts(t)
	for now := 120.0; now < 1000; now += 0.937 {
		p.sent(now, nil, now-120, now)
	}
	if n := len(p.end(p.tuple.Src).sent.spans); n > 3 {
		t.Errorf("a steady sender has %d spans", n)
	}
}

func TestANewTableWaitsForTheReportsOfWarningsThatItMissed(t *testing.T) {
	p := newTwoHosts(t)
	p.end(p.tuple.Dst).met = 0
	p.sent(10, nil, 0, 10)
	p.heard(10, nil, 0, 10)
	p.expectRows(10, 70, 0)
	p.heard(13, nil, 0, 10)
	p.expectRows(13, 100, 0)
}

func TestAWarningOfTheLargeWheelWaitsForItsReceiversTally(t *testing.T) {
	p := newTwoHosts(t)
	warning := p.lost(5, 5, 1)
	warning.Mapped = false
	p.sent(6, nil, 0, 6)
	p.heard(6, []api.Hit{warning}, 0, 4)
	p.expectRows(6, 40, 0)
	p.heard(6, nil, 0, 6)
	p.expectRows(6, 60, 1)
}

func TestAReceiverCanTakeItsWordBack(t *testing.T) {
	p := newTwoHosts(t)
	p.sent(6, nil, 0, 6)
	p.heard(6, nil, 0, 6)
	p.heard(6.5, nil, 0, 4)
	p.expectRows(6.5, 40, 0)
}

func TestTheLargeWheelIsNotCleanWhileAcksFail(t *testing.T) {
	p := newTwoHosts(t)
	p.sent(8, []api.Unacked{{ID: 100, Since: second(2)}}, 0, 8)
	p.heard(8, nil, 0, 8)
	p.Advance(second(8))
	trains := p.Unmapped(p.byTuple[p.tuple].load.path.Certain[0], interval.Of(second(0), second(8)))
	if math.Abs(trains-600) > 1 {
		t.Errorf("%.0f trains count", trains)
	}
}

func TestALateHitWaitsALittleForItsSendersWord(t *testing.T) {
	p := newTwoHosts(t)
	p.sent(1, nil, 0, 1)
	late := p.lost(30, 30, 1)
	late.Mapped, late.Tuple.SrcPort = false, 9
	p.report(60, api.Report{Hits: []api.Hit{late}})
	p.expectRows(61, 0, 0)
	p.expectRows(64, 0, 1)
}

func TestTheLinkOfASenderThatHasToldNothingCarriesTraffic(t *testing.T) {
	p := newTwoHosts(t)
	p.sent(10, nil, 0, 10)
	back := p.lost(2, 2, 1)
	back.Tuple = flow{1, 0, 0}.tuple()
	delete(p.senders, "h1")
	p.report(10, api.Report{Hits: []api.Hit{back}})
	p.Advance(second(10))
	own := p.byTuple[back.Tuple].hits[0].Path.Certain[0]
	if trains := p.Unmapped(own, interval.Of(second(1), second(3))); trains < 600 {
		t.Errorf("%.0f trains crossed it", trains)
	}
}
