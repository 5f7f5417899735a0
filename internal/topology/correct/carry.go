package correct

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Carry corrects a new file as the last one was corrected, wherever it repeats that one's errors.
// Traces from before a load contradict nothing, and it takes a while to gather new ones.
func Carry(file, corrected, next *topology.Topology) *topology.Topology {
	var edits []edit
	unknown := map[end]bool{}
	for _, d := range Differences(file, corrected) {
		if !repeats(next, d) {
			continue
		}
		edits = append(edits, edit{unplug: d.Listed, plug: d.Seen})
		for _, l := range bothWays(d.Seen) {
			unknown[nearEnd(l)] = topology.PortIsUnknown(l.FromPort)
		}
	}
	if len(edits) == 0 {
		return next
	}
	for _, r := range corrected.Rows() {
		a, err := netip.ParseAddr(r.Address)
		if err == nil && unknown[endAt(r.Device, r.Port)] && next.Owners(a) == nil {
			r.PeerDevice, r.PeerPort = "", ""
			edits = append(edits, edit{addresses: []topology.Row{r}})
		}
	}
	if carried, err := apply(next, edits); err == nil {
		return carried
	}
	return next
}

// repeats reports whether a file has all the cables that are not there, and still lacks those that are.
func repeats(file *topology.Topology, d api.Difference) bool {
	for _, l := range d.Listed {
		if _, listed := file.Find(l); !listed {
			return false
		}
	}
	for _, l := range d.Seen {
		from, fromStays := file.Named(l.FromDevice)
		to, toStays := file.Named(l.ToDevice)
		if !fromStays || !toStays {
			return false
		}
		joined := slices.ContainsFunc(file.Devices[from].Out, func(m topology.LinkID) bool {
			return file.Links[m].To == to && !slices.ContainsFunc(bothWays(d.Listed), file.API(m).Is)
		})
		if joined {
			return false
		}
	}
	return true
}
