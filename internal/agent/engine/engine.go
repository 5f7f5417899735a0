// Package engine is an agent without its operating system: it joins sender, ledger and tracer,
// and turns packets and the passing of time into evidence. Times are on the host's monotonic clock.
package engine

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/linktest"
	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// Engine is not safe for concurrent use. Each tick, call Begin,
// Packet for every arrival, Overflowed if any were dropped, and Finish.
type Engine struct {
	net    *sender.Meter
	ports  rotation.Ports
	plan   *api.Assignment
	reader wire.Reader
	ledger *ledger.Ledger
	sender *sender.Sender
	tracer *trace.Tracer
	tester linktest.Tester

	listenUntil api.Instant // while paused: by then, the probes that went missing before the pause would have come

	now, last api.Instant // this tick and the one before
	ticks     uint64
	arrived   api.Instant // the packet being read
	onArrival func(*wire.Arrival)
	pieces    pieces
	strays    uint64
	buf       []byte

	local    []*address
	host     host
	pace     pace
	asks     []ledger.Ask // that wait for a tick with time for them
	answers  answers
	word     word
	surveys  surveys
	retests  retests
	outages  outages
	gaps     unvouched.Log // when the host was not sending and listening as usual
	channels channels
	told     told
	settled  settledLinks
	found    api.Report
	warnings []api.Hit
}

// New returns an engine that has been listening since now. Assign must come before the first tick.
func New(net sender.Network, ports rotation.Ports, incarnation uint32, now api.Instant) *Engine {
	e := &Engine{
		ports: ports, now: now,
		reader:  wire.Reader{Ports: ports},
		ledger:  ledger.New(ports, now),
		sender:  sender.New(net, ports, incarnation),
		host:    host{checked: now, cover: cover{until: now}, doubts: doubts{}},
		surveys: surveys{drawn: uint64(incarnation) << 32, ticked: now, nextEveryHop: now.Add(everyHopEvery)},
		answers: newAnswers(),
		outages: outages{racks: map[int]api.Instant{}, reached: map[int]api.Instant{}},
	}
	e.net = &e.sender.Meter
	e.tracer = trace.New(e.net.Send)
	e.gaps.Add(unvouched.Span{From: now.Add(-api.TallyMemory), Until: now})
	e.onArrival = e.arrival
	e.ledger.Paused = func(peer netip.Addr) bool { return e.plan.Paused || slices.Contains(e.plan.Absent, peer) }
	return e
}

// Assign replaces the peers, rates and keys. The assignment must have a key.
func (e *Engine) Assign(roster *api.Roster, a *api.Assignment) {
	if !slices.Contains(e.reader.Keys, a.Keys[0]) {
		// The host has missed the phase in which a key is only accepted. Probes signed with it have been taken for strays until now.
		e.ledger.Blind.Add(unvouched.Span{From: e.now.Add(-unvouched.Memory), Until: e.now})
	}
	if e.plan == nil || e.sender.Rate() == 0 {
		e.surveys.round = a.Survey
	}
	if e.plan != nil && a.Resurvey != e.plan.Resurvey {
		e.resurvey(a.Survey)
	}
	if e.plan == nil || !e.plan.Paused {
		e.listenUntil = e.now.Add(ledger.Grace)
	}
	e.channels.assign(e.ports.First, a.Keys, e.now)
	e.outages.assign(roster)
	e.plan, e.reader.Keys, e.reader.ECT = a, a.Keys, a.ECT
	e.sender.Assign(roster, a, e.now)
	e.tracer.SetBudget(a.TraceRate, a.TraceBurst)
	e.ledger.Invitations.Assign(a, e.now)
	for _, src := range a.Sources {
		if e.address(src.Addr) == nil {
			e.local = append(e.local, &address{addr: src.Addr, heard: e.now})
		}
	}
}

// SetSize makes every probe's payload n bytes long. Zero restores the mix.
func (e *Engine) SetSize(n int) { e.sender.Size = n }

// SetMTUs gives the MTU of each of the host's addresses that takes less than the fleet.
func (e *Engine) SetMTUs(mtus map[netip.Addr]int) { e.sender.MTUs, e.ledger.MTUs = mtus, mtus }

// SetLimit stops the probes after n. Zero is no limit.
func (e *Engine) SetLimit(n uint64) { e.sender.Limit = n }

// Begin starts a tick.
func (e *Engine) Begin(now api.Instant) {
	e.last, e.now = e.now, now
	e.ticks++
	e.host.read, e.host.flipped = 0, 0
	e.reader.Rest()
	e.watchStall()
	e.watchGaps()
}

// Packet reads an IP packet that arrived at the given time. See wire.Reader.Read for summed.
func (e *Engine) Packet(packet []byte, at api.Instant, summed bool) {
	if e.resting(at) {
		return
	}
	e.arrived = at
	e.host.read++
	if reply, ok := wire.ParseReply(packet); ok {
		e.tracer.Reply(reply)
		e.tester.Reply(reply)
	} else if !e.reader.Read(packet, summed, e.onArrival) {
		e.strays++
		e.host.stray = at
	}
}

func (e *Engine) arrival(a *wire.Arrival) {
	if e.pieces.join(a, e.arrived) {
		return
	}
	e.flushPieces()
	e.host.flipped += min(len(a.Flips), 1)
	h, peer := &a.Header, a.Tuple.Src
	self := e.address(a.Tuple.Dst)
	if self == nil { // a flip sent it to the wrong host
		e.ledger.Message(a, e.arrived)
		return
	}
	self.heard = max(self.heard, e.arrived)
	if a.TTL != wire.TTL {
		self.heardRouted = self.heard
	}
	e.sender.Heard(peer, e.arrived)
	switch h.Kind {
	case wire.KindProbe, wire.KindCloser:
		e.ledger.Probes(a, e.arrived)
		if e.tester.Read(a.N); h.Kind == wire.KindProbe {
			e.pieces.expect(a, e.arrived)
		}
		if h.Kind == wire.KindCloser || h.Closing && !self.acked(acked{peer, h.Incarnation, h.Window}) {
			e.message(self.addr, peer, h.Ack(e.net.Now().Sub(e.arrived)), nil)
		}
		return
	case wire.KindTest:
		e.tester.Arrival(a, e.arrived)
		e.ledger.Tested(a, e.arrived)
		return
	}
	e.ledger.Message(a, e.arrived)
	switch h.Kind {
	case wire.KindAck:
		e.sender.Ack(a, e.arrived)
	case wire.KindAsk:
		var ask wire.Ask
		if api.Unmarshal(a.Body, &ask) == nil {
			e.question(a, ask)
		}
	case wire.KindAnswer:
		var answer wire.Answer
		if !e.answersCall(h) && api.Unmarshal(a.Body, &answer) == nil {
			e.ledger.Answer(ledger.StreamOf(peer, self.addr, h), h, &answer, e.arrived)
		}
	}
}

// Finish judges what is due and sends. Everything that arrived before settled must have been read.
func (e *Engine) Finish(settled api.Instant) {
	e.flushPieces()
	short := e.ledger.Short
	e.ledger.Covered = e.host.cover.until
	out := e.ledger.Step(min(settled, e.host.known()))
	if e.ledger.Short > short {
		e.host.cover.want(e.now)
	}
	e.ask(out.Asks)
	for _, span := range out.Excuses {
		e.trouble(span)
	}
	for _, loss := range out.Doubtful {
		e.doubtArrivals(loss)
	}
	e.found.Hits = append(e.found.Hits, out.Hits...)
	e.found.Recalls = append(e.found.Recalls, out.Recalls...)
	e.told.found.Join(out.Harm)
	news := slices.DeleteFunc(out.Warnings, e.settled.links.Accounts)
	if e.warnings = append(e.warnings, news...); len(e.warnings) > api.MaxWarnings {
		e.warnings, e.told.unwarned = e.warnings[:api.MaxWarnings], e.now
	}
	for _, u := range out.Unheard {
		e.noteUnheard(u)
	}

	e.tracer.Step(e.now)
	e.answer()
	e.retract()
	e.survey()
	e.retest()
	e.watchSend(e.sender.Tick(e.now))
	e.tester.Step(testHost{e}, e.now)
	e.watchOutages(settled)
}

// message sends a message. Whoever needs it to arrive retries.
func (e *Engine) message(src, dst netip.Addr, h wire.Header, body any) {
	out := e.sealed(src, dst, h, body)
	if c := e.bypass(src, dst); c.works() {
		out.Via = c.way.Last
	}
	e.watchReply(src, e.net.Send(out))
}

func (e *Engine) sealed(src, dst netip.Addr, h wire.Header, body any) wire.Outgoing {
	h.Sent = uint32(e.net.Now())
	e.buf = wire.Message(e.buf, h, src, dst, &e.plan.Keys[0], body)
	return wire.Outgoing{Tuple: e.ports.Message(src, dst, h.Sent), TTL: wire.TTL, Payload: e.buf}
}

// Found shows what Evidence would return.
func (e *Engine) Found() *api.Report { return &e.found }

// Warns reports whether Warnings would return any that should not wait for the next heartbeat.
func (e *Engine) Warns() bool { return e.settled.links.Urgent(e.warnings) }

// Warnings returns the first of the ledger's warnings since the last call.
func (e *Engine) Warnings() []api.Hit {
	warnings := e.warnings
	e.warnings = nil
	return warnings
}

// Counters returns the totals of this run.
func (e *Engine) Counters() api.Counters {
	c := e.ledger.Counters
	c.Sent, c.Stray = e.sender.Sent, e.strays
	return c
}

// Idle reports whether every probe heard of has had its verdict.
func (e *Engine) Idle() bool { return e.ledger.Idle() }

// Settled reports whether stopping now would cost no evidence. Verdicts that wait for a silent peer do not count.
func (e *Engine) Settled() bool {
	return e.ledger.Settled() && (e.plan.Paused || !e.sender.Doubts() && len(e.outages.visits) == 0 && e.now > e.word.until)
}

// resting reports whether a paused engine has stopped listening too.
func (e *Engine) resting(at api.Instant) bool { return e.plan.Paused && at > e.listenUntil }

// CheckEvery is how often the caller should pass the device's counters to Checked.
const CheckEvery = time.Second
