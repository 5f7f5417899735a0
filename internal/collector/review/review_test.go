package review

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/latency"
	"dropsight/internal/collector/linkloss"
	"dropsight/internal/collector/watch"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// twoClusters has its label on one host's row and on the other's switch.
const twoClusters = `device,role,port,address,peer_device,peer_port,Cluster,note
a,host,eth0,192.0.2.1,t1,p1,east,
b,host,eth0,192.0.2.2,t2,p1,,
t1,switch,up,,s,d1,,
t2,switch,up,,s,d2,west,
s,switch,lo,198.51.100.1,,,,
`

type rig struct {
	Question
	notes    map[string][]byte
	findings []api.Finding
}

func newRig() *rig {
	q := Question{Since: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), By: "cluster"}
	q.Until, q.Topology = q.Since.AddDate(0, 0, 31), must.Get(topology.Parse([]byte(twoClusters)))
	q.Labels = must.Get(topology.ParseLabels([]byte(twoClusters)))
	return &rig{Question: q, notes: map[string][]byte{}}
}

func (r *rig) note(name string) []byte { return r.notes[name] }

func (r *rig) fault(tor string, after, lasts time.Duration, rate float64) *api.Finding {
	d, _ := r.Topology.Named(tor)
	f := api.Finding{ID: fmt.Sprint("f", len(r.findings)), State: api.Closed, Kind: api.Loss, LossRate: rate}
	f.Link, f.Started, f.LastSeen = new(r.Topology.API(r.Topology.Trunks(d)[0])), r.Since.Add(after), r.Since.Add(after+lasts)
	r.findings = append(r.findings, f)
	return &r.findings[len(r.findings)-1]
}

func (r *rig) review() *api.Review {
	return must.Get(r.Answer(r.note, new(Outlines).Of(func(yield func(uint64, Version) bool) {
		for i, f := range r.findings {
			yield(uint64(i), func() (*api.Finding, error) { return &f, nil })
		}
	})))
}

func TestBadMinutesAreThoseThatACriticalFaultTouched(t *testing.T) {
	r, random := newRig(), rand.New(rand.NewPCG(1, 2))
	want := map[string]map[int64]bool{"t1": {}, "t2": {}}
	for range 2000 {
		tor, after := fmt.Sprint("t", 1+random.IntN(5)/4), random.Int64N(33*86400)-86400
		lasts := 2 + random.Int64N(1+random.Int64N(1500))
		f := r.fault(tor, time.Duration(after)*time.Second, time.Duration(lasts)*time.Second, 0.001)
		switch random.IntN(4) {
		case 0:
			f.Severity = api.Warning
		case 1:
			f.State = api.Withdrawn
		default:
			for s := max(after, 0); s < min(after+lasts, 31*86400); s++ {
				want[tor][s/60] = true
			}
		}
	}
	for i, g := range r.review().Groups {
		bad := len(want[fmt.Sprint("t", i+1)])
		// Nothing was recorded as watched, so no minute is good.
		if g.Name != []string{"east", "west"}[i] || g.BadMinutes != bad || g.UnwatchedMinutes != 31*1440-bad || g.GoodMinutes != 0 {
			t.Errorf("%+v, want %d bad minutes", g, bad)
		}
	}
}

func TestWorstRepeatedAndWorseningPlaces(t *testing.T) {
	r := newRig()
	flapping := r.fault("t2", time.Hour, 10*time.Hour, 0.01)
	for i := range api.Instant(3) {
		flapping.Spells = append(flapping.Spells, api.Spell{From: i * 3600e6, Until: i*3600e6 + 60e6})
	}
	growing := r.fault("t1", 0, 10*dayLength, 8e-5)
	growing.Severity = api.Warning
	for n := range 10 {
		trips := latency.Histogram{Counts: [17]uint64{4: 99, 9: 1}}
		s := Sample{At: r.Since.AddDate(0, 0, n), Rates: Rates{growing.ID: {Sum: 1e-5 * float64(1+n/5*7), Weight: 1}}}
		s.RoundTrips = map[api.StableID]latency.Histogram{r.Topology.StableNamed("t1"): trips}
		maps.Copy(r.notes, must.Get(Enter(r.note, s, 365*dayLength)))
	}
	got := r.review()
	near := func(a, b float64) bool { return math.Abs(a/b-1) < 1e-6 }
	if len(got.Worst) != 2 || got.Worst[0].Link.FromDevice != "t1" || !near(got.Worst[0].LossRate, 4.5e-5) {
		t.Errorf("worst: %+v", got.Worst)
	}
	if len(got.Repeats) != 1 || got.Repeats[0].Episodes != 3 || got.Repeats[0].HarmedSeconds != 180 {
		t.Errorf("repeats: %+v", got.Repeats)
	}
	if len(got.Worsening) != 1 || !near(got.Worsening[0].Growth, 8) {
		t.Errorf("worsening: %+v", got.Worsening)
	}
	east, west := got.Groups[0], got.Groups[1]
	if east.RoundTrips != 1000 || east.P50MS < 0.1 || east.P50MS > 0.2 || east.BadMinutes != 0 || west.RoundTrips != 0 || west.BadMinutes != 3 {
		t.Errorf("groups: %+v", got.Groups)
	}
}

func TestADarkRackIsBadForItsGroupUntilItReturns(t *testing.T) {
	r := newRig()
	dark := api.Finding{ID: "dark", State: api.Open, Kind: api.Unknown, Severity: api.Critical, Host: "a"}
	dark.Started = r.Until.Add(-time.Hour)
	dark.LastSeen = dark.Started.Add(20 * time.Second)
	for want, racks := range map[[2]int][]api.DarkRack{
		{60, 0}:  {{Hosts: []string{"a"}}},
		{60, 60}: {{Hosts: []string{"a"}}, {Switches: []string{"t2"}, Hosts: []string{"b"}}},
	} {
		dark.DarkRacks = racks
		r.findings = []api.Finding{dark}
		if g := r.review().Groups; [2]int{g[0].BadMinutes, g[1].BadMinutes} != want {
			t.Errorf("the groups have %d and %d bad minutes, want %v", g[0].BadMinutes, g[1].BadMinutes, want)
		}
	}
}

func TestAYearsDiaryIsSmallAndThenGrowsNoMore(t *testing.T) {
	r := newRig()
	s := Sample{RoundTrips: map[api.StableID]latency.Histogram{}, Rates: Rates{}}
	for i := range 210 { // racks of 4,000 hosts, with as many lasting faults
		s.RoundTrips[api.StableID(fmt.Sprintf("%016x", i))] = latency.Histogram{Counts: [17]uint64{3: 1e7, 1e7, 1e5, 1e3}, Micros: 1e10}
		s.Rates[fmt.Sprintf("%012x", i)] = mean{Sum: 1e-4, Weight: 1}
	}
	for n := range 400 {
		s.At = r.Since.AddDate(0, 0, n)
		maps.Copy(r.notes, must.Get(Enter(r.note, s, 365*dayLength)))
	}
	maps.DeleteFunc(r.notes, func(_ string, note []byte) bool { return note == nil })
	size := 0
	for _, note := range r.notes {
		size += len(note)
	}
	if t.Logf("%d bytes", size); len(r.notes) != 1+367 || size > 20<<20 {
		t.Errorf("%d notes have %d bytes", len(r.notes), size)
	}
}

func TestALinkWhoseFaintLossGrowsIsListedWithoutAFinding(t *testing.T) {
	r := newRig()
	t1, _ := r.Topology.Named("t1")
	meter, uplink := linkloss.NewMeter(r.Topology), r.Topology.Trunks(t1)[0]
	rates := slices.Repeat([]float64{1000}, len(r.Topology.Links))
	hit := api.Hit{Kind: api.Loss, Trains: 1, Sent: 64, Harmed: 1}
	hit.Tuple.Src, hit.Tuple.Dst = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	for n := range 10 {
		at := r.Since.AddDate(0, 0, n)
		report := api.SavedReport{Report: api.Report{Hits: slices.Repeat([]api.Hit{hit}, 36*(1+n/5*4))}}
		counts := meter.Measure(linkloss.Period{Length: time.Hour, Reports: []api.SavedReport{report}, Weight: 1, Rates: rates})
		s := Sample{At: at, Loss: linkloss.Stretch{From: at, Until: at.Add(time.Hour), Counts: counts}}
		maps.Copy(r.notes, must.Get(Enter(r.note, s, 365*dayLength)))
	}
	got := r.review()
	if len(got.Faint) != 1 || len(got.Worsening) != 1 || len(got.Worst) != 0 {
		t.Fatalf("%+v", got)
	}
	// One path has all the traffic, so its four links are listed together.
	p := got.Faint[0]
	if len(p.Suspects) != 4 || !slices.Contains(p.Suspects, r.Topology.API(uplink)) ||
		math.Abs(p.LossRate/3e-5-1) > 1e-3 || math.Abs(p.Growth-5) > 1e-3 {
		t.Errorf("%+v", p)
	}
}

func TestAFindingIsDecodedOnceForEachRevision(t *testing.T) {
	var outlines Outlines
	decoded := 0
	revisions := func(numbers ...uint64) iter.Seq2[uint64, Version] {
		return func(yield func(uint64, Version) bool) {
			for _, n := range numbers {
				yield(n, func() (*api.Finding, error) {
					decoded++
					return &api.Finding{Kind: api.Loss, Device: fmt.Sprint("s", n)}, nil
				})
			}
		}
	}
	must.Do(outlines.Keep(revisions()))
	must.Do(outlines.Keep(revisions(1, 2, 3)))
	for _, err := range outlines.Of(revisions(2, 3, 4)) {
		must.Do(err)
	}
	must.Do(outlines.Keep(revisions(3, 4)))
	if decoded != 4 || len(outlines.byRevision) != 2 || len(outlines.sites) != 2 {
		t.Errorf("%d were decoded, and %d kept with %d places", decoded, len(outlines.byRevision), len(outlines.sites))
	}
}

func TestLostTimeIsNeverGood(t *testing.T) {
	r := newRig()
	r.Until = r.Since.Add(10 * time.Minute)
	recorder := must.Get(watch.NewRecorder(r.note, dayLength))
	look := watch.Look{Now: 1e12, Wall: r.Since.Add(-time.Minute), Topology: r.Topology, Vouched: &watch.Vouching{}}
	look.Port = func(topology.LinkID) api.FabricPort { return api.FabricPort{Rate: 1} }
	look.FloorAt = func(float64) float64 { return 1 }
	for ; look.Wall.Before(r.Until.Add(time.Minute)); look.Wall = look.Wall.Add(watch.Period) {
		look.Now = look.Now.Add(watch.Period)
		spans := []api.Span{{From: look.Now.Add(-api.TallyMemory), Until: look.Now}}
		for _, name := range []string{"a", "b"} {
			d, _ := r.Topology.Named(name)
			host := &r.Topology.Devices[d]
			look.Vouched.Hear(host, []api.Tally{{Addr: host.Addrs[0], Sent: spans, Heard: spans}})
		}
		maps.Copy(r.notes, recorder.Record(&look))
	}
	before := r.review().Groups[0]
	r.Lost = []watch.Stretch{{From: r.Since.UnixMicro(), Until: r.Since.Add(3 * time.Minute).UnixMicro()}}
	if after := r.review().Groups[0]; before.GoodMinutes != 10 || after.GoodMinutes != 7 || after.UnwatchedMinutes != 3 {
		t.Errorf("it had %d good minutes, and with three lost: %+v", before.GoodMinutes, after)
	}
}
