package load

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	realagent "dropsight/internal/agent"
	"dropsight/internal/agent/uplink"
	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/dial"
)

// host is a sim.Link. It runs the real agent's reporter and uplink, and starts them again after a kill.
type host struct {
	*Config
	addresses []netip.Addr
	disk      *disk
	shared    *sharedOrders
	connect   dial.Func
	process   atomic.Pointer[process] // the latest
}

// process is one run of a host's agent.
type process struct {
	link    *uplink.Uplink
	step    func(p realagent.Source, orders *uplink.Orders, ready bool, now time.Duration)
	replied atomic.Bool // since the last step
	cable   cable
	end     context.CancelFunc
	killed  atomic.Int64 // if it is, until when, on clock.Mono
}

// start begins a run, and returns what keeps the agent running until ctx ends.
func (h *host) start(ctx context.Context) (keepRunning func()) {
	life := h.newProcess(ctx)
	return func() {
		for {
			p := h.process.Load()
			_ = p.link.Run(life) // only a real disk can fail
			if !clock.Sleep(ctx, time.Duration(p.killed.Load())-clock.Mono()) || ctx.Err() != nil {
				return
			}
			life = h.newProcess(ctx)
		}
	}
}

func (h *host) newProcess(ctx context.Context) (life context.Context) {
	p, c := &process{}, client.New(h.Collectors, h.Agent)
	life, p.end = context.WithCancel(ctx)
	c.DialWith(p.cable.plugIn(h.connect))
	h.disk.mount()
	p.link = uplink.New(h.disk, c)
	p.link.Played, p.link.Addresses = true, func() ([]netip.Addr, error) { return h.addresses, nil }
	p.link.OnReply = func(reply *api.HeartbeatReply) {
		h.shared.share(reply)
		p.replied.Store(true)
	}
	p.step = realagent.Reporting(p.link)
	h.process.Store(p)
	return life
}

func (h *host) Orders() *uplink.Orders { return h.process.Load().link.Orders() }

func (h *host) Calls(now time.Duration) bool {
	p := h.process.Load()
	return p.replied.Load() || p.link.Due(now)
}

func (h *host) Step(s realagent.Source) {
	if p := h.process.Load(); p.killed.Load() == 0 && p.link.Orders() != nil {
		p.replied.Store(false)
		p.step(s, p.link.Orders(), true, clock.Mono())
	}
}

func (h *host) Interrupt(cause api.Cause, length time.Duration) {
	p, until := h.process.Load(), clock.Mono()+length
	switch cause {
	case api.Paused:
		p.cable.heldUntil.Store(int64(until))
	case api.Restarted:
		p.cable.cutUntil.Store(never) // so that it says no goodbye
		p.killed.Store(int64(until))
		p.end()
	default:
		p.cable.cutUntil.Store(max(p.cable.cutUntil.Load(), int64(until)))
	}
}

// reconnect ends a cut-off early.
func (h *host) reconnect() {
	if p := h.process.Load(); p.killed.Load() == 0 {
		p.cable.cutUntil.Store(0)
	}
}
