package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// holding is the version of an assignment, in its parts. An api.Amendment changes only skips.
type holding struct{ plan, skips, keys string }

func (h holding) String() string { return h.plan + "-" + h.skips + "-" + h.keys }

// parseHolding returns the zero value for a version that no collector gave.
func parseHolding(version string) holding {
	parts := strings.Split(version, "-")
	if len(version) > 64 || len(parts) != 3 {
		return holding{}
	}
	return holding{parts[0], parts[1], parts[2]}
}

// skipList is the addresses that an agent must not probe.
type skipList struct {
	addresses []netip.Addr
	tag       string
}

// pausedTag stands for the skips of an agent that probes nobody.
const pausedTag = "paused"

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
func (o *orders) listSkips(unprobed map[topology.DeviceID]bool) {
	o.skips = map[int]skipList{o.Formats.Usual: {}}
	for _, format := range o.Formats.Others {
		o.skips[format] = skipList{}
	}
	for format, list := range o.skips {
		for _, host := range o.hosts {
			if unprobed[host] || o.Formats.of(o.nameOf(host)) != format {
				list.addresses = append(list.addresses, o.topology.Probed(host)...)
			}
		}
		list.tag = digest(fmt.Append(nil, list.addresses))[:6]
		o.skips[format] = list
	}
}

func (o *orders) skipsOf(host topology.DeviceID) skipList {
	if o.paused[host] {
		return skipList{tag: pausedTag}
	}
	return o.skips[o.Formats.of(o.nameOf(host))]
}
