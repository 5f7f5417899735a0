// Package plan turns a topology and the promise into each agent's peers and rates. It does no I/O.
//
// Only the probes through a port set its sensitivity. So the planner states what each port needs,
// and looks for about the least traffic between racks that meets every need:
//
//	racks.go, symmetry.go  fold interchangeable hosts and racks together
//	flows.go, routes.go    list the traffic between them
//	ports.go, forced.go    find each port's part of it, and what else those probes must cross
//	demands.go             says what each port needs
//	coverage.go            adds what it takes to visit every pair and path
//	limits.go              bounds what each host sends
//	solver.go              finds the rates
package plan

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Options are the inputs besides the topology. A zero field gets its default.
type Options struct {
	Profile    string              // Standard or Precise
	Background float64             // loss per path on the healthy fabric; see Settle
	Absent     []topology.DeviceID // hosts with no running agent
	MTU        int
	Classes    []int // DSCP values
	ECT        []int // those of them whose probes are ECN-capable
	Port       uint16
	Tick       time.Duration
	Train      int // by default the planner chooses, host by host
	// Unmapped says that the topology only lists the hosts, behind a switch that stands for the whole network.
	Unmapped bool
	// MaxMbit is the most that any host sends, follow-ups and tests included. By default it follows from the profile.
	MaxMbit float64
	// TraceRate is the replies a second that a switch can give. The budgets for traces and surveys are shares of it.
	TraceRate float64

	// These replace what Background calls for, so that simulations can try other values. A negative FollowUp is none.
	Target   float64
	FollowUp int
}

// resolved checks o and fills in its defaults.
func (o Options) resolved() (Options, error) {
	o.Profile = cmp.Or(o.Profile, Standard)
	o.MTU = cmp.Or(o.MTU, 1500)
	o.TraceRate = cmp.Or(o.TraceRate, DefaultTraceRate)
	o.Port = cmp.Or(o.Port, api.DefaultPort)
	o.Tick = cmp.Or(o.Tick, 20*time.Millisecond)
	if o.Classes = slices.Compact(slices.Sorted(slices.Values(o.Classes))); len(o.Classes) == 0 {
		o.Classes = []int{0}
	}
	const lastPort = 1<<16 - api.PortSpan
	switch {
	case o.Profile != Standard && o.Profile != Precise:
		return o, fmt.Errorf("the profile is %q; it must be %s or %s", o.Profile, Standard, Precise)
	case !(o.Background >= 0 && o.Background <= 1):
		return o, fmt.Errorf("background loss is %g; it must be a fraction from 0 to 1", o.Background)
	case o.MTU < 1280 || o.MTU > 9216:
		return o, fmt.Errorf("the MTU is %d; it must be 1280 to 9216", o.MTU)
	case o.Classes[0] < 0 || o.Classes[len(o.Classes)-1] > 63:
		return o, fmt.Errorf("the classes are %v; DSCP values are 0 to 63", o.Classes)
	case o.Port < 1024 || o.Port > lastPort:
		return o, fmt.Errorf("the first port is %d; it must be 1024 to %d", o.Port, lastPort)
	case o.Tick < time.Millisecond || o.Tick > time.Second:
		return o, fmt.Errorf("the tick is %v; it must be 1ms to 1s", o.Tick)
	case o.Train < 0 || o.Train > longTrain:
		return o, fmt.Errorf("the train length is %d; it must be 1 to %d", o.Train, longTrain)
	case o.MaxMbit != 0 && !(o.MaxMbit >= leastMbit && o.MaxMbit <= mostMbit):
		return o, fmt.Errorf("the limit is %g Mbit/s; it must be %g to %d", o.MaxMbit, leastMbit, mostMbit)
	case !(o.TraceRate >= leastTraceRate && o.TraceRate <= mostTraceRate):
		return o, fmt.Errorf("the trace rate is %g replies/s; it must be %d to %d", o.TraceRate, leastTraceRate, mostTraceRate)
	case !(o.Target >= 0 && o.Target <= preciseTarget*capInTargets):
		return o, fmt.Errorf("the target is %g probes/s; it must be 0 to %.0f", o.Target, preciseTarget*capInTargets)
	}
	return o, nil
}

// Plan is immutable and safe for concurrent use. Callers must not change the slices that it hands out.
type Plan struct {
	Options Options // with defaults filled in
	Target  float64 // probes/s that a port needs to keep the promise
	Cap     float64 // the most probes/s that any host's rotation sends, and the most that it receives
	MaxMbit float64 // the most that a host sends, of everything

	topo *topology.Topology
	*fleet
	*symmetry
	flows     []flow
	flowIndex []int32 // see flowBetween
	numbered  numberedTiers
	coverage  *coverage
	loads     []float64 // by link
	reserves  []float64 // by link
	followUp  int
	tracing   tracing
	roster    api.Roster
	common    digest    // of what all assignments share
	standby   *sync.Map // routes, by their two racks
}

// New plans for the hosts that are not absent. The result depends on nothing but its arguments.
func New(t *topology.Topology, o Options) (*Plan, error) {
	o, err := o.resolved()
	if err != nil {
		return nil, err
	}
	p := &Plan{Options: o, Target: cmp.Or(o.Target, target(o.Profile, o.Background)), topo: t, standby: new(sync.Map)}
	if !o.Unmapped {
		p.followUp = max(0, cmp.Or(o.FollowUp, levelOf(o.Background).followUp))
	}
	if p.fleet, err = newFleet(t, o.Absent); err != nil {
		return nil, err
	}
	if err := p.setLimits(); err != nil {
		return nil, err
	}
	p.symmetry = newSymmetry(t, p.cells)
	if err := p.listFlows(); err != nil {
		return nil, err
	}
	ports, portOf := p.listPorts()

	// How long visits and trains can be depends on the rates, and in turn sets the least rates.
	p.setCadence()
	s := p.newSolver()
	p.solve(s, ports)
	p.lengthenCadence()
	p.solve(s, ports)

	p.setLoads(ports, portOf)
	p.setTracing()
	p.prepareAssignments()
	return p, nil
}

// Rate returns the probes/s from one address to another.
func (p *Plan) Rate(src, dst netip.Addr) float64 {
	from, fromOK := p.members[src]
	to, toOK := p.members[dst]
	if !fromOK || !toOK || from.host == to.host {
		return 0
	}
	return p.pairRate(from.rack, to.rack)
}

// pairRate is the probes/s from each live address of one rack to each of another.
func (p *Plan) pairRate(from, to *rack) float64 {
	f := p.flowBetween(from, to)
	if f == nil {
		return 0
	}
	return f.rate / f.rackPairs / float64(len(from.group.live)*from.group.peersIn(to.group))
}
