package fleet

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/codec"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/linkloss"
	"dropsight/internal/collector/peer"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/term/termtest"
)

func TestFaintLossInSavedReportsReachesANewLeadersReview(t *testing.T) {
	t.Parallel()
	const reports, probesPerSecond = 4 * sampledPages * sampledPage, 1e6
	node, now := termtest.Start(t)
	offer, err := NewOffer(termtest.Address, parse(t, threeHosts), Options{})
	must(t, err)
	n := &Node{Peers: peer.Client{Node: node, Address: termtest.Address, Log: now.Log}, Offer: offer}
	lead := func() *Manager { // without a locator, which would make a finding of so much loss
		m := NewManager(n, now, &analysis.Analysis{Term: now})
		var duties sync.WaitGroup
		t.Cleanup(duties.Wait)
		duties.Go(m.Govern)
		return m
	}
	m := lead()
	o, err := m.currentOrders(t.Context())
	must(t, err)
	m.outlineFindings() // while there are none

	// One report in ten has a loss on the way to c, from a and from b in turn.
	var records store.Records
	for n := range reports {
		r := api.Report{ID: api.ReportID{Run: 1, N: uint64(n + 1)}, Agent: "c"}
		if n%10 == 0 {
			tuple := api.Tuple{Src: o.topology.Devices[o.hosts[n/10%2]].Addrs[0], Dst: o.topology.Devices[o.hosts[2]].Addrs[0]}
			r.Hits = []api.Hit{{Kind: api.Loss, Tuple: tuple, Trains: 1, Sent: 64, Harmed: 1, At: m.Timeline.Now()}}
		}
		body, err := api.Marshal(r)
		must(t, err)
		records = records.Append(r.ID, r.Agent, body)
	}
	_, err = m.Commit(store.Pack([]store.Records{records}).Command(m.Timeline.Now()))
	must(t, err)
	termtest.Eventually(t, "the reports are in the store", func() bool { return m.mark().seq == reports })
	from := mark{wall: m.Wall().Add(-lossPeriod)}
	until := mark{wall: m.Wall(), mono: lossPeriod, seq: reports, rates: slices.Repeat([]float64{probesPerSecond}, len(o.topology.Links))}
	m.measureLoss(linkloss.NewMeter(o.topology), from, until)
	m.enterSample(time.Hour)

	old := api.Finding{ID: "old", Kind: api.Loss, State: api.Closed, Link: new(o.topology.API(0)), LossRate: 0.01}
	old.Started, old.LastSeen = m.Wall().Add(-time.Hour), m.Wall().Add(-time.Hour+time.Minute)
	must(t, m.Change(store.Change{Findings: []api.Finding{old}}))
	m.outlineFindings()

	for _, leader := range []*Manager{m, lead()} {
		reply, answer := httptest.NewRecorder(), api.Review{}
		must(t, leader.ServeReview(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, api.PathReview, nil)))
		must(t, json.Unmarshal(reply.Body.Bytes(), &answer))
		want := reports / 10 / (probesPerSecond * lossPeriod.Seconds())
		if len(answer.Faint) != 1 || answer.Faint[0].Link.ToDevice != "c" || math.Abs(answer.Faint[0].LossRate/want-1) > 0.1 ||
			!slices.ContainsFunc(answer.Worst, func(p api.PlaceReview) bool { return slices.Contains(p.Findings, "old") }) {
			t.Errorf("want %.2g on the way to c: %+v, and %+v", want, answer.Faint, answer.Worst)
		}
	}
}

// saveReports saves so many like one report, and returns once they can be read.
func saveReports(t *testing.T, leader *term.Term, like api.Report, first, count int) {
	var records store.Records
	body := store.Compact(like, 0)
	for n := range count {
		records = records.Append(api.ReportID{Run: 1, N: uint64(first + n)}, "c", body)
	}
	_, err := leader.Commit(store.Pack([]store.Records{records}).Command(leader.Timeline.Now()))
	must(t, err)
	must(t, leader.Change(store.Change{}))
}

func sampleOf(t *testing.T, leader *term.Term, after, last uint64) []api.SavedReport {
	sample, err := term.View(leader, func(tx *kv.Tx) ([]api.SavedReport, error) { return sampleReports(tx, after, last) })
	must(t, err)
	return sample
}

func TestASampleOfLargeReportsIsSmall(t *testing.T) {
	t.Parallel()
	const reports, hits = 500, 1 << 12
	_, leader := termtest.Start(t)
	saveReports(t, leader, api.Report{Hits: slices.Repeat([]api.Hit{{Trains: 1}}, hits)}, 1, reports)
	sample := sampleOf(t, leader, 0, reports)
	if len(sample) == 0 || len(sample)*codec.Size(&sample[0].Report) > 2*sampleMemory {
		t.Errorf("the sample has %d of %d reports", len(sample), reports)
	}
}

func TestASampleHasNoReportsInPlaceOfThoseThatAreGone(t *testing.T) {
	t.Parallel()
	const gone, kept = 10 * sampledPage, 2 * sampledPage
	_, leader := termtest.Start(t)
	saveReports(t, leader, api.Report{}, 1, gone)
	room := store.Retention{ReportBytes: 1 << 30, FindingBytes: 1 << 30}
	must(t, leader.Change(store.Change{Prune: &store.Prune{Retention: room, ReportsBefore: math.MaxInt64}}))
	saveReports(t, leader, api.Report{}, gone+1, kept)
	if before, all := sampleOf(t, leader, 0, gone), sampleOf(t, leader, 0, gone+kept); len(before) > 0 || len(all) != kept {
		t.Errorf("of %d reports that are kept, the samples have %d and %d", kept, len(before), len(all))
	}
}

func TestAnOpenFindingIsReviewedByItsMeanRate(t *testing.T) {
	t.Parallel()
	m := startWithoutLocator(t, threeHosts)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	f := api.Finding{ID: "f", Kind: api.Loss, State: api.Open, Link: new(o.topology.API(0))}
	f.Started, f.LastSeen, f.Until = m.Wall(), m.Wall(), m.Timeline.Now()
	reviewAfter := func(rate, want float64) {
		t.Helper()
		f.LossRate = rate
		must(t, m.Change(store.Change{Findings: []api.Finding{f}}))
		m.noteRates()
		reply, answer := httptest.NewRecorder(), api.Review{}
		must(t, m.ServeReview(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, api.PathReview, nil)))
		must(t, json.Unmarshal(reply.Body.Bytes(), &answer))
		overMidnight := f.Started.Day() != answer.Until.Day() // each day has its own mean
		if len(answer.Worst) != 1 || math.Abs(answer.Worst[0].LossRate/want-1) > 1e-6 && !overMidnight {
			t.Errorf("want the rate %g: %+v", want, answer.Worst)
		}
	}
	reviewAfter(0.03, 0.03)
	reviewAfter(0.002, 0.016)
	m.enterSample(time.Hour)
	reviewAfter(0.001, 0.011)
}
