package fast

import (
	"math/rand/v2"
	"slices"

	"github.com/dchest/siphash"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// router is the switches' ECMP.
type router struct {
	*fabric.Routes
	hashUp, hashDown []hashFunc // by device
}

func newRouter(c *clos.Clos, hash string, rng *rand.Rand) *router {
	r := &router{Routes: fabric.NewRoutes(c)}
	r.hashUp, r.hashDown = newHashes(c, hash, rng)
	return r
}

// next returns the link that a flow takes from a device towards a host.
func (r *router) next(d, host int, key []byte) int {
	group := r.Group(d, host)
	if len(group) == 1 {
		return group[0]
	}
	hash := r.hashUp[d]
	if group[0]%2 == 1 {
		hash = r.hashDown[d]
	}
	h := hash(key)
	var buf [64]int
	live, style := r.Live(group, host, buf[:])
	link := group[h%uint32(len(group))]
	switch {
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
