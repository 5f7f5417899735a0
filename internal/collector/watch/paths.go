package watch

import (
	"cmp"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// maxTopologies bounds those that one question reads.
const maxTopologies = 64

// paths is all the shortest paths between two hosts, either way, in the topologies of a span.
type paths struct {
	links   map[subject]*pathLink
	devices map[string]bool    // by folded name
	racks   [2]map[string]bool // each host, and its switches
}

type pathLink struct {
	api.Link
	during []span
	spare  bool // traffic takes it only while one of a host's legs is down, so it need not be watched
}

func (l *pathLink) meets(s span) bool { return l != nil && slices.ContainsFunc(l.during, s.meets) }

// route returns the links between two hosts in one topology, or none if it lacks a host or a path.
func route(t *topology.Topology, names [2]string) (links []pathLink) {
	var hosts [2]topology.DeviceID
	for i, name := range names {
		var ok bool
		if hosts[i], ok = t.Named(name); !ok || !t.Devices[hosts[i]].Host {
			return nil
		}
	}
	taken := map[topology.LinkID]bool{}
	take := func(id topology.LinkID, spare bool) {
		if !taken[id] {
			links, taken[id] = append(links, pathLink{Link: t.API(id), spare: spare}), true
		}
	}
	for _, a := range t.Probed(hosts[0]) {
		for _, b := range t.Probed(hosts[1]) {
			if a.Is4() == b.Is4() {
				for _, c := range slices.Concat(slices.Concat(t.Stages(a, b), t.Stages(b, a))...) {
					take(c.Link, false)
				}
			}
		}
	}
	if links == nil {
		return nil
	}
	for _, host := range hosts {
		legs := t.Devices[host].Out
		for _, leg := range legs {
			for _, trunk := range t.Trunks(t.Links[leg].To) {
				if slices.ContainsFunc(legs, func(other topology.LinkID) bool { return t.Links[other].To == t.Links[trunk].To }) {
					take(trunk, true)
				}
			}
		}
	}
	return links
}

func newPaths(hosts [2]string) *paths {
	p := &paths{links: map[subject]*pathLink{}, devices: map[string]bool{}}
	for i, name := range hosts {
		p.racks[i], p.devices[strings.ToLower(name)] = map[string]bool{strings.ToLower(name): true}, true
	}
	return p
}

func (p *paths) add(hosts [2]string, links []pathLink, during span) {
	for _, l := range links {
		id := linkSubject(l.Link)
		known := cmp.Or(p.links[id], &l)
		known.during, known.spare, p.links[id] = append(known.during, during), known.spare && l.spare, known
		p.devices[strings.ToLower(l.FromDevice)] = true
		for i, name := range hosts {
			if strings.EqualFold(l.FromDevice, name) {
				p.racks[i][strings.ToLower(l.ToDevice)] = true
			}
		}
	}
}

// trace works out the paths from the topologies that were in use. It reads one only if it may have changed them.
// Where the history has none, the present one stands in, so that findings still show.
func (q *question) trace(uses []record, changes []moment) error {
	q.paths = newPaths(q.hosts)
	slices.SortFunc(uses, func(a, b record) int { return cmp.Compare(a.from, b.from) })
	var epochs []record // in which the paths stayed the same
	for _, use := range uses {
		if n := len(epochs) - 1; n >= 0 && epochs[n].until >= use.from && !slices.Contains(changes, use.from) {
			epochs[n].until = max(epochs[n].until, use.until)
		} else {
			epochs = append(epochs, use)
		}
	}
	present := route(q.Topology, q.hosts)
	routes := map[subject][]pathLink{subjectOf(q.Digest): present}
	var known []span
	for _, e := range epochs {
		links, ok := routes[subject(e.value)]
		if !ok && len(routes) > maxTopologies {
			q.gap("", tooManyChanges, e.span)
			continue
		} else if !ok {
			t, err := q.book.topology(subject(e.value))
			if err != nil {
				return err
			}
			q.meet(t)
			links = route(t, q.hosts)
			routes[subject(e.value)] = links
		}
		if links == nil {
			q.gap("", noPath, e.span)
		}
		q.paths.add(q.hosts, links, e.span)
		known = append(known, e.span)
	}
	for _, s := range holes(merged(known, blink), q.sought) {
		q.paths.add(q.hosts, present, s)
	}
	return nil
}
