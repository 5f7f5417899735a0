package watch

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

const (
	// Period is the time between looks.
	Period = 2 * time.Second
	// A look records the time that is at least lag old. Agents have vouched for it by then, and the measured rates cover it.
	lag = 12 * time.Second
	// bridge is the most time that one look records, as after a failover. What is older is left out of the history.
	bridge = time.Minute
	// drainLag is how much longer than lag the rates take to show that routes have left a link.
	drainLag = 5 * second
	// election is the longest time without a leader in which links pass for being used as before and after.
	election = 8 * time.Second
	// maxSlip is how far the wall clock may move against the timeline before the history follows it.
	maxSlip = second / 2
)

// Look is the fleet as the leader sees it at one moment.
type Look struct {
	Now      api.Instant
	Wall     time.Time
	Interval time.Duration     // between heartbeats
	Behind   time.Duration     // the locator is
	Blind    interval.Interval // the latest time in which it was too far behind, if any

	Topology *topology.Topology
	Digest   string // of the topology
	Flat     bool   // it only lists the hosts

	States  map[topology.DeviceID]string // as in api.AgentStatus, of the hosts that are not probing
	Vouched *Vouching

	Port    func(topology.LinkID) api.FabricPort // only its rates, and whether it is unwatched
	Lapses  []seam.Lapse
	Began   api.Instant // when this leader began to follow the traces
	Classes []int       // the DSCP values that are probed
	ECT     []int       // those of them that are ECN-capable
	MTU     int
	Target  float64
	FloorAt func(rate float64) float64

	SmallMTUs map[topology.DeviceID]int // of the hosts that take less than MTU
}

// Recorder turns one leader's looks into changes of the history.
type Recorder struct {
	*book
	keepDays   int
	growing    map[fact]span
	excuses    map[subject]excuse
	lapsed     map[lapseOf]moment // how far each of the last look's is recorded
	blindUntil api.Instant        // how far Look.Blind is recorded

	// What follows from the topology in use.
	inUse *topology.Topology
	id    subject
	hosts []host
	links []subject
}

type host struct {
	id      topology.DeviceID
	subject subject
	addrs   []netip.Addr
}

// excuse is why a host was lately not probing.
type excuse struct {
	kind kind
	span
}

// NewRecorder goes on from the saved history, and keeps it for so long. saved must always read the latest notes.
func NewRecorder(saved Notes, keep time.Duration) (*Recorder, error) {
	b, err := openBook(saved)
	r := &Recorder{book: b, keepDays: int(keep/(24*time.Hour)) + 2, growing: map[fact]span{}, excuses: map[subject]excuse{}}
	for _, open := range b.open() {
		r.growing[open.fact] = open.span
	}
	return r, err
}

// Record returns the notes to save, before the next call.
func (r *Recorder) Record(l *Look) map[string][]byte {
	through := l.Now.Add(-max(lag, l.Interval*3/2+3*time.Second))
	from := max(r.Through, through.Add(-bridge))
	if r.Through == 0 || r.Through > l.Now {
		from = through.Add(-Period)
	}
	if offset := momentOf(l.Wall) - moment(l.Now); max(offset-r.Offset, r.Offset-offset) > maxSlip {
		r.closeWhere(func(record) bool { return true })
		r.step(offset)
	}
	if from >= through {
		return nil
	}
	slice := span{r.wall(from), r.wall(through)}
	r.observe(fact{fleet, kept, 0}, slice)
	r.observeTraffic(l, slice)
	if l.Blind.Until > r.blindUntil { // A loss is reported only once it is settled.
		since := r.wall(max(l.Blind.From, r.blindUntil)) - unsettled
		r.observe(fact{fleet, undecided, 0}, span{since, r.wall(l.Blind.Until)})
		r.blindUntil = l.Blind.Until
	}
	if l.Flat {
		r.observe(fact{fleet, unmapped, 0}, slice)
	} else {
		r.observeTopology(l, slice)
		r.observeLinks(l, slice, r.observeHosts(l, slice))
		r.observeLapses(l, slice)
	}
	r.Through, r.Looked, r.Began = through, l.Now, cmp.Or(r.Began, slice.from)
	r.Judged = min(slice.until-unsettled, r.wall(l.Now.Add(-api.FoundWithin-l.Behind)))
	r.saveGrowing(slice.until)
	r.prune(r.keepDays)
	return r.take()
}

// patience is how long a record waits to be carried on. It keeps what flickers from filling the history.
func (f fact) patience() moment {
	switch {
	case f.subject == fleet:
		return 0
	case f.kind == floored:
		return 60 * second
	}
	return 2 * blink
}

func (r *Recorder) observe(f fact, s span) {
	if old, ok := r.growing[f]; ok && s.from <= old.until+f.patience() {
		s = span{old.from, max(old.until, s.until)}
	} else if ok {
		r.add(record{f, old})
	}
	r.growing[f] = s
}

func (r *Recorder) sorted() []fact {
	return slices.SortedFunc(maps.Keys(r.growing), func(a, b fact) int {
		return cmp.Or(cmp.Compare(a.subject, b.subject), cmp.Compare(a.kind, b.kind), cmp.Compare(a.value, b.value))
	})
}

func (r *Recorder) closeWhere(ended func(record) bool) {
	for _, f := range r.sorted() {
		if rec := (record{f, r.growing[f]}); ended(rec) {
			r.add(rec)
			delete(r.growing, f)
		}
	}
}

// saveGrowing closes what has ended by now, cuts the rest at midnight, and notes it in a form that time alone does not change.
func (r *Recorder) saveGrowing(now moment) {
	r.closeWhere(func(rec record) bool { return rec.until+rec.patience() < now })
	var note []byte
	for _, f := range r.sorted() {
		s := r.growing[f]
		if midnight := min(now, s.until) / day * day; s.from < midnight {
			r.add(record{f, span{s.from, midnight}})
			s.from = midnight
			r.growing[f] = s
		}
		switch s.until {
		case now:
			s.until = toMark
		case r.wall(r.Looked):
			s.until = toLook
		}
		note = record{f, s}.appendTo(note)
	}
	r.set(openNote, note)
}

func (r *Recorder) observeTopology(l *Look, slice span) {
	if id := subjectOf(l.Digest); id != r.id {
		before := r.inUse
		r.use(l.Topology, id)
		for f, s := range r.growing {
			if f.kind == cabled && subject(f.value) != id && s.until >= slice.from {
				r.growing[f] = span{s.from, r.wall(l.Now)} // both count while it is unsure which was true
				r.noteRecabled(before, slice.from)
			}
		}
	}
	r.observe(fact{fleet, cabled, uint64(r.id)}, slice)
	r.keepTopology(slice.from/day, r.id, r.inUse)
	r.keepTopology(slice.until/day, r.id, r.inUse)
}

func (r *Recorder) use(t *topology.Topology, id subject) {
	r.inUse, r.id, r.hosts, r.links = t, id, nil, make([]subject, len(t.Links))
	for i, d := range t.Devices {
		if d.Host {
			r.hosts = append(r.hosts, host{topology.DeviceID(i), subjectOf(d.Name), t.Probed(topology.DeviceID(i))})
		}
	}
	for link := range r.links {
		r.links[link] = linkSubject(t.API(topology.LinkID(link)))
	}
}

// noteRecabled says whose paths may have changed with the topology. Without the one before, anybody's may have.
func (r *Recorder) noteRecabled(before *topology.Topology, at moment) {
	was, is := wiring(before), wiring(r.inUse)
	changed := []subject{fleet}
	if before != nil && was[fleet] == is[fleet] {
		changed = slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(is))
		slices.Sort(changed)
		changed = slices.DeleteFunc(slices.Compact(changed), func(who subject) bool { return was[who] == is[who] })
	}
	for _, who := range changed {
		r.add(record{fact{who, recabled, 0}, span{at, at}})
	}
}

// wiring returns a digest of each host's cables and addresses, and as the fleet's of the cables between switches.
func wiring(t *topology.Topology) map[subject]subject {
	sums := map[subject]subject{}
	if t == nil {
		return sums
	}
	for id, link := range t.Links {
		who := fleet
		if from := &t.Devices[link.From]; from.Host {
			who = subjectOf(from.Name)
			for _, a := range from.Addrs {
				sums[who] += subjectOf(a.String() + "/" + networkName(t.Network(a)))
			}
		} else if t.Devices[link.To].Host {
			continue
		}
		sums[who] += linkSubject(t.API(topology.LinkID(id)))
	}
	return sums
}

// observeHosts returns the hosts that were not watched in all of the slice.
func (r *Recorder) observeHosts(l *Look, slice span) map[topology.DeviceID]bool {
	reasons := map[string]kind{"paused": paused, "stopped": stopped, "silent": silent, "never-seen": neverSeen}
	now, late := r.wall(l.Now), moment((3*l.Interval + 2*Period).Microseconds()) // a state shows only so long after its cause
	away := map[topology.DeviceID]bool{}
	for _, h := range r.hosts {
		e := r.excuses[h.subject]
		if k := reasons[l.States[h.id]]; k != 0 {
			if e.until < slice.from {
				e.from = min(now-late, r.growingSince(h.subject, k))
			}
			e.kind, e.until = k, now+late
			r.excuses[h.subject] = e
		}
		for _, s := range l.Vouched.breaks(h.addrs, span{slice.from - r.Offset, slice.until - r.Offset}) {
			s, why := span{s.from + r.Offset, s.until + r.Offset}, unvouched
			if e.meets(s) || e.kind == neverSeen && s.from <= e.until {
				why = e.kind
			}
			if why != paused && why != neverSeen {
				s.from -= unsettled
			}
			r.observe(fact{h.subject, why, 0}, s)
			away[h.id] = true
		}
	}
	return away
}

// growingSince returns when an open record began, or the end of time if there is none.
func (r *Recorder) growingSince(who subject, k kind) moment {
	if s, ok := r.growing[fact{who, k, 0}]; ok {
		return s.from
	}
	return math.MaxInt64
}

type lapseOf struct {
	fact
	from api.Instant
}

// observeLapses notes when links may have been out of use, although their rates did not show it.
func (r *Recorder) observeLapses(l *Look, slice span) {
	if r.Looked != 0 && l.Began.Sub(r.Looked) > election {
		r.add(record{fact{fleet, leaderless, 0}, span{max(r.wall(r.Looked), slice.from), r.wall(l.Began)}})
	}
	before := r.lapsed
	r.lapsed = map[lapseOf]moment{}
	for _, lapse := range l.Lapses {
		id := lapseOf{fact{r.links[lapse.Link], unprobed, 0}, lapse.From}
		if lapse.Unshown || lapse.Hushed {
			id.kind = unshown
		}
		if lapse.Open { // so that time alone does not change what is saved
			lapse.Until = l.Now
		}
		f, s := id.fact, span{max(r.wall(lapse.From), before[id]), r.wall(lapse.Until)}
		r.lapsed[id] = max(r.lapsed[id], s.from, s.until)
		switch open, growing := r.growing[f]; {
		case s.empty():
		case growing && s.from < open.from: // a record grows only at its end
			r.add(record{f, span{s.from, min(s.until, open.from)}})
			r.observe(f, span{open.from, max(s.until, open.from)})
		default:
			r.observe(f, s)
		}
	}
}

// observeLinks notes the links that no probes cross, the floor that nine in ten of the others have, and the floors of the rest.
// It leaves out those that only hosts which are away could use.
func (r *Recorder) observeLinks(l *Look, slice span, away map[topology.DeviceID]bool) {
	if len(away) == len(r.hosts) {
		return
	}
	idle := maps.Clone(away)
	for _, watched := range []bool{false, true} {
		for _, h := range r.hosts {
			for _, link := range r.inUse.Devices[h.id].Out {
				if away[h.id] != watched {
					idle[r.inUse.Links[link].To] = !watched
				}
			}
		}
	}
	steps := map[subject]int{} // for each thin link, how far it is below the target rate, at two steps to a halving
	probed, hushed := 0, map[topology.LinkID]kind{}
	for _, lapse := range l.Lapses {
		if lapse.Hushed && lapse.Open { // rates rest on traces too
			hushed[lapse.Link] = unshown
		}
	}
	for id, link := range r.inUse.Links {
		if idle[link.From] || idle[link.To] {
			continue
		}
		port := l.Port(topology.LinkID(id))
		if port.Unwatched || port.Rate <= 0 {
			// A link's return raises its rate for the recent past too.
			why := cmp.Or(hushed[topology.LinkID(id)], unprobed)
			r.observe(fact{r.links[id], why, 0}, span{slice.from - drainLag, r.wall(l.Now)})
		} else if probed++; port.Thin(l.Target) {
			steps[r.links[id]] = int(math.Ceil(2 * math.Log2(l.Target/port.Rate)))
		}
	}
	usual := 0
	if thin := slices.Sorted(maps.Values(steps)); len(thin) > probed/10 {
		usual = thin[len(thin)-1-probed/10]
	}
	floor := func(n int) uint64 { return math.Float64bits(l.FloorAt(l.Target / math.Exp2(float64(n)/2))) }
	r.observe(fact{fleet, floored, floor(usual)}, slice)
	for link, n := range steps {
		if n > usual {
			r.observe(fact{link, floored, floor(n)}, slice)
		}
	}
}
