package analysis

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/seam"
)

const (
	// A new locator is reminded of at most this many closed findings.
	rememberedFindings = 100_000

	// These notes hold the Locator's Settled and Learnt.
	settledNote, learntNote = "collector/settled", "collector/learnt"
)

// handover is what a new locator starts from.
type handover struct {
	known  []api.Finding
	learnt []byte
	// It reads the reports that follow after. Those up to located were weighed before, and last is the newest.
	after, located, last uint64
	skipped              api.Instant // when the report after was saved, if it is still kept
	settled              uint64      // as its predecessor had it
}

func readHandover(tx *kv.Tx, now api.Instant) (h handover, err error) {
	totals, err := store.ReadTotals(tx)
	if err != nil {
		return h, err
	}
	tail, began := store.Tail(tx, seam.Replay)
	h.located, h.last, h.learnt = totals.Located, totals.Seq, store.Note(tx, learntNote)
	needed, _ := store.Tail(tx, seam.ReplayLeast)
	bearable, err := bearableReplay(tx, h.located)
	if err != nil {
		return h, err
	}
	needed = min(needed, max(h.located-min(h.located, seam.ReplayReports), bearable))
	if note := store.Note(tx, settledNote); note != nil {
		h.settled = kv.Number(note)
		needed = min(needed, h.settled)
	} else if open, _, err := store.Findings(tx, store.FindingQuery{State: api.Open}); err != nil {
		return h, err
	} else if slices.ContainsFunc(open, func(f api.Finding) bool { return f.Kind == api.Corruption }) {
		needed = 0 // version 0.1 did not say which flips were still waiting
	}
	h.settled = max(h.settled, needed)
	if pruned := store.PrunedUntil(tx); pruned != 0 { // the reports of a finding that has expired would open it again
		counted, _ := store.Tail(tx, began.Add(seam.Replay).Sub(pruned.Add(api.CloseAfter)))
		tail = max(tail, counted, store.PrunedThrough(tx))
	}
	decided, err := lastDecided(tx, h.located)
	if err != nil {
		return h, err
	}
	h.after = min(max(tail, needed), decided) // no report is passed over that has not been weighed
	if last, _, err := store.Reports(tx, store.ReportQuery{After: max(h.after, 1) - 1, Limit: 1}); err == nil && len(last) > 0 && last[0].Seq == h.after {
		h.skipped = last[0].Saved
	}
	// It must know the findings of every report that it reads, or it would open them again.
	if first, _, err := store.Reports(tx, store.ReportQuery{After: h.after, Limit: 1}); err == nil && len(first) > 0 {
		began = min(began, first[0].Saved)
	}
	h.known, err = store.ChangedSince(tx, min(now, began).Add(-publish.Memory), rememberedFindings)
	for i := range h.known {
		h.known[i].Checkpoint = store.Checkpoint(tx, h.known[i].ID)
	}
	return h, err
}

// bearableReplay returns the report after which a new locator begins beside many standing faults, or else 0.
// It weighs nothing until it has read all again, and each report then has dozens of hits.
func bearableReplay(tx *kv.Tx, located uint64) (uint64, error) {
	const many, partial, mostHits = 8, 0.1, seam.MostUnweighed / 2
	open, _, err := store.Findings(tx, store.FindingQuery{State: api.Open})
	if err != nil || located == 0 {
		return 0, err
	}
	standing, perSecond := 0, 0.0
	for _, f := range open {
		lasted := f.Until.Sub(f.From)
		if f.Kind == api.Loss && f.Link != nil && f.LossRate < partial && lasted > seam.ReplayLeast {
			standing, perSecond = standing+1, perSecond+float64(f.Hits)/lasted.Seconds()
		}
	}
	if standing < many || perSecond*seam.Replay.Seconds() < mostHits {
		return 0, nil
	}
	last, _, err := store.Reports(tx, store.ReportQuery{After: located - 1, Limit: 1})
	if err != nil || len(last) == 0 {
		return 0, err
	}
	_, newest := store.Tail(tx, 0)
	length := max(time.Duration(mostHits/perSecond*float64(time.Second)), api.FoundWithin)
	after, _ := store.Tail(tx, newest.Sub(last[0].Saved)+length)
	return after, nil
}
