// Package publish gives findings their ids and times, and says when a change is worth saving. It does no I/O.
package publish

import (
	"fmt"
	"hash/fnv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

const (
	// CloseAfter is how long a finding stays open after its last evidence, at least.
	CloseAfter = api.CloseAfter
	// ReopenWithin is the time in which the same trouble carries on its finding, at least.
	ReopenWithin = time.Minute
	// Memory is how long a closed finding can still take in late reports.
	Memory = 2 * time.Hour
	// MaxReports is how many saved reports a finding keeps.
	MaxReports = 32
	// slowest is the longest that a change waits to be published.
	slowest = time.Minute
)

// A Record is what has been published of a finding.
type Record struct {
	Changed bool // since it was last published
	Urgent  bool // and the change should not wait

	PublishedID string
	Published   api.State // empty until it is first published
	OpenedAt    time.Time
	BornAt      api.Instant // when it last changed state, or woke up
	SentAt      api.Instant
}

// RecordOf returns the record of a finding that a former leader published.
func RecordOf(f *api.Finding) Record {
	return Record{PublishedID: f.ID, Published: f.State, OpenedAt: f.Opened, BornAt: f.Until}
}

// A Publisher is the leader's side of one step.
type Publisher struct {
	Now   api.Instant
	Wall  time.Time
	Lag   time.Duration // of those two behind the present
	Seq   uint64        // of the last report
	Saved api.Instant   // of that report
	Began api.Instant   // this leader's first step

	opened int
}

// Quiet reports whether there has been no evidence for long enough to close a finding.
// A new leader closes nothing while agents may still be looking for it.
func (p *Publisher) Quiet(r *Record, last api.Instant, enough time.Duration) bool {
	return p.Now.Sub(last) > enough && (r.Published != api.Open || p.Now.Sub(p.Began) > CloseAfter)
}

// Due reports whether to publish a record in the state. Every update is a replicated write,
// so mere changes of detail slow down as a finding ages.
func (p *Publisher) Due(r *Record, state api.State) bool {
	wait := min(max(p.Now.Sub(r.BornAt)/8, time.Second), slowest)
	return state != r.Published || r.Urgent || r.Changed && p.Now.Sub(r.SentAt) >= wait
}

// Publish starts a version of a finding. about tells it from others that are opened in the same step.
func (p *Publisher) Publish(r *Record, state api.State, v interval.Interval, about string) api.Finding {
	if r.PublishedID == "" {
		p.opened++
		hash := fnv.New64a()
		fmt.Fprintln(hash, about, v.From, p.Wall.UnixNano(), p.opened)
		r.PublishedID, r.OpenedAt = fmt.Sprintf("%012x", hash.Sum64()>>16), p.Wall.Add(p.Lag)
	}
	if r.Published != state || p.Now.Sub(r.SentAt) > 2*slowest {
		r.BornAt = p.Now
	}
	r.Published, r.SentAt, r.Changed, r.Urgent = state, p.Now, false, false
	return api.Finding{
		ID: r.PublishedID, State: state, Opened: r.OpenedAt, From: v.From, Until: v.Until, Through: p.Seq,
		Started: p.Wall.Add(v.From.Sub(p.Now)), LastSeen: p.Wall.Add(v.Until.Sub(p.Now)),
	}
}
