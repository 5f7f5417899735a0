package analysis

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/locate"
)

const (
	// A new locator is reminded of at most this many closed findings, and reports that its predecessor had weighed.
	// So however busy the last minutes were, it reaches the present in about a second.
	rememberedFindings = 100_000
	rememberedReports  = 25_000
)

// handover is what a new locator starts from.
type handover struct {
	known []api.Finding
	// It reads the reports that follow after. Those up to located were weighed before, and last is the newest.
	after, located, last uint64
}

func readHandover(tx *kv.Tx, now api.Instant) (h handover, err error) {
	totals, err := store.ReadTotals(tx)
	if err != nil {
		return h, err
	}
	tail, began := store.Tail(tx, locate.Replay)
	if h.known, err = store.ChangedSince(tx, min(now, began).Add(-locate.Memory), rememberedFindings); err != nil {
		return h, err
	}
	h.located, h.last = totals.Located, totals.Seq
	needed := h.located - min(h.located, rememberedReports)

	// The last finding about corruption says how far flips have been counted. While it is open, more may be waiting.
	flips, _, err := store.Findings(tx, store.FindingQuery{Kind: api.Corruption, Newest: true, Limit: records.DefaultPage})
	if len(flips) > 0 {
		last := slices.MaxFunc(flips, func(a, b api.Finding) int { return cmp.Compare(a.Through, b.Through) })
		if !slices.ContainsFunc(h.known, func(f api.Finding) bool { return f.ID == last.ID }) {
			h.known = append(h.known, last)
		}
		if slices.ContainsFunc(flips, func(f api.Finding) bool { return f.State == api.Open }) {
			needed = min(needed, last.Through)
		}
	}

	h.after = min(max(tail, needed), h.located) // no report is passed over that has not been weighed
	return h, err
}
