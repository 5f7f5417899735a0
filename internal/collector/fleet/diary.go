package fleet

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/codec"
	"dropsight/internal/collector/latency"
	"dropsight/internal/collector/linkloss"
	"dropsight/internal/collector/review"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	// The links' loss is measured for each lossPeriod. That is done one period later, when its findings are in.
	lossPeriod = 30 * time.Second
	// The rates of open findings are noted once in each ratePeriod.
	ratePeriod = 5 * time.Second
	// Of a period's reports, up to so many pages are read, at even distances.
	sampledPages, sampledPage = 50, 50
	// No further page is read once the sample takes sampleMemory.
	sampleMemory = 2 * store.PageMemory
)

// diary is what the leader holds in memory for reviews.
type diary struct {
	outlines review.Outlines

	mu sync.Mutex
	// What is not saved yet.
	loss  linkloss.Stretch
	rates review.Rates
}

// unsaved returns what is not saved yet. With take, the caller is to save it.
func (d *diary) unsaved(take bool) (linkloss.Stretch, review.Rates) {
	d.mu.Lock()
	defer d.mu.Unlock()
	loss, rates := d.loss, maps.Clone(d.rates)
	if take {
		d.loss, d.rates = linkloss.Stretch{}, nil
	}
	return loss, rates
}

func (d *diary) addRate(f *review.Outline) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rates == nil {
		d.rates = review.Rates{}
	}
	d.rates.Add(f, ratePeriod)
}

func (d *diary) add(loss linkloss.Stretch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.loss = d.loss.Plus(loss)
}

// KeepDiary enters samples in the diary, and keeps them for so long. labels are saved if the group has none yet.
func (m *Manager) KeepDiary(keep time.Duration, labels api.Labels) {
	if len(labels) > 0 {
		m.UpdateNotes(func(tx *kv.Tx) (map[string][]byte, error) {
			if store.Note(tx, labelsNote) != nil {
				return nil, nil
			}
			note, err := encodeLabels(labels)
			return map[string][]byte{labelsNote: note}, err
		})
	}
	const periodsPerEntry = int(review.SampleEvery / lossPeriod)
	var meter *linkloss.Meter
	var from, until mark
	for period := 0; m.followRates(); period++ {
		if until.topology != nil && from.topology == until.topology && m.sightedSince(from.now) {
			if meter == nil || meter.Topology != until.topology {
				meter = linkloss.NewMeter(until.topology)
			}
			m.measureLoss(meter, from, until)
		}
		from, until = until, m.mark()
		if period%periodsPerEntry == 0 {
			m.outlineFindings()
		}
		if (period+1)%periodsPerEntry == 0 {
			m.enterSample(keep)
		}
	}
}

// followRates notes the rates of open findings for a lossPeriod. It reports false if the term has ended.
func (m *Manager) followRates() bool {
	for range lossPeriod / ratePeriod {
		if !clock.Sleep(m.Ctx, ratePeriod) {
			return false
		}
		m.noteRates()
	}
	return true
}

// noteRates leaves out what it cannot read. The mean of the rest then stands for that time too.
func (m *Manager) noteRates() {
	_ = m.Raft.View(func(tx *kv.Tx) error {
		for f, err := range m.diary.outlines.Of(store.EachFault(tx, store.FindingQuery{State: api.Open})) {
			if err != nil {
				return err
			}
			m.diary.addRate(f)
		}
		return nil
	})
}

// sightedSince reports whether all faults since some time have their findings. Otherwise one would pass for faint loss.
func (m *Manager) sightedSince(from api.Instant) bool {
	found := m.analysis.Latest()
	return found.LastBlind(m.Timeline.Now()).Until < from
}

// A mark is the end of a period.
type mark struct {
	now      api.Instant
	wall     time.Time
	mono     time.Duration
	seq      uint64             // of the last report
	topology *topology.Topology // nil unless the rates are known
	rates    []float64
}

func (m *Manager) mark() mark {
	totals, err := term.View(m.Term, store.ReadTotals)
	at, o := mark{now: m.Timeline.Now(), wall: m.Wall(), mono: clock.Mono(), seq: totals.Seq}, m.orders.Load()
	if err == nil && o != nil && o.plan != nil && !o.unmapped() && len(o.paused) < len(o.hosts) {
		if at.rates = m.analysed(o).Rates; len(at.rates) == len(o.topology.Links) {
			at.topology = o.topology
		}
	}
	return at
}

// measureLoss leaves a period unmeasured if its reports cannot be read, or are gone.
func (m *Manager) measureLoss(meter *linkloss.Meter, from, until mark) {
	p := linkloss.Period{Length: until.mono - from.mono, Rates: until.rates}
	_, err := term.View(m.Term, func(tx *kv.Tx) (_ struct{}, err error) {
		if p.Reports, err = sampleReports(tx, from.seq, until.seq); err == nil {
			p.Findings, _, err = store.Findings(tx, store.FindingQuery{Since: from.wall})
		}
		return struct{}{}, err
	})
	if err == nil && (len(p.Reports) > 0 || from.seq == until.seq) {
		p.Weight = float64(until.seq-from.seq) / float64(max(len(p.Reports), 1))
		m.diary.add(linkloss.Stretch{From: until.wall.Add(-p.Length), Until: until.wall, Counts: meter.Measure(p)})
	}
}

// sampleReports returns all the reports after one Seq and up to another, or a fair sample of them.
// It takes pages in a scattered order, so that the sample is still fair if it has to end at sampleMemory.
func sampleReports(tx *kv.Tx, after, last uint64) (sample []api.SavedReport, err error) {
	var starts []uint64
	for stride := max((last-after)/sampledPages, sampledPage); after < last; after += stride {
		starts = append(starts, after)
	}
	slices.SortFunc(starts, func(a, b uint64) int { return cmp.Compare(rotation.Mix(a), rotation.Mix(b)) })
	for memory := 0; len(starts) > 0 && memory < sampleMemory; starts = starts[1:] {
		q := store.ReportQuery{After: starts[0], Limit: int(min(sampledPage, last-starts[0]))}
		page, _, err := store.Reports(tx, q)
		if err != nil {
			return nil, err
		}
		// Where retention has left a gap, the page has later reports, or those that were kept for their harm.
		if len(page) == 0 || page[len(page)-1].Seq != q.After+uint64(len(page)) {
			continue
		}
		for i := range page {
			memory += codec.Size(&page[i].Report)
		}
		sample = append(sample, page...)
	}
	slices.SortFunc(sample, func(a, b api.SavedReport) int { return cmp.Compare(a.Seq, b.Seq) })
	return sample, nil
}

// outlineFindings decodes findings before a review asks for them, which does so itself if this fails.
// It reads a page at a time, since a long transaction can hold up writes.
func (m *Manager) outlineFindings() {
	const page = 2000
	_ = m.diary.outlines.Keep(func(yield func(uint64, review.Version) bool) {
		var q store.FindingQuery
		for more := true; more && m.Ctx.Err() == nil; {
			more, _ = term.View(m.Term, func(tx *kv.Tx) (bool, error) {
				left := page
				for revision, version := range store.EachFault(tx, q) {
					if !yield(revision, version) {
						return false, nil
					}
					if q.After, left = revision, left-1; left == 0 {
						break
					}
				}
				return left == 0, nil
			})
		}
	})
}

func (m *Manager) enterSample(keep time.Duration) {
	var trips map[api.StableID]latency.Histogram
	if o := m.orders.Load(); o != nil && o.plan != nil {
		trips = m.registry.roundTrips(o).Unsaved(o.topology, true)
	}
	loss, rates := m.diary.unsaved(true)
	if len(rates)+len(trips)+len(loss.Counts) == 0 {
		return
	}
	m.UpdateNotes(func(tx *kv.Tx) (map[string][]byte, error) {
		return review.Enter(notesOf(tx), review.Sample{At: m.Wall(), RoundTrips: trips, Rates: rates, Loss: loss}, keep)
	})
}
