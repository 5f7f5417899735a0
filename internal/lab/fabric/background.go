package fabric

import (
	"math"
	"math/rand/v2"
)

// worstBackground caps a port's rate where the background is uneven, unless the mean is higher.
const worstBackground = 5e-5

// Background returns a drop on every link, such that the longest paths lose that share of their packets on average.
// With a spread, the links' rates are log-normal, and it is the standard deviation of their logarithms.
func (c Config) Background(perPath, spread float64) Fault {
	f := Fault{ID: "background", Do: "drop", Params: Params{Rate: perPath / float64(c.Clos.Spec.LongestPath())}}
	rng := rand.New(rand.NewPCG(c.Seed, 2))
	for link := range c.Clos.Links {
		f.Links = append(f.Links, c.Clos.API(link))
		if spread > 0 {
			f.Weights = append(f.Weights, min(math.Exp(spread*(rng.NormFloat64()-spread/2)), max(1, worstBackground/f.Rate)))
		}
	}
	return f
}

// Weight returns the factor on Rate at Links[i].
func (f Fault) Weight(i int) float64 {
	if f.Weights == nil {
		return 1
	}
	return f.Weights[i]
}
