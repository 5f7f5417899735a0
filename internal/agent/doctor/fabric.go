package doctor

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/topology"
)

const allowICMP = "let switches send ICMP time exceeded, and let it reach this host"

// fabric compares traces with the topology, which may be nil.
type fabric struct {
	*traces
	t      *topology.Topology
	stages [][]topology.Crossing // the switch at the end of stage i is the path's i-th
	places []int                 // for each distance, the stage whose switch answered, or -1
}

// judgeTraces says what kind of fabric the traces show, and whether the topology is true to it.
func judgeTraces(found *traces, t *topology.Topology) []Result {
	f := &fabric{traces: found, t: t}
	if t != nil {
		f.stages = t.Stages(f.src, f.peer)
	}
	f.place()
	results := []Result{f.judgePaths()}
	if t != nil && results[0].Verdict != Fail {
		results = slices.Concat(results, f.judgeGateways(), f.judgeUnrouted())
	}
	return slices.Concat(results, f.judgeHashing(), f.judgeSpeed())
}

func (f *fabric) judgeSpeed() []Result {
	const notable = 100 * time.Millisecond
	if f.slowest < notable {
		return nil
	}
	detail := fmt.Sprintf("a switch took %v to answer a trace: agents wait for that, so findings come as much later", f.slowest.Round(10*time.Millisecond))
	return []Result{{"trace replies", Warn, detail, "look at the switches' CPU load, and at the queue that they give packets whose TTL expires"}}
}

func (f *fabric) switches() int { return len(f.stages) - 1 }

// at returns the switch of the given stage that has an address.
func (f *fabric) at(stage int, addr netip.Addr) (topology.DeviceID, bool) {
	for _, c := range f.stages[stage] {
		if to := f.t.Links[c.Link].To; slices.Contains(f.t.Owners(addr), to) {
			return to, true
		}
	}
	return 0, false
}

// place matches distances to stages. A switch that does not route leaves the TTL alone, so stages may be skipped.
func (f *fabric) place() {
	f.places = slices.Repeat([]int{-1}, len(f.paths[0]))
	next := 0
	for d := range f.places {
		for stage := next; stage < f.switches() && f.places[d] < 0; stage++ {
			if slices.ContainsFunc(f.paths, func(path []netip.Addr) bool { _, ok := f.at(stage, path[d]); return ok }) {
				f.places[d] = stage
			}
		}
		next = max(next, f.places[d]) + 1
	}
}

func (f *fabric) name(d int, addr netip.Addr) string {
	switch {
	case !addr.IsValid():
		return "*"
	case f.places[d] >= 0:
		if id, ok := f.at(f.places[d], addr); ok {
			return f.t.Devices[id].Name
		}
	}
	if f.t != nil {
		if id, ok := f.t.Owner(addr); ok {
			return f.t.Devices[id].Name
		}
	}
	return addr.String()
}

// edge reports whether a distance is that of a host's gateway.
func (f *fabric) edge(d int) bool {
	return d == 0 || d == len(f.places)-1 && (f.complete || len(f.places) == f.switches())
}

func (f *fabric) judgePaths() Result {
	var lines []string
	var fix string
	silent := false
	for _, path := range f.paths {
		var names []string
		for d, addr := range path {
			names, silent = append(names, f.name(d, addr)), silent || !addr.IsValid()
			switch _, placed := f.answerer(d, addr); {
			case f.t == nil || !addr.IsValid() || placed:
			case len(f.t.Owners(addr)) > 0:
				fix = fmt.Sprintf("the topology has no shortest path with %s in that place: check its cables", f.name(d, addr))
			case !f.edge(d):
				fix = fmt.Sprintf("add %s to the topology file, on the switch that answers from it", addr)
			}
		}
		if !f.complete && len(path) < f.switches() && !slices.Contains(f.places, f.switches()-1) {
			names, silent = append(names, "*"), true
		}
		if line := strings.Join(names, " > "); !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	r := Result{"traces", OK, fmt.Sprintf("towards %s: %s", f.peer, strings.Join(lines, "; ")), ""}
	switch {
	case len(f.places) == 0 && f.complete:
		r.Detail = fmt.Sprintf("no router lies on the way to %s", f.peer)
	case len(f.places) == 0:
		r.Verdict, r.Detail, r.Fix = Warn, fmt.Sprintf("no switch answered on the way to %s, so findings will name shortlists instead of ports", f.peer), allowICMP
	case fix != "":
		r.Verdict, r.Fix = Fail, fix
	case silent:
		r.Verdict, r.Detail, r.Fix = Warn, r.Detail+" (* did not answer)", allowICMP
	case f.t == nil:
		r.Detail += " (give --topology to check that these are all)"
	}
	return r
}

// answerer returns the switch that an answer at a distance is from.
func (f *fabric) answerer(d int, addr netip.Addr) (topology.DeviceID, bool) {
	if f.places[d] < 0 {
		return 0, false
	}
	return f.at(f.places[d], addr)
}

func (f *fabric) judgeGateways() (results []Result) {
	for d := range f.places {
		var addr netip.Addr
		for _, path := range f.paths {
			addr = cmp.Or(addr, path[d])
		}
		switch owners := len(f.t.Owners(addr)); {
		case !addr.IsValid() || owners == 1:
		case owners > 1:
			results = append(results, Result{"gateway", OK, fmt.Sprintf("%s is an anycast address of %d switches", addr, owners), ""})
		default:
			results = append(results, Result{"gateway", OK, fmt.Sprintf("%s is not in the topology, and is taken for a rack's anycast gateway", addr), ""})
		}
	}
	return results
}

// judgeUnrouted names the switches that traces pass without their TTL falling.
func (f *fabric) judgeUnrouted() (results []Result) {
	if len(f.places) == f.switches() {
		return nil
	}
	// Between two distances whose stages are known, some switches too many may lie. The hosts are the outer ends.
	d0, stage0 := -1, -1
	gap := func(d, stage int) {
		var names []string
		for s := stage0 + 1; s < stage; s++ {
			for _, c := range f.stages[s] {
				names = append(names, f.t.Devices[f.t.Links[c.Link].To].Name)
			}
		}
		slices.Sort(names)
		list, unrouted := brief(slices.Compact(names)), (stage-stage0)-(d-d0)
		switch {
		case unrouted <= 0:
		case d0 >= 0 && d < len(f.places) || d0 < 0 && d == len(f.places) && (d > 1 || d == 0 && unrouted > 2): // between two routers, or two leaves
			results = append(results, Result{"overlay", Warn, fmt.Sprintf("traces do not see %s, as inside a VXLAN overlay or across a layer-2 core: "+
				"faults there get a shortlist from the counts alone", list), "to have ports named, probe from addresses in the underlay"})
		default:
			results = append(results, Result{"layer 2", OK, fmt.Sprintf("traces pass a layer-2 hop at %s: its links are listed together where nothing tells them apart", list), ""})
		}
		d0, stage0 = d, stage
	}
	for d, stage := range f.places {
		if stage >= 0 {
			gap(d, stage)
		}
	}
	if f.complete {
		gap(len(f.places), f.switches())
	}
	return results
}

func brief(names []string) string {
	const most = 4
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// judgeHashing says whether a trace shows the way that a five-tuple's probes took.
func (f *fabric) judgeHashing() []Result {
	const check, shortlist = "hashing", ", so findings list a whole ECMP group"
	const fix = "to have ports named, have switches hash the probe ports by five-tuple alone"
	distinct := func(d int, addrs ...[]netip.Addr) (names []string) {
		for _, addr := range slices.Concat(addrs...) {
			names = append(names, f.name(d, addr))
		}
		slices.Sort(names)
		return slices.Compact(names)
	}
	answered := false
	for _, r := range f.repeats {
		d := r.distance - 1
		if names := distinct(d, r.burst); len(names) > 1 {
			return []Result{{check, Warn, "per-packet spraying: packets of one five-tuple, back to back, went by " + brief(names) + shortlist, fix}}
		}
		if names := distinct(d, r.burst, r.spaced); len(names) > 1 {
			return []Result{{check, Warn, "flowlets or per-packet spraying: one five-tuple went by " + brief(names) + " within seconds" + shortlist, fix}}
		}
		answered = answered || len(r.burst)+len(r.spaced) > 2
	}
	if !answered {
		return nil
	}
	for _, r := range f.repeats {
		if names := distinct(r.distance-1, r.burst, r.spaced, r.salted); len(names) > 1 {
			detail := "payload bytes are in the hash: packets of one five-tuple with different payloads went by " + brief(names)
			return []Result{{check, Warn, detail + shortlist, fix}}
		}
	}
	from, to, otherPort := f.unjoined()
	switch {
	case from == "":
		return []Result{{check, OK, "a five-tuple keeps to one path", ""}}
	case otherPort:
		return []Result{{check, OK, fmt.Sprintf("a five-tuple keeps to one path. %s answers from a port that does not face %s: "+
			"if it answers from the port that a packet came in by, the TTL is in the hash", to, from), ""}}
	}
	return []Result{{check, Warn, fmt.Sprintf("the TTL is in the hash: one trace shows %s and then %s, which no cable joins", from, to) + shortlist, fix}}
}

// unjoined finds two successive answers of one trace that no cable joins, or else none that ends at the port that answered.
func (f *fabric) unjoined() (from, to string, otherPort bool) {
	for _, path := range f.paths {
		for d := 1; d < len(path); d++ {
			a, knownA := f.answerer(d-1, path[d-1])
			b, knownB := f.answerer(d, path[d])
			if !knownA || !knownB || f.places[d] != f.places[d-1]+1 {
				continue
			}
			if f.t.Distance(a, b) != 1 {
				return f.t.Devices[a].Name, f.t.Devices[b].Name, false
			}
			if port, ok := f.t.PortLink(path[d]); ok && f.t.Links[port].To != a && !f.t.HostLink(port) {
				from, to, otherPort = f.t.Devices[a].Name, f.t.Devices[b].Name, true
			}
		}
	}
	return from, to, otherPort
}
