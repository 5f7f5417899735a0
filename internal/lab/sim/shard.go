package sim

import (
	"maps"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// world is what all shards share. While they run side by side, only what a lock guards may change.
type world struct {
	cfg        Config
	network    *network
	traffic    *traffic
	background background
	agents     []*agent // by device
	hosts      []*agent
	faults     [][]*Fault // by link: those that have not ended, oldest first

	// shards have the agents. A simulated fleet has one, and a played one has several, which keep in step, a turn at a time.
	shards []*shard
	turn   time.Duration
	// wallOrigin is the true time at which agents start probing.
	wallOrigin time.Time

	noting sync.Mutex // guards what the run fills in of each Fault

	settledLinks sync.Map // *settled.Links by version
}

// A shard runs the events of some agents, and draws its share of the fabric's harm.
type shard struct {
	*world
	clock
	random random
	cost   Cost
	// askers is when a switch will have its whole burst of replies for one of these agents again.
	askers map[[2]topology.DeviceID]api.Instant
	// handed waits for the end of the turn.
	handed []handover
	// sources is nil unless the shard has played agents.
	sources *phases
}

type handover struct {
	to *shard
	do func()
}

func (w *world) newShard(began api.Instant, stream uint64) *shard {
	return &shard{
		world: w, clock: newClock(began), random: newRandom(w.cfg.Seed, stream),
		askers: map[[2]topology.DeviceID]api.Instant{},
	}
}

// with calls do where it may use an agent's state: at once in its own shard, and otherwise in the next turn.
func (s *shard) with(a *agent, do func()) {
	if a.shard == s {
		do()
	} else {
		s.handed = append(s.handed, handover{a.shard, do})
	}
}

// share is the part of the fabric's harm that one shard draws.
func (w *world) share() float64 { return 1 / float64(len(w.shards)) }

// takeTurn runs all shards side by side, up to a moment.
func (w *world) takeTurn(until api.Instant) {
	inboxes := map[*shard][]func(){}
	for _, s := range w.shards {
		for _, h := range s.handed {
			inboxes[h.to] = append(inboxes[h.to], h.do)
		}
		clear(s.handed)
		s.handed = s.handed[:0]
	}
	var running sync.WaitGroup
	for _, s := range w.shards {
		running.Go(func() {
			for _, do := range inboxes[s] {
				do()
			}
			s.runUntil(until)
		})
	}
	running.Wait()
}

// turnBegan is a time on which all shards agree, for the limits that they share.
func (s *shard) turnBegan() api.Instant {
	return s.began.Add(s.Now().Truncate(s.turn))
}

// forgetAskers drops the limits that are as good as new.
func (s *shard) forgetAskers() {
	maps.DeleteFunc(s.askers, func(_ [2]topology.DeviceID, full api.Instant) bool { return full <= s.now })
}
