package api

import (
	"net/netip"
	"time"
)

// Mapping tells an agent to put most of its probes on a few five-tuples whose paths it keeps tracing: the small wheel.
// The large wheel keeps the trains/s that the assignment's shares give, and its trains get shorter by as much.
// Tallies count the large wheel's trains alone, but their times hold for both.
type Mapping struct {
	// Tuples is how many five-tuples each address maps.
	Tuples int `json:"tuples"`
	// Share is the part of the probes that those get.
	Share float64 `json:"share"`
	// Train is as Assignment.Train, for the small wheel.
	Train int `json:"train"`
	// Distances has an entry for each Share.Hops in the assignment.
	Distances []Distance `json:"distances,omitempty"`
	// Unable are the addresses whose agents take no mapped trains. They get the large wheel's at full length.
	Unable []netip.Addr `json:"unable,omitempty"`
}

// Distance is what holds for all paths of one length.
type Distance struct {
	Hops int `json:"hops"`
	// Weight multiplies the rates of such shares in the small wheel.
	Weight float64 `json:"weight"`
	// Traces is how many routine traces of such paths the agent may make in a second.
	Traces float64 `json:"traces"`
}

// UrgentTraces is the share of Distance.Traces that an agent may add for needs above TraceHarmed.
const UrgentTraces = 0.35

// MapID numbers a mapped five-tuple among its sender's. None is used twice between two MapNews that are Whole.
type MapID uint32

// MapNews is what has changed about a sender's mapped five-tuples.
type MapNews struct {
	// Serial counts a run's news. Whoever has missed one, or has had no Whole one, asks with Steering.Retell.
	Serial uint64 `json:"serial" cbor:"1,keyasint"`
	// Whole says that it has every five-tuple of the last TallyMemory, with its recent past. It repeats what earlier
	// news has told, at times that may have shifted a little. Five-tuples that it lacks have ended.
	// Agents send such news at their start, after a failed heartbeat, and to a new leader.
	Whole bool `json:"whole,omitempty" cbor:"2,keyasint,omitempty"`
	// Through is the time up to which every change of pace has been told.
	Through Instant `json:"through" cbor:"3,keyasint"`
	// Tuples are to be taken in order. An ID may come more than once.
	Tuples []TupleNews `json:"tuples,omitempty" cbor:"4,keyasint,omitempty"`
	// Unacked are all the five-tuples whose acknowledgements are late now.
	Unacked []Unacked `json:"unacked,omitempty" cbor:"5,keyasint,omitempty"`
}

// TupleNews is what has changed about one mapped five-tuple.
type TupleNews struct {
	ID MapID `json:"id" cbor:"1,keyasint"`
	// New is set the first time that the ID is told, and in Whole news.
	New *MappedTuple `json:"new,omitempty" cbor:"2,keyasint,omitempty"`
	// Held, if set, is the new MapTrace.Held of the last trace that was told before.
	Held   Instant    `json:"held,omitempty" cbor:"3,keyasint,omitempty"`
	Traces []MapTrace `json:"traces,omitempty" cbor:"4,keyasint,omitempty"` // oldest first
	Paces  []Pace     `json:"paces,omitempty" cbor:"5,keyasint,omitempty"`  // likewise
	// Ended, if set, is when the sender gave the five-tuple up. It may come back under another ID.
	Ended Instant `json:"ended,omitempty" cbor:"6,keyasint,omitempty"`
}

// MappedTuple is what never changes about a mapped five-tuple. A five-tuple has one ID at a time.
type MappedTuple struct {
	Tuple Tuple `json:"tuple" cbor:"1,keyasint"`
	// Size is the IP length of its probes, or 0 if its trains go through the rotation's lengths.
	Size int `json:"size,omitempty" cbor:"2,keyasint,omitempty"`
	// DSCP is its class if OneClass is set. Otherwise its trains go through the assignment's classes.
	DSCP     uint8  `json:"dscp,omitempty" cbor:"3,keyasint,omitempty"`
	OneClass bool   `json:"one_class,omitempty" cbor:"4,keyasint,omitempty"`
	Origin   Origin `json:"origin,omitempty" cbor:"5,keyasint,omitempty"`
}

// Origin says why a five-tuple is mapped.
type Origin uint8

// Only planned five-tuples last. The others' probes come on top of the plan.
const (
	OriginPlanned Origin = iota // the sender drew it from its assignment
	OriginAdopted               // it was harmed in the large wheel, before its first Pace
	OriginBeside                // the sender drew it for a MapOrder's Beside
	OriginOrdered               // the locator chose it for another reason
)

// Pace says that a five-tuple's trains leave at From, and every 1/Rate seconds after it, until the next Pace.
// Each leaves in the sender's first tick from its time on, or a few ticks later on a busy host.
// Nothing is sent before the first Pace. The sender vouches only for the times in its Tally.Sent.
type Pace struct {
	From   Instant `json:"from" cbor:"1,keyasint"`
	Rate   float32 `json:"rate,omitempty" cbor:"2,keyasint,omitempty"`   // trains/s
	Probes float32 `json:"probes,omitempty" cbor:"3,keyasint,omitempty"` // in a train, on average
	// Even is the Rate of a planned five-tuple that no order affects.
	Even float32 `json:"even,omitempty" cbor:"4,keyasint,omitempty"`
}

// MapTrace is a trace of a mapped five-tuple. Routine traces ask only the key hops, and there are none
// where the topology fixes the path. A hop that was asked and is silent may only have been short of replies.
type MapTrace struct {
	Path Path `json:"path" cbor:"1,keyasint"`
	// Held, if set, is the latest in an unbroken run of later traces that drew the same from every key hop.
	Held Instant `json:"held,omitempty" cbor:"2,keyasint,omitempty"`
	// Dead says that the five-tuple was losing all its trains, so each hop that was asked is a question.
	Dead bool `json:"dead,omitempty" cbor:"3,keyasint,omitempty"`
	// Controlled has bit i set if TTL i+1 drew nothing, although the switch that used to answer it
	// answered straight afterwards on another five-tuple. So it had replies left, and a way back.
	Controlled uint16 `json:"controlled,omitempty" cbor:"4,keyasint,omitempty"`
}

// Unacked says that a receiver may not know of a five-tuple's trains from some time on.
// That it reports no harm to them shows nothing. If this lasts, they are reported as Unanswered.
type Unacked struct {
	ID    MapID   `json:"id" cbor:"1,keyasint"`
	Since Instant `json:"since" cbor:"2,keyasint"`
}

// Steering is what a locator wants of one agent. It is sent once, and may be lost.
type Steering struct {
	// Retell asks for MapNews that is Whole.
	Retell bool       `json:"retell,omitempty"`
	Orders []MapOrder `json:"orders,omitempty"`
}

// MapOrder changes how a five-tuple is probed, as far as the host's limits allow. Fields that are zero change nothing.
type MapOrder struct {
	// New, if set, stands in for ID. Unless that five-tuple is mapped already, it is traced,
	// probed at Rate for the time For, and traced again.
	ID  MapID        `json:"id,omitempty" cbor:"1,keyasint,omitempty"`
	New *MappedTuple `json:"new,omitempty" cbor:"2,keyasint,omitempty"`
	// Weight is a planned five-tuple's lasting part of its address's mapped probes, against 1 at first.
	// Their sum stays as planned.
	Weight float32 `json:"weight,omitempty" cbor:"3,keyasint,omitempty"`
	// Rate is the least trains/s to send for the time For, on top of the plan.
	Rate float32       `json:"rate,omitempty" cbor:"4,keyasint,omitempty"`
	For  time.Duration `json:"for,omitempty" cbor:"5,keyasint,omitempty"`
	// Trace asks for one trace, ahead of the routine ones.
	Trace TraceNeed `json:"trace,omitempty" cbor:"6,keyasint,omitempty"`
	// Beside asks for so many fresh five-tuples between the same addresses, with this one's size and class.
	// Each is treated as if it were New.
	Beside int `json:"beside,omitempty" cbor:"7,keyasint,omitempty"`
}

// TraceNeed ranks the reasons for a trace, from the least.
type TraceNeed uint8

// A greater need goes first, and may take more of a switch's replies.
const (
	TraceRoutine TraceNeed = iota
	TraceHarmed            // the five-tuple has been harmed
	TraceSuspect           // a decision rests on its path
	TraceUnknown           // its path is not known, or routes near it have moved
)
