// Package exposure works out how many trains crossed each link, from what agents measured. It does no I/O.
//
// Agents' tallies arrive late, so there are two answers. The presumed one takes every host to have gone on as
// it was. The confirmed one counts only what both hosts of a train have vouched for. A verdict must hold in both.
package exposure

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// Slot is the time in which a presumed rate is taken to be steady.
	Slot = 500 * time.Millisecond
	// presumeFor is how long a host is taken to go on after the last sign that it probes.
	presumeFor = 10 * time.Second
	// reportLag is how long after a loss its report is saved.
	reportLag = 2500 * time.Millisecond
	// Until an agent has said otherwise, it sends usualRate trains/s of usualTrain probes.
	usualRate, usualTrain = 330, 110
	// cacheBytes bounds the loads that are kept.
	cacheBytes = 64 << 20
)

// Meter is not safe for concurrent use.
type Meter struct {
	fabric *route.Fabric
	ends   []end
	mixes  [][]float32 // by rack, and by rack sent to: trains/s between two ends. Nil until measured
	roster struct {
		version string
		racks   []int32
	}
	shares
	trainLength float64 // the fleet's mean
	tallied     bool    // some agent sends tallies
	began       api.Instant

	slots     map[int64]*slot
	lastSlot  *slot
	touches   uint64
	touched   []uint64    // by end: touches at its last
	staleFrom api.Instant // the slots from here on are out of date; 0 if none is
	latest    *Load       // the last presumed one whose trunks were worked out
	confirmed map[interval.Interval]*Load
}

type end struct {
	id          route.EndID
	sent, heard spans
	// implied are the times in which peers got its trains, and witnessed those in which it reported hits, outside its spans.
	implied, witnessed spans
	trainLength        float64
	surveys            surveyor
	alive              api.Instant // the last sign that it probes
	gone               bool        // it said goodbye after that
	tallied            bool
	expected           bool
	beating            bool        // it has sent this leader a heartbeat
	told               api.Instant // its latest tally
	late               bool        // the next is overdue
	// The last heartbeat of an agent that sends no tallies.
	counted   api.Counters
	countedAt api.Instant
	counts    int // how many have been taken
}

// New returns a Meter that has heard of no traffic. It sets the fabric's weights from then on.
func New(f *route.Fabric) *Meter {
	m := &Meter{
		fabric: f, ends: make([]end, len(f.Ends)), mixes: make([][]float32, len(f.Racks)), shares: newShares(f),
		trainLength: usualTrain, slots: map[int64]*slot{}, confirmed: map[interval.Interval]*Load{}, touched: make([]uint64, len(f.Ends)),
	}
	for id := range m.ends {
		m.ends[id].id = route.EndID(id)
	}
	return m
}

// SetRoster says how agents number the racks in their tallies.
func (m *Meter) SetRoster(r *api.Roster) {
	m.roster.version, m.roster.racks = r.Version, make([]int32, len(r.Racks))
	for i, addrs := range r.Racks {
		m.roster.racks[i] = -1
		if len(addrs) > 0 {
			if id, ok := m.fabric.End(addrs[0]); ok {
				m.roster.racks[i] = m.fabric.Ends[id].Rack
			}
		}
	}
}

// ToOtherRacks returns those of a heartbeat's round trips that are known to have left its host's racks.
func (m *Meter) ToOtherRacks(host topology.DeviceID, hb *api.Heartbeat) []api.RoundTrips {
	return slices.DeleteFunc(slices.Clone(hb.RoundTrips), func(trips api.RoundTrips) bool {
		return hb.Roster != m.roster.version || trips.Rack < 0 || trips.Rack >= len(m.roster.racks) ||
			slices.ContainsFunc(m.fabric.EndsOf(host), func(own route.EndID) bool { return m.fabric.Ends[own].Rack == m.roster.racks[trips.Rack] })
	})
}

// Expect tells of a host that was probing under a former leader.
func (m *Meter) Expect(host topology.DeviceID) {
	for _, id := range m.fabric.EndsOf(host) {
		m.ends[id].expected = true
	}
}

// Start presumes that the expected hosts which have yet to be heard are still probing.
func (m *Meter) Start(now api.Instant) {
	m.since = now.Add(-handedOver)
	for l := range topology.LinkID(len(m.links)) {
		m.links[l].optional = m.links[l].optional || len(m.fabric.Siblings(route.LinkSite(l))) > 0
	}
	for i := range m.ends {
		if e := &m.ends[i]; e.expected && !e.beating {
			e.alive = now
		}
	}
	m.outdate(0)
}

// Heartbeat takes in what a host's heartbeat says about traffic.
func (m *Meter) Heartbeat(host topology.DeviceID, hb *api.Heartbeat, now api.Instant) {
	for _, t := range hb.Tallies {
		id, ok := m.endOf(host, t.Addr)
		if !ok {
			continue
		}
		e, heard := &m.ends[id], now
		if !e.beating { // it may count on warnings that a former leader got
			heard = now.Add(-reportLag)
		}
		// A heartbeat has the last word on the latest times, and may take some back.
		if fresh := spansOf(t.Heard, heard); len(fresh) > 0 && fresh.end() < e.heard.end() {
			m.touch(e)
			e.heard = e.heard.before(fresh.end())
		}
		if m.takeTally(e, &t, heard, now); len(t.Rates) > 0 && hb.Roster == m.roster.version {
			m.takeRates(m.fabric.Ends[id].Rack, t.Rates)
		}
	}
	ends := m.fabric.EndsOf(host)
	for _, id := range ends {
		e := &m.ends[id]
		if e.gone, e.beating = hb.Goodbye, true; !e.tallied && hb.Format == 0 {
			m.takeCounters(e, hb, len(ends), now)
			m.Alive(id, now)
		}
	}
}

func (m *Meter) endOf(host topology.DeviceID, addr netip.Addr) (route.EndID, bool) {
	id, ok := m.fabric.End(addr)
	return id, ok && m.fabric.Ends[id].Host == host
}

// Tallies takes in the tallies of a host's report.
func (m *Meter) Tallies(host topology.DeviceID, tallies []api.Tally, now api.Instant) {
	for _, t := range tallies {
		if id, ok := m.endOf(host, t.Addr); ok {
			m.takeTally(&m.ends[id], &t, now, now)
		}
	}
}

// takeTally believes a tally's spans up to the given times.
func (m *Meter) takeTally(e *end, t *api.Tally, heard, sent api.Instant) {
	e.tallied, m.tallied, e.told, e.late = true, true, max(e.told, sent), false
	m.touch(e)
	m.takeSpans(e, spansOf(t.Sent, sent), spansOf(t.Heard, heard))
	if n := len(t.Sent); n > 0 && t.Sent[n-1].Trains > 0 && t.Sent[n-1].Probes > 0 {
		e.trainLength = float64(t.Sent[n-1].Probes) / float64(t.Sent[n-1].Trains)
		m.trainLength += (e.trainLength - m.trainLength) / float64(min(len(m.ends), 64))
	}
}

// takeCounters makes spans of the totals that every heartbeat has, for an agent that sends no tallies.
func (m *Meter) takeCounters(e *end, hb *api.Heartbeat, ends int, now api.Instant) {
	was, since := e.counted, interval.Of(e.countedAt, now)
	if since.Length() < Slot {
		return
	}
	first := e.expected && e.counts == 1
	e.counted, e.countedAt, e.counts = hb.Counters, now, e.counts+1
	if since.From == 0 || hb.Counters.Sent <= was.Sent || hb.Counters.Received < was.Received {
		return
	}
	rate := func(probes uint64) float64 {
		return float64(probes) / usualTrain / float64(ends) / since.Length().Seconds()
	}
	sent := span{since, rate(hb.Counters.Sent - was.Sent)}
	heard := span{interval.Of(since.From.Add(-reportLag), now.Add(-reportLag)), rate(hb.Counters.Received - was.Received)}
	if first { // a former leader had the heartbeats before, and the totals are all that is left of them
		sent.From = since.From.Add(-earlier(since, was.Sent, hb.Counters.Sent))
		if was.HostSide == 0 {
			heard.From = min(heard.From, since.From.Add(-earlier(since, was.Received, hb.Counters.Received)))
		}
	}
	if hb.Spooled > 0 || hb.Counters.HostSide != was.HostSide {
		m.takeSpans(e, spans{sent}, nil)
	} else {
		m.takeSpans(e, spans{sent}, spans{heard})
	}
}

// earlier returns how long a total took to reach was, up to presumeFor, at the pace at which it then came to is during v.
func earlier(v interval.Interval, was, is uint64) time.Duration {
	if is == was {
		return 0
	}
	return time.Duration(min(float64(v.Length())*float64(was)/float64(is-was), float64(presumeFor)))
}

// takeSpans takes in what an end has measured.
func (m *Meter) takeSpans(e *end, sent, heard spans) {
	for _, s := range [...]spans{sent, heard} {
		if len(s) > 0 && (m.began == 0 || s[0].From < m.began) {
			m.began = s[0].From
		}
	}
	m.fill(e, sent, heard)
}

// fill sets an end's spans, measured or inferred.
func (m *Meter) fill(e *end, sent, heard spans) {
	if len(sent)+len(heard) > 0 {
		m.touch(e)
		e.sent, e.heard = e.sent.overwrite(sent), e.heard.overwrite(heard)
		e.alive = max(e.alive, e.sent.end())
	}
}

func (m *Meter) takeRates(from int32, rates []float32) {
	if len(rates) > len(m.roster.racks) {
		return
	}
	weight := 1 / float32(min(len(m.fabric.Racks[from].Ends), 4))
	if m.mixes[from] == nil {
		m.mixes[from], weight = make([]float32, len(m.fabric.Racks)), 1
		m.outdate(0)
	}
	for i, rate := range rates {
		if to := m.roster.racks[i]; to >= 0 && rate >= 0 && rate < 1e6 {
			m.mixes[from][to] += weight * (rate - m.mixes[from][to])
		}
	}
}

// Alive notes that an end sent or received a train at t.
func (m *Meter) Alive(id route.EndID, t api.Instant) {
	e := &m.ends[id]
	if t > e.alive.Add(presumeFor/2) || e.gone && t > e.alive {
		m.touch(e)
	}
	e.alive = max(e.alive, t)
}

// Sending notes that an end sent a train at t, whatever its tallies say.
func (m *Meter) Sending(id route.EndID, t api.Instant) {
	m.Alive(id, t)
	e := &m.ends[id]
	if e.implied = e.implied.with(interval.At(t).Widen(Slot)); t < e.sent.end() && !e.sent.holds(t, 0) {
		m.touch(e)
	}
}

// Listening takes in that an end reported a hit at a time which its tallies leave out. It reports whether they have passed
// that time. The end is then presumed to have listened around it, since both hosts have vouched for the hit.
func (m *Meter) Listening(id route.EndID, v interval.Interval) bool {
	e := &m.ends[id]
	if v.From > e.heard.end() {
		return false
	}
	if covered, _ := e.witnessed.mean(v.Widen(Slot / 2)); covered < 0.999 {
		e.witnessed = e.witnessed.with(v.Widen(Slot))
		m.touch(e)
	}
	return true
}

// Counts reports whether an end's arrivals at t are part of the presumed load. If not, its hits of that time are no
// evidence yet: in a storm they come in patches, and beside them the hits that are still to come would pass for health.
func (m *Meter) Counts(id route.EndID, t api.Instant) bool {
	e := &m.ends[id]
	return !e.tallied || t > e.heard.end() && !m.behind(e) || e.heard.holds(t, interval.Grain)
}

// behind reports whether an end is known to have yet to tell of some harm, or has missed a heartbeat.
func (m *Meter) behind(e *end) bool {
	const fresh = time.Second
	return e.tallied && (e.told.Sub(e.heard.end()) > fresh || e.late)
}

// Advance notes which hosts have missed a heartbeat by now. They come every period.
func (m *Meter) Advance(now api.Instant, period time.Duration) {
	for i := range m.ends {
		if e := &m.ends[i]; e.tallied && !e.late && now.Sub(e.told) > period+period/4+Slot/2 {
			e.late = true
			m.touch(e)
		}
	}
}

func (m *Meter) outdate(from api.Instant) {
	if from = max(from, 1); m.staleFrom == 0 || from < m.staleFrom {
		m.staleFrom = from
	}
}

// Listened reports whether an end vouches that it listened throughout v, and whether its tallies have got that far.
func (m *Meter) Listened(id route.EndID, v interval.Interval) (listened, known bool) {
	e := &m.ends[id]
	covered, _ := e.heard.mean(v)
	return e.tallied && covered > 0.999, e.heard.end() >= v.Until
}

// Awaited reports whether an end has yet to report on a time. Its spool may hold harm of then.
func (m *Meter) Awaited(id route.EndID, t api.Instant) bool {
	e := &m.ends[id]
	return e.heard.end() < t || e.late || m.behind(e)
}

// Live reports whether an end would have told of any harm during v. One that sends heartbeats without tallies is presumed to.
func (m *Meter) Live(id route.EndID, v interval.Interval) bool {
	listened, _ := m.Listened(id, v)
	return listened || m.ends[id].beating && !m.ends[id].tallied
}

// Sent reports whether an end vouches that its trains left during v. One that sends heartbeats without tallies is presumed to.
func (m *Meter) Sent(id route.EndID, v interval.Interval) bool {
	e := &m.ends[id]
	covered, rate := e.sent.mean(v)
	return e.tallied && covered > 0.999 && rate > 0 || e.beating && !e.tallied
}

// TrainLength returns the mean number of probes in the trains that an end sends, or in the fleet's if id is negative.
func (m *Meter) TrainLength(id route.EndID) float64 {
	if id >= 0 && m.ends[id].trainLength > 0 {
		return m.ends[id].trainLength
	}
	return m.trainLength
}

// Began returns the start of the earliest span that a host has measured, or 0 if there is none.
func (m *Meter) Began() api.Instant { return m.began }

// refresh forgets the loads that the links' weights or the racks' mixes have changed.
func (m *Meter) refresh() {
	if m.staleFrom == 0 {
		return
	}
	for number, s := range m.slots {
		if s.during.Until > m.staleFrom {
			delete(m.slots, number)
		}
	}
	clear(m.confirmed)
	m.staleFrom, m.lastSlot = 0, nil
}

// PresumedAt returns the presumed load in the Slot that holds t.
func (m *Meter) PresumedAt(t api.Instant) *Load { return m.slotAt(t).Load }

// PresumedDuring returns the mean presumed load in v.
func (m *Meter) PresumedDuring(v interval.Interval) *Load { return m.load(v, false) }

// ConfirmedDuring returns the mean load in v that both hosts have vouched for.
func (m *Meter) ConfirmedDuring(v interval.Interval) *Load {
	m.refresh()
	if m.confirmed[v] == nil {
		m.confirmed[v] = m.load(v, true)
	}
	return m.confirmed[v]
}

// Presumed returns the trains/s through a site in the Slot that holds t.
func (m *Meter) Presumed(s route.Site, t api.Instant) float64 { return m.slotAt(t).through(s) }

// PresumedTrains returns the trains through a site during v.
func (m *Meter) PresumedTrains(s route.Site, v interval.Interval) (trains float64) {
	const mostSlots = 16 // a longer time is sampled
	steps := int64(min(v.Length()/Slot+1, mostSlots))
	for i := range steps {
		trains += m.Presumed(s, v.From+(v.Until-v.From)*api.Instant(2*i+1)/api.Instant(2*steps))
	}
	return trains / float64(steps) * v.Length().Seconds()
}
