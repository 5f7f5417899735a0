package fabric

import (
	"math/bits"
	"sync/atomic"

	"dropsight/internal/lab/clos"
)

// Visits records the paths and the pairs of agents that probes have reached.
// Its methods may be called concurrently.
type Visits struct {
	clos         *clos.Clos
	agent        []int // by device: its index among the attached agents, or -1
	agents       int
	stride       int // bits per pair of racks
	paths, pairs bitset
	total        Coverage
}

// NewVisits covers the agents among c.Hosts, and their racks.
func NewVisits(c Config) *Visits {
	v := &Visits{clos: c.Clos, agent: make([]int, len(c.Clos.Devices)), stride: c.Clos.MaxPaths()}
	for d := range v.agent {
		v.agent[d] = -1
	}
	racks := map[int]int{} // one host of each
	for _, h := range c.Hosts {
		if d, _ := c.Clos.Named(h.Name); !c.Clos.Devices[d].Service {
			v.agent[d] = v.agents
			v.agents++
			racks[c.Clos.Devices[d].Rack] = d
		}
	}
	for _, from := range racks {
		for _, to := range racks {
			v.total.Paths += c.Clos.Paths(from, to)
		}
	}
	v.total.Pairs = v.agents * (v.agents - 1)
	v.paths = make(bitset, c.Clos.Racks*c.Clos.Racks*v.stride/64+1)
	v.pairs = make(bitset, v.agents*v.agents/64+1)
	return v
}

// Add records a probe from one host to another. path is the sum of its links' clos.PathTerm.
func (v *Visits) Add(from, to, path int) {
	if v.agent[from] < 0 || v.agent[to] < 0 || from == to {
		return
	}
	v.pairs.set(v.agent[from]*v.agents + v.agent[to])
	if a, b := v.clos.Devices[from].Rack, v.clos.Devices[to].Rack; a != b {
		v.paths.set((a*v.clos.Racks+b)*v.stride + path)
	}
}

// Coverage returns what was visited since the last call.
func (v *Visits) Coverage() Coverage {
	c := v.total
	c.PathsMissed, c.PairsMissed = c.Paths-v.paths.drain(), c.Pairs-v.pairs.drain()
	return c
}

type bitset []atomic.Uint64

// set reads first, since a write would take the cache line from every other core.
func (b bitset) set(i int) {
	if word, bit := &b[i/64], uint64(1)<<(i%64); word.Load()&bit == 0 {
		word.Or(bit)
	}
}

func (b bitset) drain() (ones int) {
	for i := range b {
		ones += bits.OnesCount64(b[i].Swap(0))
	}
	return ones
}
