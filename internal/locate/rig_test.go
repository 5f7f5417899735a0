package locate_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/lab/sim"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

const (
	floor    = 0.0003
	sec      = time.Second
	ms       = time.Millisecond
	deadline = sim.Deadline // the promise
)

// uneven is 64 hosts in three pods, with 16-way ECMP.
var uneven = clos.Spec{Hosts: [][][]int{{{16, 8, 6}, {12, 8, 2}, {8, 4}}}, ECMP: 16, AggUplinks: 2}

// narrow has two members in every ECMP group, so a reroute sends everything to one sibling.
var narrow = clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 3}, {4, 2}}}, ECMP: 2, AggUplinks: 2}

// rig is a simulated fleet, with checks on its findings.
type rig struct {
	testing.TB
	*sim.Fleet
	topo  *topology.Topology
	seed  uint64
	noisy bool // it has background loss
}

var build = clostest.Topology

func parse(t testing.TB, csv string) *topology.Topology {
	t.Helper()
	topo, err := topology.Parse([]byte(csv))
	if err != nil {
		t.Fatal(err)
	}
	return topo
}

// long skips a test that takes a minute of CPU, unless LOCATE_SEEDS is set, as in CI. The rest then fit Go's time limit on 2 cores.
func long(t *testing.T) {
	if os.Getenv("LOCATE_SEEDS") == "" {
		t.Skip("needs LOCATE_SEEDS")
	}
}

// eachSeed runs test on one fleet, or on as many as LOCATE_SEEDS says.
func eachSeed(t *testing.T, cfg sim.Config, test func(r rig)) {
	t.Helper()
	seeds, _ := strconv.Atoi(os.Getenv("LOCATE_SEEDS"))
	for seed := range max(seeds, 1) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			cfg := cfg
			cfg.Seed = uint64(seed)
			test(newRig(t, cfg))
		})
	}
}

func newRig(t *testing.T, cfg sim.Config) rig {
	t.Helper()
	f, err := sim.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return rig{t, f, cfg.Topology, cfg.Seed, cfg.Background > 0}
}

// caught notes what a check reports, and fails no test.
type caught struct {
	testing.TB
	err error
}

func (c *caught) Errorf(format string, args ...any) {
	c.err = errors.Join(c.err, fmt.Errorf(format, args...))
}

func (c *caught) Fatalf(format string, args ...any) {
	c.Errorf(format, args...)
	runtime.Goexit()
}

// failure returns what a check has against the findings, for known.Expect.
func (r rig) failure(check func(r rig)) error {
	c := &caught{TB: r.TB}
	r.TB = c
	var wg sync.WaitGroup
	wg.Go(func() { check(r) })
	wg.Wait()
	return c.err
}

// soon checks that the faults were named well before the deadline.
func (r rig) soon(within time.Duration, faults ...*sim.Fault) {
	r.Helper()
	for _, fault := range faults {
		link := r.topo.API(fault.Link)
		if !slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Link != nil && *v.Link == link && v.At <= fault.At+within }) {
			r.Errorf("%s was not named within %v:%s", link, within, r.summary())
		}
	}
}

func on(t *testing.T, spec clos.Spec) sim.Config { return sim.Config{Topology: build(t, spec)} }

func (r rig) device(name string) topology.DeviceID {
	r.Helper()
	d, ok := r.topo.Named(name)
	if !ok {
		r.Fatalf("no device %s", name)
	}
	return d
}

// link finds the first link of "FROM>TO".
func (r rig) link(name string) topology.LinkID {
	r.Helper()
	from, to, _ := strings.Cut(name, ">")
	for _, l := range r.topo.Devices[r.device(from)].Out {
		if r.topo.Links[l].To == r.device(to) {
			return l
		}
	}
	r.Fatalf("no link %s", name)
	return 0
}

func (r rig) drop(link string, at, length time.Duration, rate float64) *sim.Fault {
	return r.Inject(sim.Fault{Link: r.link(link), At: at, For: length, Rate: rate})
}

func (r rig) run(until time.Duration) {
	r.Helper()
	if err := r.Run(until); err != nil {
		r.Fatal(err)
	}
}

func (r rig) summary() string {
	var b strings.Builder
	last := map[string]string{}
	for _, v := range r.Saved {
		line := fmt.Sprintf("%s %s %s link=%v suspects=%d device=%s %s", v.State, v.Severity, v.Kind, v.Link, len(v.Suspects), v.Device, v.Cause)
		if len(v.Suspects) < 5 {
			line += fmt.Sprint(v.Suspects)
		}
		if last[v.ID] != line {
			fmt.Fprintf(&b, "\n  %v %s %s hits=%d rate=%.2g %v to %v", v.At, v.ID, line, v.Hits, v.LossRate, v.From.Sub(origin), v.Until.Sub(origin))
		}
		last[v.ID] = line
	}
	return b.String()
}

// blamesOnly fails if any other link was ever named, or a switch or a shortlist without one of these.
func (r rig) blamesOnly(links ...topology.LinkID) {
	r.Helper()
	for _, v := range r.Saved {
		blamed := v.Suspects
		if v.Link != nil {
			blamed = []api.Link{*v.Link}
		}
		faulty := 0
		for _, l := range links {
			if slices.Contains(blamed, r.topo.API(l)) {
				faulty++
			}
		}
		if v.Device != "" && faulty < 2 || len(blamed) > 0 && faulty == 0 && v.Kind != api.Unknown && !r.background(&v.Finding) {
			r.Fatalf("%s blames a healthy place:%s", v.ID, r.summary())
		}
	}
}

// background reports whether a finding is only a fair warning of the background loss.
func (r rig) background(f *api.Finding) bool {
	return r.noisy && f.Kind == api.Loss && f.Device == "" && f.Severity == api.Warning && f.LossRateLow < seam.DefaultCritical
}

// named checks that exactly one finding named the fault's link, in time and with tuples that cross it, and returns its last version.
func (r rig) named(fault *sim.Fault, within time.Duration) api.Finding {
	r.Helper()
	link := r.topo.API(fault.Link)
	versions := slices.DeleteFunc(slices.Clone(r.Saved), func(v sim.Version) bool { return v.Link == nil || *v.Link != link })
	if len(versions) == 0 || versions[0].At > fault.At+within {
		r.Fatalf("%s (%d trains from %v) was not named within %v:%s", link, fault.Trains, fault.At, within, r.summary())
	}
	last := versions[len(versions)-1]
	if slices.ContainsFunc(versions, func(v sim.Version) bool { return v.ID != last.ID }) || last.State == api.Withdrawn || len(last.Tuples) == 0 {
		r.Fatalf("%s should have one finding, with tuples:%s", link, r.summary())
	}
	for _, tuple := range last.Tuples {
		if !slices.Contains(r.Path(tuple), fault.Link) {
			r.Fatalf("%v does not cross %s", tuple, link)
		}
	}
	for _, tuple := range last.CleanTuples {
		if slices.Contains(r.Path(tuple), fault.Link) {
			r.Fatalf("clean %v crosses %s", tuple, link)
		}
	}
	return last.Finding
}

// exactly checks that the faults were named, and that there is no other finding.
func (r rig) exactly(within time.Duration, faults ...*sim.Fault) {
	r.Helper()
	var links []topology.LinkID
	for _, fault := range faults {
		links = append(links, fault.Link)
	}
	r.blamesOnly(links...)
	for _, fault := range faults {
		r.named(fault, within)
	}
	r.count(len(faults))
}

// count checks the number of findings that stand.
func (r rig) count(want int) []api.Finding {
	r.Helper()
	standing := slices.DeleteFunc(r.Findings(), func(f api.Finding) bool { return f.State == api.Withdrawn })
	if len(standing) != want {
		r.Fatalf("%d findings, want %d:%s", len(standing), want, r.summary())
	}
	return standing
}

// timed checks that every witness has the fault's first lost probe.
func (r rig) timed(fault *sim.Fault, f api.Finding) {
	r.Helper()
	if len(f.Witnesses) == 0 {
		r.Fatal("no witnesses")
	}
	for _, w := range f.Witnesses {
		if off := r.TrueTime(w.Receiver, w.FirstLoss) - fault.First; off.Abs() > 50*ms {
			r.Fatalf("%s has the first loss %v off:%s", w.Receiver, off, r.summary())
		}
	}
}

// listed checks that the one finding is a shortlist of at most limit links, with the fault's among them.
func (r rig) listed(fault *sim.Fault, limit int) {
	r.Helper()
	r.blamesOnly(fault.Link)
	f := r.count(1)[0]
	if len(f.Suspects) > limit || !slices.Contains(f.Suspects, r.topo.API(fault.Link)) {
		r.Fatalf("want %s among at most %d suspects:%s", r.topo.API(fault.Link), limit, r.summary())
	}
}

// tiers has a link of every tier in each direction, in both fabrics.
var tiers = []string{
	"host-0-0-1-2>tor-0-0-1", "tor-0-1-0>host-0-1-0-1",
	"tor-0-2-1>agg-0-2-1", "agg-0-1-0>tor-0-1-1",
	"agg-0-0-1>spine-0-1-0", "spine-0-0-1>agg-0-2-0",
}

func eachTier(t *testing.T, cfg sim.Config, links []string, test func(r rig, link string)) {
	for _, link := range links {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, cfg, func(r rig) { test(r, link) })
		})
	}
}
