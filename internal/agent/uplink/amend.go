package uplink

import (
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

// dismissed is the version of an assignment that the agent has paused by itself. No collector takes it for current.
const dismissed = "dismissed"

// stopIfDismissed pauses an agent whose host has left the topology, or whose credentials are revoked.
// The pause is cached like any orders, so it outlasts a restart.
func (h *heart) stopIfDismissed(refusal error) {
	status, orders := client.StatusOf(refusal), h.Orders()
	if status != http.StatusNotFound && status != http.StatusForbidden || orders == nil || orders.Assignment.Version == dismissed {
		return
	}
	stop := api.Amendment{Of: orders.Assignment.Version, Version: dismissed, Paused: true}
	h.latest = Orders{orders.Name, orders.Roster, orders.Assignment.Amended(&stop)}
	h.publish(new(h.latest))
}

// publish hands new orders to the probe loop. A pause, or its end, goes to the disk at once.
func (h *heart) publish(next *Orders) {
	if old := h.orders.Swap(next); old != nil && old.Assignment.Paused != next.Assignment.Paused {
		h.stateChanged.raise()
		h.pauseChanged.raise()
	}
}
