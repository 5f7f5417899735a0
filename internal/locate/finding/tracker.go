// Package finding owns the life of a finding: which verdicts it is made of, what it says, and when it opens,
// closes or is withdrawn. It does no I/O.
package finding

import (
	"cmp"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// Hosts is what a Tracker needs to know about hosts, and to say of them.
type Hosts interface {
	// Stepped reports whether a host's wall clock was stepped during v.
	Stepped(host string, v interval.Interval) bool
	// Unseen names what on a host could drop probes without a counter showing it.
	Unseen(host string) string
	// Trouble notes trouble that is a host's and not a link's.
	Trouble(host string, cause api.Cause, v interval.Interval, detail string)
}

// Tracker holds the findings about the fabric. It is not safe for concurrent use.
type Tracker struct {
	Fabric  *route.Fabric // nil without a topology, and so are Meter and Surveys
	Meter   *exposure.Meter
	Surveys *survey.Book
	Losses  *pool.Pool
	Hosts   Hosts
	Delays  *pool.Pool // the hits of that kind
	// Doubtful reports whether the topology is out of date on a hit's way.
	Doubtful func(*pool.Hit) bool
	// Uncabled, if set, reports whether hits may have been harmed on a cable that the topology lacks, and whether it can tell.
	Uncabled func([]*pool.Hit) (may, told bool)
	// TrueWay, if set, returns a hit's way between the switches that its hosts are really under, if that is known.
	TrueWay func(*pool.Hit) (route.Trace, bool)
	// Unweighed reports whether the hits of a flip's time are waiting to be weighed.
	Unweighed func(*pool.Hit) bool
	// WeighedAsOf, if set, returns the time up to which the hits of a kind have had their chance to join a finding.
	WeighedAsOf func(api.Kind) api.Instant
	// LossesOn returns the hits on a five-tuple, whichever finding has them. It may be nil.
	LossesOn func(api.Tuple) []*pool.Hit
	// Vouched reports whether the hosts of a five-tuple probed during v. It stands in for the Meter.
	Vouched func(t api.Tuple, v interval.Interval) bool
	// Critical is the loss rate from which a finding is critical.
	Critical float64
	// Untraced says that traces do not show the paths that probes take.
	Untraced bool
	// Unstable says that this is known of the fabric, and not only for want of proof.
	Unstable bool
	// MTU is the IP length of full-size probes.
	MTU int
	// Classes are the DSCP values that are probed.
	Classes []int
	// Numbering changes whenever the fabric's ids would mean something else.
	Numbering uint64

	all       []*finding
	byNumber  map[int]*finding
	made      int
	settledOn map[topology.LinkID]*finding
	inherited
	loose      []*pool.Hit // hits that must get a finding, even if no verdict takes them
	mix        sizeMix
	trials     []*trial
	testLosses []*pool.Hit // in order of arrival
	measured   measured

	former       former
	sharedUntil  api.Instant // see shareHarm
	updatedUntil api.Instant // see takeTurn
	watchedUntil api.Instant // by the vigils
}

// A finding is made of the hits that it owns. While those are in their pool, a later verdict may move them to another.
//
//	(unpublished) --ripe--> open <--harm returns / quiet--> closed
//	      any of these --its hits are recalled or move--> withdrawn
type finding struct {
	publish.Record
	place
	number int
	kind   api.Kind    // of its hits
	since  api.Instant // when it was made

	hits      []*pool.Hit // may hold some that it has lost, until recount
	past      tally       // of the hits that have left the pool, or that a former leader counted
	total     tally       // valid unless stale
	stale     bool
	firm      firm
	moved     bool        // it may have hits that only an earlier place accounted for
	recalled  int         // trains
	upheld    api.Instant // the end of the harm for which its own verdict has stood
	firstEnd  api.Instant // of its first spell of harm, once there has been a second
	datedFrom *pool.Hit   // its first hit when the start of that spell was published

	ledgered
	estimate
	grade
	counts      counts
	vetting     vetting
	doubts      doubts
	prediction  prediction
	rivals      *testedRivals
	vigil       vigil
	lastCount   lastCount
	displaced   bool              // see displaces
	succeeded   api.Instant       // if set, harm after it is another fault's; see partNewcomers
	lapse       *lapse            // the latest, until the harm after it has shown whose it is
	firstDead   *topology.LinkID  // the one direction of a cable that it was published for; see withWayBack
	sealed      bool              // its hits are not weighed again, since a load has come after it
	reloaded    bool              // it was last saved under another topology
	formerRacks racks             // see noteRacks
	formerWays  ways              // see noteWay
	early       bool              // it is harm
	inHosts     []*route.End      // see mayBeItsNIC
	tested      interval.Interval // when it lost probes, as far as tests know
	warnings    []*pool.Hit       // that led to its test
	aroundTest  []*pool.Hit       // the warnings across its place at about that time
	testedRate  float64           // the low end of what a test measured
	lostUntil   api.Instant       // when a volley last met its total loss
	shown       *api.Finding      // as last published
	uncleared   []topology.LinkID // that all of its five-tuples cross, and no clean one
	through     uint64            // the last report that a former leader took into account

	unsent    uint64    // the first report with a hit that it has got since it was published, or 0
	robbed    bool      // as published, it counts a hit that another has got since
	departed  []mention // the hits in past that a new leader may read again
	reclaimed []hitKey  // those of them that this one has, until trimDeparted
	unlisted  bool      // past may have more such hits
}

func (t *Tracker) open(kind api.Kind, p place, now api.Instant) *finding {
	if t.byNumber == nil {
		t.byNumber = map[int]*finding{}
	}
	t.made++
	f := &finding{place: p, number: t.made, kind: kind, since: now}
	t.all, t.byNumber[f.number] = append(t.all, f), f
	return f
}

// give makes a hit f's.
func (t *Tracker) give(h *pool.Hit, f *finding) {
	if h.Owner != f.number {
		if g := t.byNumber[h.Owner]; g != nil {
			g.touch(h)
			g.robbed = g.Published == api.Open || g.Published == api.Closed
		}
		f.unsent = min(cmp.Or(f.unsent, h.Seq), h.Seq)
		h.Owner, f.hits = f.number, append(f.hits, h)
		f.touch(h)
	}
}

// Changed is called when a hit has been changed or removed.
func (t *Tracker) Changed(h *pool.Hit) {
	if f := t.byNumber[h.Owner]; f != nil {
		f.touch(h)
	}
}

// Recalled is called when all of a hit's probes have arrived after all.
func (t *Tracker) Recalled(h *pool.Hit) {
	if f := t.byNumber[h.Owner]; f != nil {
		f.recalled += h.Count()
	}
	t.Changed(h)
}

// Leaving is called before a hit leaves its pool for good.
func (t *Tracker) Leaving(h *pool.Hit, now api.Instant) {
	if h.Owner == 0 && h.Kind == api.Corruption && !h.Counted {
		t.lodge(h, now)
	}
	if f := t.byNumber[h.Owner]; f != nil {
		if f.stale = true; !h.Pending() {
			f.past.add(h, 1)
			if !h.Counted {
				f.departed = append(f.departed, mentionOf(h))
			}
		}
	}
}

// empty reports whether a finding has nothing left to rest on.
func (f *finding) empty() bool { return f.recount().trains == 0 && !f.early }

// pace returns the mean time between a finding's hits.
func (f *finding) pace() time.Duration {
	return f.recount().during.Length() / time.Duration(max(f.total.trains, 1))
}

// reopenWithin is how long after its last hit the same fault carries on the finding. It grows with the finding's age.
func (f *finding) reopenWithin() time.Duration {
	return min(max(publish.ReopenWithin, f.recount().during.Length()), 15*publish.ReopenWithin)
}

// Known returns the sites that findings name or list, around v. With faint, it leaves out those whose hits are not Faint.
func (t *Tracker) Known(kind api.Kind, v interval.Interval, faint bool) map[route.Site]infer.Known {
	known := map[route.Site]infer.Known{}
	for _, f := range t.all {
		if f.kind != kind || f.Published == api.Withdrawn || f.settled || f.empty() || faint && !t.faint(f) {
			continue
		}
		if during := f.total.during.Widen(f.reach()); during.Meets(v) {
			for _, s := range f.sites {
				if during.Until > known[s].During.Until {
					known[s] = infer.Known{During: during, Named: f.named(), Hole: f.total.hole(), Early: f.early, Lasting: t.lasting(f)}
				}
			}
		}
	}
	return known
}

// lasting reports whether a partial harm has gone on at a place that stands for longer than one weighing looks back.
func (t *Tracker) lasting(f *finding) bool {
	return f.Published == api.Open && !f.early && t.stands(f) && !f.total.hole() && f.upheld.Sub(f.total.during.From) > weighedFor
}

// reach is how long before or after its hits a lone one is taken for more of a finding's fault.
// The baseline must be unlikely to give one in that time, or the finding would creep from one such hit to the next.
func (f *finding) reach() time.Duration {
	const least, paces, byChance = time.Second, 8, 0.1
	reach := min(max(least, paces*f.pace()), publish.ReopenWithin)
	if expected := f.usual * reach.Seconds(); expected > byChance && !f.total.hole() {
		return time.Duration(float64(reach) * byChance / expected)
	}
	return reach
}

// Faint reports whether a hit is no finding's, or belongs to one whose hits may be seconds apart.
func (t *Tracker) Faint(h *pool.Hit) bool {
	f := t.byNumber[h.Owner]
	return f == nil || t.faint(f)
}

func (t *Tracker) faint(f *finding) bool {
	return !f.critical && (f.perProbe < t.Critical || f.congested)
}

// Arrived is called for each hit that is new to its pool. It reports false if the hit is settled, and must leave that again.
func (t *Tracker) Arrived(h *pool.Hit) bool {
	if h.Pending() || t.reclaim(h) {
		return !h.Counted
	}
	if h.Counted = h.Kind == api.Corruption && h.Seq <= t.flipsThrough; !h.Counted && (h.Kind == api.Corruption || !h.Mapped()) {
		t.loose = append(t.loose, h)
	}
	return true
}

// crosses returns the chance that a route crosses the likeliest of a place's links.
func (t *Tracker) crosses(p *place, r route.Route) (most float32) {
	t.Fabric.Each(r, func(l topology.LinkID, q float32) {
		if q > most && p.has(l) {
			most = q
		}
	})
	return most
}
