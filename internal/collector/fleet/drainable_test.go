package fleet

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/impact"
	"dropsight/internal/collector/peer"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

var fourByFour = clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 4}

// quietFabric returns the evidence of a fleet in which every link is probed as planned, and was traced a second ago.
func quietFabric(t testing.TB, spec clos.Spec) (*orders, func() *drainEvidence) {
	o, err := newOrders(settings{topology: clostest.Topology(t, spec), Keys: newKeyring()}, &orders{})
	if err != nil {
		t.Fatal(err)
	}
	return o, func() *drainEvidence {
		e := &drainEvidence{now: api.Instant(0).Add(time.Hour), within: api.TracedWithin}
		for l := range topology.LinkID(len(o.topology.Links)) {
			e.found.Rates, e.found.Uses = append(e.found.Rates, o.plan.Load(l)), append(e.found.Uses, seam.Use{})
			e.found.Crossed = append(e.found.Crossed, e.now.Add(-time.Second))
		}
		return e
	}
}

// startWithoutLocator is startManager for a test that saves findings of its own, which a locator would take over.
func startWithoutLocator(t *testing.T, csv string) *Manager {
	node, now := termtest.Start(t)
	offer, err := NewOffer(termtest.Address, parse(t, csv), Options{})
	must(t, err)
	peers := peer.Client{Node: node, Address: termtest.Address, Log: now.Log}
	m := NewManager(&Node{Peers: peers, Offer: offer}, now, &analysis.Analysis{Term: now})
	var duties sync.WaitGroup
	t.Cleanup(duties.Wait)
	duties.Go(m.Govern)
	return m
}

func firstUplinks(t *topology.Topology) []topology.LinkID {
	tor, _ := t.Named("tor-0-0-0")
	return t.Trunks(tor)
}

func TestSafeNeedsPresentEvidence(t *testing.T) {
	o, quiet := quietFabric(t, fourByFour)
	uplinks := firstUplinks(o.topology)
	sibling := uplinks[1]
	reserved := func(from time.Duration) func(*drainEvidence) {
		return func(e *drainEvidence) { e.reserved = map[topology.LinkID]api.Instant{sibling: e.now.Add(from)} }
	}
	for _, c := range []struct {
		name    string
		arrange func(*drainEvidence)
		safety  api.Safety
		why     string
	}{
		{"all is well", func(*drainEvidence) {}, api.Safe, "3 healthy"},
		{"the usual lag", func(e *drainEvidence) { e.found.Behind = 3 * time.Second }, api.Safe, ""},
		{"behind", func(e *drainEvidence) { e.found.Behind = 16 * time.Second }, api.SafetyUnknown, "16s behind"},
		{"swamped", func(e *drainEvidence) { e.found.Swamped = true }, api.SafetyUnknown, "standing faults"},
		{"reports from before the question wait", func(e *drainEvidence) {
			e.found.Behind, e.within = 3*time.Second, 2*time.Second
		}, api.SafetyUnknown, "yet to weigh"},
		{"loss without a place", func(e *drainEvidence) { e.places.Unplaced = "f" }, api.SafetyUnknown, "finding f"},
		{"surveys go round a sibling", func(e *drainEvidence) { e.found.Uses[sibling].Missed = true },
			api.SafetyUnknown, "only 2"},
		{"routes avoid it, though its rate has yet to fall", func(e *drainEvidence) {
			e.found.Uses[sibling].Bypassed = true
		}, api.Unsafe, "2 healthy"},
		{"replies do not single it out", func(e *drainEvidence) {
			e.found.Crossed[sibling], e.found.Uses[sibling].Inferred = 0, e.now
		}, api.SafetyUnknown, "only 2"},
		{"it is reserved", reserved(time.Second), api.SafetyUnknown, "reserved"},
		{"its last trace is from while it was", reserved(-time.Second / 2), api.SafetyUnknown, "reserved"},
		{"it has been traced since", reserved(-2 * time.Second), api.Safe, ""},
	} {
		e := quiet()
		c.arrange(e)
		if d := e.fabric(o).Drain(uplinks[0]); d.Safety != c.safety || !strings.Contains(d.Summary, c.why) {
			t.Errorf("%s: it is %s: %s", c.name, d.Safety, d.Summary)
		}
	}
}

func TestOfTwoDrainsAtOnceOnlyOneIsSafe(t *testing.T) {
	t.Parallel()
	o, quiet := quietFabric(t, fourByFour)
	first := startManager(t, string(o.topology.CSV()))
	judge := func(m *Manager, link topology.LinkID, hold time.Duration) (safe bool) {
		err := m.reserving(o, []topology.LinkID{link}, hold, func() (bool, error) {
			reserved, err := term.View(m.Term, impact.ReadReservations)
			e := quiet()
			e.now, e.reserved = m.Timeline.Now(), reserved.On(o.topology)
			e.found.Crossed = slices.Repeat([]api.Instant{e.now}, len(o.topology.Links))
			safe = e.fabric(o).Drain(link).Safety == api.Safe
			return safe, err
		})
		if err != nil {
			t.Error(err)
		}
		return safe
	}
	uplinks := firstUplinks(o.topology)
	if !judge(first, uplinks[0], 0) || !judge(first, uplinks[1], 0) {
		t.Fatal("a question that reserves nothing stands in the way of another")
	}
	var asking sync.WaitGroup
	var safe, winner atomic.Int32
	for _, link := range uplinks {
		asking.Go(func() {
			if judge(first, link, api.LongestReservation) {
				safe.Add(1)
				winner.Store(int32(link))
			}
		})
	}
	if asking.Wait(); safe.Load() != 1 {
		t.Fatalf("%d of a rack's four uplinks may be drained at once", safe.Load())
	}
	next := manage(t, first.Node, first.Term)
	for _, link := range uplinks {
		if want := link == topology.LinkID(winner.Load()); judge(next, link, api.LongestReservation) != want {
			t.Errorf("under a new leader, the drain of %s is safe: %v", o.topology.API(link), !want)
		}
	}
	var saved impact.Reservations
	if must(t, json.Unmarshal(next.savedNote(impact.ReservationsNote), &saved)); len(saved) != 2 {
		t.Errorf("the reservations are %v, want both directions of one cable", saved)
	}
}

func TestFindingsOnSwitchesAndWithoutAPlaceCountAgainstADrain(t *testing.T) {
	t.Parallel()
	o, _ := quietFabric(t, fourByFour)
	m, uplinks := startWithoutLocator(t, string(o.topology.CSV())), firstUplinks(o.topology)
	beyond := o.topology.API(uplinks[1]).ToDevice
	elsewhere := api.Link{}
	for _, l := range o.topology.Devices[o.topology.Links[uplinks[1]].To].Out {
		elsewhere = o.topology.API(l) // its last, which leads to another rack
	}
	for _, c := range []struct {
		finding api.Finding
		want    string
	}{
		{api.Finding{Kind: api.Loss, Device: beyond}, "2 healthy uplinks"},
		{api.Finding{Kind: api.Loss, Device: beyond, Suspects: []api.Link{elsewhere}}, "2 healthy uplinks"},
		{api.Finding{Kind: api.Loss}, "finding f has no place"},
		{api.Finding{Kind: api.Unknown, Severity: api.Warning}, "traces show only"},
		{api.Finding{Kind: api.Host, Severity: api.Critical, Host: "host-0-0-3-0"}, "traces show only"},
		{api.Finding{Kind: api.Loss, Device: beyond, State: api.Closed}, "traces show only"},
	} {
		f := c.finding
		if f.ID, f.LastSeen, f.Until = "f", time.Now(), m.Timeline.Now(); f.State == "" {
			f.State = api.Open
		}
		must(t, m.Change(store.Change{Findings: []api.Finding{f}}))
		fabric, err := m.drainable(o, nil, time.Hour)
		must(t, err)
		if d := fabric.Drain(uplinks[0]); !strings.Contains(d.Summary, c.want) {
			t.Errorf("beside %s on %q: %s, want %s", f.Kind, f.Device+f.Host, d.Summary, c.want)
		}
	}
}

func TestARackIsDarkOnlyIfAllOfItsAgentsHaveFallenSilent(t *testing.T) {
	o, _ := quietFabric(t, fourByFour)
	a, _ := o.named("host-0-0-0-0")
	b, _ := o.named("host-0-0-0-1")
	for states, want := range map[[2]string]bool{
		{"silent", "silent"}: true, {"never-seen", "silent"}: true,
		{"", "silent"}: false, {"silent", "paused"}: false,
		{"stopped", "stopped"}: false, {"never-seen", "never-seen"}: false,
	} {
		notProbing := map[topology.DeviceID]string{a: states[0], b: states[1]}
		dark := func(cutOff map[string]bool) bool {
			return slices.Contains(slices.Collect(maps.Values(darkRacks(o, notProbing, cutOff))), true)
		}
		if dark(nil) != want || dark(map[string]bool{"host-0-0-0-1": true}) {
			t.Errorf("a rack whose hosts are %q is dark: %v", states, !want)
		}
	}
}

// BenchmarkDrainVerdict takes all that the leader knows of each link to one verdict.
func BenchmarkDrainVerdict(b *testing.B) {
	pod := slices.Repeat([][]int{slices.Repeat([]int{19}, 70)}, 3)
	for _, clusters := range []int{1, 10} {
		o, quiet := quietFabric(b, clos.Spec{Hosts: slices.Repeat([][][]int{pod}, clusters), ECMP: 16, AggUplinks: 4})
		e := quiet()
		b.Run(fmt.Sprint("hosts=", len(o.hosts)), func(b *testing.B) {
			for b.Loop() {
				if d := e.fabric(o).Drain(firstUplinks(o.topology)[0]); d.Safety != api.Safe {
					b.Fatal(d.Summary)
				}
			}
		})
	}
}
