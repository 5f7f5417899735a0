package sim

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// Fault harms each packet on a link at random.
type Fault struct {
	Link    topology.LinkID
	At, For time.Duration
	Rate    float64

	Flip       *api.Flip     // flips this bit, and drops nothing
	Delay      time.Duration // holds packets back, and drops nothing
	LargeOnly  bool
	TupleShare float64 // harms only this share of five-tuples, if set
	// Queue makes it a burst of congestion, which delays every train this much and takes a run of probes from half of them.
	Queue time.Duration

	// The run fills in these.
	Trains, Probes int           // that it harmed, but for those of tests, which no report has
	First          time.Duration // when the first probe of any kind was harmed

	crossed map[topology.LinkID]int // by the first trains that it harmed
	number  int                     // in the order of injection
}

const congestedShare, notedTrains = 0.5, 200

// Inject schedules a fault. One that starts within followUpTime misses the follow-ups that are under way.
func (f *Fleet) Inject(fault Fault) *Fault {
	fault.number = len(f.injected)
	f.injected = append(f.injected, &fault)
	f.At(fault.At-followUpTime, func() { f.faults[fault.Link] = append(f.faults[fault.Link], &fault) })
	f.At(fault.At, func() {
		for _, s := range f.shards {
			s.harmTrains(&fault)
		}
		if fault.Rate == 1 && fault.drops() && f.network.HostLink(fault.Link) {
			f.cutHostLink(&fault)
		}
	})
	f.At(fault.At+fault.For, func() {
		f.faults[fault.Link] = slices.DeleteFunc(f.faults[fault.Link], func(other *Fault) bool { return other == &fault })
	})
	return &fault
}

// FailSwitch schedules a like fault on every link of a switch, each way.
func (f *Fleet) FailSwitch(d topology.DeviceID, fault Fault) (faults []*Fault) {
	for _, fault.Link = range slices.Concat(f.network.Devices[d].In, f.network.Devices[d].Out) {
		faults = append(faults, f.Inject(fault))
	}
	return faults
}

func (fault *Fault) span() span  { return span{fault.At, fault.At + fault.For} }
func (fault *Fault) drops() bool { return fault.Flip == nil && fault.Delay == 0 }

func (fault *Fault) touches(flow uint64, large bool, now time.Duration) bool {
	return now >= fault.At && (large || !fault.LargeOnly) &&
		(fault.TupleShare == 0 || float64(rotation.Mix(flow+1)>>11)/(1<<53) < fault.TupleShare)
}

// anyOf is the chance that the fault harms a train that it touches.
func (fault *Fault) anyOf(probes int) float64 {
	if fault.Queue > 0 {
		return congestedShare
	}
	return anyOf(probes, fault.Rate)
}

// harm draws how many probes the fault takes from a train that it harms.
func (fault *Fault) harm(random random, probes int) int {
	if fault.Queue > 0 {
		return int(math.Pow(float64(probes)/2, random.Float64()))
	}
	return random.someOf(probes, fault.Rate)
}

func (fault *Fault) note(t *train, probes int, now time.Duration) {
	if slog.Default().Enabled(context.Background(), slog.LevelDebug) {
		slog.Debug("harmed", "link", t.src.shard.network.API(fault.Link), "from", t.src.name, "to", t.dst.name, "probes", probes, "retest", t.retest, "test", t.test)
	}
	t.src.shard.noting.Lock()
	defer t.src.shard.noting.Unlock()
	if fault.crossed == nil {
		fault.First, fault.crossed = now, map[topology.LinkID]int{}
	}
	if t.test {
		return
	}
	for i := 0; i < len(t.links) && fault.Trains < notedTrains && fault.Queue == 0; i++ {
		fault.crossed[t.links[i]]++
	}
	fault.Trains, fault.Probes = fault.Trains+1, fault.Probes+probes
}

// eachTrain calls do for a share of the trains that running agents send over a link, until the given time.
// Each shard must call it. It draws from all the trains that could cross, and routes them, so it needs to know no link's load.
func (s *shard) eachTrain(l topology.LinkID, share float64, until time.Duration, do func(*train)) {
	slice := min(tick, until-s.Now())
	if slice < time.Microsecond {
		return
	}
	s.after(slice, func() { s.eachTrain(l, share, until, do) })
	perSecond, draw := s.traffic.near(s.random, l, s.agents)
	tries := s.triesPerPair(l)
	perSecond *= s.share() / float64(tries)
	var buf [longestPath]topology.LinkID
	for next := s.random.wait(share * perSecond); next < slice; next += s.random.wait(share * perSecond) {
		src, dst := draw()
		for try := range tries {
			flow, at := s.drawFlow(src, dst), next
			if !slices.Contains(flow.path(buf[:0]), l) {
				continue
			}
			if try > 0 {
				at = s.random.within(slice)
			}
			s.after(at, func() {
				t := s.newTrain(flow)
				if t.send(s.now); t.src.running() && slices.Contains(t.links, l) && s.Now() < until {
					do(t)
				}
			})
		}
	}
}

func (s *shard) harmTrains(fault *Fault) {
	most := fault.anyOf(longestTrain)
	s.eachTrain(fault.Link, most, fault.At+fault.For, func(t *train) {
		if !fault.touches(t.hash, t.large, s.Now()) || !s.random.chance(fault.anyOf(t.count)/most) {
			return
		}
		if fault.drops() {
			if s.lose(t, fault) {
				s.with(t.src, t.arrive)
			}
		} else if s.passes(t.links, t.hash) {
			harmed := fault.harm(s.random, t.count)
			fault.note(t, harmed, s.Now())
			s.with(t.dst, func() { t.arriveOtherwise(fault, harmed) })
		}
	})
}

// lose has the faults on a train's way drop its probes, and reports whether any did. cause, if not nil, is sure to.
// Each fault draws its own trains, so a train that an older fault harms too is left to that one.
// For the same reason a train that is not a retest counts for nothing without a cause.
func (s *shard) lose(t *train, cause *Fault) bool {
	var buf [4]*Fault
	harming := buf[:0]
	for _, l := range t.links {
		for _, fault := range s.faults[l] {
			if !fault.drops() || !fault.touches(t.hash, t.large, s.Now()) {
				continue
			}
			if t.queue += fault.Queue; fault == cause || s.random.chance(fault.anyOf(t.count)) {
				if cause != nil && fault.number < cause.number {
					return false
				}
				harming = append(harming, fault)
			}
		}
	}
	for _, fault := range harming {
		if left := t.count - t.lost; left > 0 && (cause != nil || t.retest) {
			lost := fault.harm(s.random, max(2, left))
			lost = min(lost, left)
			t.lost += lost
			fault.note(t, lost, s.Now())
		}
	}
	return len(harming) > 0
}

// passes draws whether one small packet gets over path.
func (s *shard) passes(path []topology.LinkID, flow uint64) bool {
	for _, l := range path {
		for _, fault := range s.faults[l] {
			if fault.drops() && fault.touches(flow, false, s.Now()) && s.random.chance(fault.Rate) {
				return false
			}
		}
	}
	return true
}

// reaches draws whether a message gets from a device to a host, on a five-tuple of its own.
func (s *shard) reaches(from, to topology.DeviceID) bool {
	var buf [longestPath]topology.LinkID
	flow := s.random.Uint64()
	path := s.network.route(buf[:0], from, to, flow)
	return len(path) > 0 && s.network.members[path[len(path)-1]].to == to && s.passes(path, flow)
}
