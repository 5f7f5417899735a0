package term

import (
	"context"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// Findings returns the findings that fit q, up to its Limit.
func (t *Term) Findings(ctx context.Context, q store.FindingQuery) ([]api.Finding, error) {
	return Read(ctx, t, func(tx *kv.Tx) ([]api.Finding, error) {
		page, _, err := store.Findings(tx, q)
		return page, err
	})
}

// Finding returns one finding, or store.ErrNotFound.
func (t *Term) Finding(ctx context.Context, id string) (*api.Finding, error) {
	return Read(ctx, t, func(tx *kv.Tx) (*api.Finding, error) { return store.Finding(tx, id) })
}

// Totals returns the store's counters.
func (t *Term) Totals(ctx context.Context) (store.Totals, error) {
	return Read(ctx, t, store.ReadTotals)
}

// Mutes returns the silences in force.
func (t *Term) Mutes(ctx context.Context) ([]api.Mute, error) {
	mutes, err := Read(ctx, t, store.Mutes)
	return slices.DeleteFunc(mutes, t.Ended), err
}

// Ended reports whether a silence has run out or was lifted.
func (t *Term) Ended(m api.Mute) bool { return m.Lifted != nil || !m.Until.After(t.Wall()) }
