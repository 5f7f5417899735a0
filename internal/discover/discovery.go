package discover

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// A search takes in the hosts that start in its first gatherFor.
	// Later ones wait, or a roll-out would never let it end.
	gatherFor = 20 * time.Second
	// A search ends after longestSearch, or after so many rounds in a row that have repeated five-tuples in vain.
	longestSearch, mostRepeats = 5 * time.Minute, 10
	// After a search that changed nothing, the next waits twice as long as the last did, and as that took.
	firstRest, longestRest = 4 * time.Second, 10 * time.Minute
	// A map is given up once so many searches in a row have left too many hosts unplaced.
	giveUpAfter = 3
	// Agents leave the switches' answers to a first search for so long.
	quietFor = time.Minute
	// Each load restarts the locator, so hosts under known leaves are placed in batches.
	// So are names, which LLDP brings over half a minute.
	placeEvery, nameEvery = 5 * time.Second, 15 * time.Second
)

// Fleet is what a Discovery is told at each step.
type Fleet struct {
	// Topology is the one in use: a list of hosts, or an earlier Step's with any hosts added under Unplaced.
	Topology *topology.Topology
	// Running are the addresses of the hosts that can trace now.
	Running map[netip.Addr]bool
	Observations
	DNS map[netip.Addr]string
}

// Step is what a Discovery asks for.
type Step struct {
	// Tasks are to be traced now, by the hosts with those addresses. The traces belong in the next Observations.
	Tasks map[netip.Addr][]api.TraceTask
	// Quiet says that those hosts are to make no traces of their own meanwhile.
	Quiet bool
	// Load is to replace the topology in use, if it is not nil.
	Load *topology.Topology
	// GiveUp says that the fleet is better probed as a list of hosts.
	GiveUp bool
}

// A Discovery keeps a topology in step with the cabling. It searches while a running host is not placed,
// or once a survey does not fit. All that it has found is in the topology, so a new one can carry on from there.
type Discovery struct {
	Explorer
	// Doubt is that of the present search, or of the last.
	Doubt string

	search   *search
	sought   map[netip.Addr]bool // the hosts of the last search
	checked  api.Instant         // surveys before it have been held against the topology
	rest     time.Duration
	rested   api.Instant // when that ends
	failures int
	named    Names       // as the topology has them
	renamed  api.Instant // when a load last brought only names
}

type search struct {
	began, loaded api.Instant
	since         api.Instant // it goes by the traces from then on
	hosts         map[netip.Addr]bool
	repeats       int // rounds since it last got anywhere
	leastAgain    int // the fewest five-tuples that it has had to repeat
}

// Step is to be called every RoundEvery, or once the last one's tasks have ended.
func (d *Discovery) Step(f Fleet, now api.Instant) (step Step, err error) {
	names := Names{f.Neighbours, f.DNS}
	if d.search == nil {
		d.search = d.due(&f, now)
	}
	s := d.search
	if s == nil {
		if now.Sub(d.renamed) >= nameEvery && !names.equal(d.named) {
			if step.Load, err = d.changed(Infer(f.Topology, nil, nil), names); step.Load != nil {
				d.renamed = now
			}
		}
		return step, err
	}
	if now.Sub(s.began) < gatherFor {
		maps.Copy(s.hosts, f.Running)
	}
	running := maps.Clone(f.Running)
	maps.DeleteFunc(running, func(a netip.Addr, _ bool) bool { return !s.hosts[a] })
	m := Infer(f.Topology, running, f.Since(s.since).Traces)
	if s.repeats++; len(m.wanted) > 0 || len(m.again) < s.leastAgain {
		s.repeats, s.leastAgain = 0, cmp.Or(len(m.again), math.MaxInt)
	}
	if d.Doubt = m.Doubt; m.Doubt != "" && s.repeats <= mostRepeats && now.Sub(s.began) < longestSearch {
		step.Tasks = d.Round(m)
		// The traces of harmed trains place nothing without a map, and with one they wait only for repeats.
		step.Quiet = len(m.nodeOf) == 0 && now.Sub(s.began) < quietFor || len(m.wanted) == 0
	}
	if len(step.Tasks) == 0 || now.Sub(s.loaded) >= placeEvery {
		step.Load, err = d.changed(m, names)
		s.loaded = now
	}
	if len(step.Tasks) == 0 {
		step.GiveUp = d.end(m, step.Load != nil, now)
	}
	return step, err
}

// Searching reports whether a search is under way.
func (d *Discovery) Searching() bool { return d.search != nil }

// due returns a new search if one is called for.
func (d *Discovery) due(f *Fleet, now api.Instant) *search {
	s := &search{began: now, loaded: now, since: now, hosts: map[netip.Addr]bool{}}
	unplaced := UnplacedAmong(f.Topology, f.Running)
	newcomer := slices.ContainsFunc(unplaced, func(a netip.Addr) bool { return !d.sought[a] })
	if len(f.Running) < 2 || now < d.rested && !newcomer {
		return nil
	}
	surveys := f.Since(d.checked).Traces
	d.checked = now
	if len(unplaced) > 0 {
		return s
	}
	for i := range slices.Backward(surveys) {
		if !Fits(f.Topology, &surveys[i]) {
			s.since = surveys[i].At
			return s
		}
	}
	return nil
}

// end reports whether the map should be given up.
func (d *Discovery) end(m *Map, changed bool, now api.Instant) (giveUp bool) {
	d.rest = min(max(2*d.rest, firstRest, 2*now.Sub(d.search.began)), longestRest)
	if changed && m.Doubt == "" {
		d.rest = 0
	}
	d.sought, d.search, d.checked = d.search.hosts, nil, now+1
	d.rested = now.Add(d.rest)
	running, unplaced := 0, 0
	for _, h := range m.hosts {
		if h.running {
			running++
		}
		if h.running && h.was == silent {
			unplaced++
		}
	}
	if d.failures++; m.Doubt == "" || !tooMany(unplaced, running) {
		d.failures = 0
	}
	return d.failures >= giveUpAfter && len(m.nodeOf) > 0
}

// changed returns a map's topology if that is not the one in use.
func (d *Discovery) changed(m *Map, names Names) (*topology.Topology, error) {
	d.named = names
	t, err := m.Topology(names)
	if t == nil || bytes.Equal(t.CSV(), m.inUse.CSV()) {
		return nil, err
	}
	return t, nil
}

func (n Names) equal(other Names) bool {
	return maps.Equal(n.DNS, other.DNS) && maps.EqualFunc(n.Neighbours, other.Neighbours, slices.Equal)
}
