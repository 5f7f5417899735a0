package fleet

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// holding is the version of an assignment, in its parts. An api.Amendment changes only skips and paused.
type holding struct {
	plan, skips, keys string
	paused            bool
}

const pausedMark = "+paused"

func (h holding) String() string {
	if h.paused {
		h.skips += pausedMark
	}
	return h.plan + "-" + h.skips + "-" + h.keys
}

// parseHolding returns the zero value for a version that no collector gave.
func parseHolding(version string) holding {
	parts := strings.Split(version, "-")
	if len(version) > 64 || len(parts) != 3 {
		return holding{}
	}
	skips, paused := strings.CutSuffix(parts[1], pausedMark)
	return holding{parts[0], skips, parts[2], paused}
}

// skipList is the addresses that an agent must not probe. In a staged roll-out that is most of the fleet.
type skipList struct {
	addresses []netip.Addr
	tag       string
	earlier   []earlierSkips // oldest first
}

// earlierSkips is a list that agents may still hold, and how the present one differs from it.
type earlierSkips struct {
	addresses []netip.Addr
	tag       string
	change    func() (gone, back []netip.Addr)
}

// keptSkips bounds skipList.earlier. An agent with an older list needs a new assignment.
const keptSkips = 32

// follow returns the list that comes after l.
func (l skipList) follow(addresses []netip.Addr) skipList {
	if l.tag != "" && slices.Equal(addresses, l.addresses) {
		return l
	}
	next := skipList{addresses: addresses, tag: digest(fmt.Append(nil, addresses))[:8]}
	next.earlier = slices.Concat(l.earlier[max(0, len(l.earlier)+1-keptSkips):], []earlierSkips{{addresses: l.addresses, tag: l.tag}})
	for i, old := range next.earlier {
		before := old.addresses
		next.earlier[i].change = sync.OnceValues(func() (gone, back []netip.Addr) {
			return api.Without(addresses, before), api.Without(before, addresses)
		})
	}
	return next
}

// since returns how the list differs from the one with a tag, if that is known.
func (l skipList) since(tag string) (gone, back []netip.Addr, known bool) {
	if i := slices.IndexFunc(l.earlier, func(old earlierSkips) bool { return old.tag == tag }); i >= 0 && tag != l.tag {
		gone, back = l.earlier[i].change()
		return gone, back, true
	}
	return nil, nil, tag == l.tag
}

// listSkips lists the addresses of the hosts that nobody probes.
func (o *orders) listSkips(unprobed map[topology.DeviceID]bool, previous *orders) {
	var addresses []netip.Addr
	for _, host := range o.hosts {
		if unprobed[host] {
			addresses = append(addresses, o.topology.Probed(host)...)
		}
	}
	o.skips = previous.skips.follow(addresses)
}
