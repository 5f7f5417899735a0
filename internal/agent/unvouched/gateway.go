package unvouched

import "net/netip"

// Gateway is a next hop that may be losing an address's probes, and for which the host or its cable may be to blame.
// Unless it is Pinned, it has stopped answering ARP or neighbour discovery, so the kernel discards them.
type Gateway struct {
	Own netip.Addr
	// Pinned says that it has a permanent neighbour entry, for an Ethernet address that no probes arrive from.
	Pinned bool
	// Legs is how many interfaces have gateways for the address.
	Legs int
	// Detail stays the same for as long as the gateway's state does.
	Detail string
}
