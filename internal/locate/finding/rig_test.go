package finding_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate"
	"dropsight/internal/locate/finding"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/row/rowtest"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

const step, second = 100 * time.Millisecond, time.Second

// A rig plays a fleet to a watch and a book. Receivers warn of each loss at once, and report it 2.2 s later.
type rig struct {
	*testing.T
	top   *topology.Topology
	fleet *rowtest.Fleet
	watch *watch.Watch
	book  *finding.Book

	flat    bool                              // the leader has no topology
	paused  bool                              // no host vouches
	late    bool                              // missing probes arrive after all
	amend   func(*row.Hit)                    // changes each new hit
	decide  func([]watch.Fault) []watch.Fault // changes the watch's decisions
	unseen  string
	trouble []string

	warned, reported []*row.Hit
	publisher        publish.Publisher
	settled          uint64
	versions, saved  []api.Finding // all, and the latest of each
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	top := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}}, ECMP: 2, AggUplinks: 2})
	r := &rig{T: t, top: top, fleet: rowtest.New(top, 20, 1)}
	r.amend = func(*row.Hit) {}
	r.decide = func(faults []watch.Fault) []watch.Fault { return faults }
	r.elect()
	return r
}

func (r *rig) Stepped(string, interval.Interval) bool { return false }
func (r *rig) Unseen(string) string                   { return r.unseen }
func (r *rig) Trouble(host string, _ api.Cause, _ interval.Interval, _ string) {
	r.trouble = append(r.trouble, host)
}

// elect starts a new leader, which has the saved findings and reads all reports again.
func (r *rig) elect() {
	start := locate.Start{Topology: r.top, Findings: slices.Clone(r.saved), Settled: r.settled}
	if r.flat {
		start.Topology = nil
	}
	r.watch = watch.New(r.top)
	r.book = finding.New(start, finding.Fleet{
		Hosts: r, Rows: r.fleet,
		Baseline:   r.watch.Baseline,
		Probed:     func(api.Tuple, interval.Interval) bool { return !r.paused },
		Assumption: func(topology.LinkID) string { return "" },
	})
	r.publisher.Began = r.fleet.Now
	for _, h := range r.reported {
		h.Counted = 0
		r.tell(h)
	}
}

func (r *rig) tell(h *row.Hit) {
	r.watch.Hit(h)
	r.book.Hit(h)
}

// wall returns what every receiver's clock reads at a time.
func wall(at api.Instant) time.Time { return at.Time().AddDate(50, 0, 0) }

func (r *rig) run(d time.Duration) {
	for p := &r.publisher; d > 0; d -= step {
		for _, h := range r.fleet.Play(step) {
			h.State, h.Wall, h.Receiver = row.Provisional, wall(h.At), r.top.Devices[h.Dst].Name
			if r.flat {
				h.Path = row.Path{}
			}
			r.amend(h)
			r.warned = append(r.warned, h)
			r.tell(h)
		}
		p.Now, p.Wall, p.Seq = r.fleet.Now, r.fleet.Now.Time(), p.Seq+1
		r.warned = slices.DeleteFunc(r.warned, r.report)
		for _, f := range r.book.Step(r.decide(r.watch.Step(r.fleet, p.Now)), p) {
			r.versions = append(r.versions, f)
			r.saved = append(slices.DeleteFunc(r.saved, func(old api.Finding) bool { return old.ID == f.ID }), f)
		}
		r.settled = r.book.Settled(p.Seq)
	}
}

func (r *rig) report(h *row.Hit) bool {
	switch {
	case h.Kind == api.Loss && r.fleet.Now.Sub(h.At) < 2200*time.Millisecond:
		return false
	case r.late:
		h.State = row.TakenBack
		for _, own := range r.fleet.Rows {
			own.Hits = slices.DeleteFunc(own.Hits, func(other *row.Hit) bool { return other == h })
		}
	default:
		h.State, h.Seq, r.reported = row.Final, r.publisher.Seq, append(r.reported, h)
	}
	r.tell(h)
	return true
}

// uplink returns a link from the first rack's switch to the next tier.
func (r *rig) uplink() topology.LinkID {
	return r.top.Trunks(r.top.Links[r.hostLink()].To)[0]
}

func (r *rig) hostLink() topology.LinkID { return r.top.Devices[r.fleet.Rows[0].Src].Out[0] }

// drop adds a loss on some links, or else on the uplink.
func (r *rig) drop(rate float64, from, until time.Duration, links ...topology.LinkID) {
	if links == nil {
		links = append(links, r.uplink())
	}
	r.fleet.Add(rowtest.Fault{Links: links, Rate: rate, From: from, Until: until})
}

// only returns the one finding, after checking which states, kinds and severities it went through.
func (r *rig) only(want string) api.Finding {
	r.Helper()
	var life []string
	for _, f := range r.versions {
		life = append(life, string(f.State)+" "+string(f.Severity)+" "+string(f.Kind))
	}
	got := strings.Join(slices.Compact(life), ", ")
	if len(r.saved) != 1 || got != cmp.Or(want, got) {
		r.Fatalf("%d findings went through: %s\nwant one: %s", len(r.saved), got, want)
	}
	return r.saved[0]
}
