package agent

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/lldp"
	"dropsight/internal/agent/uplink"
	"dropsight/internal/clock"
)

// followNeighbours tells the collectors what LLDP says on the ports that carry probes, until ctx ends.
func followNeighbours(ctx context.Context, link *uplink.Uplink) {
	// Ports are opened anew so often, in case they have been made anew.
	const period, reopenEvery = time.Second, time.Hour
	listener := &lldp.Listener{}
	defer func() { listener.Close() }()
	var listening []netip.Addr
	var opened time.Duration
	for clock.Sleep(ctx, period) {
		orders := link.Orders()
		if orders == nil {
			continue
		}
		var addrs []netip.Addr
		for _, source := range orders.Assignment.Sources {
			addrs = append(addrs, source.Addr)
		}
		if !slices.Equal(addrs, listening) || clock.Mono()-opened > reopenEvery {
			listener.Close()
			listener, listening, opened = lldp.Listen(addrs), addrs, clock.Mono()
		}
		link.SetNeighbours(listener.Neighbours(time.Now()))
	}
}
