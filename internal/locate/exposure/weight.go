package exposure

import "math"

const (
	// A weight that has changed is refined while it is off by refineOdds, and is even again once within evenOdds. Both are natural logs.
	refineOdds, evenOdds = 2.5, 2
	// A change needs odds of changeMargin more than the log of the number of links, so that false ones are as rare in any fabric.
	changeMargin = 7
	// undoneOdds against it, from the latest surveys, show that it is over.
	undoneOdds = 5
)

// factors are the changes of a weight that are watched for. The estimate that follows is not limited to them.
var factors = [...]float64{1. / 5, 1. / 2, 2, 5}

// A draw is one survey's choice in an ECMP group, as it bears on one link.
type draw struct {
	// Whether it took the link. The two differ if the next switch did not answer: one that limits its replies
	// must not look lightly used, nor its siblings heavily.
	surely, perhaps float64
	own, others     float64 // the weights of the link and of the rest of the group
	skewed          bool    // see Meter.skewed
}

// odds returns the log of how much likelier the draw is if the link's weight has changed by a factor.
func (d draw) odds(factor float64) float64 {
	took := d.surely
	if factor < 1 {
		took = d.perhaps
	}
	return took*math.Log(factor) - math.Log1p((factor-1)*d.own/(d.own+d.others))
}

// A tally of draws estimates a link's weight against the rest of its group as took/passed.
type tally struct{ took, passed float64 }

func (t *tally) add(took, others float64) {
	t.took, t.passed = t.took+took, t.passed+(1-took)/others
}

func (t tally) weight() float64 { return (t.took + 1) / (t.passed + 1) }

// odds returns the log of how much better the tally's own weight explains it than another does.
// It takes the draws for Poisson counts, which is less than they show in a large group.
func (t tally) odds(weight float64) float64 {
	took, expected := t.took+0.5, weight*t.passed+0.5
	return took*math.Log(took/expected) - took + expected
}

// An estimator follows one link's weight. An average over the past would take minutes to show a step,
// so it runs a CUSUM test for each factor, and after an alarm goes only by the draws since the step.
type estimator struct {
	least, most tally // since the last change, by draw.surely and draw.perhaps
	tests       [len(factors)]cusum
}

type cusum struct {
	odds        float64
	least, most tally // since odds was last 0
}

// drawOdds remembers a draw's odds for each factor. Most links of a group have the same draw.
type drawOdds struct {
	draw
	byFactor [len(factors)]float64
}

func (o *drawOdds) of(d draw) *drawOdds {
	if o.draw != d {
		o.draw = d
		for i, factor := range factors {
			o.byFactor[i] = d.odds(factor)
		}
	}
	return o
}

func (e *estimator) add(d *drawOdds) {
	e.least.add(d.surely, d.others)
	e.most.add(d.perhaps, d.others)
	for i, odds := range d.byFactor {
		c := &e.tests[i]
		if c.odds += odds; c.odds <= 0 {
			*c = cusum{}
			continue
		}
		c.least.add(d.surely, d.others)
		c.most.add(d.perhaps, d.others)
	}
}

func (e *estimator) fade(by float64) {
	e.least, e.most = tally{e.least.took * by, e.least.passed * by}, tally{e.most.took * by, e.most.passed * by}
}

// stepped reports whether the weight has just stepped up, or else down, and if so forgets the draws before that.
func (e *estimator) stepped(up bool, threshold float64) bool {
	for i, c := range e.tests {
		if factors[i] > 1 == up && c.odds > threshold && c.most.took > 0 { // a link that gets nothing may be unused
			*e = estimator{least: c.least, most: c.most}
			return true
		}
	}
	return false
}

// forget drops the signs of a step up, or else down, which a sibling's step has explained.
func (e *estimator) forget(up bool) {
	for i, factor := range factors {
		if factor > 1 == up {
			e.tests[i] = cusum{}
		}
	}
}

// weight returns the one nearest to even that the draws allow. It stays as it was unless that is clearly off.
func (e *estimator) weight(was float64) float64 {
	t := e.least
	if t.weight() < 1 {
		if t = e.most; t.weight() > 1 {
			return 1
		}
	}
	switch is := t.weight(); {
	case t.odds(1) < evenOdds:
		return 1
	case e.least.took == 0 && is < was: // no survey is known to have taken it
		return 0
	case t.odds(was) > refineOdds && (is > 1.25*was || is < 0.8*was):
		return is
	}
	return was
}
