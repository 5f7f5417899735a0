package fleet

import (
	"fmt"
	"net/netip"
)

// silentList is the addresses of the silent hosts. Agents send them only a trickle unless they answer.
type silentList struct {
	addresses []netip.Addr
	// tag goes with the plan's version. The plan alone does not change when a paused host falls silent.
	tag string
}

func newSilentList(addresses []netip.Addr) silentList {
	if len(addresses) == 0 {
		return silentList{}
	}
	return silentList{addresses, digest(fmt.Append(nil, addresses))[:8]}
}
