package fleet

import (
	"fmt"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/impact"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/topology"
)

// drainEvidence is all that the leader knows for or against a drain, at one moment.
type drainEvidence struct {
	found    analysis.Overview
	places   impact.Places
	reserved map[topology.LinkID]api.Instant
	now      api.Instant
	within   time.Duration // how old evidence may be
}

// drainable returns the fabric as it is now, less some more links. o must have a plan.
func (m *Manager) drainable(o *orders, drained []topology.LinkID, within time.Duration) (impact.Fabric, error) {
	// The overview is taken first, so that the store has the findings of all that it calls decided.
	e := drainEvidence{found: m.analysed(o), now: m.Timeline.Now(), within: within}
	reserved, err := term.View(m.Term, func(tx *kv.Tx) (_ impact.Reservations, err error) {
		if e.places, err = m.suspected.Places(tx, o.topology); err != nil {
			return nil, err
		}
		return impact.ReadReservations(tx)
	})
	if err != nil {
		return impact.Fabric{}, err
	}
	e.reserved = reserved.On(o.topology)
	fabric := e.fabric(o)
	for _, l := range drained {
		fabric.States[l], fabric.States[o.topology.Links[l].Reverse] = impact.Out, impact.Out
	}
	dark := sync.OnceValue(func() map[topology.DeviceID]bool { return darkRacks(o, m.notProbing(o), e.found.CutOff) })
	fabric.Dark = func(rack topology.DeviceID) bool { return dark()[rack] }
	return fabric, nil
}

func (e *drainEvidence) fabric(o *orders) impact.Fabric {
	states := make([]impact.State, len(o.topology.Links))
	for l := range states {
		states[l] = e.state(o, topology.LinkID(l))
	}
	return impact.Fabric{Topology: o.topology, States: states, Faulty: e.places.Switches, Doubt: e.doubt()}
}

// doubt says why a link without a finding may be faulty. A trace shows only that a link is in use.
func (e *drainEvidence) doubt() string {
	switch why := e.found.Blindness(); {
	case why != "":
		return why
	case e.places.Unplaced != "":
		return fmt.Sprintf("finding %s has no place, and may be on any of them", e.places.Unplaced)
	case e.found.Behind > e.within:
		return "the analysis has yet to weigh the latest reports"
	}
	return ""
}

func (e *drainEvidence) state(o *orders, l topology.LinkID) impact.State {
	paused := len(o.paused) == len(o.hosts) // then no link is watched, which says nothing of any
	_, unwatched := measure(o, &e.found, l)
	use, crossed := useOf(o, &e.found, l), api.Instant(0)
	if len(e.found.Crossed) == len(o.topology.Links) {
		crossed = e.found.Crossed[l]
	}
	reserved := e.reserved[l]
	counts := func(trace api.Instant) bool { return trace > reserved && e.now.Sub(trace) < e.within }
	switch {
	case use.Bypassed:
		return impact.Out
	case e.places.Links[l]:
		return impact.Suspected
	case unwatched && !paused:
		return impact.Unwatched
	case reserved > max(crossed, use.Inferred):
		return impact.Reserved
	case paused || use.Missed:
		return impact.Untraced
	case counts(crossed):
		return impact.Traced
	case counts(use.Inferred):
		return impact.Inferred
	}
	return impact.Untraced
}

// darkRacks returns the switches whose agents have all fallen silent, and probe no more.
func darkRacks(o *orders, notProbing map[topology.DeviceID]string, cutOff map[string]bool) map[topology.DeviceID]bool {
	dark := map[topology.DeviceID]bool{}
	for _, host := range o.hosts {
		state := notProbing[host]
		if state == "never-seen" {
			continue
		}
		for _, l := range o.topology.Devices[host].Out {
			rack := o.topology.Links[l].To
			soFar, met := dark[rack]
			dark[rack] = (soFar || !met) && state == "silent" && !cutOff[o.nameOf(host)]
		}
	}
	return dark
}
