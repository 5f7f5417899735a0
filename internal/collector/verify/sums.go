package verify

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/route"
)

// sums adds up each flow's bursts of one stratum.
type sums map[*flow]*sum

// A sum keeps apart the bursts for which a host did not vouch, so that one of those does not spoil the rest.
type sum struct {
	vouched, doubtful counted
	after             route.Trace // of the latest burst that is in the sum
}

type counted struct{ sent, caught api.BurstCount }

func (c counted) plus(more counted) counted {
	add := func(a, b api.BurstCount) api.BurstCount {
		return api.BurstCount{
			Probes: a.Probes + b.Probes, Trains: a.Trains + b.Trains, Corrupt: a.Corrupt + b.Corrupt,
			Flips: append(a.Flips[:len(a.Flips):len(a.Flips)], b.Flips...), Detoured: a.Detoured || b.Detoured,
		}
	}
	return counted{add(c.sent, more.sent), add(c.caught, more.caught)}
}

// add takes in the latest burst.
func (s sums) add(flows []*flow) sums {
	for _, f := range flows {
		if s[f] == nil {
			s[f] = &sum{after: f.after}
		}
		part := &s[f].doubtful
		if f.vouched {
			part = &s[f].vouched
		}
		if f.counted {
			*part, s[f].after = part.plus(counted{f.sent, f.caught}), f.after
		}
	}
	return s
}

// apply gives the flows their sums, as if those were the latest burst.
// Hosts need not vouch if nothing was lost, but keeping only such of their bursts would flatter the link.
func (s sums) apply() {
	hostsLost := false
	for _, sum := range s {
		hostsLost = hostsLost || sum.doubtful.caught.Probes < sum.doubtful.sent.Probes
	}
	for f, sum := range s {
		all := sum.vouched.plus(sum.doubtful)
		f.counted, f.vouched = all.sent.Probes > 0, sum.vouched.sent.Probes > 0 || !hostsLost && f.aim != nil
		if hostsLost && f.vouched {
			flips := sum.doubtful.caught // those count all the same
			flips.Probes, flips.Trains = 0, 0
			all = sum.vouched.plus(counted{caught: flips})
		}
		f.sent, f.caught, f.after = all.sent, all.caught, sum.after
	}
}
