package analysis

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/collector/watch"
	"dropsight/internal/locate/seam"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

const oneRack = `device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.2,tor,swp1
b,host,eth0,198.18.0.4,tor,swp2
tor,switch,lo,198.19.0.1,,
`

// rig is an Analysis whose fleet a test can change.
type rig struct {
	*testing.T
	*Analysis
	scope atomic.Pointer[Scope]
	sent  uint64
}

func start(t *testing.T, csv string, sabotage func(seam.Input, bool)) *rig {
	_, now := termtest.Start(t)
	r := &rig{T: t, Analysis: &Analysis{Term: now, sabotage: sabotage}}
	r.run(csv)
	return r
}

func (r *rig) run(csv string) {
	r.load(csv)
	var running sync.WaitGroup
	r.Cleanup(running.Wait)
	running.Go(func() { r.Analysis.Run(r.scope.Load) })
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) load(csv string) {
	t, err := topology.Parse([]byte(csv))
	r.must(err)
	p, err := plan.New(t, plan.Options{})
	r.must(err)
	r.scope.Store(&Scope{Topology: t, Plan: p, Interval: time.Second, Running: func(string) bool { return false }})
}

// flip saves a report of one flipped bit.
func (r *rig) flip(offset int) {
	r.sent++
	now := r.Timeline.Now()
	tuple := api.Tuple{Src: netip.MustParseAddr("198.18.0.2"), Dst: netip.MustParseAddr("198.18.0.4"), Proto: "udp", SrcPort: uint16(offset)}
	report := api.Report{ID: api.ReportID{Run: 1, N: r.sent}, Agent: "b", At: now, Hits: []api.Hit{{
		Kind: api.Corruption, Tuple: tuple, Trains: 1, Sent: 128, Harmed: 1, At: now, Flips: []api.Flip{{Layer: "payload", Offset: offset, Count: 1}},
	}}}
	body, err := api.Marshal(report)
	r.must(err)
	_, err = r.Commit(store.Pack([]store.Records{store.Records{}.Append(report.ID, report.Agent, body)}).Command(now))
	r.must(err)
}

func (r *rig) findings(q store.FindingQuery) []api.Finding {
	findings, err := r.Findings(r.Context(), q)
	r.must(err)
	return findings
}

func TestALocatorThatPanicsLosesNoEvidence(t *testing.T) {
	poisoned := func(in seam.Input) bool { return in.Report != nil && in.Report.ID.N == 2 }
	var once atomic.Bool
	for name, test := range map[string]struct {
		fails func(in seam.Input, plain bool) bool
		flips []int
		says  string
	}{
		"once":              {func(in seam.Input, _ bool) bool { return poisoned(in) && !once.Swap(true) }, []int{1, 2, 3}, "weighed again"},
		"with the topology": {func(in seam.Input, plain bool) bool { return poisoned(in) && !plain }, []int{1, 2, 3}, "name no port"},
		"whatever it tries": {func(in seam.Input, _ bool) bool { return poisoned(in) }, []int{1, 3}, "cannot take in report 2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t, oneRack, func(in seam.Input, plain bool) {
				if test.fails(in, plain) {
					panic("a bug")
				}
			})
			r.must(r.Change(store.Change{Notes: map[string][]byte{"watch/mark": []byte(`{"began":1}`), "watch/days": []byte("[]")}}))
			for offset := 1; offset <= 3; offset++ {
				r.flip(offset)
			}
			termtest.Eventually(t, fmt.Sprint("findings count each of the flips ", test.flips, " once"), func() bool {
				var offsets []int
				for _, f := range r.findings(store.FindingQuery{}) {
					for _, flip := range f.Flips {
						if f.State != api.Withdrawn {
							offsets = append(offsets, slices.Repeat([]int{flip.Offset}, flip.Count)...)
						}
					}
				}
				slices.Sort(offsets)
				return slices.Equal(offsets, test.flips)
			})
			if found := r.Latest(); found.Failures == 0 || !strings.Contains(strings.Join(found.Notices, ""), test.says) {
				t.Errorf("the overview has %d failures and says %q", found.Failures, found.Notices)
			}
			if gaps, err := r.Note(t.Context(), watch.UnweighedNote); err != nil || (gaps != nil) != (len(test.flips) < 3) {
				t.Errorf("the gaps are %q: %v", gaps, err)
			}
		})
	}
}

func TestARetiredHostsFindingEnds(t *testing.T) {
	t.Parallel()
	r := start(t, oneRack+"c,host,eth0,198.18.0.6,tor,swp3\n", nil)
	now := r.Timeline.Now()
	for _, host := range []string{"b", "c"} {
		silent := api.Finding{ID: host, State: api.Open, Kind: api.Host, Host: host, Cause: api.Silent, From: now, Until: now}
		r.must(r.Change(store.Change{Findings: []api.Finding{silent}}))
	}
	r.load(oneRack)
	termtest.Eventually(t, "only the finding of the host that remains is open", func() bool {
		open := r.findings(store.FindingQuery{State: api.Open})
		return len(open) == 1 && open[0].Host == "b"
	})
}

func TestALocatorThatIsStuckShows(t *testing.T) {
	t.Parallel()
	free := make(chan struct{})
	release := sync.OnceFunc(func() { close(free) })
	defer release()
	r := start(t, oneRack, func(in seam.Input, _ bool) {
		if in.Report != nil {
			<-free
		}
	})
	late := func() bool {
		found := r.Latest()
		return found.Behind > notableLag && strings.Contains(strings.Join(found.Notices, ""), "behind")
	}
	r.flip(1)
	termtest.Eventually(t, "the overview says that findings are late", late)
	release()
	termtest.Eventually(t, "it no longer does", func() bool { return !late() })
}
