package virtual

import (
	"net/netip"
	"syscall"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/prober"
	"dropsight/internal/agent/wire"
	"dropsight/internal/lab/fabric/packet"
	"dropsight/internal/rotation"
)

const (
	meanWakeUp   = 100 * time.Microsecond // from a timer to its thread
	longestStall = 20 * time.Millisecond
	shaperQueue  = 10 * time.Millisecond
)

// nic is an agent's interface to the fabric.
type nic struct {
	device int
	addrs  []netip.Addr
	phase  time.Duration // of the machine's timers
	ring   *ring

	refused  float64   // the share of sends that a firewall refuses
	shapedTo float64   // bytes a second, or 0
	idleAt   time.Time // of the shaper
	shed     uint64    // by the shaper, since the last reading
}

// host is a process as its prober sees it: a prober.Host, with its Monitor and Sockets.
type host struct {
	*process
	layout hostnet.Layout
	frame  []byte
}

func (h *host) OwnAddresses() ([]netip.Addr, error)              { return h.nic.addrs, nil }
func (h *host) RunDelay() time.Duration                          { return 0 }
func (h *host) Continued() bool                                  { return false }
func (h *host) MaxSegments() int                                 { return wire.MaxCount }
func (h *host) Holding([]netip.Addr, time.Duration) []netip.Addr { return nil }
func (h *host) Changed() bool                                    { return false }
func (h *host) Suspect([]hostnet.Pair)                           {}
func (h *host) SetTraffic(hostnet.Traffic)                       {}
func (h *host) Close()                                           {}

func (h *host) OpenMonitor([]netip.Addr) (prober.Monitor, hostnet.Reading, error) {
	return h, hostnet.Reading{Layout: &h.layout}, nil
}

func (h *host) OpenSockets(*hostnet.Layout, rotation.Ports) (prober.Sockets, error) { return h, nil }

func (h *host) OpenRing(_ *hostnet.Layout, _ []netip.Addr, _ rotation.Ports, bytes int) (prober.Ring, error) {
	r := &ring{world: h.world, phase: h.nic.phase, blocks: bytes / blockSize}
	h.locked(func() {
		if !h.gone() {
			h.nic.ring = r
		}
	})
	return r, nil
}

func (h *host) Read(bool, []hostnet.Sighting, hostnet.Holding) (hostnet.Reading, error) {
	r := hostnet.Reading{Layout: &h.layout}
	h.locked(func() { r.Outbound, h.nic.shed = h.nic.shed, 0 })
	return r, nil
}

func (h *host) Send(out wire.Outgoing) error {
	var refused, shed bool
	h.locked(func() {
		refused = h.nic.refused > 0 && h.refusals.For(time.Now(), nil).Float64() < h.nic.refused
		shed = !refused && h.nic.shape(len(out.Payload))
	})
	if refused {
		return syscall.EPERM
	}
	if !shed && !h.gone() {
		h.frame = packet.Offloaded(h.frame, out.Tuple, out.TOS(), out.TTL, out.Payload, out.Segment).Frame
		h.send(h.nic.device, h.frame)
	}
	return nil
}

// shape reports whether the shaper drops so many bytes. It delays nothing.
func (n *nic) shape(bytes int) bool {
	if n.shapedTo == 0 {
		return false
	}
	backlog := max(time.Until(n.idleAt), 0)
	if backlog > shaperQueue {
		n.shed++
		return true
	}
	n.idleAt = time.Now().Add(backlog + time.Duration(float64(bytes)/n.shapedTo*float64(time.Second)))
	return false
}

// Every wakes a little late, and skips the ticks that it has missed, as a timerfd does.
func (h *host) Every(interval time.Duration, tick func() (time.Duration, bool)) error {
	due := time.Now().Add(h.nic.phase % interval)
	for more := true; more; interval, more = tick() {
		if behind := time.Since(due); behind >= 0 {
			due = due.Add(behind.Truncate(interval) + interval)
		}
		var late time.Duration
		h.locked(func() {
			rng := h.wakeUps.For(due, nil)
			late = time.Duration(rng.ExpFloat64() * float64(meanWakeUp))
			if rng.Float64() < h.stalls*interval.Seconds() {
				late += time.Duration(rng.Int64N(int64(longestStall)))
			}
		})
		time.Sleep(time.Until(due) + late)
		h.awaitCPU()
	}
	return nil
}
