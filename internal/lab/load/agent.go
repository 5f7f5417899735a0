package load

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/topology"
)

const (
	maxBatch    = 1000 // reports in an upload
	probeRate   = 30_000
	warningHits = 3 // in a heartbeat
)

// agent is one simulated agent.
type agent struct {
	*run
	host   topology.DeviceID
	id     uint64  // its Run
	rate   float64 // reports/s
	busy   bool
	client *client.Client
	epoch  atomic.Int64 // the fleet timeline, less the wall clock

	// These belong to beat.
	heartbeat api.Heartbeat
	interval  time.Duration
	beats     []time.Duration // how long each took
	missed    int
	waited    time.Duration // for its first orders

	// These belong to upload. Report N is sent and acknowledged before any later one.
	made, sent uint64
	latencies  []time.Duration // of report N at N-1
	acks       []time.Duration // when each upload was acknowledged
	retries    int
}

func (a *agent) name() string { return a.topology.Devices[a.host].Name }

// checkIn returns once the agent has its orders.
func (a *agent) checkIn(ctx context.Context) (err error) {
	a.heartbeat = api.Heartbeat{Addresses: a.topology.Devices[a.host].Addrs, Run: a.id}
	for began, failures := time.Now(), 0; ; {
		if err = a.sendHeartbeat(ctx); err != nil {
			if failures++; failures == 3 {
				return err
			}
		} else if a.heartbeat.Roster != "" && a.heartbeat.Assignment != "" {
			a.waited = time.Since(began)
			return nil
		} else if !a.rest(ctx) {
			return ctx.Err()
		}
	}
}

func (a *agent) rest(ctx context.Context) bool {
	return sleep(ctx, a.interval*9/10+rand.N(a.interval/5+1))
}

func (a *agent) beat(ctx context.Context) {
	for a.rest(ctx) {
		a.heartbeat.Counters.Sent += uint64(probeRate * a.interval.Seconds())
		a.heartbeat.Counters.Received = a.heartbeat.Counters.Sent
		_ = a.sendHeartbeat(ctx) // it counts the failure
		if a.heartbeat.Warnings = nil; a.warns() {
			a.interval = time.Duration(float64(time.Second) / a.Warnings)
			for range warningHits {
				a.heartbeat.Warnings = append(a.heartbeat.Warnings, a.report(0).Hits...)
			}
		}
	}
}

func (a *agent) warns() bool {
	select {
	case <-a.begin:
		return a.Warnings > 0
	default:
		return false
	}
}

func (a *agent) sendHeartbeat(ctx context.Context) error {
	began := time.Now()
	reply, err := a.client.Heartbeat(ctx, &a.heartbeat)
	if err != nil {
		if ctx.Err() == nil {
			a.missed++
		}
		return err
	}
	a.beats = append(a.beats, time.Since(began))
	a.epoch.Store(int64(reply.Now) - time.Now().UnixMicro())
	a.heartbeat.Name, a.heartbeat.Addresses, a.interval = reply.Name, nil, reply.Interval
	if reply.Roster != nil {
		a.heartbeat.Roster = reply.Roster.Version
	}
	if reply.Assignment != nil {
		a.heartbeat.Assignment = reply.Assignment.Version
	}
	return nil
}

// upload delivers the agent's reports, which come into being as a Poisson process.
func (a *agent) upload(ctx context.Context) {
	select {
	case <-a.begin:
	case <-ctx.Done():
		return
	}
	var births []time.Duration
	for t := rand.ExpFloat64() / a.rate; t < a.Duration.Seconds(); t += rand.ExpFloat64() / a.rate {
		births = append(births, time.Duration(t*float64(time.Second)))
	}
	a.made = uint64(len(births))
	for len(births) > 0 && sleep(ctx, births[0]-time.Since(a.start)) {
		var batch []api.Report
		for now := time.Since(a.start); len(batch) < min(len(births), maxBatch) && births[len(batch)] <= now; {
			a.sent++
			batch = append(batch, a.report(a.sent))
		}
		for a.client.Upload(ctx, batch) != nil {
			if a.retries++; !sleep(ctx, 50*time.Millisecond) {
				return
			}
		}
		now := time.Since(a.start)
		for _, birth := range births[:len(batch)] {
			a.latencies = append(a.latencies, now-birth)
		}
		a.acks, births = append(a.acks, now), births[len(batch):]
	}
}

// report is one lost probe from a random peer, with a traced path.
func (a *agent) report(n uint64) api.Report {
	from := a.host
	for from == a.host {
		from = a.hosts[rand.N(len(a.hosts))]
	}
	wall := time.Now()
	now := api.Instant(a.epoch.Load() + wall.UnixMicro())
	tuple := api.Tuple{
		Src: a.topology.Devices[from].Addrs[0], Dst: a.topology.Devices[a.host].Addrs[0], Proto: "udp",
		SrcPort: api.DefaultPort + 32 + rand.N[uint16](256), DstPort: api.DefaultPort + rand.N[uint16](16),
	}
	hops := a.route(from)
	return api.Report{
		ID: api.ReportID{Run: a.id, N: n}, Agent: a.name(), At: now, Wall: wall,
		Boot: "00000000-0000-4000-8000-000000000000", Mono: wall.Sub(a.start),
		Hits: []api.Hit{{
			Kind: api.Loss, Tuple: tuple, Size: 140, Trains: 1, Sent: 64, Harmed: 1, At: now.Add(-2 * time.Second), Wall: wall.Add(-2 * time.Second),
			Path: &api.Path{At: now, Asked: 1<<len(hops) - 1, Hops: hops},
		}},
	}
}

// route returns the switches on a random shortest path to this agent.
func (a *agent) route(from topology.DeviceID) (hops []netip.Addr) {
	t := a.topology
	at, last := t.Links[t.Devices[from].Out[0]].To, t.Links[t.Devices[a.host].Out[0]].To
	for left := t.Distance(at, last); left != topology.Unreachable; left-- {
		var address netip.Addr
		if addrs := t.Devices[at].Addrs; len(addrs) > 0 {
			address = addrs[0]
		}
		if hops = append(hops, address); left == 0 {
			break
		}
		trunks := t.Trunks(at)
		for i := rand.N(len(trunks)); t.Distance(at, last) == left; i++ {
			if next := t.Links[trunks[i%len(trunks)]].To; t.Distance(next, last) < left {
				at = next
			}
		}
	}
	return hops
}
