package collector

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/store"
)

// A twin's devices are numbered: spines first, then leaves, and then two hosts for each leaf.
const firstLeaf, firstHost, twinDevices = 2, 5, 11

// twin is one of two groups that get the same history. Its commands and answers go by devices' numbers.
type twin struct {
	*cluster
	labels [3][]int // by device: its name, its address, and the name of every port that leads to it
	cables [][2]int
	faults [][2]int // the cable of each finding
}

func (w *twin) name(d int) string   { return fmt.Sprint("n", w.labels[0][d]) }
func (w *twin) port(far int) string { return fmt.Sprint("p", w.labels[2][far]) }

// numberOf is the inverse of name or port.
func numberOf(label string, labelOf func(int) string) int {
	for d := range twinDevices {
		if labelOf(d) == label {
			return d
		}
	}
	return -1
}

func (w *twin) link(c [2]int) api.Link {
	return api.Link{FromDevice: w.name(c[0]), FromPort: w.port(c[1]), ToDevice: w.name(c[1]), ToPort: w.port(c[0])}
}

func (w *twin) csv() string {
	file := "device,role,port,address,peer_device,peer_port\n"
	address := func(d int) string { return fmt.Sprintf("198.18.%d.2", w.labels[1][d]) }
	for d := range firstHost {
		file += fmt.Sprintf("%s,switch,lo,%s,,\n", w.name(d), address(d))
	}
	for _, c := range w.cables {
		l, role, own := w.link(c), "switch", ""
		if c[0] >= firstHost {
			role, own = "host", address(c[0])
		}
		file += fmt.Sprintf("%s,%s,%s,%s,%s,%s\n", l.FromDevice, role, l.FromPort, own, l.ToDevice, l.ToPort)
	}
	return file
}

// drawLabels draws from a few, so that labels are swapped, dropped and used again.
func drawLabels(random *rand.Rand) []int { return random.Perm(twinDevices + 2) }

func newTwin(t *testing.T, random *rand.Rand) *twin {
	w := &twin{labels: [3][]int{drawLabels(random), drawLabels(random), drawLabels(random)}}
	for leaf := firstLeaf; leaf < firstHost; leaf++ {
		host := firstHost + 2*(leaf-firstLeaf)
		w.cables = append(w.cables, [2]int{leaf, 0}, [2]int{leaf, 1}, [2]int{host, leaf}, [2]int{host + 1, leaf})
	}
	w.cluster = startCluster(t, 3, w.csv())
	w.atLeader(func(l *Leader) error {
		if l.Format() != store.Format {
			return fmt.Errorf("the format is %d", l.Format())
		}
		return nil
	})
	return w
}

// atLeader repeats a step until some leader has carried it out.
func (w *twin) atLeader(step func(*Leader) error) {
	w.eventually("a step is carried out", func() bool {
		_, l := w.leader()
		err := step(l)
		if client.StatusOf(err)/100 == 4 {
			w.Fatal(err)
		}
		return err == nil
	})
}

func (w *twin) do(method, path string, request, reply any) {
	w.atLeader(func(*Leader) error { return w.operator.Do(w.Context(), method, path, request, reply) })
}

// act takes one step of the history.
func (w *twin) act(random *rand.Rand) {
	cable, device := w.cables[random.IntN(len(w.cables))], w.name(firstLeaf+random.IntN(twinDevices-firstLeaf))
	link := w.link(cable)
	switch kind := random.IntN(9); {
	case kind == 0:
		w.do(http.MethodPost, api.PathMutes, api.Mute{Device: device, Seconds: 3600}, nil)
	case kind == 1:
		w.do(http.MethodPost, api.PathMutes, api.Mute{Device: link.FromDevice, Port: link.FromPort, Seconds: 3600}, nil)
	case kind == 2:
		w.do(http.MethodPost, api.PathMutes, api.Mute{Device: link.ToDevice, Port: link.ToPort, Until: time.Unix(1, 0)}, nil)
	case kind == 3:
		w.do(http.MethodPost, api.PathPause, api.PauseRequest{Devices: []string{device}, By: "kim"}, nil)
	case kind == 4:
		host := api.Revocation{Host: w.name(firstHost + random.IntN(twinDevices-firstHost)), By: "kim"}
		w.do(http.MethodPost, api.PathRevocations, api.RevokeRequest{Revocations: []api.Revocation{host}}, nil)
	case kind <= 6 || len(w.faults) == 0:
		w.drain(cable)
	case kind == 7:
		w.do(http.MethodPost, fmt.Sprint(api.PathFindings, "/f", random.IntN(len(w.faults)), "/ack"), api.Acknowledgement{By: "kim"}, nil)
	default:
		w.repair(random.IntN(len(w.faults)))
	}
}

// drain saves the finding of a fault that ended in a drain.
func (w *twin) drain(cable [2]int) {
	f := api.Finding{ID: fmt.Sprint("f", len(w.faults)), Kind: api.Loss, State: api.Closed, Ending: api.Drained}
	w.faults = append(w.faults, cable)
	w.atLeader(func(l *Leader) error {
		harmed := l.Timeline.Now().Add(-time.Hour)
		f.Link, f.From, f.Until, f.LastSeen = new(w.link(cable)), harmed, harmed, l.Wall().Add(-time.Hour)
		l.manager.Scope().Topology.Identify(&f)
		return l.Change(store.Change{Findings: []api.Finding{f}})
	})
}

// repair saves a clean test with a finding.
func (w *twin) repair(fault int) {
	w.atLeader(func(l *Leader) error {
		inUse := l.manager.Scope().Topology
		link, _ := inUse.Find(w.link(w.faults[fault]))
		test := inUse.LabelTest(api.Verification{At: l.Wall(), Outcome: api.Clean, Directions: make([]api.LinkTest, 2)}, link)
		return l.Change(store.Change{Verified: []store.Verified{{Finding: fmt.Sprint("f", fault), Verification: test}}})
	})
}

// answers returns what the group says, without labels.
func (w *twin) answers() (lines []string) {
	say := func(words ...any) { lines = append(lines, fmt.Sprintln(words...)) }
	var mutes []api.Mute
	w.do(http.MethodGet, api.PathMutes, nil, &mutes)
	for _, m := range mutes {
		say("silenced", numberOf(m.Device, w.name), numberOf(m.Port, w.port))
	}
	var paused api.PauseStatus
	w.do(http.MethodGet, api.PathPause, nil, &paused)
	for _, p := range paused.Pauses {
		say("paused", numberOf(p.Device, w.name))
	}
	var revoked []api.Revocation
	w.do(http.MethodGet, api.PathRevocations, nil, &revoked)
	for _, r := range revoked {
		say("revoked", numberOf(r.Host, w.name))
	}
	for d := range twinDevices {
		var findings []api.Finding
		w.do(http.MethodGet, api.PathFindings+"?device="+w.name(d), nil, &findings)
		for _, f := range findings {
			say("finding", f.ID, "of", d, "acknowledged", f.Acknowledged != nil)
		}
	}
	w.atLeader(func(l *Leader) error {
		unrepaired, err := l.unrepaired(w.Context(), l.Wall())
		for _, f := range unrepaired {
			say("unrepaired", f.ID)
		}
		return err
	})
	w.atLeader(func(l *Leader) (err error) {
		mutes, err = alertStore{l}.Mutes(w.Context())
		return err
	})
	_, l := w.leader()
	for _, cable := range w.cables {
		f := api.Finding{Link: new(w.link(cable))}
		if l.manager.Scope().Topology.Identify(&f); f.SilencedBy(mutes) {
			say("no page for", cable)
		}
	}
	slices.Sort(lines)
	return lines
}

// playTwin returns the answers after each round of a history.
func playTwin(t *testing.T, seed uint64, relabel bool) (answers [][]string) {
	history, labels := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	w := newTwin(t, history)
	for round := range 9 {
		for range 5 {
			w.act(history)
		}
		if relabel {
			w.labels[labels.IntN(len(w.labels))] = drawLabels(labels)
			w.do(http.MethodPut, api.PathTopology, []byte(w.csv()), nil)
		}
		if round%4 == 2 {
			w.failOver()
		}
		answers = append(answers, w.answers())
	}
	return answers
}

func TestRenamingsAndReaddressingsChangeNothingButLabels(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		var plain, relabelled [][]string
		var both sync.WaitGroup
		both.Go(func() { t.Run(fmt.Sprint("plain", seed), func(t *testing.T) { plain = playTwin(t, seed, false) }) })
		t.Run(fmt.Sprint("relabelled", seed), func(t *testing.T) { relabelled = playTwin(t, seed, true) })
		both.Wait()
		for round := range min(len(plain), len(relabelled)) {
			if !slices.Equal(plain[round], relabelled[round]) {
				t.Fatalf("seed %d, round %d:\n%v\nwith loads:\n%v", seed, round, plain[round], relabelled[round])
			}
		}
	}
}
