package discover

import (
	"slices"

	"dropsight/internal/topology"
)

// Fits reports whether a topology that has come from a Map accounts for all of a survey.
func Fits(t *topology.Topology, survey *Trace) bool {
	up, down := t.Uplinks(survey.Tuple.Src), t.Uplinks(survey.Tuple.Dst)
	if len(up) == 0 || len(down) == 0 {
		return true
	}
	before, leaf := t.Links[up[0]].To, t.Links[down[0]].To
	for hop, a := range survey.Hops {
		if !usable(a) {
			if hop > 0 {
				before = unknown
			}
			continue
		}
		owners := t.Owners(a)
		switch {
		case len(owners) == 1 && t.Devices[owners[0]].Host:
			return true
		case hop == 0 && slices.Contains(owners, before):
			continue
		case hop == 0, len(owners) == 0, hop == len(survey.Hops)-1 && !slices.Contains(owners, leaf):
			return false
		case len(owners) > 1:
			before = unknown
			continue
		}
		if before != unknown && before != owners[0] && linksBetween(t, before, owners[0]) == nil {
			return false
		}
		before = owners[0]
	}
	return true
}

func linksBetween(t *topology.Topology, from, to topology.DeviceID) (links []topology.LinkID) {
	for _, l := range t.Trunks(from) {
		if t.Links[l].To == to {
			links = append(links, l)
		}
	}
	return links
}
