package fast

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// A flight stays with the part whose host sent it until it needs what only one part has: a host's interface,
// a switch's budget of replies, or the count of a flip. It is then handed over, with all that it has met so far.
//
// The message has a byte of flags, then the link, the sender, the path and the length of the flips in 4 bytes each,
// then the flips as JSON, and the frame as a fold.
const (
	handoverHeader = 1 + 4*4

	flagProbe   = 1
	flagCrossed = 2 // the flight is at the far end of the link, and not before its faults

	// countingPart spends the count of every flip that has one.
	countingPart = 0
)

var be = binary.BigEndian

// handOver sends f to another part, which carries it on from that link.
func (w *walker) handOver(part int, f *flight, link int, flags byte) {
	share := w.config.Share
	if f.probe {
		flags |= flagProbe
	}
	var flips []byte
	if f.flips != nil {
		flips, _ = json.Marshal(retimed(slices.Clone(f.flips), share.Clock.Lab)) // they hold nothing that could fail
	}
	w.message = append(w.message[:0], flags)
	for _, field := range [...]int{link, f.from, f.path, len(flips)} {
		w.message = be.AppendUint32(w.message, uint32(field))
	}
	w.message = w.folder.Fold(append(w.message, flips...), &f.Packet)
	share.Tunnel.Send(part, w.message)
}

// takeOver carries on a flight from another part, and reports whether the message was one.
func (w *walker) takeOver(message []byte) bool {
	if len(message) < handoverHeader {
		return false
	}
	field := func(i int) int { return int(be.Uint32(message[1+4*i:])) }
	flags, link, from, path, flipsEnd := message[0], field(0), field(1), field(2), handoverHeader+field(3)
	if link >= len(w.clos.Links) || from >= len(w.clos.Devices) || flipsEnd > len(message) {
		return false
	}
	frame, _ := w.unfolder.Unfold(message[flipsEnd:])
	p, ok := packet.Parse(frame)
	if !ok {
		return false
	}
	f := &w.entering
	*f = flight{Packet: p, from: from, path: path, probe: flags&flagProbe != 0}
	if flipsEnd > handoverHeader {
		if json.Unmarshal(message[handoverHeader:flipsEnd], &f.flips) != nil {
			return false
		}
		retimed(f.flips, w.config.Share.Clock.Local)
	}
	if w.readHeader(f); flags&flagCrossed != 0 {
		w.arrive(f, link)
	} else {
		w.suffer(f, link, w.sitesOn(link))
	}
	return true
}

func retimed(harms []fabric.Harm, convert func(time.Time) time.Time) []fabric.Harm {
	for i := range harms {
		harms[i].Time = convert(harms[i].Time)
	}
	return harms
}

// countedElsewhere reports whether another part decides if one of the sites flips f.
func (n *network) countedElsewhere(f *flight, sites []site) bool {
	share := n.config.Share
	return share != nil && share.Part != countingPart && f.probe &&
		slices.ContainsFunc(sites, func(s site) bool { return s.Count > 0 })
}

// inlet carries the flights that one other part hands over.
type inlet struct {
	mu     sync.Mutex
	walker *walker // nil once closed
	alarm  *time.Timer
}

// openInlets returns an inlet for each part, and none if the fabric is not shared.
func (n *network) openInlets() (inlets []*inlet) {
	share := n.config.Share
	if share == nil {
		return nil
	}
	for range share.Parts {
		in := &inlet{walker: n.newWalker()}
		in.alarm = time.AfterFunc(time.Hour, func() { in.carry(nil) })
		inlets = append(inlets, in)
	}
	share.Tunnel.Receive(func(part int, message []byte) { inlets[part].carry(message) })
	return inlets
}

// carry takes on the message, if there is one, after the held flights that are due.
func (in *inlet) carry(message []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	w := in.walker
	if w == nil {
		return
	}
	if len(w.held) > 0 {
		w.release(time.Now())
	}
	if message != nil && !w.takeOver(message) {
		w.drop("a damaged message from another part", 1)
	}
	if len(w.held) > 0 {
		in.alarm.Reset(time.Until(w.held[0].due))
	}
}

func (in *inlet) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.walker = nil
}
