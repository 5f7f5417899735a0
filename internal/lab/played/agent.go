package played

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"dropsight/internal/agent/settled"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	// Grace is how long an agent waits before it reports a loss.
	Grace = 2 * time.Second
	// tallyLead is how long before its evidence a report's tallies begin.
	tallyLead = 10 * time.Second
	// ratesEvery is how often a heartbeat says how the agent's trains are shared among the racks.
	ratesEvery = 10 * time.Second
	headers    = 28 // of IPv4 and UDP
)

// Agent is a host that follows its assignment exactly. It is safe for concurrent use.
type Agent struct {
	fabric *Fabric
	host   topology.DeviceID

	mu         sync.Mutex
	heartbeat  api.Heartbeat
	racks      [][]topology.DeviceID
	assignment api.Assignment // without its Sources
	rates      []float32      // trains/s to each peer, by rack
	keyHops    map[int]int    // by the switches on a path
	cumulative []float32      // probes/s to the racks up to each
	periods    []period
	roster     *api.Roster
	settled    *settled.Links

	counted, surveyed, rated api.Instant // up to when heartbeats have told of these
}

// period is a time with one assignment. It lasts until the next.
type period struct {
	from        api.Instant
	sent, heard float64 // probes/s
	train       float64
}

// NewAgent returns an agent that has yet to check in.
func (f *Fabric) NewAgent(host topology.DeviceID, run uint64) *Agent {
	hb := api.Heartbeat{Run: run, Addresses: f.Probed(host), Version: "played", Settled: api.NoneSettled}
	return &Agent{fabric: f, host: host, heartbeat: hb}
}

// Obey takes the orders in a reply. It reports whether the agent now has all that it needs to probe.
func (a *Agent) Obey(reply *api.HeartbeatReply) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heartbeat.Name, a.heartbeat.Addresses = reply.Name, nil
	if reply.Roster != nil {
		a.heartbeat.Roster, a.racks = reply.Roster.Version, a.fabric.racks(reply.Roster)
		a.roster = a.fabric.shared(reply.Roster)
	}
	if s := reply.Settled; s != nil && (s.Version == api.NoneSettled || s.Roster == a.heartbeat.Roster) {
		a.heartbeat.Settled, a.settled = s.Version, a.fabric.settledLinks(s, a.roster)
	}
	if next := reply.Assignment; next != nil && next.Roster == a.heartbeat.Roster {
		a.assign(*next, reply.Now)
	}
	if m := reply.Amendment; m != nil && m.Of == a.heartbeat.Assignment {
		a.amend(m, reply.Now)
	}
	return a.periods != nil
}

func (a *Agent) assign(next api.Assignment, now api.Instant) {
	train, _ := rotation.Means(next.Train, next.MTU-headers)
	a.keyHops = map[int]int{}
	a.rates, a.cumulative = make([]float32, len(a.racks)), make([]float32, len(a.racks))
	for _, source := range next.Sources[:min(len(next.Sources), 1)] {
		for _, share := range source.Shares {
			a.rates[share.Rack], a.keyHops[share.Hops] = float32(share.Rate/train), bits.OnesCount16(share.KeyHops)
		}
	}
	sent := 0.0
	for i, rack := range a.racks {
		peers := len(rack)
		if slices.Contains(rack, a.host) {
			peers--
		}
		sent += float64(a.rates[i]) * train * float64(peers)
		a.cumulative[i] = float32(sent)
	}
	if a.periods == nil {
		a.counted, a.surveyed = now, now
	}
	a.periods = append(a.periods, period{now, sent, next.Inbound, train})
	next.Sources = nil
	a.heartbeat.Assignment, a.assignment, a.rated = next.Version, next, 0
}

// Assignment returns the agent's orders, without their Sources.
func (a *Agent) Assignment() api.Assignment {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.assignment
}

// Settled returns the links whose loss the leader has said to be no news.
func (a *Agent) Settled() *settled.Links {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.settled
}

// KeyHops returns how many replies the trace of a path over so many switches takes.
func (a *Agent) KeyHops(switches int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.keyHops[switches]
}

// Hit returns the harm to one probe of a flow to this agent. Any probe is as likely as another, whatever its size.
func (a *Agent) Hit(kind api.Kind, w Flow, at api.Instant, rng *rand.Rand) api.Hit {
	orders := a.Assignment()
	for {
		slot := rotation.Ports{}.Slot(w.Src, w.Dst, rng.Uint32())
		if count, size := slot.Shape(orders.Train, orders.MTU-headers); rng.IntN(orders.Train) < count {
			path := a.fabric.Trace(w, at.Add(60*time.Millisecond))
			return api.Hit{Kind: kind, Tuple: w.Tuple, Size: size + headers, Trains: 1, Sent: count, Harmed: 1, At: at, Path: path}
		}
	}
}

// Peer draws a host in proportion to the probes that the agent sends it.
func (a *Agent) Peer(rng *rand.Rand) topology.DeviceID {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.peer(rng)
}

func (a *Agent) peer(rng *rand.Rand) topology.DeviceID {
	for n := len(a.cumulative); n > 0 && a.cumulative[n-1] > 0; {
		i, _ := slices.BinarySearch(a.cumulative, (1-rng.Float32())*a.cumulative[n-1])
		if peer := a.racks[i][rng.IntN(len(a.racks[i]))]; peer != a.host {
			return peer
		}
	}
	return a.fabric.Other(a.host, rng)
}

// Heartbeat returns the next one, with counters, surveys and tallies. The caller vouches that it has told of all harm up to heard.
func (a *Agent) Heartbeat(now, heard api.Instant, rng *rand.Rand) *api.Heartbeat {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.periods == nil {
		return new(a.heartbeat)
	}
	p, seconds := a.periods[len(a.periods)-1], max(now.Sub(a.counted).Seconds(), 0)
	a.heartbeat.Counters.Sent += uint64(p.sent * seconds)
	a.heartbeat.Counters.Received += uint64(p.heard * seconds)
	hb := a.heartbeat
	surveys := int(a.assignment.SurveyRate*now.Sub(a.surveyed).Seconds() + rng.Float64())
	if a.counted == a.periods[0].from {
		surveys += a.assignment.Survey
	}
	a.counted, a.surveyed = now, now
	hb.Surveys, hb.Tallies = a.surveys(surveys, now, rng), a.tallies(now.Add(-api.TallyMemory), now, heard)
	if now.Sub(a.rated) > ratesEvery {
		hb.Tallies[0].Rates, a.rated = a.rates, now
	}
	return &hb
}

// Surveys traces n of the agent's five-tuples.
func (a *Agent) Surveys(n int, now api.Instant, rng *rand.Rand) []api.Survey {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.surveys(n, now, rng)
}

func (a *Agent) surveys(n int, now api.Instant, rng *rand.Rand) (surveys []api.Survey) {
	for range n {
		w := a.fabric.Flow(a.host, a.peer(rng), rng)
		surveys = append(surveys, api.Survey{Tuple: w.Tuple, Path: *a.fabric.Trace(w, now)})
	}
	return surveys
}

// Tallies returns those of a report whose evidence begins at first. The caller vouches that it has reported all harm up to heard.
func (a *Agent) Tallies(first, now, heard api.Instant) []api.Tally {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tallies(first.Add(-tallyLead), now, heard)
}

// Past returns the tallies of a time before the agent began, as if it had had its first orders then.
func (a *Agent) Past(from, until api.Instant) []api.Tally {
	a.mu.Lock()
	defer a.mu.Unlock()
	earlier := &Agent{fabric: a.fabric, host: a.host, periods: []period{a.periods[0]}}
	earlier.periods[0].from = from
	until = min(until, a.periods[0].from)
	return earlier.tallies(from, until, until)
}

func (a *Agent) tallies(from, sent, heard api.Instant) []api.Tally {
	return []api.Tally{{
		Addr:  a.fabric.Devices[a.host].Addrs[0],
		Sent:  a.spans(from, sent, func(p period) float64 { return p.sent }),
		Heard: a.spans(from, heard, func(p period) float64 { return p.heard }),
	}}
}

func (a *Agent) spans(from, until api.Instant, rate func(period) float64) (spans []api.Span) {
	for i, p := range a.periods {
		s := api.Span{From: max(from, p.from), Until: until}
		if i+1 < len(a.periods) {
			s.Until = min(until, a.periods[i+1].from)
		}
		if probes := rate(p) * s.Until.Sub(s.From).Seconds(); s.Until > s.From {
			s.Probes, s.Trains = int64(probes), int64(probes/p.train)
			spans = append(spans, s)
		}
	}
	return spans
}
