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
	h.latest = orders.stoodDown()
	h.publish(new(h.latest))
}

// leave follows a goodbye that the collectors have heard. They now take the host to send nothing, and cannot tell it of a pause.
// So the next run must wait for their word.
func (h *heart) leave() {
	if h.Orders() == nil {
		return
	}
	s, failing := h.snapshot(), trouble{what: "caching the orders"}
	s.Orders = new(s.Orders.stoodDown())
	failing.note(h.spool.SaveState(s))
}

// stoodDown returns orders that pause the agent until it gets new ones.
func (o *Orders) stoodDown() Orders {
	stop := api.Amendment{Of: o.Assignment.Version, Version: dismissed, Paused: true}
	return Orders{o.Name, o.Roster, o.Assignment.Amended(&stop)}
}

// publish hands new orders to the probe loop. A pause, or its end, goes to the disk at once.
func (h *heart) publish(next *Orders) {
	if old := h.orders.Swap(next); old != nil && old.Assignment.Paused != next.Assignment.Paused {
		h.stateChanged.raise()
		h.pauseChanged.raise()
	}
}
