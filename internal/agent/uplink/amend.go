package uplink

import (
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

// dismissed is the version of an assignment that the agent has paused by itself. No collector takes it for current.
const dismissed = "dismissed"

// amended returns a copy of the assignment with the amendment applied, or nil if it is meant for another.
func amended(a *api.Assignment, m *api.Amendment) *api.Assignment {
	if a == nil || m == nil || a.Version != m.Of {
		return nil
	}
	next := *a
	next.Version, next.Paused, next.Absent = m.Version, m.Paused, m.Absent
	return &next
}

// stopIfDismissed pauses an agent whose host has left the topology, or whose credentials are revoked.
// The pause is cached like any orders, so it outlasts a restart.
func (h *heart) stopIfDismissed(refusal error) {
	status, orders := client.StatusOf(refusal), h.Orders()
	if status != http.StatusNotFound && status != http.StatusForbidden || orders == nil || orders.Assignment.Version == dismissed {
		return
	}
	stop := api.Amendment{Of: orders.Assignment.Version, Version: dismissed, Paused: true}
	h.latest = Orders{orders.Name, orders.Roster, amended(orders.Assignment, &stop)}
	h.publish(new(h.latest))
}

// publish hands new orders to the probe loop. A pause, or its end, goes to the disk at once.
func (h *heart) publish(next *Orders) {
	if old := h.orders.Swap(next); old != nil && old.Assignment.Paused != next.Assignment.Paused {
		h.stateChanged.raise()
		h.pauseChanged.raise()
	}
}
