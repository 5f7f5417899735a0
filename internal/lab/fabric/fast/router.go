package fast

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dchest/siphash"

	"dropsight/internal/lab/fabric"
)

// router is the switches' ECMP.
type router struct {
	*fabric.Routes
	hashUp, hashDown []hashFunc // by device
	weights          []float64  // by link; nil if all are 1
}

func newRouter(config fabric.Config) *router {
	c := config.Clos
	r := &router{Routes: fabric.NewRoutes(c)}
	r.hashUp, r.hashDown = newHashes(c, config.Hash, rand.New(rand.NewPCG(config.Seed, 0)))
	if config.Weights != nil {
		for link := range c.Links {
			r.weights = append(r.weights, cmp.Or(config.Weights[c.API(link)], 1))
		}
	}
	return r
}

// next returns the link that a flow takes from a device towards a host.
func (r *router) next(d, host int, key []byte) int {
	group := r.Group(d, host)
	if len(group) == 1 {
		return group[0]
	}
	h := r.hashOf(d, group)(key)
	var buf [64]int
	live, style := r.Live(group, host, buf[:])
	link := group[h%uint32(len(group))]
	switch {
	case r.weights != nil && slices.ContainsFunc(group, func(member int) bool { return r.weights[member] != 1 }):
		link = r.weighted(live, key, style)
	case style == fabric.Modulo:
		link = live[h%uint32(len(live))]
	case style == fabric.Resilient && !slices.Contains(live, link):
		// Rendezvous hashing, so that a further failure leaves this flow alone.
		best := uint64(0)
		for _, member := range live {
			if score := siphash.Hash(uint64(member), uint64(h), nil); score >= best {
				link, best = member, score
			}
		}
	}
	return link
}

func (r *router) hashOf(d int, group []int) hashFunc {
	if group[0]%2 == 1 {
		return r.hashDown[d]
	}
	return r.hashUp[d]
}

// weighted picks a member by weighted rendezvous hashing. Under Modulo, every flow is hashed again.
func (r *router) weighted(live []int, key []byte, style fabric.Rehash) (link int) {
	salt, best := uint64(0), math.Inf(1)
	if style == fabric.Modulo {
		salt = uint64(len(live))
	}
	for _, member := range live {
		if score := -math.Log(float64(siphash.Hash(uint64(member), salt, key)|1)/(1<<64)) / r.weights[member]; score < best {
			link, best = member, score
		}
	}
	return link
}
