package locate

import (
	"cmp"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/seam"
)

// Options tune a Locator. A zero field gets its default.
type Options struct {
	// Threshold is the score that a fault needs: the natural log of the odds against chance.
	Threshold float64
	// Critical is the loss rate from which a finding is critical.
	Critical float64
	// MTU is the IP length of full-size probes.
	MTU int
	// Classes are the DSCP values that are probed.
	Classes []int
	// Port is the first that probes use.
	Port uint16
	// Tired reports whether a Step has gone on for long enough, and should leave the rest of its weighing to the next. Nil is never.
	Tired func() bool
}

func (o Options) resolved() Options {
	return Options{cmp.Or(o.Threshold, infer.Defaults().Threshold), cmp.Or(o.Critical, seam.DefaultCritical), cmp.Or(o.MTU, 1500), o.Classes, cmp.Or(o.Port, api.DefaultPort), o.Tired}
}

// params returns the model's parameters for one kind of harm.
func (o Options) params(kind api.Kind) infer.Params {
	p := infer.Defaults()
	switch p.Threshold = o.Threshold; kind {
	case api.Corruption: // congestion flips no bits, so one instant may count for more
		p.InstantScore *= 1.5
	case api.Delay: // a receiver that stalls makes a few trains late
		p.Threshold *= 1.5
	}
	return p
}
