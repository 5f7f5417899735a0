package alert

import (
	"context"
	"slices"
)

// ReachesAsMuch reports whether the peer at address reaches every receiver that this node does.
func (a *Alerter) ReachesAsMuch(ctx context.Context, peers Peers, address string) bool {
	own := make(chan []string, 1)
	go func() { own <- a.reached(ctx) }()
	var theirs []string
	_ = peers.get(ctx, address, PathReach, 2*reachTimeout, &theirs) // one that is away reaches nothing
	return !slices.ContainsFunc(<-own, func(key string) bool { return !slices.Contains(theirs, key) })
}
