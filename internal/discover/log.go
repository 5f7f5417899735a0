// Package discover works out a fleet's cabling from its agents' traces. It does no I/O.
package discover

import (
	"maps"
	"net/netip"
	"slices"
	"sync"

	"dropsight/internal/api"
)

// A Trace is the answers of the switches between two hosts. Its Path.At is when the leader heard of it.
type Trace struct {
	Tuple api.Tuple
	api.Path
	// PortNames[i] is the port that Hops[i] says the probe came in by (RFC 5837). It ends at the last that is known.
	PortNames []string
}

// TraceOf gives a path's ports those of some names that their tags stand for.
func TraceOf(tuple api.Tuple, path api.Path, portNames []string) Trace {
	t := Trace{Tuple: tuple, Path: path}
	for hop, tag := range path.Ports {
		if i := slices.IndexFunc(portNames, func(name string) bool { return api.TagOf(name) == tag }); i >= 0 {
			t.PortNames = append(t.PortNames, make([]string, hop+1-len(t.PortNames))...)
			t.PortNames[hop] = portNames[i]
		}
	}
	return t
}

// A Neighbour is what a host has heard by LLDP from the switch that it is cabled to.
type Neighbour struct {
	Interface string // the host's own
	Switch    string
	Port      string
}

// Observations are what agents have seen of the cabling. Callers must not change what they hold.
type Observations struct {
	// Traces are oldest first. Each asked at least two switches in a row, or the only one on its way.
	// A hop that was asked and is silent may only be rate-limited.
	Traces []Trace
	// Neighbours are by the host's probed address. A host that has heard no LLDP has none.
	Neighbours map[netip.Addr][]Neighbour
}

// A Log keeps up to keptTraces, or keptPerHost for each host if that is more.
const keptTraces, keptPerHost = 1 << 17, 16

// A Log keeps the latest observations. It is safe for concurrent use, and its zero value is ready.
type Log struct {
	mu      sync.Mutex
	traces  []Trace // elements never change, so readers can share them
	sources map[netip.Addr]bool

	neighbours map[netip.Addr][]Neighbour
	shared     bool // neighbours has been handed out, so it must be copied before it changes
	heard      map[netip.Addr]api.Instant
}

// AddSurveys takes those of a heartbeat that show which switch follows which.
func (l *Log) AddSurveys(surveys []api.Survey, now api.Instant) {
	for i := range surveys {
		path := &surveys[i].Path
		inARow := path.Asked&(path.Asked>>1) != 0
		if (inARow || len(path.Hops) == 1) && !path.Pieced {
			l.Add(Trace{Tuple: surveys[i].Tuple, Path: *path}, now)
		}
	}
}

// Add takes one trace.
func (l *Log) Add(t Trace, now api.Instant) {
	const mostHops = 16 // as in api.Path.Asked
	if len(t.Hops) > mostHops || len(t.Ports) > len(t.Hops) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sources == nil {
		l.sources = map[netip.Addr]bool{}
	}
	l.sources[t.Tuple.Src] = true
	if most := max(keptTraces, keptPerHost*min(len(l.sources), keptTraces)); len(l.traces) >= most {
		l.traces = slices.Clone(l.traces[most/4:])
	}
	if t.At = now; len(l.traces) > 0 {
		t.At = max(now, l.traces[len(l.traces)-1].At)
	}
	l.traces = append(l.traces, t)
}

// AddNeighbours takes those in the heartbeat of a host with some addresses.
func (l *Log) AddNeighbours(own []netip.Addr, heard []api.Neighbour, now api.Instant) {
	if len(heard) == 0 {
		return
	}
	byAddr := map[netip.Addr][]Neighbour{}
	for _, n := range heard[:min(len(heard), api.MaxNeighbours)] {
		if slices.Contains(own, n.Addr) {
			byAddr[n.Addr] = append(byAddr[n.Addr], Neighbour{n.Interface, n.Switch, n.Port})
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heard == nil {
		l.heard, l.neighbours = map[netip.Addr]api.Instant{}, map[netip.Addr][]Neighbour{}
	}
	for addr, neighbours := range byAddr {
		if l.heard[addr] = now; !slices.Equal(neighbours, l.neighbours[addr]) {
			l.ownNeighbours()[addr] = neighbours
		}
	}
}

// Expire forgets the neighbours that their hosts have stopped telling of.
func (l *Log) Expire(now api.Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for addr, at := range l.heard {
		if now.Sub(at) > 4*api.NeighboursEvery {
			delete(l.heard, addr)
			delete(l.ownNeighbours(), addr)
		}
	}
}

func (l *Log) ownNeighbours() map[netip.Addr][]Neighbour {
	if l.shared {
		l.neighbours, l.shared = maps.Clone(l.neighbours), false
	}
	return l.neighbours
}

// Observations returns all that is kept. It copies no trace.
func (l *Log) Observations() Observations {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shared = true
	return Observations{Traces: slices.Clip(l.traces), Neighbours: l.neighbours}
}

// Since returns the observations without the traces from before a moment.
func (o Observations) Since(t api.Instant) Observations {
	first, _ := slices.BinarySearchFunc(o.Traces, t, func(trace Trace, t api.Instant) int { return int(trace.At.Sub(t)) })
	o.Traces = o.Traces[first:]
	return o
}
