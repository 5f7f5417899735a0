package api

import (
	"math"
	"slices"
	"time"
)

// Task is an agent's part in one step of a link test. It is repeated in every HeartbeatReply until its result is in.
type Task struct {
	ID   uint64 `json:"id"`
	Test uint16 `json:"test"` // marks the probes of Send and Count

	// The agent spreads Send over For, and then traces. It waits up to TraceWait for answers, asking again meanwhile.
	Send      []Burst       `json:"send,omitempty"`
	For       time.Duration `json:"for,omitempty"`
	Traces    []TraceTask   `json:"traces,omitempty"`
	TraceWait time.Duration `json:"trace_wait,omitempty"`
	// Hush asks it to hold back its routine traces until the next task can come, so that switches have answers left.
	Hush bool `json:"hush,omitempty"`
	// Quiet asks it to hold back all its own traces for about two seconds. Standing faults would leave no answers.
	Quiet bool `json:"quiet,omitempty"`

	// Count asks what has arrived on these five-tuples. The agent must vouch for the time from Back before now.
	Count []Tuple       `json:"count,omitempty"`
	Back  time.Duration `json:"back,omitempty"`
	// With Paths, one for each of Count, the first short trains are reported too, since this leader may not live to get the result.
	Paths []Path `json:"paths,omitempty"`

	// Flow makes this a task of another sort, which has none of the above.
	Flow *FlowTask `json:"flow,omitempty"`
}

// TraceTask asks for a trace of one five-tuple.
type TraceTask struct {
	Tuple Tuple  `json:"tuple"`
	Ask   uint16 `json:"ask"` // as Path.Asked
}

// Burst is the probes of a test on one five-tuple.
type Burst struct {
	Tuple  Tuple `json:"tuple"`
	Probes int   `json:"probes"`
	// FullSize asks for probes that fill the MTU, in place of the routine mix of lengths.
	FullSize bool `json:"full_size,omitempty"`
	// Band, if set, asks for the lengths of one rotation.Band, and Size for one IP length. See TaskResult.Sized.
	Band uint8 `json:"band,omitempty"`
	Size int   `json:"size,omitempty"`
}

// TaskResult answers a Task, entry for entry.
type TaskResult struct {
	ID      uint64       `json:"id"`
	Sent    []BurstCount `json:"sent,omitempty"`
	Paths   []Path       `json:"paths,omitempty"` // without At
	Counted []BurstCount `json:"counted,omitempty"`
	// PortNames are the first few names that the tags in Paths stand for.
	PortNames []string `json:"port_names,omitempty"`
	// Merged is how many probes the host lately read at a time. Without offloads it is 1, and probes cost far more.
	Merged float32 `json:"merged,omitempty"`
	// Vouched says that the host dropped none of what it sent or counted.
	Vouched bool `json:"vouched,omitempty"`
	// Covered says that its drop counters are fresh enough to have shown it.
	Covered bool `json:"covered,omitempty"`
	// Sized says, of a task that sends, that the agent knows Burst.Band and Burst.Size. An older one ignores them.
	Sized bool `json:"sized,omitempty"`
	// Flow is nil if the agent is too old to know such a task.
	Flow *FlowTrace `json:"flow,omitempty"`
}

// Fits reports whether a result has an entry for each of a task's, and counts that can be.
func (r *TaskResult) Fits(t *Task) bool {
	impossible := func(c BurstCount) bool {
		return min(c.Probes, c.Trains, c.Corrupt, c.Short, c.Due-c.Short, c.Missing-c.Short, c.FirstShort, c.Due-c.FirstShort) < 0 ||
			max(c.Probes, c.Trains, c.Corrupt, c.Spells, c.Due, c.Missing) > math.MaxInt32 // their sums must not overflow
	}
	return len(r.Sent) == len(t.Send) && len(r.Paths) == len(t.Traces) && len(r.Counted) == len(t.Count) &&
		!slices.ContainsFunc(slices.Concat(r.Sent, r.Counted), impossible)
}

// BurstCount is what one end saw of a Burst.
type BurstCount struct {
	Probes  int    `json:"probes"`
	Trains  int    `json:"trains"` // sent, or received whole
	Corrupt int    `json:"corrupt,omitempty"`
	Flips   []Flip `json:"flips,omitempty"` // some of them
	// Spells counts the stretches of trains that did not arrive whole, up to the last that did.
	Spells int `json:"spells,omitempty"`
	// Due counts the trains that have had their turn to arrive. Short are those of them that lack any probe, and Missing is how many.
	Due     int `json:"due,omitempty"`
	Short   int `json:"short,omitempty"`
	Missing int `json:"missing,omitempty"`
	// FirstShort is the number of trains that came before the first short one.
	FirstShort int `json:"first_short,omitempty"`
	// Detoured says that the probes did not all arrive with one TTL.
	Detoured bool `json:"detoured,omitempty"`
}
