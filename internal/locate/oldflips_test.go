package locate_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate"
	"dropsight/internal/topology"
)

// flipStory feeds leaders by hand, so that a new one can get the old reports well before the agents' tallies.
type flipStory struct {
	*played.Fabric
	random  *rand.Rand
	leader  *locate.Locator
	now     api.Instant
	reports []*api.SavedReport
	saved   []api.Finding
	faults  int
}

func (s *flipStory) tallies(host topology.DeviceID, from api.Instant) []api.Tally {
	const trainsPerSecond, trainLength = 1000, 100
	trains := int64(trainsPerSecond * s.now.Sub(from).Seconds())
	spans := []api.Span{{From: from, Until: s.now, Trains: trains, Probes: trainLength * trains}}
	return []api.Tally{{Addr: s.Devices[host].Addrs[0], Sent: spans, Heard: spans}}
}

func (s *flipStory) flow() played.Flow {
	from := s.Hosts[s.random.IntN(len(s.Hosts))]
	return s.Flow(from, s.Other(from, s.random), s.random)
}

// pass lets time go by, while every agent sends heartbeats.
func (s *flipStory) pass(length time.Duration, withTallies bool) {
	const step = 100 * ms
	for end := s.now.Add(length); s.now < end; s.now = s.now.Add(step) {
		for i, host := range s.Hosts {
			if int(s.now.Sub(origin)/step)%10 != i%10 && withTallies {
				continue
			}
			hb := &api.Heartbeat{Run: 1}
			if withTallies {
				hb.Tallies = s.tallies(host, origin)
			}
			w := s.Flow(host, s.Other(host, s.random), s.random)
			hb.Surveys = []api.Survey{{Tuple: w.Tuple, Path: *s.Trace(w, s.now)}}
			s.leader.Heartbeat(s.Devices[host].Name, hb, s.now)
		}
		s.saved = append(s.saved, s.leader.Step(s.now, time.Unix(0, 0).Add(s.now.Sub(0)))...)
	}
}

// flip reports 30 flips on a link below the spines.
func (s *flipStory) flip() {
	link := topology.LinkID(-1)
	for link < 0 {
		if w := s.flow(); len(w.Links) == 6 {
			link = w.Links[3]
		}
	}
	s.faults++
	flips := []api.Flip{{Layer: "payload", Offset: s.faults, Value: 1, Count: 1}}
	for range 30 {
		w := s.flow()
		for !slices.Contains(w.Links, link) {
			w = s.flow()
		}
		at := s.now.Add(-100 * ms)
		hit := api.Hit{Kind: api.Corruption, Tuple: w.Tuple, Size: 1500, Trains: 1, Sent: 100, Harmed: 1, At: at}
		hit.Flips, hit.Path, hit.Wall = flips, s.Trace(w, s.now), time.Unix(0, 0).Add(at.Sub(0))
		tallies := s.tallies(w.To, at.Add(-10*sec))
		s.report(api.Report{Agent: s.Devices[w.To].Name, Hits: []api.Hit{hit}, Tallies: tallies})
		s.pass(100*ms, true)
	}
}

func (s *flipStory) report(r api.Report) {
	saved := &api.SavedReport{Report: r, Seq: uint64(len(s.reports) + 1), Saved: s.now}
	s.reports = append(s.reports, saved)
	s.leader.Report(saved)
}

func (s *flipStory) failOver() {
	var latest []api.Finding
	for _, f := range slices.Backward(s.saved) {
		if !slices.ContainsFunc(latest, func(g api.Finding) bool { return g.ID == f.ID }) {
			latest = append(latest, f)
		}
	}
	s.leader = locate.New(s.Topology, locate.Options{}, latest)
	unread := s.random.IntN(2) * s.random.IntN(25)
	for _, r := range s.reports[unread:] {
		s.leader.Report(r)
	}
}

// A new leader has the old reports, or a part of them, before the agents' tallies of that time.
// With this seed it once moved 9 flips to a link in series.
func TestANewLeaderThatLacksTalliesMovesNoOldFlips(t *testing.T) {
	t.Parallel()
	topo := build(t, clos.Spec{Hosts: [][][]int{{{4, 4, 4}, {4, 4, 4}, {4, 4, 4}}}, ECMP: 8, AggUplinks: 3})
	s := &flipStory{Fabric: played.NewFabric(topo), random: rand.New(rand.NewPCG(103, 0)), now: origin}
	s.leader = locate.New(topo, locate.Options{}, nil)
	s.pass(6*sec, true)
	s.flip()
	s.pass(12*sec, true)
	for range 8 {
		s.flip()
	}
	s.pass(4*sec, true)
	counted, before := map[string]int{}, len(s.saved)
	for _, f := range s.saved {
		counted[f.ID] = f.Hits
	}
	if len(counted) < 5 {
		t.Fatalf("the first leader has only %d findings", len(counted))
	}
	s.failOver()
	s.pass(2*sec, false)
	s.pass(4*sec, true)
	for _, f := range s.saved[before:] {
		if f.Hits != counted[f.ID] {
			t.Errorf("%v went from %d flips to %d", f.Links(), counted[f.ID], f.Hits)
		}
	}
}
