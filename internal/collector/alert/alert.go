// Package alert tells Alertmanagers and webhooks about findings.
//
// The collectors' leader runs one sender for each receiver. What a receiver has been told is replicated
// with the findings, so the next leader carries on where the last one stopped.
package alert

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/contain"
)

const noReceiver = "findings page nobody: an earlier leader sent alerts, but no running collector has --alertmanager or --webhook " +
	"(give the collectors --no-alerts if that is meant)"

// Store is the leader's view of the replicated state. Its methods fail once it has lost the lead.
type Store interface {
	// Now is on the fleet timeline, which times alerts. No wall clock does.
	Now() api.Instant
	// Wall is the wall clock that the collectors agree on.
	Wall() time.Time
	// Blindness says why new faults can go unseen now, if they can, and how far findings are behind the evidence.
	Blindness() (why string, lag time.Duration)
	// Gaps returns the spans that restores lost, oldest first.
	Gaps(ctx context.Context) ([]api.Gap, error)
	// Changed returns a channel that is closed when the store may have changed.
	Changed() <-chan struct{}
	// Revision is that of the newest change to a finding. It waits for nothing.
	Revision() uint64
	// Changes returns a page of the findings whose Revision is above after, in Revision order.
	Changes(ctx context.Context, after uint64) ([]api.Finding, error)
	// Open returns the open findings, and a Revision that was the newest before they were read.
	Open(ctx context.Context) ([]api.Finding, uint64, error)
	// Finding returns nil if there is none with that id.
	Finding(ctx context.Context, id string) (*api.Finding, error)
	// Mutes returns the silences in force, once a majority has confirmed the lead.
	Mutes(ctx context.Context) ([]api.Mute, error)
	Note(ctx context.Context, key string) ([]byte, error)
	SetNote(key string, value []byte) error
}

// Alerter holds a collector's receivers: its own, and those that it has taken from its peers.
type Alerter struct {
	own        Config
	current    atomic.Pointer[setup]
	missing    atomic.Bool // this node leads without receivers, and the group has had some
	running    sync.Mutex
	handedOver atomic.Pointer[time.Duration] // when GiveWay last did, on clock.Mono
	detours    sync.Map                      // of *detour, by the origin of a receiver
}

// setup is a Config in use.
type setup struct {
	config    Config
	receivers []*receiver
	replaced  chan struct{}
}

// New checks the configuration.
func New(c Config) (*Alerter, error) {
	a := &Alerter{own: c.trimmed()}
	return a, a.use(a.own)
}

// use switches to c, unless that is in use already. Calls must not overlap.
func (a *Alerter) use(c Config) error {
	old := a.current.Load()
	if old != nil && reflect.DeepEqual(c, old.config) {
		return nil
	}
	receivers, err := c.receivers()
	if err != nil {
		return err
	}
	if a.current.Store(&setup{c, receivers, make(chan struct{})}); old != nil {
		slog.Info("alerts go where the other collectors send them", "alertmanagers", len(c.Alertmanagers), "webhooks", len(c.Webhooks))
		close(old.replaced)
	}
	return nil
}

// Run sends alerts until ctx ends, which it must when the leadership does. No receiver waits for another.
func (a *Alerter) Run(ctx context.Context, store Store) {
	a.running.Lock() // the last leadership may still be winding down
	defer a.running.Unlock()
	defer a.missing.Store(false)
	a.detours.Clear()
	ctx = context.WithValue(ctx, detoursKey{}, &a.detours)
	for warned := false; ctx.Err() == nil; {
		current := a.current.Load()
		if err := a.enrol(ctx, store, current.receivers); err != nil {
			if clock.Sleep(ctx, roundEvery) && !warned {
				warned = true
				slog.Warn("alerts wait for the store", "err", err)
			}
			continue
		}
		sending, stop := context.WithCancel(leading(ctx, store))
		var senders sync.WaitGroup
		for _, r := range current.receivers {
			senders.Go(contain.Keep(sending, "the sending of alerts", func() { newSender(r, store).run(sending) }))
			if r.tidy != nil {
				senders.Go(func() { r.tidy(sending, r, store) })
			}
		}
		select {
		case <-ctx.Done():
		case <-current.replaced:
		}
		stop()
		senders.Wait()
	}
}

// Missing reports whether this node leads with no receiver, though an earlier leader had some.
func (a *Alerter) Missing() bool { return a.missing.Load() }

// Notices says what keeps this leader's alerts from arriving.
func (a *Alerter) Notices() (notices []string) {
	if a.Missing() {
		notices = append(notices, noReceiver)
	}
	for _, r := range a.current.Load().receivers {
		if n := r.overdue.Load(); n > 0 {
			notices = append(notices, fmt.Sprintf("%s keeps failing, with %d of its alerts waiting; the leader's log has the error", r.name, n))
		}
		if r.rejectsSilences != nil && r.rejectsSilences() {
			notices = append(notices, r.name+" rejects dropsight's silences, as at a limit on their number, "+
				"so acknowledged or silenced faults may keep paging; the leader's log has the error")
		}
	}
	return notices
}

// Stats counts one receiver's events since the process started.
type Stats struct {
	Receiver string
	Sent     int64
	Failed   int64 // requests, each of which is retried
	Skipped  int64 // given up, as too old
	Waiting  int64 // due now, and not yet taken
}

// Stats returns the figures of each receiver.
func (a *Alerter) Stats() []Stats {
	var stats []Stats
	for _, r := range a.current.Load().receivers {
		stats = append(stats, Stats{r.name, r.sent.Load(), r.failed.Load(), r.skipped.Load(), r.waiting.Load()})
	}
	return stats
}
