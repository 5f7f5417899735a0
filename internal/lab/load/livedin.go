package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/dial"
	"dropsight/internal/lab/front"
	"dropsight/internal/lab/sim"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

const (
	// A run has leastFaults floor faults, and a long one has one every faultsApart.
	leastFaults, faultsApart = 100, 5 * time.Second
	leastFaultTime           = 10 * time.Second
	// pagedShare of those must page in time.
	pagedShare = 0.99
	// ordersTimeout is how long the agents may take to get their first orders.
	ordersTimeout = 2 * time.Minute
	// longestKill is the longest that the simulation keeps an agent down.
	longestKill = 20 * time.Second
	// fairLag is the most by which the played agents may fall behind the clock.
	fairLag = time.Second
	// One shard keeps up with hostsPerShard at a background of 1e-4.
	hostsPerShard = 700
	pollEvery     = 100 * time.Millisecond
)

// campaign returns one that lasts for the run's duration.
func (r *run) campaign() (c sim.Campaign, err error) {
	window := r.Duration - r.StartOver - sim.ColdStart - faultLasts - sim.Deadline
	switch {
	case r.Agents != len(r.fabric.Hosts):
		return c, fmt.Errorf("a lived-in fleet is played whole: give --agents %d", len(r.fabric.Hosts))
	case window < leastFaultTime:
		return c, fmt.Errorf("a lived-in fleet needs a duration of %v or more", r.Duration-window+leastFaultTime)
	}
	c = sim.Campaign{
		Config: sim.Config{Topology: r.fabric.Topology, Seed: r.Seed, Background: r.Background, Tests: true},
		Rate:   plan.PromisedLoss, For: faultLasts, WarmUp: sim.ColdStart, Standing: r.Standing,
		Faults: max(leastFaults, int(window/faultsApart)),
	}
	c.Every = window / time.Duration(c.Faults)
	if r.Realistic {
		c.MakeRealistic(r.StartOver)
	}
	c.LiveIn()
	return c, nil
}

func (r *run) playLivedIn(ctx context.Context, viewer *client.Client) (*Result, error) {
	c, err := r.campaign()
	if err != nil {
		return nil, err
	}
	return r.play(ctx, c, viewer)
}

// play connects every host, plays a campaign, and checks the list of saved reports.
func (r *run) play(ctx context.Context, c sim.Campaign, viewer *client.Client) (*Result, error) {
	connected, disconnect := context.WithCancel(ctx)
	defer disconnect()
	ways, err := r.waysOut(connected)
	if err != nil {
		return nil, err
	}
	life, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()

	fmt.Fprintf(r.Progress, "Connecting %d agents.\n", r.Agents)
	stage := sim.Stage{Links: map[topology.DeviceID]sim.Link{}, Shards: min(1+r.Agents/hostsPerShard, runtime.GOMAXPROCS(0))}
	if r.Realistic {
		stage.Shards = min(3*stage.Shards, runtime.GOMAXPROCS(0)) // it has five times the losses
	}
	hosts, began := make([]*host, r.Agents), clock.Mono()
	var acked acks
	var shared sharedOrders
	var first []*host
	starts, late := c.Starts(), []func(){}
	for i, id := range r.fabric.Hosts {
		time.Sleep(began + time.Duration(len(first))*time.Second/connectRate - clock.Mono())
		hosts[i] = &host{Config: &r.Config, addresses: r.fabric.Probed(id), disk: newDisk(&acked), shared: &shared}
		hosts[i].connect = ways[i%len(ways)]
		stage.Links[id] = hosts[i]
		if keepRunning, at := hosts[i].start(life), starts[id]; at > 0 {
			late = append(late, func() {
				if clock.Sleep(life, at) {
					keepRunning()
				}
			})
		} else {
			first = append(first, hosts[i])
			running.Go(keepRunning)
		}
	}
	if !awaitAll(ctx, first, ordersTimeout, func(h *host) bool { return h.Orders() != nil }) {
		return nil, fmt.Errorf("not every agent had its orders after %v", (clock.Mono() - began).Round(time.Second))
	}

	fmt.Fprintf(r.Progress, "Measuring for %v.\n", r.Duration)
	for _, start := range late {
		running.Go(start)
	}
	stage.Behind = func(lag time.Duration) {
		if lag > fairLag {
			fmt.Fprintf(r.Progress, "The played agents are %.1f s behind the clock.\n", lag.Seconds())
		}
	}
	stage.Watch = func(ctx context.Context) []sim.Version { return watchFrom(ctx, viewer, hosts[0]) }
	stopProfile, err := startProfile(r.Profile)
	if err != nil {
		return nil, err
	}
	played, err := c.Play(ctx, stage)
	if err = errors.Join(err, stopProfile()); err != nil {
		return nil, err
	}
	fmt.Fprintf(r.Progress, "%s\nDelivering the last reports.\n", scoreText(played))
	for _, h := range hosts {
		h.reconnect()
	}
	awaitAll(ctx, hosts, longestKill+drainTimeout, func(h *host) bool { return h.disk.Len() == 0 })
	stop()
	running.Wait()

	fmt.Fprintln(r.Progress, "Checking the list of saved reports.")
	result, runs := summarizeHosts(hosts, &acked, played)
	return result, result.verifyRuns(ctx, viewer, runs)
}

// waysOut returns a way to the collectors through each front, or else the direct one.
func (r *run) waysOut(ctx context.Context) (ways []dial.Func, err error) {
	if len(r.Fronts) == 0 {
		return []dial.Func{client.Dialer()}, nil
	}
	ways = make([]dial.Func, len(r.Fronts))
	for i := 0; i < len(ways) && err == nil; i++ {
		ways[i], err = front.Connect(ctx, r.Fronts[i])
	}
	return ways, err
}

// awaitAll reports whether a condition came to hold for all hosts within some time.
func awaitAll(ctx context.Context, hosts []*host, limit time.Duration, holds func(*host) bool) bool {
	for end := clock.Mono() + limit; clock.Sleep(ctx, pollEvery) && clock.Mono() < end; {
		if hosts = slices.DeleteFunc(slices.Clone(hosts), holds); len(hosts) == 0 {
			return true
		}
	}
	return false
}

// watchFrom follows the findings until ctx ends, and moves their times to clock.Mono as a host would.
func watchFrom(ctx context.Context, viewer *client.Client, h *host) (seen []sim.Version) {
	since := client.Filter{Since: time.Now()}
	for ctx.Err() == nil {
		_ = viewer.Follow(ctx, since, func(f *api.Finding) error { // it fails only if it cannot begin
			v := sim.Version{Finding: f.Brief(), At: clock.Mono()}
			ahead := h.process.Load().link.Instant(v.At).Sub(0) - v.At
			v.From, v.Until = v.From.Add(-ahead), v.Until.Add(-ahead)
			seen = append(seen, v)
			return nil
		}, func(error) {})
		clock.Sleep(ctx, pollEvery)
	}
	return seen
}

func summarizeHosts(hosts []*host, acked *acks, played *sim.Played) (*Result, map[uint64]delivery) {
	r, runs := &Result{Agents: len(hosts), LivedIn: played}, map[uint64]delivery{}
	for _, h := range hosts {
		maps.Copy(runs, h.disk.runs)
		r.Made += h.disk.made
	}
	r.Acknowledged, r.Uploads, r.Latency, r.LongestGapMS = acked.reports, acked.uploads, acked.spread(), ms(acked.longestGap)
	r.PerSecond, r.HitsPerSecond = float64(acked.reports)/played.Cost.Seconds, float64(acked.hits)/played.Cost.Seconds
	return r, runs
}

func pagedInTime(p *sim.Played) int { return p.Page.Total(int(sim.Deadline.Milliseconds())) }

func sum(p *sim.Played, counts ...sim.Count) (n int) {
	for _, count := range counts {
		n += p.Counts[count]
	}
	return n
}

// livedInErr returns an error unless the collectors kept their promises, in a fair trial.
func livedInErr(p *sim.Played) error {
	due, paged := p.Counts[sim.Due], pagedInTime(p)
	wrong, misjudged := sum(p, sim.FalseBlames, sim.FalseFindings, sim.BurstsPaged), sum(p, sim.StandingWrongs...)
	switch {
	case p.LagSeconds > fairLag.Seconds():
		return fmt.Errorf("the played agents fell %.1f s behind: give them more cores", p.LagSeconds)
	case float64(paged) < pagedShare*float64(due) || wrong+misjudged > 0:
		return fmt.Errorf("%d of %d floor faults paged in time, %d findings are false, and standing faults were misjudged %d times",
			paged, due, wrong, misjudged)
	}
	return nil
}

func line(heading, format string, args ...any) string {
	return fmt.Sprintf("%-14s%s", heading, fmt.Sprintf(format, args...))
}

// scoreText is known as soon as the play ends. Checking the reports can take minutes more.
func scoreText(p *sim.Played) string {
	return strings.Join([]string{
		line("played", "at most %.2f s behind the clock", p.LagSeconds),
		line("standing", "%d must page: %d late or never, %d paged again, %d closed; %d harmless ones paged",
			p.Counts[sim.StandingDue], p.Counts[sim.StandingLate], p.Counts[sim.StandingPagedAgain],
			p.Counts[sim.StandingClosed], p.Counts[sim.HarmlessPaged]),
		line("false", "%d blames, %d other findings, %d bursts paged",
			p.Counts[sim.FalseBlames], p.Counts[sim.FalseFindings], p.Counts[sim.BurstsPaged]),
		line("floor faults", "%d placed and %d paged in 15 s, of %d; median %.1f s, p90 %.1f s",
			p.Counts[sim.Named], pagedInTime(p), p.Counts[sim.Due], p.Seconds(0.5), p.Seconds(0.9)),
	}, "\n")
}

func (r *Result) livedInText() string {
	var lines []string
	for _, note := range r.LivedIn.Notes {
		lines = append(lines, line("note", "%s", note.Text))
	}
	return strings.Join(append(lines,
		line("reports", "%d of %d acknowledged, %.0f a second with %.0f hits; %v",
			r.Acknowledged, r.Made, r.PerSecond, r.HitsPerSecond, r.Latency),
		line("listed", "%d lost, %d duplicated, %d invented", r.Lost, r.Duplicated, r.Invented),
		scoreText(r.LivedIn),
	), "\n")
}
