package uplink

import (
	"errors"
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

// leave says goodbye. Collectors that hear it take the host to send nothing, and cannot tell it of a pause.
// So it is said only once the disk makes the next run wait for their word. Unheard, the agent shows as silent instead of stopped.
func (h *heart) leave(goodbye func() error) {
	inForce, failing := h.spool.LoadState(new(snapshot)), trouble{what: "caching the orders"}
	if err := h.spool.SuspendState(); err != nil {
		failing.note(err)
	} else if goodbye() != nil && inForce {
		failing.note(h.spool.RestoreState())
	}
}

// saveState caches the orders. If a pause cannot be written, it suspends the orders from before.
func (u *Uplink) saveState() error {
	s := u.snapshot()
	err := u.spool.SaveState(s)
	if err != nil && s.Orders.Assignment.Paused {
		return errors.Join(err, u.spool.SuspendState())
	}
	return err
}

// loadState reads what an earlier run cached.
func (u *Uplink) loadState() (s snapshot) {
	if !u.spool.LoadState(&s) && u.spool.LoadSuspendedState(&s) && s.Orders != nil {
		s.Orders = new(s.Orders.stoodDown())
	}
	return s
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
