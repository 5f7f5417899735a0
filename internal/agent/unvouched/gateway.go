package unvouched

import (
	"net/netip"

	"dropsight/internal/agent/wire"
)

// Gateway is a next hop that may be losing an address's probes, and for which the host or its cable may be to blame.
// Unless it is Pinned, Stranger or Unsighted, it answers no ARP or neighbour discovery, so the kernel discards them.
type Gateway struct {
	Own netip.Addr
	// Peers are those that it leads to. None stands for all.
	Peers []netip.Addr
	// Direct says that the neighbour entry is the one peer's own: it is on the link, or a router answers for it.
	Direct bool
	// Pinned says that it has a permanent neighbour entry, for an Ethernet address that no probes arrive from.
	// Stranger says that it has answered with such an address.
	Pinned, Stranger bool
	// Unsighted says that a Direct one has a permanent entry, and no packet has yet shown the peer's Ethernet address.
	Unsighted bool
	// Mate says that a Stranger has the address of a peer.
	Mate bool
	// Last is where a silent gateway answered from, if that is known. It then has Peers.
	// For a Pinned gateway it is where probes arrive from.
	Last *wire.Neighbour
	// Legs is how many interfaces have gateways for the address.
	Legs int
	// Detail stays the same for as long as the gateway's state does.
	Detail string
}
