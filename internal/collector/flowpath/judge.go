package flowpath

import (
	"fmt"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Watch is what the leader knows of the fabric now.
type Watch struct {
	Topology *topology.Topology
	// Findings holds the open ones, and those that have lately closed.
	Findings []api.Finding
	// Watched reports whether probes are known to cross a link.
	Watched func(topology.LinkID) bool
	// Blindness says why the lack of a finding cannot be trusted now, or is empty.
	Blindness string
}

// Judge says whether the network harms a flow.
func (w *Watch) Judge(tuple api.Tuple, ways [2]*Way) *api.FlowPath {
	t := w.Topology
	p := &api.FlowPath{
		Tuple: tuple, From: t.Devices[ways[0].Host].Name, To: t.Devices[ways[1].Host].Name,
		Forward: w.names(ways[0]), Reverse: w.names(ways[1]), Doubts: w.doubts(ways), Findings: []api.Relevant{},
	}
	var harm []string
	for _, f := range w.Findings {
		bearing := w.bearing(&f, tuple, ways)
		switch {
		case bearing == "":
			continue
		case f.State != api.Open:
			bearing = api.Ended
		case bearing == api.OnPath:
			harm = append(harm, fmt.Sprintf("%s (%s)", f.ID, f.Kind))
		default:
			p.Doubts = append(p.Doubts, fmt.Sprintf("finding %s may concern it", f.ID))
		}
		p.Findings = append(p.Findings, api.Relevant{Finding: f.Brief(), Bearing: bearing})
	}
	switch {
	case len(harm) > 0:
		p.Outcome, p.Summary = api.Harmed, "Its path crosses the place of an open finding: "+strings.Join(harm, ", ")+"."
	case len(p.Doubts) > 0:
		p.Outcome, p.Summary = api.CannotSay, "No open finding is known to be on its path, but not all is known."
	default:
		p.Outcome = api.Clean
		p.Summary = fmt.Sprintf("All %d of its links are watched, and none is in an open finding.", len(p.Forward)+len(p.Reverse))
	}
	return p
}

func (w *Watch) names(way *Way) []api.Link {
	links := []api.Link{}
	for _, l := range way.Links {
		links = append(links, w.Topology.API(l))
	}
	return links
}

func (w *Watch) doubts(ways [2]*Way) []string {
	doubts := []string{}
	for _, way := range ways {
		from := "from " + w.Topology.Devices[way.Host].Name + ", "
		if way.Doubt != "" {
			doubts = append(doubts, from+way.Doubt)
		}
		if unwatched := slices.DeleteFunc(slices.Clone(way.Links), w.Watched); len(unwatched) > 0 {
			doubts = append(doubts, fmt.Sprintf("%sno probes are known to cross %d of its links, such as %s",
				from, len(unwatched), w.Topology.API(unwatched[0])))
		}
	}
	if w.Blindness != "" {
		doubts = append(doubts, w.Blindness)
	}
	return doubts
}

// bearing returns what a finding means for the flow, or "" if nothing.
func (w *Watch) bearing(f *api.Finding, tuple api.Tuple, ways [2]*Way) api.Bearing {
	t, ids := w.Topology, f.PlaceIDs()
	possible := slices.Concat(ways[0].Possible, ways[1].Possible)
	certain := slices.Concat(ways[0].Links, ways[1].Links)
	certain = slices.DeleteFunc(certain, func(l topology.LinkID) bool { return slices.Contains(possible, l) })
	crossed, perhaps := map[api.Link]bool{}, false
	for name, l := range t.LinksOf(f) {
		if slices.Contains(certain, l) {
			crossed[name] = true
		}
		perhaps = perhaps || slices.Contains(possible, l)
	}
	enters := func(l topology.LinkID) bool { return t.StableDevice(t.Links[l].To) == ids.Device }
	links := f.Links()
	cable := len(links) == 2 && links[0] == links[1].Reverse() && f.Link != nil
	named := len(crossed) > 0 && (len(crossed) == len(links) || cable)
	// A black hole for some destinations may spare this one, although it crosses the link.
	forOthers := len(f.Unreachable) > 0 && len(f.HarmedHosts) > 0 && !f.HarmedHosts.HasAny(tuple.Src, tuple.Dst)
	switch {
	case f.LinkFault() && (named || slices.ContainsFunc(certain, enters)) && !forOthers:
		return api.OnPath
	case len(crossed) > 0, perhaps, slices.ContainsFunc(slices.Concat(certain, possible), enters):
		return api.Perhaps
	case ids.Host == t.StableDevice(ways[0].Host), ids.Host == t.StableDevice(ways[1].Host):
		return api.OnHost
	case f.Host == "" && f.Device == "" && len(links) == 0: // it could be anywhere
		return api.Perhaps
	}
	return ""
}
