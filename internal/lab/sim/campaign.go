package sim

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"dropsight/internal/topology"
)

// Campaign is many like faults on random links, shared out among independent fleets that run in parallel.
type Campaign struct {
	Config
	Fleets int
	Faults int
	Rate   float64
	For    time.Duration
	Every  time.Duration // between faults in one fleet
	Quiet  time.Duration // without faults in each fleet, after the last
}

const (
	// Deadline is how soon a fault must be named: after its start or, if it lasts longer than 2 s, 13 s after its end.
	Deadline = 15 * time.Second
	// warmUp lets the plan follow the background.
	warmUp = 10 * time.Second
	// apart keeps two faults on one link from being one episode.
	apart = 80 * time.Second
)

// Run runs the campaign.
func (c Campaign) Run(ctx context.Context) (*Result, error) {
	if c.Fleets < 1 || c.Faults < 0 || c.Rate <= 0 || c.Rate > 1 || c.For <= 0 || c.Every < time.Millisecond {
		return nil, errors.New("a campaign needs a fleet, a loss between 0 and 1, a duration, and at least 1 ms between faults")
	}
	fleets, faults, errs := make([]*Fleet, c.Fleets), make([][]*Fault, c.Fleets), make([]error, c.Fleets)
	var wg sync.WaitGroup
	for i := range c.Fleets {
		cfg := c.Config
		cfg.Seed = c.Seed<<16 + uint64(i)
		wg.Go(func() { fleets[i], faults[i], errs[i] = c.runFleet(ctx, cfg, (c.Faults+i)/c.Fleets) })
	}
	wg.Wait()
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	var total Result
	for i, f := range fleets {
		total.score(f, faults[i])
		total.Measured += f.locator.Background() / float64(c.Fleets)
	}
	return &total, nil
}

func (c Campaign) runFleet(ctx context.Context, cfg Config, n int) (*Fleet, []*Fault, error) {
	f, err := New(cfg)
	if err != nil {
		return nil, nil, err
	}
	var faults []*Fault
	free := make([]time.Duration, len(cfg.Topology.Links))
	at := warmUp
	for len(faults) < n {
		l := f.random.IntN(len(free))
		if free[l] > at {
			at += c.Every / 16
			continue
		}
		faults = append(faults, f.Inject(Fault{Link: topology.LinkID(l), At: at, For: c.For, Rate: c.Rate}))
		for _, twin := range cfg.Topology.Twins(topology.LinkID(l)) {
			free[twin] = at + 2*c.For + apart
		}
		at += c.Every
	}
	for end := at + c.For + Deadline + c.Quiet; f.Now() < end && err == nil; {
		err = cmp.Or(ctx.Err(), f.Run(min(f.Now()+stepEvery, end)))
	}
	return f, faults, err
}
