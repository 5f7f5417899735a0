// Package mapped is the locator that decides on paths which are known beforehand. It only passes data on:
//
//	table       turns heartbeats and reports into hits and rows
//	watch       says where to look, and has package place decide the faults there
//	finding     turns those into findings
//	steer       tells agents where probes and traces are needed
//	coverage    says how well each link is watched
//	stale       says where traces do not fit the topology
//	hosthealth  has the findings about hosts
package mapped

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/coverage"
	"dropsight/internal/locate/finding"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/stale"
	"dropsight/internal/locate/steer"
	"dropsight/internal/locate/table"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

// Locator is a locate.Locator.
type Locator struct {
	fabric *route.Fabric // nil without a topology, and so are the next four
	watch  *watch.Watch
	steer  *steer.Steer
	meter  *coverage.Meter
	stale  *stale.Topology

	table     *table.Table
	findings  *finding.Book
	hosts     *hosts
	roll      rollCall
	publisher publish.Publisher

	// steering is for the next Ready, by host.
	steering map[string]*locate.Steering
}

// Open returns a Locator that carries on the saved findings.
func Open(start locate.Start) *Locator {
	l := &Locator{steering: map[string]*locate.Steering{}}
	if start.Topology != nil && !locate.Flat(start.Topology) {
		l.fabric = route.New(start.Topology)
		l.stale = stale.New(l.fabric, start.Findings)
	}
	l.hosts = newHosts(start, l.fabric)
	l.table = table.New(l.fabric, table.Hooks{Hit: l.takeHit, Filtered: l.takeFiltered, Conflict: l.stale.Conflict})
	fleet := finding.Fleet{Hosts: l.hosts, Probed: l.table.Probed}
	if l.fabric == nil {
		start.Topology = nil
	} else {
		l.watch = watch.New(start.Topology)
		l.steer = steer.New(start.Topology, l.table, l.watch)
		l.meter = coverage.New(l.fabric, l.table)
		fleet.Rows, fleet.Baseline, fleet.Assumption = l.table, l.baseline, l.fabric.Assumption
	}
	l.findings = finding.New(start, fleet)
	return l
}

func (l *Locator) baseline(link topology.LinkID) float64 {
	if _, learnt := l.watch.Background(); !learnt {
		return 0
	}
	return l.watch.Baseline(link)
}

// Apply takes in one input.
func (l *Locator) Apply(in locate.Input) {
	switch {
	case in.Report != nil:
		l.publisher.Seq, l.publisher.Saved = in.Report.Seq, in.Report.Saved
		l.hosts.report(in.Report)
		l.table.Report(in.Report)
	case in.Heartbeat != nil:
		l.hear(in.Heartbeat)
	case in.Skip != 0:
		l.table.Skip(in.Skip)
	case in.Meet != nil:
		l.hosts.meet(in.Meet)
	case in.Expect != "":
		l.hosts.Expect(in.Expect)
		if l.fabric != nil && l.hosts.listed(in.Expect) {
			l.roll.expect(in.Expect)
		}
	case l.fabric == nil:
	case in.Roster != nil:
		l.hosts.roster = in.Roster
		l.meter.Roster(in.Roster)
	case in.Needs != nil:
		l.steer.SetNeeds(in.Needs)
	case in.Cabling != nil:
		l.table.Recable(locate.DecodeCabling(in.Cabling))
	}
}

func (l *Locator) hear(heard *locate.Heard) {
	l.hosts.hear(heard)
	if l.meter != nil {
		l.meter.Heartbeat(heard.Heartbeat)
		l.stale.Heartbeat(heard.Heartbeat, heard.At)
	}
	if l.table.Heartbeat(heard.Agent, heard.Heartbeat, heard.At) {
		s := l.steeringFor(heard.Agent)
		s.Retell, s.Urgent = true, true
	} else {
		l.roll.answer(heard.Agent, heard.At)
	}
}

// takeHit passes on a hit that is new or has changed.
func (l *Locator) takeHit(h *row.Hit) {
	l.findings.Hit(h)
	if l.fabric == nil {
		return
	}
	l.watch.Hit(h)
	l.steer.Hit(h)
	if h.State == row.Final && !h.Metered {
		h.Metered = true
		l.meter.Hit(h)
	}
}

func (l *Locator) takeFiltered(a, b string, during interval.Interval) {
	l.hosts.Filtered(a, b, during, l.publisher.Now)
}

// Step decides what has become due.
func (l *Locator) Step(m locate.Moment) (ready locate.Ready) {
	p := l.advance(m)
	weighed := uint64(0) // the last report that the findings have had
	if l.roll.over(p.Began, p.Now) {
		doubted := l.table.Advance(p.Now)
		var faults []watch.Fault
		if l.fabric != nil {
			faults = l.watch.Step(l.table, p.Now)
			l.takeOrders(l.steer.Step(p.Now, doubted))
		}
		ready.Findings, ready.Decided, weighed = l.findings.Step(faults, p), p.Now, p.Seq
	}
	ready.Findings = append(ready.Findings, l.hosts.Due(p)...)
	if l.fabric != nil {
		ready.Findings = append(ready.Findings, l.stale.Due(p, l.table.Unstable())...)
	}
	ready.Settled = l.findings.Settled(weighed)
	for _, host := range slices.Sorted(maps.Keys(l.steering)) {
		ready.Steering = append(ready.Steering, *l.steering[host])
	}
	clear(l.steering)
	return ready
}

// advance sets the time of a step. While saved reports wait, that is the time of the last one that was read.
// The locator then finds the same, only later, and does not take the unread seconds for quiet ones.
func (l *Locator) advance(m locate.Moment) *publish.Publisher {
	p := &l.publisher
	var lag time.Duration
	if read := max(p.Now, p.Saved); m.Behind && read != 0 {
		lag = max(m.Now.Sub(read), 0)
	}
	p.Now, p.Wall, p.Lag, p.NoHarm = m.Now.Add(-lag), m.Wall.Add(-lag), lag, m.NoHarm
	if p.Began == 0 {
		p.Began = p.Now
	}
	return p
}

func (l *Locator) takeOrders(orders steer.Orders) {
	for host, all := range orders.For {
		l.steeringFor(l.fabric.Devices[host].Name).Orders = all
	}
	for _, host := range orders.Wake {
		l.steeringFor(l.fabric.Devices[host].Name).Urgent = true
	}
}

func (l *Locator) steeringFor(host string) *locate.Steering {
	if l.steering[host] == nil {
		l.steering[host] = &locate.Steering{Host: host}
	}
	return l.steering[host]
}

// Coverage returns what the locator knows besides findings.
func (l *Locator) Coverage(now api.Instant) (c locate.Coverage) {
	if l.fabric != nil {
		c = l.meter.Read(now)
		c.Notices = l.stale.Notices(now, l.table.Unstable())
		if background, learnt := l.watch.Background(); learnt {
			c.Background = background
		}
		if !l.roll.done {
			c.Rates = nil
		}
	}
	c.CutOff, c.Notices = l.hosts.CutOff(l.publisher.Now), append(c.Notices, l.hosts.Notices(l.publisher.Now)...)
	return c
}

// Close does nothing, since no work outlasts a step.
func (*Locator) Close() {}
