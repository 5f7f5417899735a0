package score

import (
	"net/netip"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/scenario"
)

// earlyHits is how many of a fault's first harmed trains are kept one by one.
const earlyHits = 1024

// Truth is a digest of the truth log. It is not safe for concurrent use.
type Truth struct {
	Harm    map[harmKey]*harm
	Flipped []flipped

	clos *clos.Clos
}

type harmKey struct {
	Event string
	Link  api.Link
}

// harm is what one event did to the probes on one link.
type harm struct {
	Probes, Trains int
	First, Last    time.Time
	Early          []hit
	Pairs          map[pair]bool // whose packets of any kind were dropped
	Vanished       bool          // a flip kept a packet from its receiver, or changed whom it seems to be from or for
}

// pair is a sender and a receiver, by name.
type pair struct{ Sender, Receiver string }

type hit struct {
	At               time.Time
	Tuple            api.Tuple
	Sender, Receiver string
}

// flipped is one flipped packet.
type flipped struct {
	At    time.Time
	To    string // the host that it reached, if any
	Trace bool
	Flips []api.Flip
}

// NewTruth returns an empty digest.
func NewTruth(c *clos.Clos) *Truth {
	return &Truth{clos: c, Harm: map[harmKey]*harm{}}
}

// Add takes in one line of the log.
func (t *Truth) Add(h fabric.Harm) {
	if h.Event == scenario.BackgroundID {
		return
	}
	if len(h.Flips) > 0 && h.Tuple.Proto == "udp" {
		const messagePort = api.DefaultPort + 16
		for range max(h.Packets, 1) {
			t.Flipped = append(t.Flipped, flipped{h.Time, h.DeliveredTo, !h.Probe && h.Tuple.DstPort != messagePort, h.Flips})
		}
	}
	key := harmKey{h.Event, h.Link}
	sum := t.Harm[key]
	if sum == nil {
		sum = &harm{Pairs: map[pair]bool{}}
		t.Harm[key] = sum
	}
	this := hit{h.Time, h.Tuple, t.host(h.Tuple.Src), t.host(h.Tuple.Dst)}
	if h.Change == "drop" {
		sum.Pairs[pair{this.Sender, this.Receiver}] = true
	}
	if !h.Probe {
		return
	}
	if sum.Probes == 0 {
		sum.First = h.Time
	}
	sum.Probes, sum.Trains = sum.Probes+max(h.Packets, 1), sum.Trains+1
	sum.First, sum.Last = earlier(sum.First, h.Time), later(sum.Last, h.Time)
	if len(sum.Early) < earlyHits {
		sum.Early = append(sum.Early, this)
	}
	if len(h.Flips) > 0 && (h.DeliveredTo != this.Receiver || h.Flips[0].Layer != "payload") {
		sum.Vanished = true
	}
}

// Tuples returns the five-tuples of every fault's first hits. The scorer needs their routes.
func (t *Truth) Tuples() (tuples []api.Tuple) {
	for _, h := range t.Harm {
		for _, early := range h.Early {
			tuples = append(tuples, early.Tuple)
		}
	}
	return tuples
}

func (t *Truth) host(addr netip.Addr) string {
	if d, ok := t.clos.Owner(addr); ok {
		return t.clos.Devices[d].Name
	}
	return ""
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
