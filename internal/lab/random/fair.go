package random

import (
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
func (d *draw) fair(events []string) bool {
	s, err := d.parse(events...)
	if err != nil {
		return true // Draw reports it
	}
	for i := range s.Timeline {
		a := &s.Timeline[i]
		var others []*scenario.Action
		for k := range s.Timeline {
			if o := &s.Timeline[k]; o.Of != a.Of && !o.Lasts() && o.At < a.Until()+margin && a.At < o.Until()+margin {
				others = append(others, o)
			}
		}
		if a.Target() == scenario.Ports && d.hidden(s, a, others) || !a.Lasts() && slices.ContainsFunc(others, func(o *scenario.Action) bool {
			return slices.ContainsFunc(o.Hosts, func(h string) bool { return slices.Contains(a.Hosts, h) })
		}) {
			return false
		}
	}
	return true
}

func (d *draw) hidden(s *scenario.Scenario, a *scenario.Action, others []*scenario.Action) bool {
	others = slices.DeleteFunc(slices.Clone(others), func(o *scenario.Action) bool {
		// Floor faults hide nothing but each other, and that only on links that cannot be told apart.
		return o.Do == "flip" && a.Do != "flip" || isFloor(o) && !slices.Contains(s.Twins()[o.Links[0]], a.Links[0])
	})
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

func isFloor(a *scenario.Action) bool { return a.Do == "drop" && a.Rate == 0.0003 }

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
