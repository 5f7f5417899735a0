package score

import (
	"maps"
	"net/netip"
	"slices"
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
	clos  *clos.Clos
	harm  map[harmKey]*harm
	flips []flipped
}

type harmKey struct {
	event string
	link  api.Link
}

// harm is what one event did to the probes on one link.
type harm struct {
	probes      int
	first, last time.Time
	early       []hit
	tuples      map[api.Tuple]bool
	vanished    bool // a flip kept a packet from its receiver, or changed whom it seems to be from or for
}

type hit struct {
	at               time.Time
	tuple            api.Tuple
	sender, receiver string
}

// flipped is one flipped packet.
type flipped struct {
	at    time.Time
	to    string // the host that it reached, if any
	trace bool
	flips []api.Flip
}

// NewTruth returns an empty digest.
func NewTruth(c *clos.Clos) *Truth {
	return &Truth{clos: c, harm: map[harmKey]*harm{}}
}

// Add takes in one line of the log.
func (t *Truth) Add(h fabric.Harm) {
	if h.Event == scenario.BackgroundID {
		return
	}
	if len(h.Flips) > 0 && h.Tuple.Proto == "udp" {
		const messagePort = api.DefaultPort + 16
		for range max(h.Packets, 1) {
			t.flips = append(t.flips, flipped{h.Time, h.DeliveredTo, !h.Probe && h.Tuple.DstPort != messagePort, h.Flips})
		}
	}
	if !h.Probe {
		return
	}
	key := harmKey{h.Event, h.Link}
	sum := t.harm[key]
	if sum == nil {
		sum = &harm{first: h.Time, tuples: map[api.Tuple]bool{}}
		t.harm[key] = sum
	}
	sum.probes += max(h.Packets, 1)
	sum.first, sum.last = earlier(sum.first, h.Time), later(sum.last, h.Time)
	this := hit{h.Time, h.Tuple, t.host(h.Tuple.Src), t.host(h.Tuple.Dst)}
	if len(sum.early) < earlyHits {
		sum.early = append(sum.early, this)
		sum.tuples[h.Tuple] = true
	}
	if len(h.Flips) > 0 && (h.DeliveredTo != this.receiver || h.Flips[0].Layer != "payload") {
		sum.vanished = true
	}
}

// Tuples returns the five-tuples of every fault's first hits. The scorer needs their routes.
func (t *Truth) Tuples() (tuples []api.Tuple) {
	for _, h := range t.harm {
		tuples = slices.AppendSeq(tuples, maps.Keys(h.tuples))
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
