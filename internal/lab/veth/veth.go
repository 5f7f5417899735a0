// Package veth holds what the lab's two users of veth pairs share.
package veth

import (
	"fmt"
	"time"

	"github.com/vishvananda/netlink"
)

// AwaitCarrier waits until the end of a pair that was set up first can send. The kernel tells it of its peer
// from a work queue, and until then it drops everything uncounted. On a busy machine that can take seconds.
func AwaitCarrier(links *netlink.Handle, name string) error {
	const patience = 30 * time.Second
	for began := time.Now(); time.Since(began) < patience; time.Sleep(time.Millisecond) {
		if link, err := links.LinkByName(name); err != nil || link.Attrs().OperState == netlink.OperUp {
			return err
		}
	}
	return fmt.Errorf("%s has no carrier after %v", name, patience)
}
