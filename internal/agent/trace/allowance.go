package trace

import (
	"maps"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
)

// A Linux router gives each asker a burst of 6 replies, then 1 a second.
const (
	askerRate  = 1
	askerBurst = 6
)

// allowances mirror what each switch will still answer this host. Asking for more would make a healthy path look dark.
// A switch that is not listed has its whole burst left.
type allowances map[netip.Addr]allowance

type allowance struct {
	hop  int         // at which it was last met
	full api.Instant // when it has its whole burst again
}

func (a allowance) left(now api.Instant) float64 {
	return askerBurst - askerRate*max(a.full.Sub(now), 0).Seconds()
}

// left returns the replies that a switch has left. One that is not known may be the poorest at its hop.
func (all allowances) left(sw netip.Addr, hop int, now api.Instant) float64 {
	if sw.IsValid() {
		return all[sw].left(now)
	}
	least := float64(askerBurst)
	for _, a := range all {
		if a.hop == hop {
			least = min(least, a.left(now))
		}
	}
	return least
}

// spend counts a reply. A switch that gives more than was expected is left with none, and no debt.
func (all allowances) spend(sw netip.Addr, hop int, now api.Instant) {
	const each = time.Second / askerRate
	all[sw] = allowance{hop, min(max(all[sw].full, now).Add(each), now.Add(askerBurst*each))}
}

func (all allowances) forgetFull(now api.Instant) {
	maps.DeleteFunc(all, func(_ netip.Addr, a allowance) bool { return a.full <= now })
}

// quota is the host's part of all the replies that the switches give about paths of one length.
type quota struct {
	api.Distance
	routine, urgent *rate.Limiter
}

func newQuota(d api.Distance) *quota {
	return &quota{
		Distance: d,
		routine:  rate.NewLimiter(rate.Limit(d.Traces), routineReserve+1+int(d.Traces/5)),
		urgent:   rate.NewLimiter(rate.Limit(api.UrgentTraces*d.Traces), 3+int(2*d.Traces)),
	}
}

// routineReserve is what routine traces leave for harmed five-tuples.
const routineReserve = 2

// payer returns the part of the quota that can pay for a trace, or nil.
func (q *quota) payer(need api.TraceNeed, now api.Instant) *rate.Limiter {
	routine := q.routine.TokensAt(now.Time())
	switch {
	case routine >= routineReserve+1, routine >= 1 && need > api.TraceRoutine:
		return q.routine
	case need > api.TraceHarmed && q.urgent.TokensAt(now.Time()) >= 1:
		return q.urgent
	}
	return nil
}
