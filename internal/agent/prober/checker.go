package prober

import (
	"time"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/hostnet"
	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// checker reads the host's drop counters off the probe path, because netlink can block.
type checker struct {
	asked   time.Duration
	busy    bool
	asks    chan struct{}
	results chan checked
}

type checked struct {
	engine.Check
	err error
}

func startChecker(ifaces []hostnet.Interface) (*checker, error) {
	reader, err := hostnet.OpenDrops(ifaces)
	if err != nil {
		return nil, err
	}
	began := instant(clock.Mono())
	first, err := reader.Read()
	if err != nil {
		reader.Close()
		return nil, err
	}
	c := &checker{asks: make(chan struct{}, 1), results: make(chan checked, 1)}
	go c.run(reader, first, began)
	return c, nil
}

func (c *checker) run(reader *hostnet.DropReader, last hostnet.Drops, from api.Instant) {
	defer reader.Close()
	for range c.asks {
		began := instant(clock.Mono())
		now, err := reader.Read()
		c.results <- checked{engine.Check{
			From: from, Began: began, Until: instant(clock.Mono()),
			Overruns: rise(last.Overruns, now.Overruns), Discards: rise(last.Discards, now.Discards),
			Backlog: rise(last.Backlog, now.Backlog), Outbound: rise(last.Outbound, now.Outbound), Outages: rise(last.Outages, now.Outages),
		}, err}
		last, from = now, began
	}
}

// rise counts a total that fell, as when a qdisc is removed, as one drop: some may have gone with it.
func rise(before, after uint64) uint64 {
	if after < before {
		return 1
	}
	return after - before
}

func (c *checker) ask(now time.Duration) {
	const spacing = 35 * time.Millisecond
	if !c.busy && now-c.asked >= spacing {
		c.busy, c.asked = true, now
		c.asks <- struct{}{}
	}
}

func (c *checker) collect(e *engine.Engine) error {
	select {
	case r := <-c.results:
		c.busy = false
		if r.err == nil {
			e.Checked(r.Check)
		}
		return r.err
	default:
		return nil
	}
}

func (c *checker) stop() { close(c.asks) }
