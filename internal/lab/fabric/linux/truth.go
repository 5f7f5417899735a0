package linux

import (
	"fmt"
	"sync"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// settleAfter is how long a flip waits for word that a later link dropped its packet.
const settleAfter = 250 * time.Millisecond

// truth turns the switches' logs into the truth log. Its methods may be called concurrently.
type truth struct {
	clos     *clos.Clos
	routes   *fabric.Routes
	attached func(host int) bool
	log      func(fabric.Harm)

	mu     sync.Mutex
	faults []fabric.Fault // by number, from 1
	recent []*event
	met    map[string]*event // by a packet's bytes: the last harm that it met in that form
}

// event is a harmed packet.
type event struct {
	fabric.Harm
	seen   time.Time
	link   int
	before string
	after  packet.Packet
}

// identity is the part of a packet that stays the same from hop to hop.
func identity(p *packet.Packet) string {
	src, dst := p.Addrs()
	return fmt.Sprint(src, dst, p.DSCP()) + string(p.Datagram())
}

// register returns the number that a fault's rules log.
func (t *truth) register(f fabric.Fault) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.faults = append(t.faults, f)
	return len(t.faults)
}

// take handles a packet that was dropped, or that has been flipped.
func (t *truth) take(l logged, p packet.Packet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, dst := p.Addrs(); dst.IsMulticast() {
		return // a kernel's own chatter, which goes no further anyway
	}
	f := &t.faults[l.fault-1]
	e := &event{seen: time.Now(), link: l.link, after: p}
	if f.Do == "flip" {
		undo := f.Params
		p, undo.Mode = p.Clone(), "invert"
		e.Flips = p.Flip(undo)
		for i := range e.Flips {
			e.Flips[i].Value ^= 1
		}
	}
	e.Event, e.Time, e.Link, e.Change, e.Packets = f.ID, l.time, t.clos.API(l.link), f.Change(), 1
	e.Tuple, e.Probe, e.before = p.Tuple(), p.IsProbe(), identity(&p)
	if f.Do != "flip" {
		t.log(e.Harm)
	}
	if earlier := t.met[e.before]; earlier == nil || earlier.Flips != nil {
		t.met[e.before] = e
	}
	t.recent = append(t.recent, e)
}

// settle logs the flips that were seen before a moment, and forgets what else was.
func (t *truth) settle(before time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := 0
	for ; n < len(t.recent) && t.recent[n].seen.Before(before); n++ {
		if e := t.recent[n]; e.Change == "flip" {
			e.DeliveredTo = t.destination(e)
			t.log(e.Harm)
		}
	}
	for _, e := range t.recent[:n] {
		delete(t.met, e.before)
	}
	t.recent = t.recent[n:]
}

// destination returns the host that a flipped packet reached, if any. A switch
// discards it if its header is broken, and every other loss is in the logs.
func (t *truth) destination(e *event) string {
	for range len(t.faults) {
		if next := t.met[identity(&e.after)]; next != nil {
			e = next
		}
	}
	_, dst := e.after.Addrs()
	host, ok := t.clos.HostOf(dst)
	if next := t.clos.Links[e.link].To; t.clos.Devices[next].Tier == clos.Host { // whatever its address has become
		host, ok = next, true
	}
	if !ok || !t.attached(host) || e.Change != "flip" {
		return ""
	}
	hops := 0
	for at := t.clos.Links[e.link].To; at != host; hops++ {
		at = t.clos.Links[t.routes.Group(at, host)[0]].To
	}
	if hops > 0 && (!e.after.HeaderOK() || int(e.after.TTL()) <= hops) {
		return ""
	}
	return t.clos.Devices[host].Name
}
