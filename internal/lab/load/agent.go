package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/lab/played"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	maxBatch    = 1000    // reports in an upload
	spare       = 400_000 // probes/s for tests, as a real agent with offloads offers
	warningHits = 3       // in a heartbeat, with Config.Warnings
)

// agent is one simulated agent.
type agent struct {
	*run
	host   topology.DeviceID
	id     uint64  // its Run
	rate   float64 // reports/s
	busy   bool
	played *played.Agent
	client *client.Client
	waker  *client.Waker
	epoch  atomic.Int64 // the fleet timeline, less the wall clock

	beatNow, uploadNow chan struct{}

	mu       sync.Mutex
	warnings []api.Hit
	warned   api.Instant // all harm up to then is in warnings, or has been
	made     uint64
	outbox   []api.Report
	births   []time.Duration // of those reports
	results  []api.TaskResult

	// These belong to beat.
	interval time.Duration
	beats    []time.Duration // how long each took
	missed   int
	tasks    []uint64      // that it has begun
	waited   time.Duration // for its first orders

	// These belong to upload. Report N is sent and acknowledged before any later one.
	sent      uint64
	hits      int
	latencies []time.Duration // of report N at N-1
	acks      []time.Duration // when each upload was acknowledged
	retries   int
}

// A purpose has random numbers of its own, so that the collectors' timing does not change which probes are lost.
type purpose uint64

const (
	forBeats purpose = iota
	forChatter
	forPhase
	forLosses
	forHits
	forTasks
)

// newRand returns the agent's nth generator for a purpose, which follows from the run's seed.
func (a *agent) newRand(p purpose, n int) *rand.Rand {
	return rand.New(rand.NewPCG(rotation.Mix(a.Seed), rotation.Mix(uint64(a.host)<<40|uint64(p)<<32|uint64(n))))
}

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (a *agent) name() string { return a.fabric.Devices[a.host].Name }

func (a *agent) now() api.Instant { return api.Instant(a.epoch.Load() + time.Now().UnixMicro()) }

// checkIn returns once the agent has its orders.
func (a *agent) checkIn(ctx context.Context, rng *rand.Rand) error {
	for began, failures := time.Now(), 0; ; {
		switch ready, err := a.sendHeartbeat(ctx, rng); {
		case err != nil:
			if failures++; failures == 3 {
				return err
			}
		case ready:
			a.waited = time.Since(began)
			return nil
		case !a.rest(ctx, rng):
			return ctx.Err()
		}
	}
}

func (a *agent) rest(ctx context.Context, rng *rand.Rand) bool {
	return clock.Wait(ctx, a.interval*9/10+time.Duration(rng.Int64N(int64(a.interval/5+1))), a.beatNow)
}

func (a *agent) beat(ctx context.Context, rng *rand.Rand) {
	for a.rest(ctx, rng) {
		_, _ = a.sendHeartbeat(ctx, rng) // it counts the failure
		if a.measuring() && a.Warnings > 0 {
			a.interval = time.Duration(float64(time.Second) / a.Warnings)
			for range warningHits {
				a.warn(a.anyLoss(rng), 0, false)
			}
		}
	}
}

func (a *agent) sendHeartbeat(ctx context.Context, rng *rand.Rand) (ready bool, err error) {
	a.mu.Lock()
	warnings, heard := a.warnings[:min(len(a.warnings), api.MaxWarnings)], a.warned
	results := a.results
	a.warnings, a.results = nil, nil
	a.mu.Unlock()
	if a.harm == nil {
		heard = a.now().Add(-played.Grace)
	}
	hb := a.played.Heartbeat(a.now(), heard, rng)
	if hb.Warnings, hb.Results = warnings, results; a.harm != nil {
		hb.Spare = spare
	}
	began := time.Now()
	reply, timing, err := a.client.TimedHeartbeat(ctx, hb)
	if err != nil {
		if ctx.Err() == nil {
			a.missed++
		}
		a.interval = time.Second // as a real agent's after a failure
		return false, err
	}
	a.beats, a.interval = append(a.beats, time.Since(began)), reply.Interval
	if timing.Received-timing.Sent < 20*time.Millisecond || a.epoch.Load() == 0 {
		a.epoch.Store(int64(reply.Now.Add(clock.Mono()-(timing.Sent+timing.Received)/2)) - time.Now().UnixMicro())
	}
	a.waker.Replied(reply)
	a.startTasks(reply.Tasks)
	if ready = a.played.Obey(reply); ready && hb.Assignment != "" && hb.Assignment != a.played.Assignment().Version {
		nudge(a.beatNow) // new orders are confirmed at once
	}
	return ready, nil
}

// startTasks answers each new task after as long as a real agent would take.
func (a *agent) startTasks(tasks []api.Task) {
	const ticks = 40 * time.Millisecond
	for _, task := range tasks {
		if slices.Contains(a.tasks, task.ID) {
			continue
		}
		a.tasks = append(a.tasks, task.ID)
		a.fabric.Begin(task, a.now().Add(ticks/4))
		rng := a.newRand(forTasks, len(a.tasks))
		time.AfterFunc(task.For+ticks, func() {
			result := a.fabric.Finish(task, a.harm.on, rng)
			a.mu.Lock()
			defer a.mu.Unlock()
			a.results = append(a.results, result)
			nudge(a.beatNow)
		})
	}
}

// chatter makes reports of one random loss each, as a Poisson process.
func (a *agent) chatter(ctx context.Context, rng *rand.Rand) {
	for t := rng.ExpFloat64() / a.rate; t < a.Duration.Seconds(); t += rng.ExpFloat64() / a.rate {
		birth := time.Duration(t * float64(time.Second))
		if wait := birth - time.Since(a.start); wait > 0 && !clock.Sleep(ctx, wait) {
			return
		}
		a.queue(birth, a.anyLoss(rng), nil)
	}
}

func (a *agent) anyLoss(rng *rand.Rand) []api.Hit {
	return []api.Hit{a.hit(a.fabric.Flow(a.played.Peer(rng), a.host, rng), a.now().Add(-played.Grace), rng)}
}

func (a *agent) hit(w played.Flow, at api.Instant, rng *rand.Rand) api.Hit {
	hit := a.played.Hit(api.Loss, w, at, rng)
	hit.Wall = time.Now().Add(at.Sub(a.now()))
	return hit
}

func (a *agent) queue(birth time.Duration, hits []api.Hit, tallies []api.Tally) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.made++
	a.births, a.outbox = append(a.births, birth), append(a.outbox, api.Report{
		ID: api.ReportID{Run: a.id, N: a.made}, Agent: a.name(), At: a.now(), Wall: time.Now(),
		Boot: "00000000-0000-4000-8000-000000000000", Mono: birth, Hits: hits, Tallies: tallies,
	})
	nudge(a.uploadNow)
}

// report makes the agent's reports for the run's duration, and returns once they are delivered.
func (a *agent) report(ctx context.Context) {
	select {
	case <-a.begin:
	case <-ctx.Done():
		return
	}
	go func() {
		defer close(a.uploadNow)
		if a.harm != nil {
			a.sense(ctx)
		} else {
			a.chatter(ctx, a.newRand(forChatter, 0))
		}
	}()
	for range a.uploadNow {
		for a.upload(ctx) {
		}
	}
}

// upload delivers one batch. It reports whether there was one, and it got through.
func (a *agent) upload(ctx context.Context) bool {
	a.mu.Lock()
	n := min(len(a.outbox), maxBatch)
	batch, births := a.outbox[:n], a.births[:n]
	a.outbox, a.births = a.outbox[n:], a.births[n:]
	a.mu.Unlock()
	if a.sent += uint64(n); n == 0 {
		return false
	}
	for a.client.Upload(ctx, batch) != nil {
		if a.retries++; !clock.Sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
	now := time.Since(a.start)
	for i, birth := range births {
		a.latencies, a.hits = append(a.latencies, now-birth), a.hits+len(batch[i].Hits)
	}
	a.acks = append(a.acks, now)
	return true
}
