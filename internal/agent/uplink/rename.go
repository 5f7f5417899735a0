package uplink

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"

	"dropsight/internal/api"
)

// leaveIfAnotherHost gives up the agent's name if the topology has given all its addresses to other hosts.
// The goodbye frees the name for its rightful agent, and the next heartbeat asks by address, as at a start.
func (h *heart) leaveIfAnotherHost(ctx context.Context) {
	orders := h.Orders()
	if orders == nil || orders.Name != h.name || orders.Assignment.Paused || orders == h.givenUp {
		return
	}
	own, _ := h.Addresses() // with none, it keeps its name
	has := func(a netip.Addr) bool { return slices.Contains(own, a) }
	assigned := slices.ContainsFunc(orders.Assignment.Sources, func(s api.Source) bool { return has(s.Addr) })
	listed := slices.ContainsFunc(orders.Roster.Racks, func(rack []netip.Addr) bool { return slices.ContainsFunc(rack, has) })
	if assigned || !listed || len(orders.Assignment.Sources) == 0 {
		return
	}
	slog.Warn("the topology gives this host's addresses to another host, so it gives up its name", "name", h.name)
	h.goodbye(ctx)
	h.name, h.givenUp = "", orders
}
