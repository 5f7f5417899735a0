package watch

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// Racks 1 to 3 have hosts a1, b1, a2 and so on. Their leaves have a cable to each of two spines.
func leafSpine(extra ...string) string {
	rows := []string{"device,role,port,address,peer_device,peer_port", "s1,switch,lo,198.19.1.1,,", "s2,switch,lo,198.19.1.2,,"}
	for n := 1; n <= 3; n++ {
		rows = append(rows, strings.ReplaceAll("a#,host,eth0,198.18.#.1,leaf#,a\nb#,host,eth0,198.18.#.2,leaf#,b\nleaf#,switch,lo,198.19.0.#,,\n"+
			"leaf#,switch,s1,,s1,leaf#\nleaf#,switch,s2,,s2,leaf#", "#", fmt.Sprint(n)))
	}
	return strings.Join(append(rows, extra...), "\n") + "\n"
}

func link(from, to string) api.Link {
	return api.Link{FromDevice: from, FromPort: to, ToDevice: to, ToPort: from}
}

const target = 36_000

// zero is shortly before midnight.
var zero = time.Date(2027, 1, 5, 23, 55, 0, 0, time.UTC)

func at(seconds float64) time.Time { return zero.Add(time.Duration(seconds * float64(time.Second))) }

// rig is a leader with a fleet that does as it is told.
type rig struct {
	testing.TB
	Look
	db       *kv.DB
	unsaved  map[string][]byte
	recorder *Recorder
	uses     []seam.Use
	down     map[string]string    // hosts, with their states
	rates    map[api.Link]float64 // of those that do not get the target
}

func newRig(t testing.TB, csv string) *rig {
	db, err := kv.Open(filepath.Join(t.TempDir(), "state.db"))
	r := &rig{TB: t, db: db, unsaved: map[string][]byte{}, down: map[string]string{}, rates: map[api.Link]float64{}}
	r.must(err)
	t.Cleanup(func() { db.Close() })
	r.Look = Look{Now: 1e12, Wall: zero, Interval: time.Second, Target: target, FloorAt: func(rate float64) float64 { return 0.0003 * target / rate }}
	r.Port = func(id topology.LinkID) api.FabricPort {
		rate, ok := r.rates[r.Topology.API(id)]
		if !ok {
			rate = target
		}
		return api.FabricPort{Rate: rate, PlannedRate: target, Unwatched: rate == 0}
	}
	r.load(csv)
	r.elect(0)
	return r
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
	if r.Topology != nil {
		t = t.After(r.Topology).Dated(r.Topology, r.Now, r.Wall)
	}
	r.Topology, r.Digest = t, fmt.Sprint(subjectOf(csv))
}

func (r *rig) note(name string) (data []byte) {
	if data, ok := r.unsaved[name]; ok {
		return data
	}
	r.must(r.db.View(func(tx *kv.Tx) error { data = store.Note(tx, name); return nil }))
	return data
}

func (r *rig) change(c store.Change) {
	c.At, c.Format = r.Now, store.Format
	command, err := c.Command()
	r.must(err)
	r.must(r.db.Update(func(tx *kv.Tx) error { return store.Apply(tx, command) }))
}

func (r *rig) save() {
	r.change(store.Change{Notes: r.unsaved})
	clear(r.unsaved)
}

// elect starts a new leader after a time without one, for which the agents vouch.
func (r *rig) elect(after time.Duration) {
	var err error
	r.recorder, err = NewRecorder(r.note, 400*24*time.Hour)
	r.must(err)
	r.Vouched, r.Now, r.Wall = &Vouching{}, r.Now.Add(after), r.Wall.Add(after)
	r.beat(api.TallyMemory)
}

// beat has the running agents vouch for the latest time.
func (r *rig) beat(last time.Duration) {
	r.States = map[topology.DeviceID]string{}
	spans := []api.Span{{From: r.Now.Add(-last), Until: r.Now}}
	for id := range r.Topology.Devices {
		if d := &r.Topology.Devices[id]; r.down[d.Name] != "" {
			r.States[topology.DeviceID(id)] = r.down[d.Name]
		} else if d.Host {
			r.Vouched.Hear(d, []api.Tally{{Addr: d.Addrs[0], Sent: spans, Heard: spans}})
		}
	}
}

// runTo goes on until the wall clock reads so many seconds. It returns how many bytes it wrote.
func (r *rig) runTo(seconds float64) (written int) {
	for r.Wall.Before(at(seconds)) {
		r.Now, r.Wall = r.Now.Add(Period), r.Wall.Add(Period)
		r.beat(Period)
		for name, data := range r.recorder.Record(&r.Look) {
			r.unsaved[name], written = data, written+len(data)
		}
	}
	return written
}

func (r *rig) answer(a, b string, since, until time.Time) (answer *api.Between, err error) {
	if len(r.unsaved) > 0 {
		r.save()
	}
	q := Question{A: a, B: b, Since: since, Until: until, Now: r.Now, Wall: r.Wall, Topology: r.Topology, Digest: r.Digest, Uses: r.uses}
	err = r.db.View(func(tx *kv.Tx) (err error) { answer, err = q.Answer(tx); return err })
	return answer, err
}

// want checks the outcome, findings and gaps for two hosts and a span in seconds.
func (r *rig) want(pair string, from, until float64, want string) *api.Between {
	r.Helper()
	a, b, _ := strings.Cut(pair, " ")
	answer, err := r.answer(a, b, at(from), at(until))
	r.must(err)
	got := []string{string(answer.Outcome)}
	for _, f := range answer.Findings {
		got = append(got, f.ID+" "+string(f.Bearing))
	}
	for _, u := range answer.Unwatched {
		what := u.What + strings.Repeat(" +", u.Others)
		got = append(got, strings.TrimSpace(fmt.Sprintf("%s %s %g-%g", what, u.Reason, u.From.Sub(zero).Seconds(), u.Until.Sub(zero).Seconds())))
	}
	if strings.Join(got, "; ") != want {
		r.Errorf("%s from %g to %g: %q, want %q", pair, from, until, strings.Join(got, "; "), want)
	}
	return answer
}
