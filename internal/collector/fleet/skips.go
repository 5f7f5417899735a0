package fleet

import (
	"cmp"
	"fmt"
	"maps"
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

// probeFormats are the formats of the agents' probes. An agent hears only its own.
type probeFormats struct {
	Usual  int            `json:"usual,omitempty"` // 0 until an agent has been heard
	Others map[string]int `json:"others,omitempty"`
}

func formatOf(hb *api.Heartbeat) int { return max(hb.Format, 1) }

// of takes a host that has not been heard to have the usual format.
func (f probeFormats) of(name string) int { return cmp.Or(f.Others[name], f.Usual) }

// formats returns the formats as they now are. Hosts that nobody probes have none.
func (r *registry) formats(o *orders, hosts map[string]presence) (next probeFormats) {
	known, counts := map[string]int{}, map[int]int{}
	r.each(o, func(name string, a *agent) {
		format := o.Formats.of(name)
		if a != nil {
			format = a.format
		}
		if p := hosts[name]; format != 0 && (p == present || p == silent) {
			known[name] = format
			counts[format]++
		}
	})
	next.Usual = o.Formats.Usual
	for _, format := range slices.Sorted(maps.Keys(counts)) {
		if counts[format] > counts[next.Usual] {
			next.Usual = format
		}
	}
	if maps.DeleteFunc(known, func(_ string, format int) bool { return format == next.Usual }); len(known) > 0 {
		next.Others = known
	}
	return next
}

// listSkips gives each format the hosts that nobody probes, and those of other formats.
func (o *orders) listSkips(unprobed map[topology.DeviceID]bool, previous *orders) {
	o.skips = map[int]skipList{o.Formats.Usual: {}}
	for _, format := range o.Formats.Others {
		o.skips[format] = skipList{}
	}
	for format := range o.skips {
		var addresses []netip.Addr
		for _, host := range o.hosts {
			if unprobed[host] || o.Formats.of(o.nameOf(host)) != format {
				addresses = append(addresses, o.topology.Probed(host)...)
			}
		}
		o.skips[format] = previous.skips[format].follow(addresses)
	}
}

func (o *orders) skipsOf(host topology.DeviceID) skipList {
	return o.skips[o.Formats.of(o.nameOf(host))]
}
