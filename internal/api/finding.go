package api

import (
	"fmt"
	"net/netip"
	"strings"
	"time"
)

// Kind is the sort of harm.
type Kind string

// The kinds of findings. Hits use the first three.
const (
	Loss       Kind = "loss"
	Corruption Kind = "corruption"
	Delay      Kind = "delay"
	Congestion Kind = "congestion" // loss with evidence of a full queue
	Harm       Kind = "harm"       // loss or a long delay, and too soon to say which; it sends no alert
	Host       Kind = "host"
	Unknown    Kind = "unknown"
)

// Kinds returns every kind.
func Kinds() []Kind { return []Kind{Loss, Corruption, Delay, Congestion, Harm, Host, Unknown} }

// Severity says whether a finding should wake somebody.
type Severity string

// The severities.
const (
	Critical Severity = "critical"
	Warning  Severity = "warning"
)

// Ending is how a finding's harm stopped.
type Ending string

// The endings. Only the first is any sign of a repair.
const (
	UnderTraffic Ending = "under_traffic" // probes went on crossing the link
	Drained      Ending = "drained"       // routes moved off the link
)

// State is where a finding is in its life.
type State string

// The states of a finding.
const (
	Open      State = "open"
	Closed    State = "closed"
	Withdrawn State = "withdrawn"
)

// Link is one direction of a cable.
type Link struct {
	FromDevice string `json:"from_device"`
	FromPort   string `json:"from_port"`
	ToDevice   string `json:"to_device"`
	ToPort     string `json:"to_port"`
}

func (l Link) String() string {
	return fmt.Sprintf("%s:%s -> %s:%s", l.FromDevice, l.FromPort, l.ToDevice, l.ToPort)
}

// Is reports whether two links have the same names, in any letter case.
func (l Link) Is(other Link) bool { return strings.EqualFold(l.String(), other.String()) }

// Reverse returns the other direction.
func (l Link) Reverse() Link {
	return Link{FromDevice: l.ToDevice, FromPort: l.ToPort, ToDevice: l.FromDevice, ToPort: l.FromPort}
}

// Finding is one episode of one fault.
type Finding struct {
	ID    string `json:"id"`
	State State  `json:"state"`
	Kind  Kind   `json:"kind"`
	// Severity is empty in the store for a finding of version 0.1. Graded fills it in.
	Severity Severity `json:"severity,omitempty"`
	Ending   Ending   `json:"ending,omitempty"` // once closed, if it is known

	Link     *Link  `json:"link,omitempty"`     // only when one link is isolated
	Suspects []Link `json:"suspects,omitempty"` // otherwise, the links that the evidence cannot tell apart
	Device   string `json:"device,omitempty"`   // a switch that fails as a whole; Suspects lists its links
	Host     string `json:"host,omitempty"`
	Cause    Cause  `json:"cause,omitempty"`
	Why      string `json:"why,omitempty"` // for people: why this port and not its neighbours
	// Confirmed says that probes which had no part in finding the place were harmed as it predicts.
	Confirmed bool `json:"confirmed,omitempty"`
	// IDs identify the place, whatever a later topology calls it. Releases before store format 6 saved none.
	IDs PlaceIDs `json:"ids,omitzero"`
	// DarkRacks are the racks that a critical finding about a silent host stands for.
	DarkRacks []DarkRack `json:"dark_racks,omitempty"`
	// Continues is the id of the finding that had this fault until a load renamed its place.
	Continues string `json:"continues,omitempty"`

	// LossRate is the present rate while the finding is open, and the mean of its harmed time once it is closed.
	LossRate float64 `json:"loss_rate"`
	// LossRateLow and LossRateHigh are a 95% range for LossRate.
	LossRateLow  float64 `json:"loss_rate_low"`
	LossRateHigh float64 `json:"loss_rate_high"`
	// LossRatePeak is the worst rate that lasted long enough to be measured.
	LossRatePeak float64 `json:"loss_rate_peak,omitempty"`
	// Sizes is the loss by packet size. BySize says that size decides which packets are lost.
	Sizes  []SizeLoss `json:"sizes,omitempty"`
	BySize bool       `json:"by_size,omitempty"`
	// Unreachable says who cannot reach whom, or not on every path, because of a black hole.
	Unreachable []Reach `json:"unreachable,omitempty"`

	Hits        int       `json:"hits,omitempty"`   // trains
	Harmed      int       `json:"harmed,omitempty"` // probes
	Pending     Pending   `json:"pending,omitzero"`
	Classes     []int     `json:"classes,omitempty"` // the DSCP values that were hit
	DelayMS     float64   `json:"delay_ms,omitempty"`
	Tuples      []Tuple   `json:"tuples,omitempty"`
	CleanTuples []Tuple   `json:"clean_tuples,omitempty"`
	Paths       []Route   `json:"paths,omitempty"` // of Tuples and CleanTuples
	Witnesses   []Witness `json:"witnesses,omitempty"`
	Flips       []Flip    `json:"flips,omitempty"`
	MoreFlips   []FlipRun `json:"more_flips,omitempty"` // those that Flips has no room for
	Rivals      []Rival   `json:"rivals,omitempty"`
	Timeline    []Moment  `json:"timeline,omitempty"`
	// Spells are the times of its harm, if that has stopped for long enough to close it, and returned.
	Spells []Spell `json:"spells,omitempty"`
	// HarmedHosts has the senders and receivers of all its hits. Releases before store format 6 saved neither field.
	HarmedHosts AddrSet `json:"harmed_hosts,omitempty"`

	// Started and LastSeen bound the evidence, and Opened is when the finding was made.
	// All are on the wall clock of the collector that wrote them.
	Started  time.Time `json:"started"`
	LastSeen time.Time `json:"last_seen"`
	Opened   time.Time `json:"opened"`

	// From and Until bound the evidence on the fleet timeline.
	From  Instant `json:"from"`
	Until Instant `json:"until"`
	// Reports are the Seq of some saved reports behind the finding. Those are kept as long as it is.
	Reports []uint64 `json:"reports,omitempty"`
	// Through is the Seq of the last report that the counts take into account.
	Through uint64 `json:"through,omitempty"`
	// Checkpoint is what the locator keeps for the next leader. It is stored beside the finding, and never shown.
	Checkpoint []byte `json:"-"`

	// Drain is what draining the place would leave. It is added to one finding that is asked for, and to alerts.
	// It is never saved.
	Drain *Drain `json:"drain,omitempty"`

	// The store owns these. Revision grows with every change to any finding.
	Revision uint64 `json:"revision"`
	// Formerly is what the place was called before each load that renamed it, oldest first.
	Formerly      []FormerPlace `json:"formerly,omitempty"`
	FirstRevision uint64        `json:"first_revision,omitempty"` // the Revision at which it was first saved
	Returned      uint64        `json:"returned,omitempty"`       // the Revision at which it last came back or turned critical
	// Worsened is the Revision at which it last paged again for its growth. Paged is what growth is measured from.
	Worsened uint64    `json:"worsened,omitempty"`
	Paged    PagedRate `json:"paged,omitzero"`
	// Acknowledged is the first acknowledgement since the finding last opened. Acknowledgements has them all, oldest first.
	Acknowledged     *Acknowledgement  `json:"acknowledged,omitempty"`
	Acknowledgements []Acknowledgement `json:"acknowledgements,omitempty"`
	Verified         []Verification    `json:"verified,omitempty"` // the latest tests of its links, oldest first
}

// Graded returns the finding's severity. Without one, a fault of the fabric is critical.
func (f *Finding) Graded() Severity {
	switch {
	case f.Severity != "":
		return f.Severity
	case f.Kind == Loss || f.Kind == Corruption:
		return Critical
	}
	return Warning
}

// CloseAfter is the least time without harm after which a finding closes.
const CloseAfter = 10 * time.Second

// ResolveAfter is the least quiet after which an alert resolves. A fault that is back sooner does not page for that.
const ResolveAfter = time.Minute

// ReturnsAfter reports whether this version is news to someone who has dealt with the old one: the fault came back, or turned critical.
// If reports come late, a fault can come back and end again with no version that is open.
func (f *Finding) ReturnsAfter(old *Finding) bool {
	switch {
	case f.State == Withdrawn:
		return false
	case old.State == Withdrawn, f.Graded() == Critical && old.Graded() != Critical:
		return true
	}
	return old.State == Closed && (f.State == Open || f.Until.Sub(old.Until) >= CloseAfter)
}

// PagedRate is the rate for which a finding last paged, and the finding's Until then.
type PagedRate struct {
	LossRate float64 `json:"rate"`
	At       Instant `json:"at"`
	// BeforeLull is the lowest rate that paged before the fault ended and came back. A receiver whose alert
	// stood throughout has had no page since.
	BeforeLull float64 `json:"before_lull,omitempty"`
}

// SizeLoss is the loss of probes with IP lengths from MinBytes to MaxBytes.
type SizeLoss struct {
	MinBytes int     `json:"min_bytes"`
	MaxBytes int     `json:"max_bytes"`
	Harmed   int     `json:"harmed"`
	LossRate float64 `json:"loss_rate"`
}

// Reach is traffic between two hosts or racks. A rack goes by the name of its ToR.
type Reach struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Pending is the part of a finding's Hits and Harmed that agents have warned of, but not yet reported as lost.
type Pending struct {
	Hits   int `json:"hits"`
	Harmed int `json:"harmed"`
}

// Witness times a fault on one receiver's own clock.
type Witness struct {
	Receiver      string    `json:"receiver"`
	FirstLoss     time.Time `json:"first_loss"`     // the fault's first lost probe, whoever it was meant for
	Onset         time.Time `json:"onset"`          // the best estimate of its switch-on
	OnsetEarliest time.Time `json:"onset_earliest"` // the 99% bound
}

// Route is the traced path of a five-tuple.
type Route struct {
	Tuple   Tuple        `json:"tuple"`
	Clean   bool         `json:"clean,omitempty"`
	Devices []string     `json:"devices,omitempty"` // sender to receiver; "" where unknown
	Hops    []netip.Addr `json:"hops,omitempty"`    // as the switches answered
}

// Rival is another link that some of a finding's hits crossed.
type Rival struct {
	Link     Link `json:"link"`
	Explains int  `json:"explains"` // how many of the hits
}

// Spell is one stretch of a finding's harm, on the fleet timeline.
type Spell struct {
	From  Instant `json:"from"`
	Until Instant `json:"until"`
	Hits  int     `json:"hits"`
}

// Moment is one bar of a finding's timeline. It lasts until the next.
type Moment struct {
	OffsetMS int64 `json:"offset_ms"` // from Started
	Harmed   int   `json:"harmed"`
}
