// Package locate is the locator that searches the whole fleet, on paths that are traced after harm. It does no I/O and reads no clock.
//
// A hit is a harmed train, and a warning is one whose probes may yet come. docs/glossary.md has the other terms.
// A hit's way through the packages is:
//
//	route       lays it and its trace over the topology
//	settle      only counts it, if it crossed one of many links that are known to be faulty
//	pool        otherwise keeps it, and learns the baseline from the hits that no finding takes
//	exposure    says how many trains crossed each link meanwhile, from agents' tallies and surveys
//	infer       searches for the faults that explain the hits of a few seconds
//	veto        adds to a fault's place every site that no measurement clears
//	finding     gives the hits to findings, and decides what those say and when
//
// A warning also takes a shorter way, which goes on while the search is busy (lanes.go):
//
//	survey      has five-tuples that are known to cross each link
//	loop        counts warnings by link, and has agents test the suspects on those five-tuples
//	finding     opens harm for a link that a test has named
//
// So does a train that is lost whole, if the loss is still on (holes.go):
//
//	hole        has agents send volleys on many five-tuples, and watches the outages that they show
//	deduce      says where the lost ones die
//	finding     lets an outage overrule the search
//
// Trouble on hosts goes through hosthealth instead. No planned rate enters any of it.
package locate

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/finding"
	"dropsight/internal/locate/hosthealth"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/settle"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// Locator is not safe for concurrent use.
type Locator struct {
	options Options
	fabric  *route.Fabric // nil without a topology, and so are the next three
	meter   *exposure.Meter
	surveys *survey.Book
	loop    *loop.Loop // nil until the first step
	pools   []*weighing

	listed     func(host string) bool
	ages       ages
	vouched    vouched
	roll       rollCall
	lessons    lessons
	untallied  exposure.Untallied
	stuck      stuckBits
	recent     recent
	unanswered unanswered
	traces     traces
	retraces   map[api.Tuple]*retrace
	racks      rackLosses
	rackShown  map[[2]int]rackCount
	holes      holeHunt
	hosts      hosthealth.Hosts
	findings   finding.Tracker
	publisher  publish.Publisher

	slow     slowLane
	settling settling
	flood    flood
	// shortOfTime says that the last weighing beside settled faults kept the inputs waiting.
	shortOfTime bool

	first  uint64 // report
	now    api.Instant
	latest api.Instant // the fast lane's time
	unread api.Instant // see Skip
	began  api.Instant // it has every hit since then
	tidied api.Instant
}

// New returns a Locator that carries on the known findings: the open ones, and those closed within Memory.
// Without a topology, t is nil or flat, and findings give only five-tuples and hops.
func New(t *topology.Topology, o Options, known []api.Finding) *Locator {
	l := &Locator{options: o.resolved(), unanswered: newUnanswered(), stuck: stuckBits{}, vouched: vouched{}}
	l.listed = func(host string) bool {
		if t == nil {
			return true
		}
		d, ok := t.Named(host)
		return ok && t.Devices[d].Name == host
	}
	if t != nil && !seam.Flat(t) {
		l.fabric = route.New(t)
		l.meter, l.surveys, l.hosts.Mates = exposure.New(l.fabric), survey.NewBook(l.fabric), l.fabric.Mates
		l.hosts.Switches = l.switchesOf
		l.traces.moved, l.settling.ledger = l.meter.Changed, settle.NewLedger(l.fabric)
	}
	for _, kind := range [...]api.Kind{api.Loss, api.Corruption, api.Delay} {
		l.pools = append(l.pools, &weighing{Pool: pool.New(kind, l.fabric, l.meter), params: l.options.params(kind)})
	}
	l.findings = finding.Tracker{Fabric: l.fabric, Meter: l.meter, Surveys: l.surveys, Losses: l.pools[0].Pool, Delays: l.pools[2].Pool, Hosts: &l.hosts, Doubtful: l.doubtful, Critical: l.options.Critical, MTU: l.options.MTU}
	l.findings.Classes = l.options.Classes
	l.findings.Vouched = l.vouched.pair
	l.findings.WeighedAsOf = l.weighedAsOf
	l.findings.Uncabled, l.findings.TrueWay = l.uncabled, l.trueWay
	l.findings.LossesOn = func(t api.Tuple) []*pool.Hit { return l.recent.byTuple[keyOf(t)] }
	if l.findings.Unweighed = l.pools[1].Unweighed; l.fabric != nil {
		l.findings.Numbering = numbering(l.fabric)
	}
	for _, f := range known {
		l.restore(&f)
	}
	if l.inheritCrowd(); l.fabric != nil {
		l.settleLasting(0)
	}
	return l
}

func (l *Locator) restore(f *api.Finding) {
	switch {
	case f.Cause == api.StaleTopology:
		l.traces.restore(f)
	case f.Host == "" || f.Link != nil:
		l.findings.Restore(f)
	case f.State != api.Withdrawn:
		l.hosts.Restore(f)
		l.retireUnlisted(f.Host)
	}
}

// retireUnlisted goes with all news of a host. News can come under a name, or a spelling, that a load has ended, and nobody will use that again.
func (l *Locator) retireUnlisted(host string) {
	if !l.listed(host) {
		l.hosts.Retire(host)
	}
}

// SetRoster tells the Locator how agents number the racks.
func (l *Locator) SetRoster(r *api.Roster) {
	if l.fabric != nil {
		l.inTurn(func() {
			l.meter.SetRoster(r)
			l.settling.roster = r
		})
	}
}

// Expect tells a new Locator of an agent that a former leader has heard, so that it is missed if it stays silent.
func (l *Locator) Expect(agent string) {
	l.hosts.Expect(agent)
	if host, ok := l.host(agent); ok {
		l.meter.Expect(host)
		l.roll.expect(agent)
	}
}

// Meet comes before an agent's first Heartbeat, if it is known whether that run is new to the collectors.
func (l *Locator) Meet(agent string, run uint64, restarted bool, now api.Instant) {
	l.inTurn(func() {
		l.hosts.Meet(agent, run, restarted, now)
		l.retireUnlisted(agent)
	})
}

func (l *Locator) host(agent string) (topology.DeviceID, bool) {
	if l.fabric == nil {
		return 0, false
	}
	return l.fabric.Named(agent)
}

// Step returns the findings that are new or have changed. Call it about every 50 ms,
// or at once while it is Busy, and commit what it returns, all or nothing, before the next call.
func (l *Locator) Step(now api.Instant, wall time.Time) []api.Finding {
	p := &l.publisher
	if l.Busy() {
		if l.fabric != nil {
			l.lookForFlood(max(now, l.latest))
		}
		l.test(now)
		l.hunt()
		return l.weighOn(l.latest, wall.Add(l.latest.Sub(now)))
	}
	l.advance(now)
	if p.Now, p.Wall = l.now, wall; p.Began == 0 {
		if p.Began = l.now; l.fabric != nil {
			l.inheritShares()
			l.meter.Start(l.now)
			l.findings.Resume(l.now)
			l.startLoop()
		}
	}
	if !l.roll.over(p.Began, l.now) {
		return l.hosts.Due(p)
	}
	l.lapse()
	l.reweigh()
	l.begin(func() {
		if l.now.Sub(l.tidied) >= time.Second {
			l.tidy()
		}
		if l.fabric != nil {
			l.meter.Advance(l.now, l.hosts.Period())
			l.lookForFlood(l.now)
			l.takeCensus()
			l.judgeUnanswered()
			l.seekReturns()
			l.test(l.now)
			l.hunt()
			for _, w := range l.pools {
				l.weigh(w)
			}
		} else {
			l.judgeUnanswered()
		}
	})
	return l.weighOn(l.now, wall)
}

// weighOn goes on with the weighing, and returns the findings that are due. Until it is over, those are only the ones that tests have opened.
func (l *Locator) weighOn(now api.Instant, wall time.Time) []api.Finding {
	p := &l.publisher
	if !l.resume() {
		p.Now, p.Wall = now, wall
		return l.findings.Early(p)
	}
	l.advance(now)
	p.Now, p.Wall = l.now, wall.Add(l.now.Sub(now))
	return slices.Concat(l.findings.Due(p), l.hosts.Due(p), l.traces.due(p))
}

func (l *Locator) advance(now api.Instant) {
	if l.now = max(l.now, now); l.began == 0 {
		l.began = now.Add(-2 * time.Second) // a loss is reported that much later
	}
}

// tidy does what need only be done once a second.
func (l *Locator) tidy() {
	l.tidied = l.now
	for _, w := range l.pools {
		w.Expire(l.expiry(), func(h *pool.Hit) {
			l.findings.Leaving(h, l.now)
			l.recent.forget(h)
		})
	}
	if l.findings.Watch(l.now, l.hosts.Period()); l.fabric == nil {
		return
	}
	maps.DeleteFunc(l.retraces, func(_ api.Tuple, r *retrace) bool { return l.now.Sub(r.path.At) > pool.Horizon })
	l.overhear()
	l.meter.Weigh(l.now)
	l.pause()
	l.traces.review(l.now)
	l.reviewSettled()
	l.settleLasting(l.weighedAsOf(api.Loss).Add(-goesOnWithin))
	l.tellAgents()
	for _, w := range l.pools {
		if l.waitsForCensus(w) || l.flood.named && w.Kind == api.Loss { // it would take the faults for the baseline
			continue
		}
		w.Measure(l.began, l.weighedAsOf(w.Kind), l.findings.MostBaseline())
		l.pause()
	}
}

// Background is the measured loss per path, faults left out. Only losses of a probe or two in a train count,
// so a queue's bursts do not.
func (l *Locator) Background() float64 {
	if l.fabric == nil {
		return 0
	}
	return l.pools[0].PerTrain() / l.meter.TrainLength(-1)
}

// LastCrossed returns when a trace last showed each link to carry traffic, or 0.
func (l *Locator) LastCrossed() []api.Instant {
	if l.fabric == nil {
		return nil
	}
	last := make([]api.Instant, len(l.fabric.Links))
	for id := range last {
		last[id] = l.meter.LastWorked(topology.LinkID(id))
	}
	return last
}

// Rates returns the measured probes/s of each link, or nil while they are not known, as until the agents have checked in.
func (l *Locator) Rates() []float64 {
	if l.fabric == nil || !l.roll.done || l.roll.again != 0 {
		return nil
	}
	return l.meter.ProbeRates(l.now)
}

// Uses returns what is known of each link, given the Rates, and the times in which routes have lately avoided any.
func (l *Locator) Uses(rates []float64) ([]seam.Use, []seam.Lapse) {
	if l.fabric == nil {
		return nil, nil
	}
	return l.meter.Uses(rates, l.now), l.meter.Unwatched(l.now)
}

// CutOff returns the hosts whose agents go on probing, although they cannot reach the collectors.
func (l *Locator) CutOff() map[string]bool { return l.hosts.CutOff(l.now) }

// Notices says what an operator should know that is not a finding.
func (l *Locator) Notices() []string {
	return slices.Concat(l.traces.notices(l.now), l.hosts.Notices(l.now))
}
