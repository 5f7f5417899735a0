package verify

import (
	"context"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// bySize plays a fabric in which one link loses only the probes of one band or size, and in which long ones cost more.
type bySize struct {
	*fabric
	t         *testing.T
	faulty    topology.LinkID
	band      rotation.Band
	size      int // if set, in place of the band
	rate      float64
	oldAgents bool
	// doubts says whether hosts decline to vouch for a count, and late whether they miss it.
	doubts, late func(n int) bool
	counts       int
	long         bool // the latest burst was not of the routine mix
	// swampedBy is the probes/s at which a host all but stops sending.
	swampedBy float64
}

const standardPayload = 1472

func (f *bySize) fleet() *Fleet {
	fleet := f.fabric.fleet()
	fleet.Agents, fleet.MTU = f, standardPayload+28
	return fleet
}

// shape returns the share of a burst's probes that the fault picks, and their mean payload.
func (f *bySize) shape(b api.Burst) (share, payload float64) {
	bands := []rotation.Band{rotation.Short, rotation.Medium, rotation.Long, rotation.Full}
	switch {
	case b.FullSize:
		bands = bands[rotation.Full:]
	case f.oldAgents:
	case b.Size != 0 && b.Size == f.size:
		return 1, float64(b.Size - 28)
	case b.Size != 0:
		return 0, float64(b.Size - 28)
	case b.Band != 0:
		bands = bands[b.Band : b.Band+1]
	}
	all, payload := rotation.BandMeans(usualTrain, standardPayload, bands...)
	if picked, _ := rotation.BandMeans(usualTrain, standardPayload, f.band); f.size == 0 && (len(bands) > 1 || bands[0] == f.band) {
		share = picked / all
	}
	return share, payload
}

func (f *bySize) Run(ctx context.Context, tasks map[string]*api.Task, due time.Duration) map[string]api.TaskResult {
	_, mean := rotation.Means(usualTrain, standardPayload)
	counting := false
	f.slow = 0
	for host, task := range tasks {
		bytes := 0.0
		for _, b := range task.Send {
			share, payload := f.shape(b)
			f.long = b.FullSize || b.Band != 0
			f.loss[f.faulty], bytes = f.rate*share, bytes+float64(b.Probes-1)*(payload+28)
		}
		if bytes > 1.01*f.spare*(mean+28)*task.For.Seconds() {
			f.t.Errorf("%s is told to pass its limit", host)
		}
		if f.swampedBy > 0 && bytes > f.swampedBy*(mean+28)*task.For.Seconds() {
			f.slow = 60
		}
		counting = counting || len(task.Count) > 0
	}
	results := f.fabric.Run(ctx, tasks, due)
	if counting {
		f.counts++
	}
	for host, r := range results {
		r.Sized = r.Sized && !f.oldAgents
		r.Vouched = r.Vouched && (!counting || f.doubts == nil || !f.doubts(f.counts))
		if results[host] = r; counting && f.late != nil && f.late(f.counts) {
			delete(results, host)
		}
	}
	return results
}

func TestAFloorFaultOfAnyBandOrClassIsNotClean(t *testing.T) {
	const runs, ample, low = 12, 300_000, 2600 // the last is what --max-mbit 40 leaves
	topo := newTopology(t, usual)
	always, often := func(int) bool { return true }, func(n int) bool { return n%3 == 0 }
	for name, c := range map[string]struct {
		play              bySize
		spare, background float64
		classes           []int
		want              api.Outcome
	}{
		"healthy":                       {bySize{}, ample, 0, nil, api.Clean},
		"healthy at a low limit":        {bySize{}, low, 0, nil, api.Clean},
		"healthy amid noise":            {bySize{}, ample, 2e-5, nil, api.Clean},
		"healthy, low, faint noise":     {bySize{}, 2 * low, 2e-6, nil, api.Clean},
		"healthy in four classes":       {bySize{}, ample, 2e-6, []int{0, 8, 26, 46}, api.Clean},
		"healthy at a limit too low":    {bySize{}, 60, 0, nil, api.Untested},
		"healthy, with old agents":      {bySize{oldAgents: true}, ample / 10, 0, nil, api.Clean},
		"healthy, with hosts in doubt":  {bySize{doubts: often}, 2 * low, 2e-6, nil, api.Clean},
		"healthy, with hosts late once": {bySize{late: func(n int) bool { return n == 2 }}, 2 * low, 0, nil, api.Clean},
		"healthy, swamped at first":     {bySize{swampedBy: 100_000}, ample, 0, nil, api.Clean},
		"full-size, 0.1%":               {bySize{band: rotation.Full, rate: 1e-3}, ample, 0, nil, api.Harmed},
		"full-size":                     {bySize{band: rotation.Full, rate: 3e-4}, ample, 0, nil, api.Harmed},
		"full-size at a low limit":      {bySize{band: rotation.Full, rate: 3e-4}, 2 * low, 0, nil, api.Harmed},
		"full-size amid noise":          {bySize{band: rotation.Full, rate: 3e-4}, ample, 2e-5, nil, api.Harmed},
		"full-size, hosts never vouch":  {bySize{band: rotation.Full, rate: 3e-4, doubts: always}, 2 * low, 0, nil, api.Untested},
		"full-size of one class in 4":   {bySize{band: rotation.Full, rate: 3e-4 / 4}, ample, 0, []int{0, 8, 26, 46}, api.Harmed},
		"long amid noise":               {bySize{band: rotation.Long, rate: 3e-4}, ample, 2e-5, nil, api.Harmed},
		"long, with old agents":         {bySize{band: rotation.Long, rate: 3e-4, oldAgents: true}, ample / 10, 0, nil, api.Harmed},
		"medium at a low limit":         {bySize{band: rotation.Medium, rate: 3e-4}, 2 * low, 0, nil, api.Harmed},
		"one class in 4 at a low limit": {bySize{band: rotation.Short, rate: 3e-4 / 4}, 2 * low, 0, []int{0, 8, 26, 46}, api.Harmed},
	} {
		outcomes, other := map[api.Outcome]int{}, ""
		for seed := range uint64(runs) {
			f := c.play
			f.fabric, f.t = newFabric(topo, seed), t
			f.spare, f.background, f.faulty = c.spare, c.background, f.link(cables[seed%3])
			fleet := f.fleet()
			fleet.Classes = c.classes
			v := Cable(t.Context(), fleet, f.faulty, nil, f.random)
			if outcomes[v.Outcome]++; v.Outcome != c.want {
				other = v.Summary
			}
		}
		t.Log(name, outcomes, other)
		wrong := c.play.rate > 0 && outcomes[api.Clean] > 0 || c.play.rate == 0 && outcomes[api.Harmed] > 0
		if wrong || 4*outcomes[c.want] < 3*runs {
			t.Errorf("%s: %v, want %s: %s", name, outcomes, c.want, other)
		}
	}
}

func TestALinkIsTestedAtTheSizeThatIsAskedFor(t *testing.T) {
	topo := newTopology(t, usual)
	for _, c := range []struct {
		size      int
		oldAgents bool
		want      api.Outcome
		says      string
	}{
		{0, false, api.Clean, ""}, {778, false, api.Clean, "778-byte"},
		{777, false, api.Harmed, "777-byte"}, {777, true, api.Untested, "too old"},
	} {
		f := bySize{fabric: newFabric(topo, 1), t: t, size: 777, rate: 0.01, oldAgents: c.oldAgents}
		fleet := f.fleet()
		fleet.Size, f.faulty = c.size, f.link(cables[1])
		if v := Cable(t.Context(), fleet, f.faulty, nil, f.random); v.Outcome != c.want || !strings.Contains(v.Summary, c.says) {
			t.Errorf("%+v: %s, %s", c, v.Outcome, v.Summary)
		}
	}
}

func TestHostsThatSendTooFewProbesAreNotTakenForALimit(t *testing.T) {
	f := newFabric(newTopology(t, usual), 1)
	f.spare, f.slow = 40_000, 1
	v := f.verify(f.link(cables[1]))
	if v.Outcome != api.Untested || strings.Contains(v.Summary, "--max-mbit") || !strings.Contains(v.Summary, "CPU") {
		t.Errorf("%s: %s", v.Outcome, v.Summary)
	}
}

func TestRoundsThatOverflowAQueueNeitherConvictNorHideAFault(t *testing.T) {
	topo := newTopology(t, usual)
	for name, c := range map[string]struct {
		congested bool
		every     int // rounds
		rate      float64
		want      api.Outcome
	}{
		"now and then, at a congested port": {true, 3, 0, api.Clean},
		"beside a fault there":              {true, 3, 3e-4, api.Untested},
		"always, at a congested port":       {true, 1, 0, api.Untested},
		"always, elsewhere":                 {false, 1, 0, api.Untested},
	} {
		for seed := range uint64(4) {
			f := &bySize{fabric: newFabric(topo, seed), t: t, band: rotation.Full, rate: c.rate}
			f.spare, f.faulty = 12_000, f.link(cables[1])
			if c.congested {
				f.open = []api.Finding{{Kind: api.Congestion, Link: new(f.API(f.faulty))}}
			}
			f.runs = func(l topology.LinkID, _ int) (float64, int) {
				if l == f.faulty && f.long && f.counts%c.every == 0 {
					return 0.3, 1
				}
				return 0, 0
			}
			if v := Cable(t.Context(), f.fleet(), f.faulty, nil, f.random); v.Outcome != c.want {
				t.Errorf("%s, seed %d: %s: %s", name, seed, v.Outcome, v.Summary)
			}
		}
	}
}

func TestALinkIsNotBlamedForItsNeighboursLossOfFullSizePackets(t *testing.T) {
	const runs = 60
	topo, outcomes := newTopology(t, usual), map[api.Outcome]int{}
	for seed := range uint64(runs) {
		f := bySize{fabric: newFabric(topo, seed), t: t, band: rotation.Full, rate: 1e-3}
		link := f.link(cables[seed%3])
		f.spare, f.faulty = 20_000, f.neighbour(link)
		v := Cable(t.Context(), f.fleet(), link, nil, f.random)
		if outcomes[v.Outcome]++; v.Outcome == api.Harmed && !strings.Contains(v.Summary, "here or on") {
			t.Errorf("seed %d: %s", seed, v.Summary)
		}
	}
	if t.Log(outcomes); 4*outcomes[api.Clean] < 3*runs {
		t.Errorf("%v", outcomes)
	}
}
