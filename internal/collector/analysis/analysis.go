// Package analysis feeds saved reports and heartbeats to the locator, and commits its findings.
package analysis

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/term"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/seam"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// maxUnread bounds the bytes of heartbeats that wait for the locator. Further ones are dropped: each agent soon sends another.
const maxUnread = 128 << 20

// Options are the operator's.
type Options struct {
	// CriticalLoss is the loss rate from which a finding is critical, not a warning. Zero is the default.
	CriticalLoss float64
	// Tapes is as in collector.Config.
	Tapes string
}

// Scope is the fleet as it is planned at one moment.
type Scope struct {
	Topology *topology.Topology
	Cabling  []byte     // an encoded seam.Cabling, as the load of Topology left it
	Plan     *plan.Plan // nil while there is nobody to probe, or the reports are to wait
	Hosts    []topology.DeviceID
	Interval time.Duration          // between heartbeats
	Running  func(host string) bool // the plan takes its agent to be
	// Differences say in words how Topology corrects the operator's file.
	Differences []string
	// Mapped is when agents had the rates of the first cabling that was found, if reports waited for that. See unrated.
	Mapped api.Instant
	// HostOf returns the host that had a name at some moment, or the empty id. It may be nil.
	HostOf func(name string, at api.Instant) api.StableID
}

// Analysis runs the locator for one term. It is where handlers and the locator's goroutine leave things for each other, so that neither ever waits.
type Analysis struct {
	*term.Term
	Options

	// Wake has the hosts' agents send a heartbeat at once. It must be set before Run.
	Wake func(hosts ...string)

	mu       sync.Mutex
	tasks    map[string][]task // by host
	news     chan struct{}     // holds one if a heartbeat has warnings or results
	unread   []Heard
	bytes    int
	progress progress
	found    Overview
	foundAt  time.Duration // on the monotonic clock
	failure  string

	sabotage func(in seam.Input, plain bool) // lets a test fail the locator
	wrap     func(seam.Locator) seam.Locator // lets a test change its answers
}

// Heard is a heartbeat that the leader has accepted.
type Heard struct {
	Agent     string
	Topology  *topology.Topology // which gave it that name
	Heartbeat *api.Heartbeat
	At        api.Instant
}

// Overview is what the locator knows besides findings.
type Overview struct {
	seam.Coverage
	Warm     bool               // background rests on enough to plan by
	Topology *topology.Topology // by which links are numbered
	Began    api.Instant        // when the term's first locator began to follow the traces

	Behind   time.Duration     // how long the oldest evidence has waited to be read or decided
	Blind    interval.Interval // the latest time in which that wait, or standing faults, may have hidden faults
	Failures int               // of the locator, in this term
}

// Hear leaves a heartbeat of so many bytes for the locator.
func (a *Analysis) Hear(h Heard, size int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.bytes < maxUnread {
		a.unread, a.bytes = append(a.unread, h), a.bytes+size
	}
	if len(h.Heartbeat.Warnings)+len(h.Heartbeat.Results) > 0 {
		select {
		case a.news <- struct{}{}:
		default:
		}
	}
}

func (a *Analysis) take() (unread []Heard) {
	a.mu.Lock()
	defer a.mu.Unlock()
	unread, a.unread, a.bytes = a.unread, nil, 0
	return unread
}

func (a *Analysis) publish(found Overview) {
	now := a.Timeline.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if found.Swamped {
		a.progress.noteBlind(now.Add(-api.FoundWithin), now)
	}
	found.Failures, found.Began = a.found.Failures, cmp.Or(a.found.Began, found.Began)
	a.found, a.foundAt = found, clock.Mono()
}

// Settled returns the settled links for an agent that holds some version of them, or nil if it needs none.
func (a *Analysis) Settled(held uint64) *api.Settled {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.found.Settled; s != nil && held != 0 && held != s.Version {
		return s
	}
	return nil
}

// fail counts a failure of the locator, and keeps it in the notices for the rest of the term.
func (a *Analysis) fail(notice string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.found.Failures++
	a.failure = notice
}

// Latest returns the overview as of about a second ago. A locator that is stuck cannot say so, so its lag is worked out here.
func (a *Analysis) Latest() Overview {
	now := a.Timeline.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	found := a.found
	found.Notices = slices.Clip(found.Notices)
	if found.Behind > 0 { // The next overview may wait for a long weighing, and the unread reports wait with it.
		found.Behind += clock.Mono() - a.foundAt
	}
	found.Behind = max(found.Behind, a.progress.lag(now))
	found.Blind = a.progress.blind
	if found.Behind > notableLag {
		found.Notices = append(found.Notices, fmt.Sprintf("The analysis is not keeping up. Findings are %s behind.", found.Behind.Round(time.Second)))
	}
	if found.Swamped {
		found.Notices = append(found.Notices,
			"Standing faults lose so many probes that new faults can go unseen. Drain or repair the worst.")
	}
	if a.failure != "" {
		found.Notices = append(found.Notices, a.failure)
	}
	return found
}

// unrated reports whether a hit is light loss from before the cabling was found. Nobody knows how many probes
// each link carried then, and the hit has no trace, so it would only give a standing fault a wrong rate or a rival.
func (s *Scope) unrated(h api.Hit) bool {
	const heavy = 4 // one probe in so many
	return s.Mapped != 0 && h.At < s.Mapped && h.Kind == api.Loss && h.Harmed*heavy < h.Sent
}
