// Package finding turns decided faults and their hits into findings, and follows each through its life.
// It does no I/O, and it never edits a place.
//
//	match.go     which finding a fault belongs to
//	hits.go      which finding a hit belongs to
//	loose.go     the hits that no fault takes
//	state.go     when a finding opens, closes or is withdrawn
//	grade.go     its kind and severity, with rate.go, congestion.go and bursts.go
//	describe.go  what it says, with tally.go, onset.go, tuples.go, sizes.go, reach.go and why.go
//	restore.go   what a new leader carries on
package finding

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

// Hosts is what a Book needs to know about hosts, and to say of them.
type Hosts interface {
	// Stepped reports whether a host's wall clock was stepped in an interval.
	Stepped(host string, during interval.Interval) bool
	// Unseen names what on a host could drop probes without a counter showing it.
	Unseen(host string) string
	// Trouble notes trouble that is a host's and not a link's.
	Trouble(host string, cause api.Cause, during interval.Interval, detail string)
}

// Fleet is what a Book asks about the fleet. Without a topology it uses only Hosts and Probed.
type Fleet struct {
	Hosts Hosts
	// Probed reports whether both hosts of a five-tuple vouch that they probed for most of an interval.
	Probed func(api.Tuple, interval.Interval) bool
	Rows   row.Source
	// Baseline returns the share of probes that a link loses while it is healthy, or 0 until that is known.
	Baseline func(topology.LinkID) float64
	// Assumption returns a sentence on what naming a link takes for granted, or nothing.
	Assumption func(topology.LinkID) string
}

// Book holds the findings about the fabric. It is not safe for concurrent use.
type Book struct {
	fleet    Fleet
	topology *topology.Topology
	critical float64
	sizes    sizeMix
	now      api.Instant // of the latest step, or 0

	all    []*finding // oldest first
	byLink map[topology.LinkID][]*finding
	causes map[int]*cause // by the fault's ID

	entries map[*row.Hit]*entry
	news    []*entry // that have come or changed since the latest step
	recent  []*entry // in order of arrival
	loose   [len(looseWaits)][]waiting
	outages outages

	// settled is the last report whose flips are all in saved findings, and unsaved are the flips that are not.
	settled uint64
	unsaved []*entry
	// inherited is the last report that a former leader's findings may have counted.
	inherited uint64

	watchedUntil api.Instant
}

// A finding is made of the hits that it owns. While those are recent, a decision may move them to another.
type finding struct {
	publish.Record
	kind  api.Kind     // of its hits
	since api.Instant  // when this leader made it or took it over
	shown *api.Finding // as last published

	// where is the decision whose place it gives. That has no links if the harm has no place.
	where place.Fault
	// earlier is the place that it had from faults which are no longer decided, if there were any.
	earlier *place.Fault
	causes  []*cause

	hits      []*entry // may have some that it has lost, until tidy
	past      tally    // of the hits that are no longer recent, or that a former leader counted
	brief     summary  // of all its hits. It is exact after tidy, and until then only lacks changes of their state
	messy     bool     // hits has changed since tidy
	released  int      // hits, since tidy
	robbed    bool     // it has lost a hit that it was published with
	takenBack int      // trains

	rate rate
	grade
	quiet     quiet
	inherited *inheritance // nil unless a former leader published it
}

// New returns a Book that carries on those of the saved findings which are about the fabric.
func New(start locate.Start, fleet Fleet) *Book {
	b := &Book{
		fleet: fleet, critical: cmp.Or(start.Critical, locate.DefaultCritical), sizes: newSizeMix(start.MTU),
		byLink: map[topology.LinkID][]*finding{}, causes: map[int]*cause{}, entries: map[*row.Hit]*entry{},
		outages: outages{}, settled: start.Settled,
	}
	if t := start.Topology; t != nil && len(t.Links) > 0 {
		b.topology = t
	}
	for _, saved := range start.Findings {
		if saved.Cause != api.StaleTopology && (saved.Host == "" || saved.Link != nil) {
			b.restore(&saved)
		}
	}
	return b
}

// Step takes in the faults that were just decided, and returns the findings to save. They must be saved together.
func (b *Book) Step(faults []watch.Fault, p *publish.Publisher) []api.Finding {
	if b.now == 0 {
		b.resume(p.Now)
	}
	b.now = p.Now
	b.takeNews()
	b.takeFaults(faults)
	b.assignLoose()
	b.retireHits()
	b.watchQuiet()

	var findings []api.Finding
	for _, f := range b.all {
		if 8*f.released > len(f.hits) {
			f.tidy()
		}
		b.regrade(f)
		state := b.stateOf(f, p)
		if state != "" && (p.Due(&f.Record, state) || b.flipsWait(f)) {
			findings = append(findings, b.publish(f, state, p))
		}
	}
	// No hit may be in two saved findings at once.
	for _, f := range b.all {
		if f.robbed && len(findings) > 0 {
			findings = append(findings, b.publish(f, f.Published, p))
		}
	}
	b.forget()
	return findings
}

func (b *Book) open(kind api.Kind) *finding {
	f := &finding{kind: kind, since: b.now, where: place.Fault{Kind: kind, Device: place.NoDevice}}
	b.all = append(b.all, f)
	b.list(f)
	return f
}

// nowhere stands in byLink for the place of the findings that have none.
const nowhere topology.LinkID = -1

func (f *finding) keys() []topology.LinkID {
	if len(f.where.Links) == 0 {
		return []topology.LinkID{nowhere}
	}
	return f.where.Links
}

func (b *Book) list(f *finding) {
	for _, l := range f.keys() {
		b.byLink[l] = append(b.byLink[l], f)
	}
}

func (b *Book) unlist(f *finding) {
	for _, l := range f.keys() {
		b.byLink[l] = without(b.byLink[l], f)
	}
}

// move gives a finding the place of a decision.
func (b *Book) move(f *finding, where place.Fault) {
	if !samePlace(&f.where, &where) || f.where.Confirmed != where.Confirmed {
		f.Changed = true
		f.Urgent = f.Urgent || where.Sharp || !within(where.Links, f.where.Links)
	}
	b.unlist(f)
	f.where = where
	b.list(f)
}

// at returns the findings whose places have one of the links.
func (b *Book) at(links []topology.LinkID) (found []*finding) {
	for _, l := range links {
		found = appendNew(found, b.byLink[l]...)
	}
	return found
}

// along returns the findings whose places a path may cross.
func (b *Book) along(path *row.Path) (found []*finding) {
	for l := range path.Links {
		found = appendNew(found, b.byLink[l]...)
	}
	return found
}

// forget drops the faults that are no longer decided, and the findings that can take no more hits.
func (b *Book) forget() {
	b.all = slices.DeleteFunc(b.all, func(f *finding) bool {
		b.retireCauses(f)
		switch {
		case len(f.hits) > 0 || len(f.causes) > 0 || f.Published == api.Open:
			return false
		case f.Published == api.Closed && b.now.Sub(max(f.BornAt, f.since)) < publish.Memory:
			return false
		}
		b.unlist(f)
		return true
	})
}
