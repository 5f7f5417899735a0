package route

import (
	"slices"

	"dropsight/internal/topology"
)

// A Choice is a place where a traced five-tuple could have gone another way.
type Choice struct {
	Switches []topology.DeviceID // that it passes because of this choice, in order
	// Before is the route as the earlier choices alone give it, and After with this one.
	Before, After Route
}

// Through returns the chance that a route passes a switch.
func (f *Fabric) Through(d topology.DeviceID, r Route) float32 {
	return f.Crosses(Site{Kind: Switch, Device: d}, r)
}

// Enters returns the chance that a way leads from another switch into one. It needs no hosts.
func (f *Fabric) Enters(d topology.DeviceID, w *Way) float32 {
	return min(f.trunkP(Site{Kind: Switch, Device: d}, w), 1)
}

// Choices returns those of a traced route, in order.
func (f *Fabric) Choices(r Route) (choices []Choice) {
	passed := make([]hop, r.Way.Switches)
	for i, d := range f.Racks[r.Way.From].Switches {
		if r.Way.First[i] >= Certain {
			passed[0] = hop{answered: true, device: d}
		}
	}
	for _, c := range r.Way.Links {
		if d := f.Links[c.Link].To; int(c.Into) < len(passed) && f.Through(d, r) >= Certain {
			passed[c.Into] = hop{answered: true, device: d}
		}
	}
	given := r.Untraced()
	for place, h := range passed {
		if h.answered && f.Through(h.device, given) < Certain {
			c := Choice{Before: given, After: given}
			if c.After.Way = f.walk(r.Way.From, r.Way.To, append(slices.Clone(passed[:place+1]), make([]hop, len(passed)-place-1)...)); c.After.Way == nil {
				return nil
			}
			for _, h := range passed[place:] {
				if h.answered && f.Through(h.device, c.After) >= Certain && f.Through(h.device, given) < Certain {
					c.Switches = append(c.Switches, h.device)
				}
			}
			choices, given = append(choices, c), c.After
		}
	}
	return choices
}
