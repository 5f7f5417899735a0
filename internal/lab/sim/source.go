package sim

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/ledger"
	"dropsight/internal/api"
	hostclock "dropsight/internal/clock"
)

// roundTrip is what a played agent measures to every rack, in microseconds.
const roundTrip = 40

// source is the carrier of a played agent. It keeps the evidence until the real agent's reporter asks for it.
type source struct {
	*agent
	link    Link
	resting restingLink // the same, or nil

	checkedIn uint64        // the last run that has, or 0
	stirred   bool          // the reporter has something new or pressing to look at
	nextStep  time.Duration // at the latest
	kept
}

// kept is what a source loses in a kill.
type kept struct {
	told    *api.Settled
	results []api.TaskResult
	taken   []takenReport // that the collectors may lack, oldest first
	// unwarned is when a warning last had to be dropped.
	unwarned api.Instant

	totals               api.Counters
	counted, tripsUntold api.Instant // up to when totals go; since when no round trip has been told
}

type takenReport struct {
	at   api.Instant
	harm ledger.Harm
}

// checkIn has the reporter called from now until this process ends.
func (s *source) checkIn() {
	s.kept = kept{counted: s.shard.now, tripsUntold: s.shard.now}
	if s.checkedIn == 0 {
		s.shard.keepStepping(s)
	}
	s.checkedIn, s.stirred = s.run, true
}

func (s *source) warn(t *train, hit api.Hit) {
	if t.told, s.stirred = true, true; len(s.warnings) < api.MaxWarnings {
		s.warnings = append(s.warnings, hit)
	} else {
		s.unwarned = s.shard.now
	}
}

func (s *source) flush() { s.stirred = true }

func (s *source) finished(results []api.TaskResult) {
	s.results, s.stirred = append(s.results, results...), true
}

func (s *source) troubled(cause api.Cause, until time.Duration) {
	s.link.Interrupt(cause, until-s.shard.Now())
}

// The rest is agent.Source.

func (s *source) Found() *api.Report { return &s.unsent }

func (s *source) Evidence() api.Report {
	r, trains := s.takeEvidence()
	taken := takenReport{at: api.Instant(0).Add(hostclock.Mono())} // the shard's time may lag behind the uplink's
	for _, t := range trains {
		taken.harm.Add(t.sent, t.told)
		t.told = true
	}
	s.taken = append(s.taken, taken)
	return r
}

func (s *source) Warns() bool { return s.settled.Urgent(s.warnings) }

func (s *source) Warnings() (warnings []api.Hit) {
	warnings, s.warnings = s.warnings, nil
	return warnings
}

func (s *source) Surveys() (surveys []api.Survey) {
	surveys, s.routine = s.routine, nil
	return surveys
}

func (s *source) Unheard() []api.Unheard { return slices.Clone(s.unheard) }

// Tallies stop short of the first harm that the present leader has not heard of.
func (s *source) Tallies(d engine.Delivered, withRates bool) []api.Tally {
	from, warnedSince := s.shard.now.Add(-api.TallyMemory), max(d.WarnedSince, s.unwarned)
	s.taken = slices.DeleteFunc(s.taken, func(r takenReport) bool { return r.at <= max(d.Saved, from) })
	known := api.Instant(math.MaxInt64)
	for _, r := range s.taken {
		known = r.harm.Limit(known, warnedSince)
	}
	tallies := s.tallyUpTo(from, known-1, func(t *train) bool { return t.reported || t.told && t.sent >= warnedSince })
	if withRates {
		tallies[0].Rates = s.shard.traffic.racks[s.rack].rates
	}
	return tallies
}

func (s *source) StartTasks(tasks []api.Task) {
	for _, task := range tasks {
		s.startTask(task)
	}
}

func (s *source) TaskResults() (results []api.TaskResult) {
	results, s.results = s.results, nil
	return results
}

func (s *source) Spare() float64 { return s.spare() }

func (s *source) Counters() api.Counters {
	seconds := s.shard.now.Sub(s.counted).Seconds()
	_, sends := s.shard.traffic.sends(s.agent)
	_, gets := s.shard.traffic.gets(s.agent)
	s.totals.Sent += uint64(sends * seconds)
	s.totals.Received += uint64(gets * seconds)
	s.counted = s.shard.now
	return s.totals
}

func (s *source) Heard() []netip.Addr { return s.peersHeard() }

// RoundTrips has every visit answered, in the same time.
func (s *source) RoundTrips() (trips []api.RoundTrips) {
	racks, seconds := s.shard.traffic.racks, s.shard.now.Sub(s.tripsUntold).Seconds()
	s.tripsUntold = s.shard.now
	samples := []uint32{roundTrip, roundTrip}
	for i, trains := range racks[s.rack].rates {
		if visits := int(float64(trains)*seconds*float64(len(racks[i].hosts))) / s.plan.Visit; visits > 0 {
			trips = append(trips, api.RoundTrips{Rack: i, Micros: samples[:min(visits, len(samples))], Answered: visits})
		}
	}
	return trips
}

func (s *source) Shedding() bool        { return false }
func (s *source) Behind() time.Duration { return 0 }
func (s *source) Unseen() string        { return "" }
func (s *source) IdleLeg() bool         { return false }
func (s *source) SmallMTU() int         { return 0 }
func (s *source) ReportSmallMTU()       {}
