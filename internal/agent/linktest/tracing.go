package linktest

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"
	"unicode/utf8"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	// A hop that has not answered is asked again after traceAgain, and traceRounds times in all.
	traceAgain  = 90 * time.Millisecond
	traceRounds = 3
	// tracesPerTick keeps a search for five-tuples from reaching the switches all at once.
	tracesPerTick = 128
)

// tracing is one trace of each of a task's five-tuples.
type tracing struct {
	wanted []api.TraceTask
	paths  []api.Path
	names  []string // of the ports in paths
	index  map[api.Tuple]int
	wait   time.Duration

	next    int // the trace to ask for next
	rounds  int
	first   api.Instant // the end of the first round
	asked   api.Instant // and of the latest
	missing int         // answers
}

func newTracing(wanted []api.TraceTask, wait time.Duration) tracing {
	k := tracing{wanted: wanted, index: map[api.Tuple]int{}, wait: wait}
	for i, trace := range wanted {
		k.index[trace.Tuple] = i
		k.paths = append(k.paths, api.Path{Hops: make([]netip.Addr, bits.Len16(trace.Ask))})
		k.missing += bits.OnesCount16(trace.Ask)
	}
	return k
}

// step asks the hops that have not answered. It reports whether the tracing has ended.
func (k *tracing) step(h Host, now api.Instant) bool {
	if k.missing == 0 || k.rounds > 0 && now.Sub(k.first) >= k.wait {
		return true
	}
	if k.next == 0 && k.rounds > 0 && (k.rounds == traceRounds || now.Sub(k.asked) < traceAgain) {
		return false
	}
	for budget := tracesPerTick; k.next < len(k.wanted); k.next++ {
		if budget <= 0 {
			return false
		}
		path := &k.paths[k.next]
		for i, hop := range path.Hops {
			if k.wanted[k.next].Ask&(1<<i) != 0 && !hop.IsValid() && h.SendTrace(k.wanted[k.next].Tuple, uint8(i+1)) == nil {
				path.Asked |= 1 << i
				budget--
			}
		}
	}
	if k.next, k.rounds, k.asked = 0, k.rounds+1, now; k.rounds == 1 {
		k.first = now
	}
	return false
}

func (k *tracing) reply(r wire.Reply) {
	if i, ok := k.index[r.Tuple]; ok {
		if path := &k.paths[i]; path.Asked&(1<<(r.Distance-1)) != 0 && !path.Hops[r.Distance-1].IsValid() {
			path.Answer(r.Distance-1, r.From, r.Port)
			k.missing--
			k.noteName(r.PortName)
		}
	}
}

func (k *tracing) noteName(port string) {
	const most = 16
	if port != "" && len(k.names) < most && utf8.ValidString(port) && !slices.Contains(k.names, port) {
		k.names = append(k.names, port)
	}
}
