// Package row has the evidence from which faults are placed. Every source of evidence becomes rows of one table.
package row

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/topology"
)

// Path is where a five-tuple's trains went. It is empty without a topology, and if the traces contradict it.
// Its slices may be shared, so they are replaced and never changed.
type Path struct {
	// Certain links are in the order of travel, and include the hosts' own. There are gaps where links are Possible.
	Certain []topology.LinkID
	// Possible links have none in common with the certain ones.
	Possible []Possible
	// Sprayed says that each probe chooses anew among the possible links. Otherwise all trains took the same ones.
	Sprayed bool
}

// Possible is a link that a path may cross.
type Possible struct {
	Link   topology.LinkID
	Chance float32
}

// Chance returns the chance that the path crosses a link.
func (p *Path) Chance(l topology.LinkID) float64 {
	if slices.Contains(p.Certain, l) {
		return 1
	}
	for _, possible := range p.Possible {
		if possible.Link == l {
			return float64(possible.Chance)
		}
	}
	return 0
}

// Digest returns a number that changes with the path, and is not zero.
func (p *Path) Digest() uint32 {
	sum := uint32(1 + len(p.Possible))
	for _, l := range p.Certain {
		sum = sum*16777619 + uint32(l)
	}
	return sum<<1 | 1
}

// Links yields each link that the path may cross, with the chance of that.
func (p *Path) Links(yield func(topology.LinkID, float64) bool) {
	for _, l := range p.Certain {
		if !yield(l, 1) {
			return
		}
	}
	for _, possible := range p.Possible {
		if !yield(possible.Link, float64(possible.Chance)) {
			return
		}
	}
}

// State says how sure a hit is.
type State uint8

// The states of a hit.
const (
	Provisional State = iota // a receiver has warned of it, and the probes may yet come
	Final                    // it is in a saved report
	TakenBack                // the probes came after all, or a host no longer vouches for them
)

// Hit is harm to a train. It keeps its address while its state, counts and path change.
type Hit struct {
	api.Hit
	// Path hides the raw trace, which is Hit.Path.
	Path     Path
	Src, Dst topology.DeviceID // the hosts, or -1 if the topology lacks them
	Receiver string            // the agent that reported it
	Seq      uint64            // of its report, or 0 while it is provisional
	State    State
	// Chosen says that its row exists only because of it.
	Chosen bool
	// Unanswered says that it stands for a visit or a silence that only the sender reported.
	Unanswered bool
	// Counted belongs to the watch. It stands for the path on which the hit was last counted.
	Counted uint32
	// Metered says that the loss between racks has it.
	Metered bool
}

// Row is a five-tuple during a time in which it had one path, and both hosts vouch and have told all.
type Row struct {
	Tuple    api.Tuple
	Src, Dst topology.DeviceID // the hosts
	// Size is the IP length of its probes, or 0 if its trains go through the plan's sizes.
	Size int
	// DSCP is its class if OneClass is set. Otherwise its trains go through the plan's classes.
	DSCP     uint8
	OneClass bool

	Path   Path
	During interval.Interval
	// Traced is when the path was last seen to hold. After that it is only presumed to.
	Traced api.Instant
	// Sent are its trains, harmed or not, oldest first. Only the part within During counts.
	Sent []api.Span
	// Hits are all of those within During that were not taken back, oldest first.
	Hits []*Hit

	// Chosen says that the row exists only because it was harmed, as with a hit of the large wheel.
	// It has no Sent: the clean trains beside it are those of Source.Unmapped.
	Chosen bool
	// Adopted says that the five-tuple was mapped because it had been harmed before During began.
	Adopted bool
	// Moved says that routes changed near it in or around its time.
	Moved bool
	// Question says that it is one question of a trace, sent while the five-tuple lost everything.
	// Its path ends at the switch that was asked, and it has a whole hit if no answer came. It has no Sent.
	Question bool
}

// Trains returns how many trains the row sent in an interval, and how many probes those had.
func (r *Row) Trains(during interval.Interval) (trains, probes float64) {
	during = during.Clip(r.During)
	for i := len(r.Sent) - 1; i >= 0 && r.Sent[i].Until >= during.From; i-- {
		span := &r.Sent[i]
		share := 0.0
		if span.Until > span.From {
			within := during.Clip(interval.Of(span.From, span.Until))
			share = max(0, float64(within.Until-within.From)/float64(span.Until-span.From))
		} else if during.Holds(span.From) {
			share = 1
		}
		trains += share * float64(span.Trains)
		probes += share * float64(span.Probes)
	}
	return trains, probes
}

// Source is the table of rows. While a step reads it nothing changes it, and several goroutines may call it at once.
type Source interface {
	// Across appends the rows that may cross a link and whose times meet the interval, in an order that repeats.
	// A row has one address, whichever link it is asked for by.
	Across(rows []*Row, l topology.LinkID, during interval.Interval) []*Row
	// Load returns about how many probes a second cross a link now, of both wheels, in trains of place.MeanTrain.
	// It reads no rows.
	Load(l topology.LinkID) float64
	// Unmapped estimates how many trains crossed a link in an interval that have a row only if they were harmed.
	// It counts only those whose hosts vouch and have told all, and is 0 while routes do not use the link.
	Unmapped(l topology.LinkID, during interval.Interval) float64
}
