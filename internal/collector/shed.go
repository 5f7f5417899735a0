package collector

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/replica"
)

// shedRate is how many agents a second the leader sends away. Each costs a follower a handshake.
const shedRate = 500

// shedding sends the leader's agents to the followers, which leaves its processors to the log and the locator.
type shedding struct {
	to   atomic.Pointer[[]string]
	pace *rate.Limiter
}

func newShedding() *shedding {
	s := &shedding{pace: rate.NewLimiter(shedRate, shedRate/10)}
	s.to.Store(new([]string))
	return s
}

// advise may name a follower in the reply to an agent.
func (s *shedding) advise(w http.ResponseWriter) {
	if to := *s.to.Load(); len(to) > 0 && s.pace.Allow() {
		w.Header().Set(api.MoveHeader, to[rand.N(len(to))])
	}
}

func (l *Leader) shed() {
	for clock.Sleep(l.Ctx, time.Second) {
		if o := l.manager.Scope(); o != nil {
			l.shedding.to.Store(new(followersFor(l.Raft.Members(), len(o.Hosts), l.conns.Capacity())))
		}
	}
}

// followersFor returns the followers that are well, if they can share a fleet of so many hosts. One alone would be as busy as the leader.
func followersFor(members []replica.Member, hosts, each int) (addresses []string) {
	for _, m := range members {
		if m.Role() == "follower" {
			addresses = append(addresses, m.Address)
		}
	}
	if len(addresses) < 2 || hosts/len(addresses) > each {
		return nil
	}
	return addresses
}
