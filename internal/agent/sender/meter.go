package sender

import (
	"errors"
	"math"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// Shares of Assignment.MaxMbit. The gap between sustained and 1 is room for a second's bursts.
const (
	sustained     = 0.92
	rotationShare = 0.9
	controlShare  = 0.5
	controlBurst  = 30 * time.Millisecond
	trainShare    = 0.01 // of a second's bytes, in one train
	longMessage   = 700  // bytes

	ethernetHeader = 14
)

// ErrHeld says that the orders allow no more traffic for now.
var ErrHeld = errors.New("held back by a pause or the bandwidth limit")

// Meter keeps all that a host sends within its orders. Messages and traces go first, and trains take what is left.
type Meter struct {
	Network
	// Held is when a message or a trace was last held back.
	Held api.Instant

	paused       bool
	tick         time.Duration
	limit        float64 // bytes a second; zero is none
	longest      float64 // bytes in a train
	all, control bucket

	probes, seconds float64 // of the latest trains
}

// bucket is a token bucket that can go into debt.
type bucket struct {
	rate, burst, tokens float64
	filled              api.Instant
}

func (b *bucket) level(now api.Instant) float64 {
	if now > b.filled {
		b.tokens, b.filled = min(b.burst, b.tokens+b.rate*now.Sub(b.filled).Seconds()), now
	}
	return b.tokens
}

func (m *Meter) assign(a *api.Assignment) {
	m.paused, m.tick, m.limit = a.Paused, a.Tick, a.MaxMbit*1e6/8
	m.all.burst, m.control.burst = sustained*m.limit*2*a.Tick.Seconds(), m.limit*controlBurst.Seconds()
	// A second may begin with full buckets, and end with a train and a message in debt. Under a low limit, one frame is much of it.
	m.longest = max(trainShare*m.limit, float64(ethernetHeader+a.MTU))
	spare := m.limit - m.all.burst - m.control.burst - m.longest - longMessage
	m.all.rate = min(sustained*m.limit, max(spare, m.limit/10))
	m.control.rate = m.all.rate * controlShare / sustained
}

// shorten cuts a train of payloads of one size down to what the limit allows at once.
func (m *Meter) shorten(t api.Tuple, count, size int) int {
	if m.limit == 0 {
		return count
	}
	return max(1, min(count, int(m.longest/frameSize(t, size))))
}

// Send sends a message or a trace probe.
func (m *Meter) Send(out wire.Outgoing) error {
	if m.paused {
		return ErrHeld
	}
	if m.limit > 0 {
		now := m.Now()
		if m.control.level(now) <= 0 {
			m.Held = now
			return ErrHeld
		}
		bytes := frameSize(out.Tuple, len(out.Payload))
		m.control.tokens, m.all.tokens = m.control.tokens-bytes, m.all.level(now)-bytes
	}
	return m.Network.Send(out)
}

// room reports whether a train may be sent in the tick that began at now. A host that is short of CPU
// sends less: a tick that ran on would leave the ring unread, and pass for a pause.
func (m *Meter) room(now api.Instant) bool {
	return !m.paused && m.Now().Sub(now) < m.tick && (m.limit == 0 || m.all.level(now) > 0)
}

// sendTrain sends probes of one size that lie back to back in the payload.
func (m *Meter) sendTrain(out wire.Outgoing, size int, unsegmented bool) (err error) {
	probes := out.Payload
	defer m.time(len(probes)/size, m.Now())
	if m.limit > 0 {
		m.all.tokens -= float64(len(probes)/size) * frameSize(out.Tuple, size)
	}
	if !unsegmented && len(probes) > size {
		out.Segment = size
		return m.Network.Send(out)
	}
	for ; len(probes) > 0 && err == nil; probes = probes[size:] {
		out.Payload = probes[:size]
		err = m.Network.Send(out)
	}
	return err
}

func (m *Meter) time(probes int, began api.Instant) {
	const kept = 1 - 1.0/1024 // about a second of the rotation
	m.probes, m.seconds = kept*m.probes+float64(probes), kept*m.seconds+m.Now().Sub(began).Seconds()
}

// Speed returns the probes that the host has lately taken in a second of sending.
// It is low without offloads, and falls at once when a send has had to wait for a CPU.
func (m *Meter) Speed() float64 {
	if m.seconds == 0 {
		return math.Inf(1)
	}
	return m.probes / m.seconds
}

func frameSize(t api.Tuple, payload int) float64 {
	return float64(ethernetHeader + wire.Overhead(t.Src) + payload)
}
