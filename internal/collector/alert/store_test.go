package alert

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
)

var errDeposed = errors.New("no longer the leader")

// memory is a Store with tiny pages.
type memory struct {
	mu       sync.Mutex
	findings map[string]api.Finding
	revision uint64
	mutes    []api.Mute
	notes    map[string][]byte
	gaps     []api.Gap
	writes   int
	lag      atomic.Int64
	swamped  atomic.Bool
	refuse   func() bool // decides whether a write fails
	now      func() time.Time
	changed  chan struct{}
}

func newMemory() *memory {
	return &memory{findings: map[string]api.Finding{}, notes: map[string][]byte{}, refuse: func() bool { return false }, now: time.Now, changed: make(chan struct{})}
}

func uplink(port string) api.Link {
	return api.Link{FromDevice: "tor3", FromPort: port, ToDevice: "agg-" + port, ToPort: "swp9"}
}

// put changes a finding, which starts as an open loss on one link.
func (m *memory) put(id string, changes ...func(*api.Finding)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.revision++
	f, ok := m.findings[id]
	if !ok {
		now := time.Now().Add(-2 * settle)
		f = api.Finding{
			ID: id, State: api.Open, Kind: api.Loss, Link: new(uplink("swp1")), LossRate: 0.0003,
			Started: now, LastSeen: now, Opened: now, FirstRevision: m.revision,
		}
	}
	for _, change := range changes {
		change(&f)
	}
	f.Revision, f.From, f.Until = m.revision, api.Instant(f.Started.UnixMicro()), api.Instant(f.LastSeen.UnixMicro())
	if ok && f.ReturnsAfter(new(m.findings[id])) {
		f.Returned = f.Revision
	}
	m.findings[id] = f
	close(m.changed)
	m.changed = make(chan struct{})
}

func closed(f *api.Finding)    { f.State = api.Closed }
func reopened(f *api.Finding)  { f.State, f.Acknowledged = api.Open, nil }
func withdrawn(f *api.Finding) { f.State = api.Withdrawn }
func grown(f *api.Finding)     { f.Hits++ }
func taken(f *api.Finding)     { f.Acknowledged = &api.Acknowledgement{By: "ines", Note: "draining"} }
func shortlist(f *api.Finding) { f.Link, f.Suspects = nil, []api.Link{uplink("swp1"), uplink("swp2")} }
func critical(f *api.Finding)  { f.Severity = api.Critical }
func warning(f *api.Finding)   { f.Severity = api.Warning }
func congested(f *api.Finding) { f.Kind, f.Severity = api.Congestion, api.Warning }
func undecided(f *api.Finding) { f.Kind, f.Severity = api.Harm, api.Warning }
func lost(f *api.Finding)      { f.Kind, f.Severity = api.Loss, api.Critical }

func unlocated(f *api.Finding) {
	f.Kind, f.Cause, f.Link, f.Severity = api.Unknown, api.Unlocated, nil, api.Critical
	f.Tuples = []api.Tuple{{Src: netip.MustParseAddr("192.0.2.1"), Dst: netip.MustParseAddr("192.0.2.2")}}
}

func bySize(f *api.Finding) {
	f.BySize, f.Sizes = true, []api.SizeLoss{{MinBytes: 64, MaxBytes: 1400, LossRate: 1e-5}, {MinBytes: 1401, MaxBytes: 1500, LossRate: 1}}
}

func tested(outcome api.Outcome) func(*api.Finding) {
	return func(f *api.Finding) {
		at := f.Opened.Add(time.Duration(len(f.Verified)) * time.Second)
		f.Verified = append(slices.Clip(f.Verified), api.Verification{At: at, Outcome: outcome, Summary: "so many lost", Directions: []api.LinkTest{{Link: *f.Link}}})
	}
}

func isolated(f *api.Finding) {
	f.Kind, f.Link, f.Suspects, f.Host = api.Loss, new(uplink("swp2")), nil, ""
}

func paused(f *api.Finding) {
	f.Kind, f.Link, f.Host, f.Cause, f.LossRate = api.Host, nil, "web17", api.Paused, 0
}

func (m *memory) silence(devices ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mutes = nil
	for _, device := range devices {
		m.mutes = append(m.mutes, api.Mute{Device: device, Until: time.Now().Add(1000 * time.Hour)})
	}
}

func (m *memory) all(keep func(api.Finding) bool) []api.Finding {
	m.mu.Lock()
	defer m.mu.Unlock()
	kept := slices.DeleteFunc(slices.Collect(maps.Values(m.findings)), func(f api.Finding) bool { return !keep(f) })
	slices.SortFunc(kept, func(a, b api.Finding) int { return cmp.Compare(a.Revision, b.Revision) })
	return kept
}

func (m *memory) Now() api.Instant { return api.Instant(m.now().UnixMicro()) }

func (m *memory) Blindness() (string, time.Duration) {
	found := analysis.Overview{Behind: time.Duration(m.lag.Load())}
	found.Swamped = m.swamped.Load()
	return found.Blindness(), found.Behind
}

func (m *memory) Wall() time.Time { return m.now() }

func (m *memory) Gaps(context.Context) ([]api.Gap, error) { return m.gaps, nil }

func (m *memory) Changed() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed
}

func (m *memory) Revision() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.revision
}

func (m *memory) Changes(_ context.Context, after uint64) ([]api.Finding, error) {
	changed := m.all(func(f api.Finding) bool { return f.Revision > after })
	return changed[:min(len(changed), 2+len(changed)/4)], nil
}

func (m *memory) Open(context.Context) ([]api.Finding, uint64, error) {
	m.mu.Lock()
	revision := m.revision
	m.mu.Unlock()
	return m.all(func(f api.Finding) bool { return f.State == api.Open }), revision, nil
}

func (m *memory) Finding(_ context.Context, id string) (*api.Finding, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f, ok := m.findings[id]; ok {
		return &f, nil
	}
	return nil, nil
}

func (m *memory) Mutes(context.Context) ([]api.Mute, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.mutes, nil
}

func (m *memory) Note(_ context.Context, key string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.notes[key], nil
}

func (m *memory) SetNote(key string, value []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.refuse() {
		return errDeposed
	}
	m.notes[key] = value
	m.writes++
	return nil
}
