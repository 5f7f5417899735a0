package api

import (
	"cmp"
	"net/netip"
	"time"
)

// Report is a batch of one agent's evidence. It never changes once it has been sent.
type Report struct {
	ID    ReportID `json:"id"`
	Agent string   `json:"agent"`

	// When the report was made: on the fleet timeline, and as the host observed it.
	At   Instant       `json:"at"`
	Boot string        `json:"boot,omitempty"`
	Mono time.Duration `json:"mono,omitempty"`
	Wall time.Time     `json:"wall"`
	// Guessed says that its place on the timeline rests on the wall clock of a host that had rebooted, and had not reached the collectors since.
	Guessed bool `json:"guessed,omitempty"`

	// Replaces are the reports that were merged into this one before they were sent. Once it is saved, they count as repeats.
	Replaces []IDRange `json:"replaces,omitempty"`

	Hits     []Hit       `json:"hits,omitempty"`
	Recalls  []Recall    `json:"recalls,omitempty"`
	Silences []Silence   `json:"silences,omitempty"`
	Surveys  []Survey    `json:"surveys,omitempty"`
	Host     []HostEvent `json:"host,omitempty"`

	Unanswered []Unanswered `json:"unanswered,omitempty"`
	Unheard    []Unheard    `json:"unheard,omitempty"`
	TestLosses []TestLoss   `json:"test_losses,omitempty"`
	Tallies    []Tally      `json:"tallies,omitempty"` // for the time of the evidence above
}

// SavedReport is a report that a majority of collectors has on disk.
type SavedReport struct {
	Report
	// Seq numbers saved reports in the order they were committed, from 1.
	Seq uint64 `json:"seq"`
	// Saved is when the leader took the report.
	Saved Instant `json:"saved"`
}

// Tuple is a five-tuple.
type Tuple struct {
	Src     netip.Addr `json:"src"`
	Dst     netip.Addr `json:"dst"`
	Proto   string     `json:"proto"` // "udp", but for a FlowPath
	SrcPort uint16     `json:"src_port"`
	DstPort uint16     `json:"dst_port"`
}

// Hit is harm to one train of probes, seen by the reporting agent as its receiver.
// Loss and delay are reported only when both hosts vouch for them.
//
// Under heavy harm, trains are merged: Trains is then above 1, Path is nil, and
// Tuple is the first train's. Merged trains share Kind, DSCP and Tuple.Dst, and
// also Tuple.Src unless Mixed is set. Counts stay exact.
type Hit struct {
	Kind  Kind  `json:"kind"` // Loss, Corruption or Delay
	Tuple Tuple `json:"tuple"`
	DSCP  uint8 `json:"dscp,omitempty"`
	Size  int   `json:"size"` // IP length of each probe; the smallest, if merged

	Trains int  `json:"trains"`
	Mixed  bool `json:"mixed,omitempty"`
	Sent   int  `json:"sent"`   // probes in those trains
	Harmed int  `json:"harmed"` // of those: lost, corrupt or late

	At    Instant   `json:"at"`              // when the first harmed probe arrived or should have
	Wall  time.Time `json:"wall"`            // the same moment on the receiver's wall clock
	Until Instant   `json:"until,omitempty"` // the last merged train

	Delay time.Duration `json:"delay,omitempty"`
	Flips []Flip        `json:"flips,omitempty"`
	Path  *Path         `json:"path,omitempty"` // nil if the tuple was not traced

	// Retest says that the sender chose the five-tuple because it knew its path. Before is that earlier trace.
	Retest bool  `json:"retest,omitempty"`
	Before *Path `json:"before,omitempty"`
	// FollowUp is how many probes the sender sends on this five-tuple at once, because of this hit.
	FollowUp int `json:"follow_up,omitempty"`

	// Unconfirmed says that the sender vouched ahead of its counters, and then fell silent. Its own NIC may have dropped the probes.
	Unconfirmed bool `json:"unconfirmed,omitempty"`

	// Queue is nil unless the train's surviving probes could be timed.
	Queue *Queue `json:"queue,omitempty"`
}

// Whole reports whether nothing of the hit's trains arrived.
func (h *Hit) Whole() bool { return h.Kind == Loss && h.Harmed == h.Sent }

// Merges reports whether the hit is of several trains, of which a recalled one may be any. slack allows for a timeline that has moved.
func (h *Hit) Merges(r *Recall, slack time.Duration) bool {
	return h.Kind == Loss && h.Trains > 1 && h.Tuple.Dst == r.Tuple.Dst && (h.Mixed || h.Tuple.Src == r.Tuple.Src) &&
		h.At.Sub(r.At) <= slack && r.At.Sub(max(h.At, h.Until)) <= slack
}

// RecallOrder puts first the merged hits that the fewest other recalls can be for.
func RecallOrder(a, b *Hit) int {
	switch {
	case a.Mixed == b.Mixed:
		return cmp.Compare(a.Until, b.Until)
	case a.Mixed:
		return 1
	}
	return -1
}

// MaxTestLosses is the most that a report has.
const MaxTestLosses = 64

// TestLoss is a train of a test that arrived short. It is no hit, since nobody has waited for the rest, but it may time a fault's start.
type TestLoss struct {
	Tuple  Tuple   `json:"tuple"`
	Sent   int     `json:"sent"`
	Harmed int     `json:"harmed"`
	At     Instant `json:"at"`
	Path   *Path   `json:"path,omitempty"` // as the task gave it, without At
}

// Flip counts arrivals with one bit changed.
type Flip struct {
	Layer  string `json:"layer"`  // "payload", "udp" or "ip"
	Offset int    `json:"offset"` // bytes from the start of the layer
	Bit    uint8  `json:"bit"`    // 0 is the lowest
	Value  uint8  `json:"value"`  // the bit as received
	Count  int    `json:"count"`
}

// Path is what TTL-limited probes on one five-tuple drew from the switches.
type Path struct {
	At Instant `json:"at"` // when the last of those probes was sent
	// Asked has bit i set if TTL i+1 was tried.
	Asked uint16 `json:"asked"`
	// Hops[i] answered TTL i+1. It is the zero address if there was no answer.
	Hops []netip.Addr `json:"hops"`
	// Ports[i] is the port that Hops[i] says the probe came in by (RFC 5837). It ends at the last that is known.
	Ports []PortTag `json:"ports,omitempty"`
	// Pieced says of a survey that its answers came from more than one round, so routes may have moved between them.
	Pieced bool `json:"pieced,omitempty"`
}

// Recall takes back part of a loss: probes arrived after it had been reported.
type Recall struct {
	Tuple Tuple   `json:"tuple"`
	At    Instant `json:"at"` // the hit's At
	Count int     `json:"count"`
}

// Survey is the trace of a five-tuple that the rotation used and that was not known to be harmed.
// Surveys show which links carry traffic now, and whether the topology is true.
type Survey struct {
	Tuple Tuple `json:"tuple"`
	Path  Path  `json:"path"`
	// Before is an earlier trace of the same five-tuple. If the two differ, routes have moved or paths are not stable.
	Before *Path `json:"before,omitempty"`
	// Lost is a five-tuple of the same hosts that lost a whole train earlier, and was traced at the same time.
	Lost *Retrace `json:"lost,omitempty"`
}

// Retrace is a five-tuple with what its trace drew. The fields are as in Path.
type Retrace struct {
	Tuple Tuple        `json:"tuple"`
	Asked uint16       `json:"asked"`
	Hops  []netip.Addr `json:"hops"`
	Ports []PortTag    `json:"ports,omitempty"`
}

// Silence is a lasting total loss at a running agent, which leaves no gaps to count.
// The agent vouches that it was sending and listening. It repeats the report while the silence lasts.
type Silence struct {
	Addr netip.Addr `json:"addr"`
	// Deaf: the agent hears nobody. Otherwise it hears peers, but none acknowledges it.
	Deaf   bool      `json:"deaf,omitempty"`
	At     Instant   `json:"at"`
	Wall   time.Time `json:"wall"`
	Until  Instant   `json:"until"`
	Tuples []Tuple   `json:"tuples,omitempty"` // some unacknowledged five-tuples, unless Deaf
}

// HostEvent is trouble that an agent saw on its own host.
type HostEvent struct {
	Cause  Cause     `json:"cause"`
	At     Instant   `json:"at"`
	Until  Instant   `json:"until"`
	Wall   time.Time `json:"wall"`
	Detail string    `json:"detail,omitempty"`
	// Of DoubtfulLoss: the probes that were lost, and how many went that way each second.
	Lost      int     `json:"lost,omitempty"`
	PerSecond float64 `json:"per_second,omitempty"`
}

// Join adds another event with the same cause.
func (ev *HostEvent) Join(other *HostEvent) {
	ev.At, ev.Until, ev.Lost = min(ev.At, other.At), max(ev.Until, other.Until), ev.Lost+other.Lost
	ev.PerSecond = cmp.Or(ev.PerSecond, other.PerSecond)
}

// Cause says why a finding is about a host, or is unknown.
type Cause string

// Causes that agents report about themselves.
const (
	Paused        Cause = "paused"         // the process did not run
	Restarted     Cause = "restarted"      // the process started on the data of an earlier run
	ClockJump     Cause = "clock_jump"     // the wall clock was stepped
	Overload      Cause = "overload"       // the ring or the device dropped arrivals
	SendDrops     Cause = "send_drops"     // the stack, a firewall, a qdisc or the device dropped probes on the way out
	DoubtfulLoss  Cause = "doubtful_loss"  // probes were lost, and either the host or the fabric may have done that
	InterfaceDown Cause = "interface_down" // an interface was set down or lost its carrier, which is no silent fault
	SmallMTU      Cause = "small_mtu"      // the host cannot take the fleet's longest probes
	DiskFull      Cause = "disk_full"      // the spool cannot be written
	SpoolDamaged  Cause = "spool_damaged"  // part of the spool was unreadable, so reports may be lost
)

// Causes that the collector works out.
const (
	Silent        Cause = "silent"         // heartbeats stopped: a crash, a pause or a partition
	Stopped       Cause = "stopped"        // the agent said goodbye
	ClockDrift    Cause = "clock_drift"    // the clock runs at another rate than the fleet's
	Blind         Cause = "blind"          // the agent cannot read the host's drop counters, so it vouches for nothing
	StaleTopology Cause = "stale_topology" // traces contradict the topology
	HostRoute     Cause = "host_route"     // the host's probes for some peers never reach its switch
	Filtered      Cause = "filtered"       // probes pass both ways between the host and its peers, and their messages do not
	Unlocated     Cause = "unlocated"      // the harm is real, but nothing isolates a port
)
