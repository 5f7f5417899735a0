package watch

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
)

// maxTopologies bounds those that one question reads.
const maxTopologies = 100

// paths is all the shortest paths between two hosts, either way, in the topologies of a span.
type paths struct {
	// The history's records go by the names of their time.
	links map[subject]*pathLink
	names [2]map[subject][]span // when each host had each

	// Findings go by ids.
	crossed map[api.StableID]*pathLink
	devices map[api.StableID]string  // with a name that each had
	hosts   [2]map[api.StableID]bool // each host, and any that it has replaced
	racks   [2]map[api.StableID]bool // those, and their switches
}

type pathLink struct {
	api.Link
	ids     api.LinkIDs
	guessed bool // its layout had no ids
	during  []span
	spare   bool // traffic takes it only while one of a host's legs is down, so it need not be watched
}

func (l *pathLink) meets(s span) bool { return l != nil && slices.ContainsFunc(l.during, s.meets) }

// extend returns what is known of a link, which may be nil, with one more time in which it was on a path.
func (l *pathLink) extend(then pathLink, during span) *pathLink {
	l = cmp.Or(l, &then)
	l.during, l.spare = append(l.during, during), l.spare && then.spare
	return l
}

// route is the two hosts in one layout, and the links between them.
type route struct {
	hosts [2]labelled
	links []pathLink
}

// route also notes which of the hosts the layout has.
func (q *question) route(l *layout) route {
	r := route{hosts: q.hosts}
	var ends [2][]end
	for i, host := range q.hosts {
		if l.doubtful[host.id] {
			q.known[i] = true
		} else if d := l.find(host, q.Topology); d >= 0 {
			r.hosts[i], ends[i], q.known[i] = labelled{l.DeviceIDs[d], l.Names[d]}, l.ends(d), true
		}
	}
	r.links = l.route(ends)
	return r
}

func newPaths() *paths {
	p := &paths{links: map[subject]*pathLink{}, crossed: map[api.StableID]*pathLink{}, devices: map[api.StableID]string{}}
	for i := range p.hosts {
		p.names[i], p.hosts[i], p.racks[i] = map[subject][]span{}, map[api.StableID]bool{}, map[api.StableID]bool{}
	}
	return p
}

func (p *paths) add(r route, during span) {
	for i, host := range r.hosts {
		who := subjectOf(host.name)
		p.names[i][who] = append(p.names[i][who], span{during.from - unsettled, during.until})
		p.hosts[i][host.id], p.racks[i][host.id], p.devices[host.id] = true, true, host.name
	}
	for _, l := range r.links {
		name := linkSubject(l.Link)
		p.links[name], p.crossed[l.ids.Link] = p.links[name].extend(l, during), p.crossed[l.ids.Link].extend(l, during)
		p.devices[l.ids.From] = l.FromDevice
		for i, host := range r.hosts {
			if l.ids.From == host.id {
				p.racks[i][l.ids.To] = true
			}
		}
	}
}

// change is a load's note of whose cables it changed.
type change struct {
	subject
	at moment
}

// trace works out the paths from the topologies that were in use. It reads one only if it may have changed them.
// Where the history has none, the present one stands in, so that findings still show.
func (q *question) trace(uses []record, changes map[change]bool) error {
	q.paths = newPaths()
	slices.SortFunc(uses, func(a, b record) int { return cmp.Compare(a.from, b.from) })
	present := q.route(layoutOf(q.Topology))
	routes := map[subject]route{subjectOf(q.Digest): present}
	var known []span
	for len(uses) > 0 {
		epoch := uses[0] // in which the paths stayed the same
		uses = uses[1:]
		r, ok := routes[subject(epoch.value)]
		if !ok && len(routes) > maxTopologies {
			q.gap("", tooManyChanges, epoch.span)
			continue
		} else if !ok {
			l, err := decodeLayout(q.book.note(layoutNote(subject(epoch.value))), q.Topology)
			if err != nil {
				return err
			}
			r = q.route(l)
			routes[subject(epoch.value)] = r
		}
		// Two overlap for a while after a load. The note of what it changed is at the start of that, which may be before the span.
		for len(uses) > 0 && epoch.until >= uses[0].from && uses[0].from >= q.sought.from && !q.changed(r, changes, uses[0].from) {
			// If a load was undone, the note compares the next topology with that of an earlier epoch.
			if slices.ContainsFunc(known, func(earlier span) bool { return earlier.until >= epoch.until }) {
				break
			}
			epoch.until, uses = max(epoch.until, uses[0].until), uses[1:]
		}
		if r.links == nil {
			q.gap("", noPath, epoch.span)
		}
		q.paths.add(r, epoch.span)
		known = append(known, epoch.span)
	}
	for _, s := range holes(merged(known, blink), q.sought) {
		q.paths.add(present, s)
	}
	return nil
}

// changed reports whether a load may have changed a route. A host that the route lacks may join under any of its names.
func (q *question) changed(r route, changes map[change]bool, at moment) bool {
	names := []string{r.hosts[0].name, r.hosts[1].name}
	for _, tenure := range slices.Concat(q.Topology.Tenures(q.hosts[0].id), q.Topology.Tenures(q.hosts[1].id)) {
		names = append(names, tenure.Name)
	}
	return changes[change{fleet, at}] || slices.ContainsFunc(names, func(name string) bool { return changes[change{subjectOf(name), at}] })
}
