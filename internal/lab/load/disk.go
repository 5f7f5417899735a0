package load

import (
	"crypto/rand"
	"errors"
	"iter"
	mathrand "math/rand/v2"
	"reflect"
	"slices"
	"sync"

	"dropsight/internal/api"
)

// batchHits is about as many as fit in one request of a real spool.
const batchHits = 3000

// disk is an uplink.Spool in memory. It outlives its agent's runs, and keeps account of their reports.
// Unlike a real one it never fills up, and so never merges reports.
type disk struct {
	secret string
	acks   *acks

	mu               sync.Mutex
	run              uint64
	last             uint64 // of this run's reports
	waiting          []api.Report
	state, suspended any

	runs map[uint64]delivery
	made int
}

func newDisk(a *acks) *disk { return &disk{secret: rand.Text(), acks: a, runs: map[uint64]delivery{}} }

// mount begins a run.
func (d *disk) mount() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.run, d.last = mathrand.Uint64(), 0
}

func (d *disk) Run() uint64    { return d.run }
func (d *disk) Used() bool     { return d.LoadState(nil) }
func (d *disk) Secret() string { return d.secret }
func (d *disk) Close() error   { return nil }

func (d *disk) Add(reports ...api.Report) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range reports {
		d.last, d.made = d.last+1, d.made+1
		r.ID = api.ReportID{Run: d.run, N: d.last}
		d.waiting = append(d.waiting, r)
	}
}

func (d *disk) Next() (batch []api.Report) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for size := 0; len(batch) < len(d.waiting) && size < batchHits; {
		r := d.waiting[len(batch)]
		batch, size = append(batch, r), size+1+len(r.Hits)+len(r.Surveys)
		known := d.runs[r.ID.Run]
		known.sent = max(known.sent, r.ID.N)
		d.runs[r.ID.Run] = known
	}
	return batch
}

func (d *disk) Rest([]api.Report) []api.Report { return nil }

// Acknowledged takes the oldest reports, since none is ever set aside.
func (d *disk) Acknowledged(reports []api.Report) {
	d.acks.add(reports)
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range reports {
		r := &reports[i]
		d.runs[r.ID.Run] = delivery{sent: d.runs[r.ID.Run].sent, acknowledged: r.ID.N}
	}
	d.waiting = slices.Delete(d.waiting, 0, len(reports))
}

func (d *disk) Len() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.waiting)
}

// SetAside leaves a refused report in line, so that the run fails for it.
func (d *disk) SetAside(api.Report) error     { return errors.New("a played agent sets nothing aside") }
func (d *disk) Refused() iter.Seq[api.Report] { return slices.Values[[]api.Report](nil) }
func (d *disk) LenRefused() int               { return 0 }

func (d *disk) Err() error      { return nil }
func (d *disk) Damage() string  { return "" }
func (d *disk) DamageReported() {}

func (d *disk) SaveState(v any) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state = v
	return nil
}

func (d *disk) SuspendState() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state, d.suspended = nil, d.state
	return nil
}

func (d *disk) RestoreState() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state, d.suspended = d.suspended, nil
	return nil
}

func (d *disk) LoadState(v any) bool          { return d.load(&d.state, v) }
func (d *disk) LoadSuspendedState(v any) bool { return d.load(&d.suspended, v) }

// load copies a saved value to where v points, unless v is nil.
func (d *disk) load(saved *any, v any) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if *saved != nil && v != nil {
		reflect.ValueOf(v).Elem().Set(reflect.ValueOf(*saved))
	}
	return *saved != nil
}
