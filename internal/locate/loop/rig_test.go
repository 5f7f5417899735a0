package loop_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/topology"
)

const (
	floor = 3e-4
	train = 64
	tick  = 20 * time.Millisecond
	ms    = time.Millisecond

	uplink, hostLink = "tor-0-0-0>agg-0-0-1", "tor-0-1-0>host-0-1-0-2"
)

var pods = clos.Spec{Hosts: [][][]int{{{8, 8}, {8, 8}, {8, 8}}}, ECMP: 4, AggUplinks: 2}

// rig is a Loop with agents that do as they are told, on a fabric that has been surveyed.
type rig struct {
	*surveytest.Fleet
	loop *loop.Loop
	pool *pool.Pool
	now  api.Instant

	// A test may change these at any time.
	loss     func(played.Flow) float64
	timed    played.Loss // takes its place, if set
	baseline float64     // for each train
	spare    func(host topology.DeviceID) (probes float64, heard bool)
	tamper   func(task api.Task, result *api.TaskResult)
	followed bool
	mute     bool // no switch answers the traces of warnings
	faulty   map[topology.LinkID]bool

	running []order
	rounds  []round
	proofs  []loop.Proof
}

type order struct {
	seam.Order
	due api.Instant
}

// round is the orders of one step.
type round struct {
	at     api.Instant
	orders []seam.Order
}

func newRig(t *testing.T, spec clos.Spec, seed uint64) *rig { return newSurveyedRig(t, spec, seed, 8) }

// newSurveyedRig begins with so many surveys for each link of the fabric.
func newSurveyedRig(t *testing.T, spec clos.Spec, seed uint64, surveys float64) *rig {
	r := &rig{
		Fleet: surveytest.New(t, spec, seed), now: 1000e6, baseline: 1e-6 * train, followed: true, faulty: map[topology.LinkID]bool{},
		loss: func(played.Flow) float64 { return 0 }, tamper: func(api.Task, *api.TaskResult) {},
		spare: func(topology.DeviceID) (float64, bool) { return 400_000, true },
	}
	r.pool = pool.New(api.Loss, r.Fabric, exposure.New(r.Fabric))
	r.loop = loop.New(loop.Fleet{
		Fabric: r.Fabric, Surveys: r.Book,
		Baseline: func(route.Route) float64 { return r.baseline },
		Followed: func() bool { return r.followed },
		Agreed:   func(topology.LinkID, float64) {},
		Faulty:   func() map[topology.LinkID]bool { return maps.Clone(r.faulty) },
		Loads: func() ([]float32, float64) {
			return slices.Repeat([]float32{36_000 / train}, len(r.Fabric.Links)), train
		},
	}, seed)
	r.Survey(int(surveys*float64(len(r.Fabric.Links))), r.now)
	r.run(tick)
	return r
}

// seeds runs a test on several fleets.
func seeds(t *testing.T, spec clos.Spec, test func(r *rig)) {
	for seed := range uint64(8) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			test(newRig(t, spec, seed))
		})
	}
}

// drop has each of the links or devices lose at that rate.
func (r *rig) drop(rate float64, places ...string) {
	known := map[api.Tuple]float64{}
	r.loss = func(w played.Flow) float64 {
		if _, ok := known[w.Tuple]; !ok {
			known[w.Tuple] = rate * float64(len(slices.DeleteFunc(slices.Clone(places), func(p string) bool { return !r.Crosses(w, p) })))
		}
		return known[w.Tuple]
	}
}

// warn tells of n lost probes, on five-tuples that are drawn as by Draw.
func (r *rig) warn(n int, places ...string) {
	for range n {
		r.tell(r.hit(places...))
	}
}

func (r *rig) hit(places ...string) *pool.Hit {
	p := r.Path(r.Draw(places...), r.now)
	if r.mute {
		p.Route, p.Trace.Hops = p.Route.Untraced(), nil
	}
	return &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: p.Tuple, Trains: 1, Sent: train, Harmed: 1, At: r.now, Path: &p.Trace}, Route: p.Route, Arrived: r.now}
}

func (r *rig) tell(h *pool.Hit) {
	r.pool.Add(h)
	r.loop.Count(h, r.baseline, r.now)
}

// suspect tells of as many losses at a place as a floor fault would give, for that long.
func (r *rig) suspect(lasts time.Duration, place string) {
	r.warn(3, place)
	for end := r.now.Add(lasts); r.now < end; r.warn(1, place) {
		r.run(100 * ms)
	}
	r.run(2 * time.Second)
}

func (r *rig) run(lasts time.Duration) {
	for end := r.now.Add(lasts); r.now < end; r.now = r.now.Add(tick) {
		results := map[topology.DeviceID][]api.TaskResult{}
		r.running = slices.DeleteFunc(r.running, func(o order) bool {
			if o.due <= r.now {
				result := r.True.Finish(o.Task, r.lossAt, r.Random)
				r.tamper(o.Task, &result)
				results[r.Device(o.Host)] = append(results[r.Device(o.Host)], result)
			}
			return o.due <= r.now
		})
		for _, host := range r.True.Hosts {
			if spare, heard := r.spare(host); heard {
				r.loop.Heard(host, spare, results[host], r.now)
			}
		}
		for _, proof := range r.loop.Step(r.now, time.Second) {
			r.proofs, r.faulty[proof.Link] = append(r.proofs, proof), true
		}
		if orders := r.loop.Orders(); orders != nil {
			r.rounds = append(r.rounds, round{r.now, orders})
			for _, o := range orders {
				r.True.Begin(o.Task, r.now)
				r.running = append(r.running, order{o, r.now.Add(o.Task.For + tick)})
			}
		}
	}
}

func (r *rig) lossAt(w played.Flow, at api.Instant) float64 {
	if r.timed != nil {
		return r.timed(w, at)
	}
	return r.loss(w)
}

// A spell is a floor fault that comes on so long after the start of a play, and lasts for 2 s.
type spell struct {
	link string
	from time.Duration
}

// play has the faults harm tests, and give warnings at random, until the last is over. It calls meanwhile at each tick.
func (r *rig) play(meanwhile func(since time.Duration), spells ...spell) {
	const lasts, warnings = 2 * time.Second, floor * 36_000 // each second
	began, end := r.now, r.now
	on := func(s spell, at api.Instant) bool { return at.Sub(began) >= s.from && at.Sub(began) < s.from+lasts }
	r.timed = func(w played.Flow, at api.Instant) (loss float64) {
		for _, s := range spells {
			if on(s, at) && r.Crosses(w, s.link) {
				loss += floor
			}
		}
		return loss
	}
	for _, s := range spells {
		end = max(end, began.Add(s.from+lasts+time.Second))
	}
	for r.now < end {
		for _, s := range spells {
			if on(s, r.now) && r.Random.Float64() < warnings*tick.Seconds() {
				r.warn(1, s.link)
			}
		}
		meanwhile(r.now.Sub(began))
		r.run(tick)
	}
}

// probes returns how many a round sends on the five-tuples that fit.
func (r *rig) probes(in round, fits func(played.Flow) bool) (probes int) {
	for _, o := range in.orders {
		for _, b := range o.Task.Send {
			if fits(r.True.FlowOf(b.Tuple)) {
				probes += b.Probes
			}
		}
	}
	return probes
}

// across returns how many a round sends over the uplink.
func (r *rig) across(in round) int {
	return r.probes(in, func(w played.Flow) bool { return r.Crosses(w, uplink) })
}

// names checks that just those links were named.
func (r *rig) names(links ...string) {
	r.Helper()
	var got, want []string
	for _, p := range r.proofs {
		got = append(got, r.Fabric.API(p.Link).String())
	}
	for _, l := range links {
		want = append(want, r.Fabric.API(r.Link(l)).String())
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		r.Errorf("after %d rounds it names %q; want %q", len(r.rounds), got, want)
	}
}

// namesNothing also checks that it tried.
func (r *rig) namesNothing() {
	r.Helper()
	if r.names(); len(r.rounds) == 0 {
		r.Error("nothing was tested")
	}
}
