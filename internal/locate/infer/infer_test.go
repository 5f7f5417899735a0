package infer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	origin  api.Instant = 1e9
	seconds             = 6
	hosts               = 24
	perHost             = 300 // trains a second, in each address family
	uplink              = "tor-0-0-0>agg-0-0-0"
	sibling             = "tor-0-0-0>agg-0-0-1"
)

func at(s float64) api.Instant { return origin + api.Instant(s*1e6) }

// train is one that was sent. path has its devices, joined by ">".
type train struct {
	route.Route
	path string
	at   api.Instant
}

// world is even traffic on 24 hosts in three pods, and is its own exact Exposure.
type world struct {
	*route.Fabric
	random   *rand.Rand
	trains   []train
	hits     []infer.Hit
	known    map[route.Site]infer.Known
	baseline float32
	vouched  func(train) bool // nil for all
	short    float64          // the share by which each pair's confirmed trains are undercounted
	crossed  map[string]int   // traces that got across each link
	rates    map[route.Site][2]float64
}

func newWorld(t *testing.T, seed uint64) *world { return newWorldOf(t, "", seed) }

func newWorldOf(t *testing.T, family string, seed uint64) *world {
	topo := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}, {4, 4}}}, ECMP: 2, Family: family})
	w := &world{Fabric: route.New(topo), random: rand.New(rand.NewPCG(seed, 0)), baseline: 1e-5, rates: map[route.Site][2]float64{}}
	for i, n := 0, seconds*perHost*len(w.Ends); i < n; i++ {
		src := w.random.IntN(len(w.Ends))
		from, to := w.Ends[src], w.Ends[src]
		for to.Host == from.Host || to.Addr.Is4() != from.Addr.Is4() {
			to = w.Ends[(src+1+w.random.IntN(len(w.Ends)-1))%len(w.Ends)]
		}
		w.send(from, to, at(seconds*float64(i)/float64(n)))
	}
	return w
}

func (w *world) send(src, dst route.End, when api.Instant) {
	path, names := &api.Path{}, []string{w.Devices[src.Host].Name}
	for d := w.Racks[src.Rack].Switches[0]; ; {
		path.Asked, path.Hops, names = path.Asked<<1|1, append(path.Hops, w.Devices[d].Addrs[0]), append(names, w.Devices[d].Name)
		if d == w.Racks[dst.Rack].Switches[0] {
			break
		}
		next := w.Next(d, dst.Rack)
		d = w.Links[next[w.random.IntN(len(next))]].To
	}
	trace, _ := w.Trace(api.Tuple{Src: src.Addr, Dst: dst.Addr}, path)
	w.trains = append(w.trains, train{trace.Route, strings.Join(append(names, w.Devices[dst.Host].Name), ">"), when})
}

// harm gives hits to a share of the trains between two times whose paths have all the parts. It returns those hits.
func (w *world) harm(class infer.Class, share, from, until float64, parts ...string) []infer.Hit {
	before := len(w.hits)
	for _, t := range w.trains {
		off := slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(t.path, part) })
		if !off && t.at >= at(from) && t.at < at(until) && w.random.Float64() < share {
			w.hits = append(w.hits, infer.Hit{Route: t.Route, At: t.at, Baseline: w.baseline, Trains: 1, Weight: 1, Class: class})
		}
	}
	return w.hits[before:]
}

func untrace(hits []infer.Hit) {
	for i := range hits {
		hits[i].Route = hits[i].Untraced()
	}
}

// rate returns the trains/s through a site, and those that are vouched for.
func (w *world) rate(s route.Site) [2]float64 {
	const every = 7
	r, ok := w.rates[s]
	for i := 0; !ok && i < len(w.trains); i += every {
		p := every * float64(w.Crosses(s, w.trains[i].Untraced())) / seconds
		if r[0] += p; w.vouched == nil || w.vouched(w.trains[i]) {
			r[1] += p
		}
	}
	w.rates[s] = r
	return r
}

func (w *world) Presumed(s route.Site, _ api.Instant) float64 { return w.rate(s)[0] }

func (w *world) ConfirmedRange(s route.Site, v interval.Interval) (least, most float64) {
	n := w.rate(s)[1] * v.Length().Seconds()
	return n, n
}

func (w *world) PresumedBetween(_, _ route.EndID, _ api.Instant) float64 {
	return perHost / float64(hosts-1)
}

func (w *world) ConfirmedBetween(src, dst route.EndID, v interval.Interval) float64 {
	if w.vouched != nil && !w.vouched(train{path: w.Devices[w.Ends[src].Host].Name + ">" + w.Devices[w.Ends[dst].Host].Name}) {
		return 0
	}
	return (1 - w.short) * w.PresumedBetween(src, dst, v.From)
}

func (w *world) Crossed(s route.Site, _ interval.Interval) (n int) {
	for _, l := range w.Members(s) {
		n += w.crossed[w.name(route.LinkSite(l))]
	}
	return n
}

func (w *world) name(s route.Site) string {
	link := w.API(s.Link)
	switch {
	case s.Kind == route.Link:
		return link.FromDevice + ">" + link.ToDevice
	case s.Kind == route.Cable:
		return "cable " + min(link.FromDevice, link.ToDevice) + " " + max(link.FromDevice, link.ToDevice)
	case s.Kind == route.Everywhere:
		return "everywhere"
	case s.Scope.By != route.All:
		return w.Devices[s.Device].Name + " for some"
	}
	return w.Devices[s.Device].Name
}

func (w *world) know(name string) {
	for l := range topology.LinkID(len(w.Links)) {
		if s := route.LinkSite(l); w.name(s) == name {
			w.known = map[route.Site]infer.Known{s: {During: interval.Of(origin, at(seconds)), Named: true}}
		}
	}
}

// explain gives the verdicts that stand: a site, "shortlist" if it has rivals or does not fit, or "unproven".
func (w *world) explain() (verdicts []string) {
	slices.SortStableFunc(w.hits, func(a, b infer.Hit) int { return int(a.At - b.At) })
	v4 := hosts / float64(len(w.Ends))
	all, _ := infer.Explain(infer.Evidence{Fabric: w.Fabric, Exposure: w, Hits: w.hits, Loss: true, Known: w.known, IPv4: v4, IPv6: 1 - v4}, infer.Defaults())
	for _, v := range all {
		switch {
		case !v.Stands:
		case !v.Proven:
			verdicts = append(verdicts, "unproven")
		case v.Misfit || len(v.Rivals) > 0:
			verdicts = append(verdicts, "shortlist")
		default:
			verdicts = append(verdicts, w.name(v.Site))
		}
	}
	slices.Sort(verdicts)
	return verdicts
}

func TestExplain(t *testing.T) {
	for _, c := range []struct {
		name, want string
		harm       func(w *world)
	}{
		{"a faint fault", uplink, func(w *world) { w.harm(infer.Few, 0.04, 2, 4, uplink) }},
		{"three hits", "", func(w *world) { w.hits = w.harm(infer.Few, 0.01, 2, 6, uplink)[:3] }},
		{"three hits of a known fault", uplink, func(w *world) { w.know(uplink); w.hits = w.harm(infer.Few, 0.02, 2, 6, uplink)[:3] }},
		{"one instant", "", func(w *world) { w.harm(infer.Some, 1, 2, 2.05, uplink) }},
		{"probes that may yet come", "unproven", func(w *world) {
			for i := range w.harm(infer.Few, 0.04, 2, 4, uplink) {
				w.hits[i].Pending = true
			}
		}},
		{"no traces", "shortlist", func(w *world) { untrace(w.harm(infer.Few, 0.1, 2, 4, uplink)) }},
		{"a faint fault in a storm", "agg-0-0-0 host-0-0-1-0>tor-0-0-1", func(w *world) {
			hits := w.harm(infer.Few, 0.2, 0, 6, ">agg-0-0-0>")
			for i := range hits {
				if i%50 > 0 {
					untrace(hits[i : i+1])
				}
			}
			w.harm(infer.Few, 0.06, 2, 4, "host-0-0-1-0>")
		}},
		{"a trace that strays", uplink, func(w *world) {
			w.harm(infer.Some, 0.2, 2, 4, uplink)
			w.harm(infer.Some, 0.003, 2, 4, sibling)
		}},
		{"the same everywhere", "everywhere", func(w *world) { w.harm(infer.Few, 0.01, 0, 6) }},
		{"a little over the baseline", "", func(w *world) {
			w.baseline = 0.05
			w.harm(infer.Few, 0.05, 0, 6)
			w.harm(infer.Few, 0.04, 0, 6, uplink)
		}},
		{"a switch", "agg-0-0-0", func(w *world) { w.harm(infer.Few, 0.04, 2, 4, "agg-0-0-0") }},
		{"two links into different switches", "agg-0-1-1>tor-0-1-0 " + uplink, func(w *world) {
			w.harm(infer.Few, 0.06, 2, 4, uplink)
			w.harm(infer.Few, 0.06, 2, 4, "agg-0-1-1>tor-0-1-0")
		}},
		{"a faint fault behind a heavy one", "agg-0-1-0>tor-0-1-0 " + uplink, func(w *world) {
			w.harm(infer.Most, 1, 2, 4, uplink)
			w.harm(infer.Few, 0.06, 2, 4, "agg-0-1-0>tor-0-1-0")
		}},
		{"a faint fault beside a dead sibling that no trace shows", uplink + " " + sibling, func(w *world) {
			w.harm(infer.Few, 0.2, 2, 4, sibling)
			untrace(w.harm(infer.Whole, 1, 2, 4, uplink))
			w.crossed = map[string]int{sibling: 3}
		}},
		{"the same with many traces across the sibling", uplink + " " + sibling, func(w *world) {
			w.harm(infer.Few, 0.2, 2, 4, sibling)
			untrace(w.harm(infer.Whole, 1, 2, 4, uplink))
			w.crossed = map[string]int{sibling: 30}
		}},
		{"a fault that comes back", uplink, func(w *world) {
			for _, from := range []float64{0, 2.5, 5} {
				w.harm(infer.Some, 0.5, from, from+0.2, uplink)
			}
		}},
		{"a dead cable", "cable agg-0-0-0 tor-0-0-0", func(w *world) {
			w.harm(infer.Whole, 1, 2, 2.6, uplink)
			w.harm(infer.Whole, 1, 2, 2.6, "agg-0-0-0>tor-0-0-0")
		}},
		{"a dead link whose sibling passes traces", uplink, func(w *world) {
			untrace(w.harm(infer.Whole, 1, 2, 3, uplink))
			w.crossed = map[string]int{sibling: 30}
		}},
		{"a black hole for a rack", "spine-0-0-0 for some", func(w *world) { w.harm(infer.Whole, 1, 1, 5, "spine-0-0-0", ">tor-0-1-0>host") }},
		{"light loss for one rack only, at a spine", "shortlist", func(w *world) { w.harm(infer.Few, 0.2, 1, 5, "spine-0-0-0", ">tor-0-1-0>host") }},
		{"far more lost than the link carried", "", func(w *world) {
			for i := range w.harm(infer.Whole, 1, 2, 3, uplink) {
				w.hits[i].Trains, w.hits[i].Weight = 6, 6
			}
		}},
		{"old traces over a link that fresh ones cross, beside a dead one", uplink, func(w *world) {
			const healthy = "agg-0-1-1>tor-0-1-0"
			w.harm(infer.Whole, 1, 2, 3, uplink)
			stale := w.harm(infer.Whole, 0.3, 2, 3, healthy)
			for i := range stale {
				stale[i].Remembered = true
			}
			w.crossed = map[string]int{healthy: 300}
		}},
		{"loss for one host only, at a spine", "shortlist", func(w *world) { w.harm(infer.Some, 1, 0, 6, "spine-0-0-0", ">host-0-1-0-0") }},
		{"one receiver of a rack, with the others vouching", "tor-0-1-0>host-0-1-0-0", func(w *world) {
			untrace(w.harm(infer.Few, 0.1, 2, 4, ">host-0-1-0-0"))
		}},
		{"one receiver of a rack, with the others yet to report", "shortlist", func(w *world) {
			w.vouched = func(t train) bool {
				return !strings.Contains(t.path, ">host-0-1-0-") || strings.HasSuffix(t.path, "-0")
			}
			w.harm(infer.Few, 0.2, 2, 4, "agg-0-1-0>tor-0-1-0>host-0-1-0-0")
		}},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(c.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, seed)
				c.harm(w)
				var failure error
				if got := strings.Join(w.explain(), " "); got != c.want {
					failure = fmt.Errorf("%d hits gave %q; want %q", len(w.hits), got, c.want)
				}
				if c.name == "a faint fault beside a dead sibling that no trace shows" {
					known.Expect(t, "only-listed", `gave "shortlist `+sibling+`";`, failure)
				} else if failure != nil {
					t.Error(failure)
				}
			})
		}
	}
}
