// Package recorder plays the agents, viewers and operator of a group of collectors, and records what they see.
// It speaks HTTP itself, so that it chooses the node for every request and shares no retry logic with the product.
package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/lab/history"
	"dropsight/internal/lab/played"
	"dropsight/internal/topology"
)

// settle is how long the locator gets to count the last evidence.
const settle = 6 * time.Second

var errInUse = errors.New("these collectors are in use, and the check makes up reports and findings: give it new ones")

// Dial makes connections.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Config describes the collectors and the load.
type Config struct {
	Nodes                 []string // host:port
	Credentials           string   // the directory that dropsight init wrote
	AgentDial, ViewerDial Dial     // nil for the default
	Rate                  float64  // reports a second
	Seed                  uint64
}

// Recorder is a running load.
type Recorder struct {
	cfg                     Config
	began                   time.Time
	agent, viewer, operator endpoint
	fabric                  *played.Fabric
	clients                 []*client // one for each host
	byHost                  map[topology.DeviceID]*client
	scratch                 string // for the credentials that it issues
	streams                 uint64

	leader   atomic.Int64 // the node that last committed an upload
	served   atomic.Int64 // when the latest acknowledged upload began
	owed     atomic.Int64 // reports that are made and not acknowledged
	backlog  atomic.Bool  // the next trouble is to be one
	timeline atomic.Int64 // the fleet timeline at began

	uploading sync.RWMutex // held by each upload until it is acknowledged, and by Backup

	moving   sync.Mutex // held during a trouble, and guards the next two
	troubled []topology.LinkID
	moved    map[topology.LinkID]bool
	cabling  []byte // the topology file that was last loaded

	stopMaking, stopAll context.CancelFunc
	making, all         sync.WaitGroup

	mu      sync.Mutex
	history history.History
}

// Start waits for the collectors and starts the load. What it sends is made up,
// so it refuses collectors that hold a report or have heard from an agent.
func Start(ctx context.Context, cfg Config) (_ *Recorder, err error) {
	r := &Recorder{cfg: cfg, began: time.Now(), byHost: map[topology.DeviceID]*client{}, history: history.History{Nodes: len(cfg.Nodes)}}
	for _, e := range []struct {
		*endpoint
		role creds.Role
		dial Dial
	}{{&r.agent, creds.Agent, cfg.AgentDial}, {&r.viewer, creds.Viewer, cfg.ViewerDial}, {&r.operator, creds.Collector, cfg.ViewerDial}} {
		c, err := creds.Load(filepath.Join(cfg.Credentials, e.role.File()))
		if err != nil {
			return nil, err
		}
		*e.endpoint = r.endpoint(c.ClientTLS(), e.dial)
	}
	if r.scratch, err = os.MkdirTemp("", "dropsight-history"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			os.RemoveAll(r.scratch)
		}
	}()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	ctx, r.stopAll = context.WithCancel(ctx)
	for _, c := range r.clients {
		r.spawn(&r.all, func(rng *rand.Rand) { c.beat(ctx, rng) })
	}
	if !await(ctx, func() bool { return r.allProbing(ctx) }) {
		r.stopAll()
		return nil, errors.New("the collectors do not take the clients' heartbeats")
	}
	making, stopMaking := context.WithCancel(ctx)
	r.stopMaking, r.history.Load.Start = stopMaking, r.Now()
	r.startClients(ctx, making)
	r.startViewers(ctx)
	r.spawn(&r.making, func(rng *rand.Rand) { r.actOut(making, rng) })
	r.startOrders(ctx, making)
	return r, nil
}

func (r *Recorder) prepare(ctx context.Context) (err error) {
	var (
		status  api.Status
		reports []api.SavedReport
		csv     []byte
	)
	if !await(ctx, func() bool {
		node := rand.IntN(len(r.cfg.Nodes))
		err = errors.Join(
			r.viewer.get(ctx, node, api.PathStatus, &status).err,
			r.viewer.get(ctx, node, api.PathReports+"?after=0&limit=1", &reports).err,
			r.viewer.get(ctx, node, api.PathTopology, &csv).err)
		return err == nil
	}) {
		return fmt.Errorf("the collectors do not answer: %w", err)
	}
	if len(reports) > 0 || countAgents(status, "never-seen") < len(status.Agents) {
		return errInUse
	}
	t, err := topology.Parse(csv)
	if err != nil {
		return fmt.Errorf("the collectors' topology: %w", err)
	}
	r.fabric, r.cabling, r.moved = played.NewFabric(t), csv, map[topology.LinkID]bool{}
	if len(r.fabric.Hosts) < 2 {
		return errors.New("the collectors' topology needs two hosts or more")
	}
	for _, host := range r.fabric.Hosts {
		r.byHost[host] = newClient(r, host)
		r.clients = append(r.clients, r.byHost[host])
	}
	for i := range min(pausedClients, len(r.clients)/4) { // far apart, and so in different racks
		r.clients[len(r.clients)-1-i*len(r.clients)/(pausedClients+1)].paused = true
	}
	_, _, err = r.issue(r.clients[0].name)
	return err
}

// Stop ends the load, waits for what is owed to be saved, asks every node for everything, and returns the history.
func (r *Recorder) Stop(ctx context.Context) *history.History {
	defer os.RemoveAll(r.scratch)
	r.record(func(h *history.History) { h.Load.End = r.Now() })
	r.stopMaking()
	r.making.Wait()
	await(ctx, func() bool { return r.owed.Load() == 0 })
	clock.Sleep(ctx, settle)
	r.stopAll()
	r.all.Wait()
	for node := range r.cfg.Nodes {
		await(ctx, func() bool {
			state, err := r.readAll(ctx, node)
			if err == nil {
				state.Moved, err = r.countMoved(ctx, node)
			}
			if err == nil {
				r.history.Final = append(r.history.Final, state)
			}
			return err == nil
		})
	}
	return &r.history
}

// Now reads the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Leader returns the node that last committed an upload.
func (r *Recorder) Leader() int { return int(r.leader.Load()) }

func (r *Recorder) record(change func(*history.History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}

func (r *Recorder) instant() api.Instant { return api.Instant(r.timeline.Load()).Add(r.Now()) }

// spawn runs an actor with a random stream of its own. Only Start calls it, so the streams follow from the seed.
func (r *Recorder) spawn(wg *sync.WaitGroup, actor func(*rand.Rand)) {
	r.streams++
	rng := rand.New(rand.NewPCG(r.cfg.Seed, r.streams))
	wg.Go(func() { actor(rng) })
}
