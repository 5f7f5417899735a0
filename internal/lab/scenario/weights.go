package scenario

import (
	"cmp"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

// Weight is the share of their ECMP groups that some ports get, where the others have 1.
type Weight struct {
	Ports  selectors[clos.PortSelector] `yaml:"ports"`
	Weight float64                      `yaml:"weight"`
}

// resolveWeights returns nil if there are none.
func resolveWeights(weights []Weight, c *clos.Clos) (byLink map[api.Link]float64, err error) {
	if len(weights) > 0 {
		byLink = map[api.Link]float64{}
	}
	for _, w := range weights {
		links, err := union(w.Ports, c.SelectPorts)
		if err := cmp.Or(err, within("weight", w.Weight, 0.01, 100)); err != nil {
			return nil, err
		}
		for _, l := range links {
			byLink[l] = w.Weight
		}
	}
	return byLink, nil
}
