package steer

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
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
)

type adoptions struct {
	trials map[api.Tuple]*trial
	// rested is, by link, when it has its whole burst of trials again.
	rested []api.Instant
	// These hold for the fleet. A healthy fabric loses single probes, so few of those are worth a trial.
	faint, heavy *rate.Limiter
}

type trial struct {
	api.MappedTuple
	began, harmed api.Instant
	lost          int // probes since it began
}

func newAdoptions(t *topology.Topology) adoptions {
	return adoptions{
		trials: map[api.Tuple]*trial{}, rested: make([]api.Instant, len(t.Links)),
		faint: rate.NewLimiter(4, 8), heavy: rate.NewLimiter(12, 48),
	}
}

// Hit takes a hit that is new or has changed, and may adopt its five-tuple.
func (s *Steer) Hit(h *row.Hit) {
	queued := h.Queue != nil && h.Queue.Wait > api.Held(h.Queue.Quiet) // more probes would only fill the queue
	if h.Kind != api.Loss || h.State == row.TakenBack || h.Src < 0 || queued || s.passed(adoptWithin, h.At) {
		return
	}
	t := s.adoptions.trials[h.Tuple]
	switch {
	case t != nil && h.Mapped:
		s.continueTrial(t, h)
	case t == nil && !h.Mapped && !s.watch.Explains(h) && s.adoptions.allow(h, s.now):
		t = &trial{began: s.now}
		t.MappedTuple = api.MappedTuple{Tuple: h.Tuple, Size: h.Size, Origin: api.OriginAdopted}
		t.DSCP, t.OneClass = h.DSCP, !h.Unanswered
		s.adoptions.trials[h.Tuple] = t
		s.orderNew(h.Src, api.MapOrder{New: &t.MappedTuple, Rate: adoptedRate, For: trialFor})
	}
}

func (s *Steer) continueTrial(t *trial, h *row.Hit) {
	if t.lost >= lostToStay || h.At.Sub(t.harmed) < time.Second/adoptedRate/2 {
		return
	}
	t.harmed = h.At
	t.lost += h.Harmed
	if t.lost >= lostToStay && !s.watch.Explains(h) {
		s.orderNew(h.Src, api.MapOrder{New: &t.MappedTuple, Rate: adoptedRate, For: adoptedFor, Beside: besideEach})
	}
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
	maps.DeleteFunc(a.trials, func(_ api.Tuple, t *trial) bool { return now.Sub(t.began) > trialFor+adoptedFor })
}
