package watch

import (
	"cmp"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// maxTopologies bounds those that one question reads.
const maxTopologies = 100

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

// route returns the links between the two hosts in a layout, and notes which of them it has.
func (q *question) route(l *layout) []pathLink {
	var ends [2][]end
	for i, name := range q.hosts {
		ends[i] = l.ends(name)
		q.known[i] = q.known[i] || ends[i] != nil
	}
	return l.route(ends)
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
		// Two overlap for a while after a load. The note of what it changed is at the start of that, which may be before the span.
		if n := len(epochs) - 1; n >= 0 && epochs[n].until >= use.from && use.from >= q.sought.from && !slices.Contains(changes, use.from) {
			epochs[n].until = max(epochs[n].until, use.until)
		} else {
			epochs = append(epochs, use)
		}
	}
	present := q.route(layoutOf(q.Topology))
	routes := map[subject][]pathLink{subjectOf(q.Digest): present}
	var known []span
	for _, e := range epochs {
		links, ok := routes[subject(e.value)]
		if !ok && len(routes) > maxTopologies {
			q.gap("", tooManyChanges, e.span)
			continue
		} else if !ok {
			l, err := decodeLayout(q.book.note(layoutNote(subject(e.value))))
			if err != nil {
				return err
			}
			links = q.route(l)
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
