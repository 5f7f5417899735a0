package fabric

import "dropsight/internal/lab/clos"

// Background returns a drop on every link, such that the longest paths lose that share of their packets.
func Background(c *clos.Clos, perPath float64) Fault {
	hops := 0
	for tier := clos.Host; c.Spec.Uplinks(tier) > 0; tier++ {
		hops += 2
	}
	f := Fault{ID: "background", Do: "drop", Params: Params{Rate: perPath / float64(hops)}}
	for link := range c.Links {
		f.Links = append(f.Links, c.API(link))
	}
	return f
}
