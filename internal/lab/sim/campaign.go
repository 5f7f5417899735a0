package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/topology"
)

// Campaign is many like faults at random places, shared out among independent fleets that run in parallel.
type Campaign struct {
	Config
	Rate     float64       `json:"loss"`
	For      time.Duration `json:"for"`
	Switches bool          `json:"switches"` // each fault is on every link of a switch
	Every    time.Duration `json:"every"`    // between faults in one fleet
	WarmUp   time.Duration `json:"warm_up"`  // before the first
	// StepUp, if set, multiplies the background halfway through the faults and the quiet time.
	StepUp   float64  `json:"step_up"`
	Standing Standing `json:"standing,omitzero"`
	// Failover, if set, is the time at which the leader is replaced.
	Failover time.Duration `json:"failover,omitempty"`

	Fleets int           `json:"-"`
	Faults int           `json:"-"`
	Quiet  time.Duration `json:"-"` // without faults in each fleet, after the last
	Only   int           `json:"-"` // if set, the one fleet to run, from 1
	// Watch, if set, is a time in that fleet. For watchFor from then on it writes its debug log to Log, and then ends.
	Watch time.Duration `json:"-"`
	Log   io.Writer     `json:"-"`
}

const (
	// Deadline is how soon a fault must be named: after its start or, if it lasts longer than 2 s, 13 s after its end.
	Deadline = 15 * time.Second
	// apart keeps two faults on one link from being one episode.
	apart    = 80 * time.Second
	watchFor = 5 * time.Second
)

// Run runs the campaign.
func (c Campaign) Run(ctx context.Context) (*Result, error) {
	switch {
	case c.Fleets < 1 || c.Faults < 0 || !(c.Rate > 0 && c.Rate <= 1) || c.For <= 0 || c.Every < time.Millisecond:
		return nil, errors.New("a campaign needs a fleet, a loss between 0 and 1, a duration, and at least 1 ms between faults")
	case c.WarmUp < 0 || c.Quiet < 0 || c.Only < 0 || c.Only > c.Fleets:
		return nil, errors.New("the warm-up and the quiet time cannot be negative, and the one fleet to run must be among the fleets")
	case c.Watch > 0 && c.Only == 0:
		return nil, errors.New("only one fleet can be watched")
	case !(c.StepUp >= 0 && c.StepUp*c.Background <= 0.01):
		return nil, errors.New("the background must still be between 0 and 0.01 after its step")
	}
	results := make([]Result, c.Fleets)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range c.Fleets {
		if c.Only == 0 || c.Only == i+1 {
			group.Go(func() error { return c.runFleet(ctx, i, &results[i]) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var total Result
	for i := range results {
		total.Add(&results[i])
	}
	return &total, nil
}

func (c Campaign) runFleet(ctx context.Context, number int, r *Result) error {
	cfg := c.Config
	cfg.Seed = c.Seed<<16 + uint64(number)
	f, err := New(cfg)
	if err != nil {
		return err
	}
	if err := f.stand(c.Standing); err != nil {
		return err
	}
	trials, last := c.inject(f, (c.Faults+number)/c.Fleets)
	if c.StepUp != 0 {
		f.At((c.WarmUp+last+c.Quiet)/2, func() { f.ScaleBackground(c.StepUp) })
	}
	if c.Failover > 0 {
		f.At(c.Failover, f.Failover)
	}
	f.At(c.WarmUp, func() { f.cost = Cost{} })
	end := last + c.For + Deadline + c.Quiet
	if c.Watch > 0 {
		end = c.Watch + watchFor
		trials = slices.DeleteFunc(trials, func(t trial) bool { return t.faults[0].At > c.Watch })
		f.At(c.Watch-tick, func() { f.logTo(c.Log) })
	}
	for f.Now() < end && err == nil {
		err = cmp.Or(ctx.Err(), f.Run(min(f.Now()+stepEvery, end)))
	}
	*r = score(f, trials)
	for _, notes := range [][]Note{r.Notes, r.Slowest} {
		for i := range notes {
			notes[i].Seed, notes[i].Fleet = c.Seed, number+1
		}
	}
	return err
}

// logTo sends the process's debug log to w, with the fleet's time on each line.
func (f *Fleet) logTo(w io.Writer) {
	slog.SetDefault(slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String(a.Key, fmt.Sprintf("%.3f", f.Now().Seconds()))
		}
		return a
	}})))
}

// trial is a fault of a campaign: on one link, or on all of a switch's.
type trial struct {
	faults []*Fault
	device string // if it is a switch
}

func (t trial) firstLoss() time.Duration {
	first := t.faults[0].At + t.faults[0].For
	for _, fault := range t.faults {
		if fault.crossed != nil {
			first = min(first, fault.First)
		}
	}
	return first
}

// inject draws from a source of its own, so that a seed gives the same faults whatever the agents do.
func (c Campaign) inject(f *Fleet, n int) (trials []trial, last time.Duration) {
	t, random := c.Topology, newRandom(f.cfg.Seed, 2)
	var switches []topology.DeviceID
	for id, d := range t.Devices {
		if !d.Host {
			switches = append(switches, topology.DeviceID(id))
		}
	}
	free := make([]time.Duration, max(len(t.Links), len(switches)))
	at, byTier := c.WarmUp, tiersOf(t)
	for len(trials) < n {
		place := random.IntN(len(t.Links))
		if c.Switches {
			place = random.IntN(len(switches))
		} else if c.ByTier {
			place = int(byTier.draw(random))
		}
		if free[place] > at || !c.Switches && f.standsOn(topology.LinkID(place)) {
			at += c.Every / 16
			continue
		}
		free[place] = at + 2*c.For + apart
		// Faults that start in step with the collector would hide its part of the wait.
		fault := Fault{Link: topology.LinkID(place), At: at + random.within(stepEvery).Truncate(time.Microsecond), For: c.For, Rate: c.Rate}
		if c.Switches {
			trials = append(trials, trial{f.FailSwitch(switches[place], fault), t.Devices[switches[place]].Name})
		} else {
			trials = append(trials, trial{faults: []*Fault{f.Inject(fault)}})
			for _, twin := range t.Twins(fault.Link) {
				free[twin] = free[place]
			}
		}
		at += c.Every
	}
	return trials, at
}
