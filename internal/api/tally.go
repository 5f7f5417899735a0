package api

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"
)

// TallyMemory is how far back a heartbeat's tallies reach, so that a new leader learns what the last one knew.
const TallyMemory = 2 * time.Minute

// Tally is what one address of an agent sent and heard, in the times that the agent vouches for.
// A later tally of the same run replaces an earlier one from its own first span on.
type Tally struct {
	Addr netip.Addr `json:"addr"`
	// Sent are the times in which trains left the host whole, and the agent was there to say so. Oldest first.
	Sent []Span `json:"sent,omitempty"`
	// Heard are the times in which the agent was listening, even if nothing came. Oldest first.
	// Every harmed train of those times is in a warning, or in a report that is this one or was acknowledged before.
	Heard []Span `json:"heard,omitempty"`
	// Channels are the times in which it could read the probes of each Channel. Version 0.3 does not say.
	Channels []OpenChannel `json:"channels,omitempty"`
	// Rates are the trains/s lately sent to each probed address of a rack, by its number in Heartbeat.Roster.
	// Only some heartbeats have them, and no report.
	Rates []float32 `json:"rates,omitempty"`
}

// Channel stands for a first port and a key. A host cannot hear probes on a channel that its orders lack.
type Channel uint32

// ChannelOf returns a digest that is never zero, and gives the key away to nobody.
func ChannelOf(port uint16, key ProbeKey) Channel {
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(key[:], port))
	return Channel(binary.BigEndian.Uint32(sum[:]) | 1)
}

// OpenChannel is a time in which a host's orders had a channel.
type OpenChannel struct {
	Channel Channel `json:"channel" cbor:"1,keyasint"`
	From    Instant `json:"from" cbor:"2,keyasint"`
	Until   Instant `json:"until" cbor:"3,keyasint"`
}

// Span is a stretch of time with a steady flow of trains. It leaves out retests.
type Span struct {
	From   Instant `json:"from" cbor:"1,keyasint"`
	Until  Instant `json:"until" cbor:"2,keyasint"`
	Trains int64   `json:"trains" cbor:"3,keyasint"` // sent; or heard of, whether they arrived or not
	Probes int64   `json:"probes" cbor:"4,keyasint"` // in those trains
}

// Unanswered is a visit that left the reporting agent's host whole, and that its peer had not acknowledged
// UnansweredAfter later, although asked again on other five-tuples. Either direction may be at fault, or the peer down.
type Unanswered struct {
	Tuple  Tuple     `json:"tuple"` // of the visit's last train
	Size   int       `json:"size"`  // IP length of that train's probes
	Trains int       `json:"trains"`
	Sent   int       `json:"sent"` // probes
	At     Instant   `json:"at"`   // when its first train left
	Wall   time.Time `json:"wall"`
	Path   *Path     `json:"path,omitempty"`   // every hop, traced after the visit
	Before *Path     `json:"before,omitempty"` // as in Hit
	Until  Instant   `json:"until,omitempty"`  // set if later visits to the peer were merged into this one, or it lasted over a second
	// Lasted is from the first train of its first visit to the last of that one. Version 0.2 does not say.
	Lasted time.Duration `json:"lasted,omitempty"`
	// Channel is the one that it was sent on. Version 0.3 does not say.
	Channel Channel `json:"channel,omitempty"`
	// OnlyProbes says that the peer's probes went on arriving after the last visit, and none of its messages. Version 0.3 does not say.
	OnlyProbes bool `json:"only_probes,omitempty"`
}

const (
	// UnansweredAfter is longer than a round trip with the most delay one way that is not loss.
	UnansweredAfter = 2400 * time.Millisecond
	// HeardWithin is how soon after an Unanswered visit began its peer has an Unheard to report, if the way there works at all.
	HeardWithin = 3 * time.Second
	// UnansweredAtLast holds if the sender could not remind the peer in time for that. It allows for the most delay both ways.
	UnansweredAtLast = 4500 * time.Millisecond
)

// Unheard says that Src reminded the reporting agent of an acknowledgement that it lacks. So the way from Src works:
// Src's Unanswered visits of that time lost only their acknowledgements, or else the reporting agent counts them itself.
// It is reported before any Tally.Heard passes At.
type Unheard struct {
	Src   netip.Addr `json:"src"`
	Dst   netip.Addr `json:"dst"`
	At    Instant    `json:"at"`
	Until Instant    `json:"until"`
}
