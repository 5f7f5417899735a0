package watch

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

const (
	// usualSpan is how far back a question without Since goes.
	usualSpan = 300 * second
	// startUp is how long after the history began a host may take to be watched, without spoiling such a question.
	startUp = 60 * second
	// maxListed bounds an answer's findings, and its gaps.
	maxListed = 200
	// maxRead bounds the findings elsewhere that are read to see if they list the pair.
	maxRead = 20_000
)

// The faults of a Question.
var (
	ErrNoSuchHost = errors.New("the topology has no host")
	ErrNoPair     = errors.New("it takes two different hosts")
)

// Question asks whether the network harmed traffic between two hosts.
type Question struct {
	A, B string // names or addresses
	// Without Until, the span ends as late as can be judged. Without Since, it is the last few minutes of that.
	Since, Until time.Time

	Now      api.Instant
	Wall     time.Time
	Topology *topology.Topology // in use
	Digest   string             // of that
	Uses     []seam.Use         // of its links, if they are known
}

// question is one that is being answered.
type question struct {
	Question
	book  *book
	hosts [2]labelled
	known [2]bool // some topology has the host
	span  span    // that the answer speaks of
	// sought is that in which findings count. Without Until it goes on to the present.
	sought span
	paths  *paths
	uses   []record // of topologies, in that
	former former
	gaps   map[gapOf][]span
	floor  float64
	edges  edges
}

// Answer reads the history and the findings.
func (asked Question) Answer(tx *kv.Tx) (*api.Between, error) {
	b, err := openBook(func(name string) []byte { return store.Note(tx, name) })
	if err != nil {
		return nil, err
	}
	q := &question{Question: asked, book: b, gaps: map[gapOf][]span{}}
	q.edges = edges{tx: tx, on: map[moment][]*api.Finding{}}
	if err := q.nameHosts(); err != nil {
		return nil, err
	}
	q.setSpan()
	if err := q.nameFormerHosts(); err != nil {
		return nil, err
	}
	if err := errors.Join(q.readHistory(), q.readLosses(tx)); err != nil {
		return nil, err
	}
	if i := slices.Index(q.known[:], false); i >= 0 {
		return nil, fmt.Errorf("%w %.200q, and had none then", ErrNoSuchHost, q.hosts[i].name)
	}
	pending := q.awaitTraces() || q.gaps[gapOf{why: tooRecent}] != nil
	answer := &api.Between{Pending: pending, A: q.hosts[0].name, B: q.hosts[1].name, Since: q.span.from.time(), Until: q.span.until.time(), Floor: rounded(q.floor), Unwatched: q.unwatched()}
	answer.Traffic = q.traffic()
	for _, l := range q.paths.crossed {
		if !l.spare && l.meets(q.span) {
			answer.Links++
		}
	}
	counts, err := q.readFindings(tx, answer)
	if counts[api.OnPath]+counts[api.Perhaps] > 0 {
		answer.Until = q.sought.until.time()
	}
	answer.Outcome, answer.Summary = verdict(answer, counts)
	if len(answer.Unwatched) > maxListed {
		answer.Unwatched, answer.More = answer.Unwatched[:maxListed], true
	}
	return answer, err
}

func (q *question) nameHosts() error {
	for i, name := range [...]string{q.A, q.B} {
		d, ok := q.Topology.Named(name)
		if a, err := netip.ParseAddr(name); err == nil && !ok {
			d, ok = q.Topology.Owner(a)
		}
		if ok && !q.Topology.Devices[d].Host {
			return fmt.Errorf("%w, and %s is a switch", ErrNoPair, q.Topology.Devices[d].Name)
		}
		id := cmp.Or(q.Topology.LastNamed(name), api.FirstID(name))
		if ok {
			id = q.Topology.StableDevice(d)
		}
		q.hosts[i] = labelled{id, q.Topology.NameOf(id, name)}
	}
	if q.A == "" || q.B == "" {
		return ErrNoPair
	}
	return nil
}

// nameFormerHosts gives an address to the last host that had it during the span. The time in which another had it is a gap.
func (q *question) nameFormerHosts() error {
	for i, asked := range [...]string{q.A, q.B} {
		a, notAddress := netip.ParseAddr(asked)
		if _, named := q.Topology.Named(asked); named || notAddress != nil {
			continue
		}
		var uses []record
		q.book.each(ofHosts, q.sought, func(r record) {
			if r.kind == cabled {
				uses = append(uses, r)
			}
		})
		slices.SortFunc(uses, func(a, b record) int { return cmp.Compare(b.from, a.from) })
		owners, last := map[subject]labelled{}, labelled{}
		if _, present := q.Topology.Owner(a); present {
			owners[subjectOf(q.Digest)] = q.hosts[i]
		}
		for _, use := range uses {
			owner, read := owners[subject(use.value)]
			if !read && len(owners) > maxTopologies {
				q.gap("", tooManyChanges, use.span)
			} else if !read {
				l, err := decodeLayout(q.book.note(layoutNote(subject(use.value))), q.Topology)
				if err != nil {
					return err
				}
				owner = l.owner(a)
				owners[subject(use.value)] = owner
			}
			if last = cmp.Or(last, owner); owner.id != "" && owner.id != last.id {
				q.gap("", noPath, use.span)
			}
		}
		last.name = q.Topology.NameOf(last.id, last.name)
		q.hosts[i] = cmp.Or(last, q.hosts[i])
	}
	if q.hosts[0].id == q.hosts[1].id {
		return ErrNoPair
	}
	return nil
}

func (q *question) setSpan() {
	now, judged := momentOf(q.Wall), q.book.Judged
	q.span.until = now
	if !q.Until.IsZero() {
		q.span.until = min(momentOf(q.Until), now)
	}
	if q.span.from = momentOf(q.Since); q.Since.IsZero() {
		q.span.from = q.span.until - usualSpan
		if first := q.firstWatched(); first < q.span.until {
			q.span.from = max(q.span.from, first)
		}
	}
	q.span.from = min(q.span.from, q.span.until-1) // even an instant must have been watched
	if q.sought = q.span; q.Until.IsZero() && judged > max(q.span.from, now-startUp) {
		q.span.until = min(judged, now)
	}
}

// firstWatched returns when the history began, or when the two hosts joined it if that was soon after.
func (q *question) firstWatched() moment {
	first := q.book.Began
	for _, host := range q.hosts {
		who, away := subjectOf(host.name), []span(nil)
		if tenures := q.Topology.Tenures(host.id); len(tenures) > 0 {
			who = subjectOf(tenures[0].Name)
		}
		q.book.each(ofHosts, span{q.book.Began, q.book.Began + startUp}, func(r record) {
			if r.subject == who && r.kind >= paused {
				away = append(away, r.span)
			}
		})
		if away = merged(away, blink); len(away) > 0 && away[0].from <= q.book.Began && away[0].until < min(q.book.Began+startUp, q.book.wall(q.book.Through)) {
			first = max(first, away[0].until)
		}
	}
	return first
}

// readHistory finds the paths, their gaps and their floor.
func (q *question) readHistory() error {
	changes := map[change]bool{}
	var complete []span
	q.book.each(ofHosts, q.sought, func(r record) {
		switch {
		case r.kind == recabled:
			changes[change{r.subject, r.from}] = true
		case r.subject != fleet:
		case r.kind == kept:
			complete = append(complete, r.span)
		case r.kind == cabled:
			q.uses = append(q.uses, r)
		default:
			q.take("", r)
		}
	})
	judged := q.span
	if recent := momentOf(q.Wall) - 2*moment(bridge.Microseconds()); q.span.until > max(q.book.Judged, recent) {
		judged.until = max(q.book.Judged, recent)
		q.gap("", tooRecent, span{judged.until, q.span.until})
	} else if q.book.Judged != 0 {
		q.gap("", tooRecent, span{q.book.Judged, q.book.wall(q.book.Through)}) // the locator is far behind
	}
	for _, s := range holes(merged(complete, blink), judged) {
		q.gap("", unrecorded, s)
	}
	if err := q.trace(q.uses, changes); err != nil {
		return err
	}
	q.book.each(ofHosts, q.span, func(r record) {
		for i, names := range q.paths.names {
			for _, s := range names[r.subject] {
				q.take(q.hosts[i].name, record{r.fact, r.within(s)})
			}
		}
	})
	q.book.each(ofLinks, q.span, func(r record) {
		if l := q.paths.links[r.subject]; l != nil && !l.spare {
			for _, s := range l.during {
				q.take(l.String(), record{r.fact, r.within(s)})
			}
		}
	})
	return nil
}

// awaitTraces notes the links that no trace has crossed since the span, unless that is explained. It reports whether one may yet.
func (q *question) awaitTraces() (pending bool) {
	for _, l := range q.paths.links {
		id, listed := q.Topology.LinkByStable(l.ids.Link)
		if !listed || l.spare || int(id) >= len(q.Uses) || q.Uses[id].Shown >= q.Now ||
			q.gaps[gapOf{l.String(), unprobed}] != nil || q.gaps[gapOf{l.String(), unshown}] != nil {
			continue
		}
		for _, s := range l.during {
			q.gap(l.String(), untraced, span{momentOf(q.Wall) + moment(q.Uses[id].Shown-q.Now), min(s.until, q.book.Judged)}.within(s))
		}
		pending = pending || q.gaps[gapOf{l.String(), untraced}] != nil
	}
	// Hosts that were away explain it, and asking again would not help.
	for g := range q.gaps {
		if g.why < unprobed {
			maps.DeleteFunc(q.gaps, func(g gapOf, _ []span) bool { return g.why == untraced })
			return false
		}
	}
	return pending
}

// take notes a floor or a gap.
func (q *question) take(what string, r record) {
	if r.kind != floored {
		q.gap(what, r.kind, r.span)
	} else if !r.within(q.span).empty() {
		q.floor = max(q.floor, math.Float64frombits(r.value))
	}
}

// readLosses notes the times whose findings the store may lack.
func (q *question) readLosses(tx *kv.Tx) error {
	lost, err := losses(tx, q.Now, q.Wall)
	for _, r := range lost {
		q.gap("", r.kind, r.span)
	}
	return err
}

// readFindings lists those that bear on the pair, and counts them. It stops early only once harm is sure.
func (q *question) readFindings(tx *kv.Tx, answer *api.Between) (map[api.Bearing]int, error) {
	counts := map[api.Bearing]int{}
	answer.Findings = []api.Relevant{}
	near := store.FindingQuery{
		Since: (q.sought.from - mostBlur).time(), Until: (q.sought.until + mostBlur).time(), Newest: true, Topology: q.Topology,
		Near: &store.Near{
			Hosts: [2]string{q.hosts[0].name, q.hosts[1].name}, Devices: slices.Collect(maps.Values(q.paths.devices)), Links: map[api.StableID]bool{},
		},
	}
	for id := range q.paths.crossed {
		near.Near.Links[id] = true
	}
	for _, l := range q.paths.links {
		near.Near.Devices = append(near.Near.Devices, l.FromDevice)
	}
	slices.Sort(near.Near.Devices)
	near.Near.Devices = slices.Compact(near.Near.Devices)
	// Once harm is sure, a long span is not worth reading through.
	near.Near.Skip = func(read int) bool {
		skip := read > maxRead && counts[api.OnPath] > 0
		answer.More = answer.More || skip
		return skip
	}
	counted := map[string]bool{}
	for d, err := range q.eachDated(tx, near) {
		if err != nil {
			return counts, err
		}
		f, bearing := d.saved, q.bearing(d.then)
		if bearing == "" || counted[f.ID] {
			continue
		}
		counted[f.ID] = true
		counts[bearing]++
		if len(answer.Findings) < maxListed || bearing == api.OnPath && counts[bearing] == 1 {
			answer.Findings = append(answer.Findings, api.Relevant{Finding: f.Brief(), Bearing: bearing})
		} else if answer.More = true; counts[api.OnPath] > 0 {
			break
		}
	}
	slices.SortFunc(answer.Findings, func(a, b api.Relevant) int { return cmp.Or(a.Started.Compare(b.Started), cmp.Compare(a.ID, b.ID)) })
	return counts, q.edges.err
}

func verdict(answer *api.Between, counts map[api.Bearing]int) (api.Outcome, string) {
	switch {
	case counts[api.OnPath] > 0:
		return api.Harmed, "Packets were harmed on a path between the two."
	case counts[api.Perhaps] > 0:
		return api.CannotSay, "Packets were harmed, perhaps on a path between the two and in this span."
	case len(answer.Unwatched) > 0:
		return api.CannotSay, "No harm was found, but not everything was watched."
	}
	summary := fmt.Sprintf("All %d links between the two were watched throughout. A loss of %g%% for 2 s would have shown.", answer.Links, rounded(100*answer.Floor))
	const oneSwitch = 4 // the links of two hosts that hang on it, which routes cannot avoid
	if answer.Links > oneSwitch {
		summary += " A brief drain, or that of one of several parallel cables, might not have."
	}
	return api.Clean, summary
}

// rounded keeps three digits.
func rounded(n float64) float64 {
	n, _ = strconv.ParseFloat(fmt.Sprintf("%.3g", n), 64) // that is a number
	return n
}
