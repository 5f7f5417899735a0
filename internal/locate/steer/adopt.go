package steer

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// A fault that picks five-tuples may touch none of the planned ones. So one that is harmed in the large wheel is mapped
// for a trial. If it is harmed again it stays for longer, with others between the same hosts to compare it with.
// Agents cannot decide this by themselves: each sees one train of a storm, and together they would flood its link.
const (
	adoptedRate          = 8 // trains/s
	trialFor, adoptedFor = time.Second, 6 * time.Second
	lostToStay           = 2 // probes
	besideEach           = 2
	// Harm that is older than adoptWithin may be over.
	adoptWithin = 4 * time.Second
	// The five-tuples across one link get linkBurst trials at once, and then one in each linkEvery.
	linkBurst, linkEvery = 6, time.Second
	// A fault that has harmed enoughHarmed mapped five-tuples within adoptWithin needs no more of them.
	enoughHarmed = 5
)

type adoptions struct {
	trials map[api.Tuple]*trial
	// rested is, by link, when it has its whole burst of trials again.
	rested []api.Instant
	// harmed are the latest five-tuples that were harmed on a link without having been adopted.
	harmed map[gradeAt]*latestHarmed
	swept  api.Instant
	// These hold for the fleet. A healthy fabric loses single probes, so few of those are worth a trial.
	faint, heavy *rate.Limiter
}

type gradeAt struct {
	link  topology.LinkID
	grade place.Grade
}

// latestHarmed has no five-tuple twice, and the oldest first.
type latestHarmed [enoughHarmed]harm

type harm struct {
	src, dst         topology.DeviceID
	srcPort, dstPort uint16
	at               api.Instant
}

type trial struct {
	api.MappedTuple
	began, harmed api.Instant
	lost          int // probes since it began
}

func newAdoptions(t *topology.Topology) adoptions {
	return adoptions{
		trials: map[api.Tuple]*trial{}, rested: make([]api.Instant, len(t.Links)),
		harmed: map[gradeAt]*latestHarmed{},
		faint:  rate.NewLimiter(4, 8), heavy: rate.NewLimiter(12, 48),
	}
}

// Hit takes a hit that is new or has changed, and may adopt its five-tuple.
func (s *Steer) Hit(h *row.Hit) {
	queued := h.Queue != nil && h.Queue.Wait > api.Held(h.Queue.Quiet) // more probes would only fill the queue
	seen := max(h.At, h.Until)
	if h.Unanswered {
		seen = seen.Add(api.UnansweredAtLast)
	}
	if h.Kind != api.Loss || h.State == row.TakenBack || h.Src < 0 || queued || s.passed(adoptWithin, seen) {
		return
	}
	t := s.adoptions.trials[h.Tuple]
	switch {
	case t != nil && h.Mapped:
		s.continueTrial(t, h)
	case h.Mapped:
		s.adoptions.noteHarm(h)
	case t == nil && s.wantsMoreLike(h) && s.adoptions.allow(h, s.now):
		t = &trial{began: s.now}
		t.MappedTuple = api.MappedTuple{Tuple: h.Tuple, Size: h.Size, Origin: api.OriginAdopted}
		t.DSCP, t.OneClass = h.DSCP, !h.Unanswered
		s.adoptions.trials[h.Tuple] = t
		order := api.MapOrder{New: &t.MappedTuple, Rate: adoptedRate, For: trialFor}
		if h.Unanswered { // its closers have been lost too, which is as good as a trial
			t.lost, order.For, order.Beside = lostToStay, adoptedFor, besideEach
		}
		s.orderNew(h.Src, order)
	}
}

func (s *Steer) continueTrial(t *trial, h *row.Hit) {
	if t.lost >= lostToStay || h.At.Sub(t.harmed) < time.Second/adoptedRate/2 {
		return
	}
	t.harmed = h.At
	t.lost += h.Harmed
	if t.lost >= lostToStay && s.wantsMoreLike(h) {
		s.orderNew(h.Src, api.MapOrder{New: &t.MappedTuple, Rate: adoptedRate, For: adoptedFor, Beside: besideEach})
	}
}

// wantsMoreLike reports whether the mapped five-tuples may be missing the cause of a hit.
func (s *Steer) wantsMoreLike(h *row.Hit) bool {
	for l := range h.Path.Links {
		latest := s.adoptions.harmed[gradeAt{l, place.GradeOf(h)}]
		if latest != nil && !s.passed(adoptWithin, latest[0].at) {
			return false
		}
	}
	return !s.watch.Explains(h)
}

func (a *adoptions) noteHarm(h *row.Hit) {
	next := harm{h.Src, h.Dst, h.Tuple.SrcPort, h.Tuple.DstPort, h.At}
	for _, l := range h.Path.Certain {
		key := gradeAt{l, place.GradeOf(h)}
		if a.harmed[key] == nil {
			a.harmed[key] = new(latestHarmed)
		}
		a.harmed[key].add(next)
	}
}

func (all *latestHarmed) add(next harm) {
	i := slices.IndexFunc(all[:], func(old harm) bool {
		old.at = next.at
		return old == next
	})
	i = max(i, 0)
	copy(all[i:], all[i+1:])
	all[len(all)-1] = next
}

func (s *Steer) orderNew(sender topology.DeviceID, o api.MapOrder) {
	s.orders[sender] = append(s.orders[sender], o)
	s.wake[sender] = true
}

// allow reports whether the fleet and the hit's links have room for a trial, and if so counts it.
func (a *adoptions) allow(h *row.Hit, now api.Instant) bool {
	fleet := a.heavy
	if h.Harmed == 1 {
		fleet = a.faint
	}
	spent := func(l topology.LinkID) bool { return a.rested[l].Sub(now) > (linkBurst-1)*linkEvery }
	if slices.ContainsFunc(h.Path.Certain, spent) || !fleet.AllowN(now.Time(), 1) {
		return false
	}
	for _, l := range h.Path.Certain {
		a.rested[l] = max(a.rested[l], now).Add(linkEvery)
	}
	return true
}

func (a *adoptions) forget(now api.Instant) {
	if now.Sub(a.swept) < time.Second {
		return
	}
	a.swept = now
	maps.DeleteFunc(a.harmed, func(_ gradeAt, all *latestHarmed) bool { return now.Sub(all[len(all)-1].at) > adoptWithin })
	maps.DeleteFunc(a.trials, func(_ api.Tuple, t *trial) bool { return now.Sub(t.began) > trialFor+adoptedFor })
}
