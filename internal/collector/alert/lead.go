package alert

import "context"

// Alertmanager takes the last post that it gets. A leader that hangs in the middle of a send must not go on with it once it wakes,
// since its successor may have resolved the alert.

type leadKey struct{}

// leading returns the context for what is sent on behalf of a store's leader.
func leading(ctx context.Context, store Store) context.Context {
	return context.WithValue(ctx, leadKey{}, store)
}

// confirmLead fails unless a majority still follows the leader on whose behalf ctx sends, if any.
func confirmLead(ctx context.Context) (err error) {
	if store, ok := ctx.Value(leadKey{}).(Store); ok {
		_, err = store.Mutes(ctx)
	}
	return err
}
