package route

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// replies is what has been learnt about how switches answer traces.
type replies struct {
	devices []topology.Device
	count   []int // by device
	// By tier: the switches, and their answers to surveys.
	tierSize, tierCount []int
	// Answers from the port by which the probe came in, and from another, where the switch had a choice.
	ingress, other int
	wasOther       []bool // by device
	// extra has, for each tier of chassis, the most TTLs beyond the first that one has taken.
	extra map[int]int
}

func newReplies(t *topology.Topology) replies {
	r := replies{devices: t.Devices, count: make([]int, len(t.Devices)), wasOther: make([]bool, len(t.Devices)), extra: map[int]int{}}
	for _, d := range t.Devices {
		for len(r.tierSize) <= d.Tier {
			r.tierSize, r.tierCount = append(r.tierSize, 0), append(r.tierCount, 0)
		}
		if d.Tier > 0 {
			r.tierSize[d.Tier]++
		}
	}
	return r
}

// mute reports whether a switch has never answered, although its like have often.
func (r *replies) mute(d topology.DeviceID) bool {
	const often = 8
	tier := max(r.devices[d].Tier, 0)
	return r.count[d] == 0 && r.tierCount[tier] >= often*r.tierSize[tier]
}

// fromIngress reports whether a switch's answer shows which of several parallel cables the probe came by.
// A switch that answers from the port by which its reply leaves would show a cable at random.
func (r *replies) fromIngress(d topology.DeviceID) bool { return !r.wasOther[d] && r.confirm() }

func (r *replies) confirm() bool {
	const enough = 20
	return r.ingress >= enough*(r.other+1)
}

// Twins is the topology's, but for a parallel cable that the answers at its far end tell from the others.
// That one carries only a part of the traffic of the links in series with it, so it stands alone.
func (f *Fabric) Twins(l topology.LinkID) []topology.LinkID {
	if to := f.Links[l].To; f.replies.count[to] > 0 && f.replies.fromIngress(to) && !f.HostLink(l) && len(f.Parallel(l)) > 1 {
		return []topology.LinkID{l}
	}
	return f.Topology.Twins(l)
}

// ConfirmsHops reports whether switches answer from the port that faces the switch which answered before them.
// Probes with different TTLs then take one path.
func (f *Fabric) ConfirmsHops() bool { return f.replies.confirm() }

// Assumption says what naming a link by its ports takes on trust. It is empty if switches' answers would show a swapped cable.
func (f *Fabric) Assumption(l topology.LinkID) string {
	if f.ConfirmsHops() && !f.HostLink(l) {
		return ""
	}
	return "This assumes that the ports are cabled as the topology says, since traces cannot show two cables swapped at one switch."
}

// Mute reports whether a device is a switch that has never answered, although its like have often.
func (f *Fabric) Mute(d topology.DeviceID) bool { return !f.Devices[d].Host && f.replies.mute(d) }

// Sampled takes note of who answered a survey. Only those show that a switch has had its turn to answer:
// the traces of harmed trains crowd on the faulty path.
func (f *Fabric) Sampled(path *api.Path) {
	for _, a := range path.Hops {
		if d, _ := f.Owner(a); f.names(a) {
			f.replies.tierCount[max(f.Devices[d].Tier, 0)]++
		}
	}
}

// Learn takes note of who answered a trace that fits the topology, and from which port.
func (f *Fabric) Learn(t Trace, path *api.Path) {
	for _, a := range path.Hops {
		d, known := f.Owner(a)
		if !known || f.Devices[d].Host {
			continue
		}
		f.replies.count[d]++
		out, ok := f.PortLink(a)
		if !ok || f.HostLink(out) {
			continue
		}
		back := f.Next(d, t.Way.From)
		if !slices.ContainsFunc(back, func(l topology.LinkID) bool { return f.Links[l].To != f.Links[out].To }) {
			continue
		}
		if p := f.BundleP(t.Way, f.Links[out].Reverse); p >= Certain {
			f.replies.ingress++
		} else if p == 0 {
			f.replies.other++
			f.replies.wasOther[d] = true
		}
	}
}
