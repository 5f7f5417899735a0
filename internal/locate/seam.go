package locate

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
)

// adapter is a Locator as a collector drives it.
type adapter struct {
	*Locator
	settled uint64      // the former locator's
	began   api.Instant // the weighing that is under way, or else the last
	decided api.Instant // as of the last finished weighing
}

// Open returns a Locator behind the seam. tired is as in Options.
func Open(s seam.Start, tired func() bool) seam.Locator {
	options := Options{Critical: s.Critical, MTU: s.MTU, Classes: s.Classes, Port: s.Port, Tired: tired}
	l := New(s.Topology, options, s.Findings)
	l.traces.differences = s.Differences
	return &adapter{Locator: l, settled: s.Settled}
}

// Apply makes the call that an input stands for.
func (l *Locator) Apply(in seam.Input) {
	switch {
	case in.Roster != nil:
		l.SetRoster(in.Roster)
	case in.Cabling != nil:
		l.Recable(seam.DecodeCabling(in.Cabling))
	case in.Learnt != nil:
		l.Inherit(in.Learnt)
	case in.Skip != 0:
		l.Skip(in.Skip)
	case in.Report != nil:
		l.Report(in.Report)
	case in.Heartbeat != nil:
		l.hear(in.Heartbeat)
	case in.Expect != "":
		l.Expect(in.Expect)
	case in.Meet != nil:
		l.Meet(in.Meet.Agent, in.Meet.Run, in.Meet.Restarted, in.Meet.At)
	}
}

func (s *adapter) Step(m seam.Moment) seam.Ready {
	if !s.Busy() {
		s.began = m.Now.Add(-s.lag(m))
	}
	ready := seam.Ready{Findings: s.stepAt(m), Orders: s.Orders(), Unfinished: s.Busy()}
	if !ready.Unfinished {
		s.decided = s.weighedUntil(s.began)
		ready.Learnt, ready.Settled = s.Learnt(), s.Settled(s.settled)
	}
	ready.Decided, ready.Full = s.decided, s.Full()
	return ready
}

// weighedUntil returns when the oldest hit came that has never been weighed, unless that is after began.
// One weighing takes only a few seconds' hits, and a pool rests between two.
func (s *adapter) weighedUntil(began api.Instant) api.Instant {
	if s.fabric == nil { // Hits then go straight to their findings.
		return began
	}
	for _, w := range s.pools {
		began = min(began, w.WaitingSince())
	}
	return began
}

func (s *adapter) Coverage(now api.Instant) seam.Coverage {
	c := seam.Coverage{Background: s.Background(), CutOff: s.CutOff(), Notices: s.Notices(), Swamped: s.Swamped()}
	c.Rates, c.Crossed = s.Rates(), s.LastCrossed()
	c.Contradicted = len(s.traces.standing()) > 0
	c.Settled = s.ForAgents()
	c.Uses, c.Lapses = s.Uses(c.Rates)
	c.Racks, c.Loss = s.RackLoss(now)
	return c
}
