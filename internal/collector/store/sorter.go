package store

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

const (
	// A finding's reports of this long have a tier of their own, so that standing faults cannot push out brief ones.
	onsetLasts = 30 * time.Second
	// sortedAtOnce bounds the bytes that are decoded for one Prune.
	sortedAtOnce = 16 << 20
	// Harm that is saved over lateAfter after its end is from a backlog, whose finding may wait for other witnesses.
	lateAfter = 10 * time.Second
)

// Sorted says which of the oldest reports may be evidence of findings. It needs Format6.
type Sorted struct {
	Through uint64   `json:"through"`         // the last Seq that was looked at
	Onset   []uint64 `json:"onset,omitempty"` // in order
	Later   []uint64 `json:"later,omitempty"` // likewise
}

// Sorter decides what retention removes. It tells findings' reports from noise, by each finding's time and place.
// It serves one leader's term. The zero value is ready.
type Sorter struct {
	revision uint64 // up to which it has read the findings
	scenes   map[string]*scene
}

// Outlook is what a leader knows that the store does not.
type Outlook struct {
	Format   int                // in force
	Topology *topology.Topology // may be nil
	Unread   int64              // from Unread.Bytes
	Decided  uint64             // the Seq up to which reports have had time to give their findings
	Weighed  uint64             // the Seq up to which fresh reports have nearly always done so
	// WaitingSince is set while the locator is far behind: it has yet to decide the reports that were saved since then.
	WaitingSince api.Instant
}

// Due is Retention.Due, but spares every report that the locator has yet to read, or may yet make a finding of.
func (s *Sorter) Due(tx *kv.Tx, limits Retention, o Outlook) (*Prune, error) {
	p, err := limits.Due(tx)
	if p == nil || err != nil {
		return nil, err
	}
	totals, err := ReadTotals(tx)
	if err != nil {
		return nil, err
	}
	if since, found := unreadSince(tx, totals); found {
		p.ReportsBefore = min(p.ReportsBefore, since)
	}
	if o.WaitingSince != 0 {
		p.ReportsBefore = min(p.ReportsBefore, o.WaitingSince)
	}
	if o.Format >= Format6 {
		sorted, err := s.sort(tx, p, totals, o)
		if err != nil {
			return nil, err
		}
		p.Sorted = &sorted
	} else { // older members spare only the newest share of the room
		p.ReportBytes = max(p.ReportBytes, o.Unread*recentShare)
	}
	if !p.removesAny(tx, totals) {
		return nil, nil
	}
	return p, nil
}

// sort looks at the chunks that p may remove for want of room.
func (s *Sorter) sort(tx *kv.Tx, p *Prune, totals Totals, o Outlook) (Sorted, error) {
	_, oldest := oldestChunk(tx)
	if oldest == nil || !p.crowded(totals) {
		return Sorted{}, nil
	}
	if err := s.readFindings(tx, totals, oldest.saved()); err != nil {
		return Sorted{}, err
	}
	var harms []harm
	var sorted Sorted
	// What is rescued frees nothing, so it looks at more than the excess.
	left, chunks := min(2*(totals.ReportBytes-p.ReportBytes), sortedAtOnce), 0
	newer := totals.ReportBytes - totals.tierBytes() // the bytes from this chunk on
	for key, c := range tx.Ascend(kv.Key(reportTable), kv.Key(reportTable)) {
		undecided := kv.Number(key) > o.Decided
		// A room that fills within seconds must still bound a steady stream of fresh reports.
		crowdedOut := kv.Number(key) <= o.Weighed && newer+totals.tierBytes() > p.ReportBytes+p.ReportBytes/4
		if kv.Number(key) > totals.Located || undecided && !crowdedOut && newer <= p.ReportBytes/2 {
			break
		}
		e := evidenceOf(c)
		if undecided && e.any && (e.late || !crowdedOut) {
			break
		}
		harms, newer = append(harms, e.harms...), newer-int64(len(c))
		sorted.Through, left, chunks = kv.Number(key), left-int64(len(c)), chunks+1
		if left <= 0 || chunks == pruneChunks {
			break
		}
	}
	s.assign(&sorted, harms, o.Topology)
	return sorted, nil
}

// evidence is what a chunk holds for the locator.
type evidence struct {
	harms []harm
	any   bool // also if it only clears or places the harm in other reports
	late  bool // some harm is
}

func evidenceOf(c chunk) (e evidence) {
	for seq, record := range c.all() {
		var r api.Report
		if record.decode(&r) == nil {
			e.harms = appendHarms(e.harms, seq, &r)
			e.any = e.any || len(e.harms)+len(r.Silences)+len(r.Surveys)+len(r.Host)+len(r.Unheard)+len(r.Tallies) > 0
		}
	}
	e.late = slices.ContainsFunc(e.harms, func(h harm) bool { return c.saved().Sub(h.until) > lateAfter })
	return e
}

// readFindings keeps the scenes of the findings that are open, or have changed since a moment.
// No report that was saved after a finding's last change is counted in it.
func (s *Sorter) readFindings(tx *kv.Tx, totals Totals, since api.Instant) error {
	if s.scenes == nil {
		s.scenes = map[string]*scene{}
	}
	open, withdrawn, ofHost := stateTerm(api.Open), stateTerm(api.Withdrawn), kindTerm(api.Host)
	for _, entry := range (FindingQuery{After: s.revision}).matches(tx) {
		delete(s.scenes, entry.id())
		if entry.kind() == ofHost || entry.state() == withdrawn || entry.state() != open && entry.changed() < since {
			continue
		}
		f, err := Finding(tx, entry.id())
		if err != nil {
			return err
		}
		s.scenes[f.ID] = newScene(f, entry.changed())
	}
	s.revision = totals.Revision
	maps.DeleteFunc(s.scenes, func(_ string, sc *scene) bool { return !sc.open && sc.changed < since })
	return nil
}

// assign lists each report under the best tier that any of its harms earns.
func (s *Sorter) assign(sorted *Sorted, harms []harm, t *topology.Topology) {
	if len(harms) == 0 {
		return
	}
	all := harms[0]
	for _, h := range harms {
		all.at, all.until = min(all.at, h.at), max(all.until, h.until)
	}
	var scenes []*scene
	for _, sc := range s.scenes {
		if sc.during(all) {
			scenes = append(scenes, sc)
		}
	}
	index := newSceneIndex(scenes, t)
	for _, h := range harms {
		for sc := range index.crossedBy(h) {
			if !sc.during(h) {
				continue
			}
			list := &sorted.Later
			if h.at.Sub(sc.from) <= onsetLasts {
				list = &sorted.Onset
			}
			if n := len(*list); n == 0 || (*list)[n-1] != h.seq {
				*list = append(*list, h.seq)
			}
		}
	}
}
