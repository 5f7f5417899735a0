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
	habits         []habit // by device
	// extra has, for each tier of chassis, the most TTLs beyond the first that one has taken.
	extra map[int]int
}

// A habit is what one switch's own answers have shown of the port that it answers from.
type habit struct {
	ingress int  // answers from the port by which the probe came in, where it had a choice of neighbours
	other   bool // it has answered from a port that faces another neighbour
	names   bool // it has named the port by which the probe came in
	afar    bool // it has answered a sender that is not under it
	// What a fault on one of its parallel cables showed, if anything.
	harmFollowed, harmStrayed bool
}

// enoughAnswers from the ingress port do not come by chance.
const enoughAnswers = 20

// proven reports whether the switch itself has shown that it answers from the ingress port.
func (h habit) proven() bool { return !h.other && (h.ingress >= enoughAnswers || h.harmFollowed) }

func newReplies(t *topology.Topology) replies {
	r := replies{devices: t.Devices, count: make([]int, len(t.Devices)), habits: make([]habit, len(t.Devices)), extra: map[int]int{}}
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

// fromIngress reports whether a switch's answer is taken to show which of several parallel cables the probe came by.
// A switch that answers from the port by which its reply leaves would show a cable at random.
// The habit of other switches only makes it a guess worth testing: see Guessed.
func (r *replies) fromIngress(d topology.DeviceID) bool {
	h := r.habits[d]
	return h.proven() || !h.other && !h.harmStrayed && r.confirm()
}

func (r *replies) confirm() bool { return r.ingress >= enoughAnswers*(r.other+1) }

// Guessed reports whether traces tell a link from its parallel cables only on a guess about
// how its far switch answers.
// A switch of the top tier has one neighbour on the way back, so its answers look alike from either port,
// and only harm can tell.
func (f *Fabric) Guessed(l topology.LinkID) bool {
	to := f.Links[l].To
	h := f.replies.habits[to]
	return !h.proven() && !h.names && f.replies.fromIngress(to) && !f.HostLink(l) && len(f.Parallel(l)) > 1
}

// SettleGuess takes note of whether harm kept to the one of several parallel cables that a switch's answers showed.
func (f *Fabric) SettleGuess(d topology.DeviceID, followed bool) {
	f.replies.habits[d].harmFollowed, f.replies.habits[d].harmStrayed = followed, !followed
	if !followed {
		f.forgetPriors()
	}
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

// HasUnknownPort reports whether only traces have shown a link, and not the name of one of its ports.
func (f *Fabric) HasUnknownPort(l topology.LinkID) bool {
	return topology.PortIsUnknown(f.Links[l].FromPort) || topology.PortIsUnknown(f.Links[l].ToPort)
}

// Assumption says what naming a link by its ports takes on trust. It is empty if switches' answers would show a swapped cable.
func (f *Fabric) Assumption(l topology.LinkID) string {
	if f.HasUnknownPort(l) {
		return "A port is unknown, since traces show this cable and no topology file has it."
	}
	if f.ConfirmsHops() && !f.HostLink(l) {
		return ""
	}
	return "This assumes that the ports are cabled as the topology says, since traces cannot show two cables swapped at one switch."
}

// Mute reports whether a device is a switch that has never answered, although its like have often.
func (f *Fabric) Mute(d topology.DeviceID) bool { return !f.Devices[d].Host && f.replies.mute(d) }

// Answered reports whether a device has ever answered a trace.
func (f *Fabric) Answered(d topology.DeviceID) bool { return f.replies.count[d] > 0 }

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
	for i, a := range path.Hops {
		d, known := f.Owner(a)
		if !known || f.Devices[d].Host {
			continue
		}
		f.replies.count[d]++
		f.replies.habits[d].afar = f.replies.habits[d].afar || i > 0
		if _, named := f.tagged(d, path.Port(i)); named {
			f.replies.habits[d].names = true
		}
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
			f.replies.habits[d].ingress++
		} else if p == 0 {
			f.replies.other++
			f.replies.habits[d].other = true
		}
	}
}
