package alert

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"
)

// PathConfig gives another collector this one's own Config on GET.
const PathConfig = "/v1/peer/alerts"

const askPeersEvery = time.Second

// ServeHTTP answers PathConfig. Receivers taken from peers are not passed on, so they lapse once no node's flags name them.
func (a *Alerter) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(a.own) // the peer asks again
}

// FollowPeers gives a node that was started without Alertmanagers or without webhooks those of its peers, until ctx ends.
// A peer that stops answering keeps its say: its death may be why this node leads.
func (a *Alerter) FollowPeers(ctx context.Context, peers Peers) {
	if a.own.Off || len(a.own.Alertmanagers) > 0 && len(a.own.Webhooks) > 0 {
		return
	}
	known := map[string]Config{}
	ticker := time.NewTicker(askPeersEvery)
	defer ticker.Stop()
	for {
		addresses := peers.Addresses()
		for _, address := range addresses {
			var c Config
			if peers.get(ctx, address, PathConfig, 2*askPeersEvery, &c) == nil {
				known[address] = c
			}
		}
		maps.DeleteFunc(known, func(address string, _ Config) bool { return !slices.Contains(addresses, address) })
		if err := a.use(a.own.completedBy(known)); err != nil {
			slog.Warn("another collector's alert flags cannot be used", "err", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// completedBy takes each kind of receiver that c lacks from the first peer that has it.
func (c Config) completedBy(peers map[string]Config) Config {
	for _, address := range slices.Sorted(maps.Keys(peers)) {
		peer := peers[address].trimmed()
		if !c.sends() && peer.sends() {
			c = peer // with its labels, which are part of each alert's identity
		}
		if c.Alertmanagers == nil {
			c.Alertmanagers = peer.Alertmanagers
		}
		if c.Webhooks == nil {
			c.Webhooks = peer.Webhooks
		}
	}
	return c
}
