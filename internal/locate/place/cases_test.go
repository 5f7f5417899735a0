package place_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/row/rowtest"
	"dropsight/internal/topology"
)

// TestCases plays the paragraphs of testdata. After its name, a case has lines of these forms:
//
//	pods N                  comes first
//	background RATE         of the longest path
//	KIND RATE PLACE OPTION  a fault at links (A>B,C>D) or a switch
//	silent SWITCH,SWITCH    traces do not tell these two apart
//	stale N                 so many harmed rows show the path of a clean one between the same racks
//	estimated               all evidence is from the large wheel
//	want PLACE              a fault that is due, in alphabetical order; "list with" allows more links
//
// The options are from, until, period and on; to=HOST or to=SWITCH; and pairs=N or tuples=N, which pick one in N.
func TestCases(t *testing.T) {
	files := must(filepath.Glob("testdata/*.txt"))
	if len(files) == 0 {
		t.Fatal("there are no cases")
	}
	for _, file := range files {
		for text := range strings.SplitSeq(strings.TrimSpace(string(must(os.ReadFile(file)))), "\n\n") {
			if lines := strings.Split(text, "\n"); !strings.HasPrefix(text, "#") {
				t.Run(lines[0], func(t *testing.T) { playCase(t, lines[1:]) })
			}
		}
	}
}

func playCase(t *testing.T, lines []string) {
	s := newScene(t, 3, 1)
	var want []string
	stale, estimated := 0, false
	for _, line := range lines {
		switch word, rest, _ := strings.Cut(line, " "); word {
		case "pods":
			s = newScene(t, must(strconv.Atoi(rest)), 1)
		case "background":
			s.addBackground(must(strconv.ParseFloat(rest, 64)))
		case "loss", "corruption", "delay":
			s.addFault(api.Kind(word), strings.Fields(rest))
		case "silent":
			a, b, _ := strings.Cut(rest, ",")
			s.silence(s.device(a), s.device(b))
		case "stale":
			stale = must(strconv.Atoi(rest))
		case "estimated":
			estimated = true
		case "want":
			want = append(want, rest)
		default:
			t.Fatalf("cannot read %q", line)
		}
	}
	hits := s.fleet.Play(4 * time.Second)
	s.makeStale(stale)
	var rows row.Source = s.fleet
	if estimated {
		rows = s.fleet.Estimated()
	}
	var got []string
	for _, f := range s.decide(rows, hits) {
		got = append(got, s.name(&f))
	}
	slices.Sort(got)
	if !slices.EqualFunc(got, want, matches) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func matches(got, want string) bool {
	links, loose := strings.CutPrefix(want, "list with ")
	lacks := func(l string) bool { return !slices.Contains(strings.Fields(got), l) }
	return got == want || loose && !slices.ContainsFunc(strings.Fields(links), lacks)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type scene struct {
	testing.TB
	*topology.Topology
	fleet    *rowtest.Fleet
	kind     api.Kind
	baseline float64 // a train's chance of a hit on one link
}

func newScene(t testing.TB, pods int, seed uint64) *scene {
	spec := clos.Spec{Hosts: [][][]int{slices.Repeat([][]int{{6, 6}}, pods)}, ECMP: 3, AggUplinks: 2}
	top := clostest.Topology(t, spec)
	return &scene{TB: t, Topology: top, fleet: rowtest.New(top, 40, seed), kind: api.Loss, baseline: 1e-6}
}

// decide asks about the busiest link of the hits that no fault has yet, until there are none.
// It returns the real faults.
func (s *scene) decide(rows row.Source, hits []*row.Hit) (faults []place.Fault) {
	q := place.Question{
		Topology: s.Topology, Rows: rows, Kind: s.kind, During: interval.Of(rowtest.Start, s.fleet.Now),
		Healthy: 5e-5 * place.MeanTrain, Last: true,
		Expected: func(h *row.Hit) float64 { return s.baseline * float64(len(h.Path.Certain)) },
	}
	for range 5 {
		var sites []place.Site
		owned := map[*row.Hit]bool{}
		for _, f := range faults {
			sites = append(sites, f.Site)
			for _, h := range f.Hits {
				owned[h] = true
			}
		}
		left := make([]float64, len(s.Links))
		for _, h := range hits {
			for l, chance := range h.Path.Links {
				if !owned[h] {
					left[l] += chance
				}
			}
		}
		if slices.Max(left) < 5 {
			break
		}
		busiest := place.Site{Link: topology.LinkID(slices.Index(left, slices.Max(left)))}
		faults, _ = place.Decide(q, append(sites, busiest)...)
	}
	return slices.DeleteFunc(faults, func(f place.Fault) bool { return !f.Real })
}

func (s *scene) device(name string) topology.DeviceID {
	d, ok := s.Named(name)
	if !ok {
		s.Fatalf("there is no %s", name)
	}
	return d
}

func (s *scene) link(from, to topology.DeviceID) topology.LinkID {
	out := s.Devices[from].Out
	return out[slices.IndexFunc(out, func(l topology.LinkID) bool { return s.Links[l].To == to })]
}

func (s *scene) name(f *place.Fault) string {
	if f.Device != place.NoDevice {
		return "switch " + s.Devices[f.Device].Name
	}
	var names []string
	for _, l := range f.Links {
		names = append(names, s.API(l).FromDevice+">"+s.API(l).ToDevice)
	}
	slices.Sort(names)
	if f.Cable {
		return "cable " + strings.Join(names, " ")
	}
	return strings.Join(names, " ")
}

func (s *scene) addBackground(perPath float64) {
	for l := range s.Links {
		s.fleet.Add(rowtest.Fault{Links: []topology.LinkID{topology.LinkID(l)}, Rate: perPath / 6})
	}
	s.baseline = perPath / 6 * place.MeanTrain
}

func (s *scene) addFault(kind api.Kind, words []string) {
	f := rowtest.Fault{Kind: kind, Rate: must(strconv.ParseFloat(words[0], 64))}
	for site := range strings.SplitSeq(words[1], ",") {
		if from, to, isLink := strings.Cut(site, ">"); isLink {
			f.Links = append(f.Links, s.link(s.device(from), s.device(to)))
		} else {
			f.Links = s.Devices[s.device(site)].In
		}
	}
	times := map[string]*time.Duration{"from": &f.From, "until": &f.Until, "period": &f.Period, "on": &f.On}
	for _, option := range words[2:] {
		switch key, value, _ := strings.Cut(option, "="); key {
		case "to":
			d := s.device(value)
			f.Picks = func(r *row.Row) bool { return r.Dst == d || s.Links[s.Devices[r.Dst].Out[0]].To == d }
		case "pairs":
			n := must(strconv.Atoi(value))
			f.Picks = func(r *row.Row) bool { return int(r.Src+r.Dst)%n == 0 }
		case "tuples":
			n := must(strconv.Atoi(value))
			f.Picks = func(r *row.Row) bool { return int(r.Tuple.SrcPort)%n == 0 }
		default:
			*times[key] = must(time.ParseDuration(value))
		}
	}
	s.kind = kind
	s.fleet.Add(f)
}

func (s *scene) silence(switches ...topology.DeviceID) {
	for _, r := range s.fleet.Rows {
		path := r.Path.Certain
		i := slices.IndexFunc(path, func(l topology.LinkID) bool { return slices.Contains(switches, s.Links[l].To) })
		if i < 0 {
			continue
		}
		r.Path = row.Path{Certain: slices.Concat(path[:i], path[i+2:])}
		for _, d := range switches {
			r.Path.Possible = append(r.Path.Possible,
				row.Possible{Link: s.link(s.Links[path[i]].From, d), Chance: 0.5},
				row.Possible{Link: s.link(d, s.Links[path[i+1]].To), Chance: 0.5})
		}
	}
	s.fleet.Index()
}

func (s *scene) makeStale(n int) {
	racks := func(r *row.Row) [2]topology.DeviceID {
		return [...]topology.DeviceID{s.Links[s.Devices[r.Src].Out[0]].To, s.Links[s.Devices[r.Dst].Out[0]].To}
	}
	for _, r := range s.fleet.Rows {
		if n == 0 || len(r.Hits) == 0 {
			continue
		}
		i := slices.IndexFunc(s.fleet.Rows, func(o *row.Row) bool { return len(o.Hits) == 0 && racks(o) == racks(r) })
		path, clean := r.Path.Certain, s.fleet.Rows[i].Path.Certain
		copy(path[1:len(path)-1], clean[1:]) // its hits share this slice
		n--
	}
	s.fleet.Index()
}
