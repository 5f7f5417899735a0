package random

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric/fast"
	"dropsight/internal/lab/scenario"
)

const (
	sampledPaths = 4000
	// A fault is hidden if more than this share of its paths cross other, heavier harm, or end at a host in trouble.
	mostHidden = 0.7
	// margin keeps what a dying agent still held, and its restart, from counting as another time.
	margin = 2.5
	// longestWait is how late the delays on a path may make a probe, in ms, and leave it no loss.
	longestWait = 2000
)

// path is the route of one five-tuple on the healthy fabric.
type path struct {
	from, to string
	links    []api.Link
}

func (d *draw) samplePaths() error {
	s, err := d.parse()
	if err != nil {
		return err
	}
	routing, err := fast.NewRouting(s.FabricConfig())
	if err != nil {
		return err
	}
	d.clos = s.Clos
	for len(d.paths) < sampledPaths {
		from, to := &d.clos.Devices[one(d, d.clos.Agents...)], &d.clos.Devices[one(d, d.clos.Agents...)]
		if from != to {
			t := api.Tuple{Src: from.Addrs[0], Dst: to.Addrs[0], Proto: "udp", SrcPort: uint16(d.Uint32()), DstPort: uint16(d.Uint32())}
			d.paths = append(d.paths, path{from.Name, to.Name, routing.Route(t)})
		}
	}
	return nil
}

// fair reports whether end hosts could see every one of the events. Nobody can find 0.03% of loss on
// a drained link or behind a switch that drops 5%, or label the pause of an agent that is dead.
// Floor faults alone never share a link, since a fault that returns carries on its finding.
func (d *draw) fair(events []string) bool {
	s, err := d.parse(events...)
	if err != nil {
		return true // Draw reports it
	}
	for i := range s.Timeline {
		a := &s.Timeline[i]
		var others []*scenario.Action
		for k := range s.Timeline {
			if o := &s.Timeline[k]; o.Of != a.Of && !o.Lasts() && (d.plain || o.At < a.Until()+margin && a.At < o.Until()+margin) {
				others = append(others, o)
			}
		}
		if a.Target() == scenario.Ports && (d.hidden(s, a, others) || tooLate(a, others)) || !a.Lasts() && slices.ContainsFunc(others, func(o *scenario.Action) bool {
			return slices.ContainsFunc(o.Hosts, func(h string) bool { return slices.Contains(a.Hosts, h) })
		}) {
			return false
		}
	}
	return true
}

func (d *draw) hidden(s *scenario.Scenario, a *scenario.Action, others []*scenario.Action) bool {
	others = slices.DeleteFunc(slices.Clone(others), func(o *scenario.Action) bool { return !hides(s, o, a) })
	crossing, hidden := 0, 0
	for _, p := range d.paths {
		if !p.meets(a) {
			continue
		}
		if crossing++; slices.ContainsFunc(others, p.meets) {
			hidden++
		}
	}
	return crossing == 0 || float64(hidden) > mostHidden*float64(crossing)
}

// hides reports whether o keeps a from being seen, on the paths that they share.
func hides(s *scenario.Scenario, o, a *scenario.Action) bool {
	switch {
	case o.Target() != scenario.Ports:
		return true
	case o.Do == "flip":
		return a.Do == "flip"
	case meanLoss(o) == 0 || a.Do == "delay" || a.Do == "reorder" || a.Do == "duplicate":
		return false
	case a.Do == "flip":
		return meanLoss(o) >= 0.5
	case len(o.Links) == 1 && len(a.Links) == 1 && slices.Contains(s.Twins()[o.Links[0]], a.Links[0]):
		return true // they make one finding
	}
	return meanLoss(o) == 1 || meanLoss(o) > worstLoss(a)
}

// worstLoss is the share that a port event takes of the packets that it is worst for, or moves away.
func worstLoss(a *scenario.Action) float64 {
	switch a.Do {
	case "drop":
		return a.DropChance(1500)
	case "congest":
		return min(0.003*math.Pow(a.Load/0.6, 6), 1) // as the fast fabric's queue loses
	case "link_down", "drain", "blackhole":
		return 1
	}
	return 0
}

// meanLoss is its share of all packets on the paths that meet it.
func meanLoss(a *scenario.Action) float64 {
	loss := worstLoss(a) * cmp.Or(a.TupleShare, 1) * cmp.Or(a.PairShare, 1)
	if b := a.Burst; b != nil {
		loss *= b.OnMS / (b.OnMS + b.OffMS)
	}
	return loss
}

// tooLate reports whether the events together could hold a probe for so long that it counts as lost.
func tooLate(a *scenario.Action, others []*scenario.Action) bool {
	ms := a.LongestWaitMS()
	for _, o := range others {
		ms += o.LongestWaitMS()
	}
	return a.LongestWaitMS() > 0 && ms > longestWait
}

// meets reports whether an action may harm the path's probes, move them, or leave them without a witness.
func (p path) meets(a *scenario.Action) bool {
	switch {
	case a.Target() != scenario.Ports:
		return a.Blinds() && (slices.Contains(a.Hosts, p.from) || slices.Contains(a.Hosts, p.to))
	case a.Victims != nil && !slices.Contains(a.Victims, p.to):
		return false
	}
	both := a.Fault().MovesRoutes()
	return slices.ContainsFunc(p.links, func(l api.Link) bool {
		return slices.Contains(a.Links, l) || both && slices.Contains(a.Links, scenario.Reverse(l))
	})
}
