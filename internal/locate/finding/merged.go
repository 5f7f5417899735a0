package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A hit is weighed with those that begin within seconds of it. One that a spool has merged may span hours, so its weighing
// lacks most of the other hits of that time, and takes their pairs of hosts to have been spared. Two or three that happen to
// share a host then point at its link. So a few such hits rule out no link by themselves. Only all of their time can.

// fewHits is the number of merged hits from which they can single out a site.
const fewHits = 8

// outlastsWeighing reports whether a hit is of partial loss, and spans far more time than is weighed at once.
func outlastsWeighing(h *pool.Hit) bool {
	return h.Kind == api.Loss && h.Count() > 1 && !h.Whole() && h.Mapped() && h.During().Length() > 2*weighedFor
}

// withUnrefuted returns a verdict's rivals. If it rests on a few hits that outlast their weighing, it adds
// every link that those may have crossed, unless the merged hits of their whole time refute that.
func (t *Tracker) withUnrefuted(p *pool.Pool, v *infer.Verdict, own []*pool.Hit) []route.Site {
	const little = 0.25
	long := filter(own, outlastsWeighing)
	if len(own) >= fewHits || 2*harmedIn(long) <= harmedIn(own) {
		return v.Rivals
	}
	over := func(s route.Site) func(*pool.Hit) bool {
		return func(h *pool.Hit) bool { return t.Fabric.Crosses(s, h.Taken()) > 0 }
	}
	all := mergedBeside(p, long)
	theirs := filter(all, over(v.Site))
	others := spread(slices.DeleteFunc(slices.Clone(all), over(v.Site)), 256)
	sampled := float64(max(len(others), 1)) / float64(max(len(all)-len(theirs), 1))
	rivals := slices.Clone(v.Rivals)
	for _, l := range t.underMost(long) {
		// A fault there would have harmed the pairs that keep off the verdict's site too.
		s := route.LinkSite(l)
		elsewhere := float64(harmedIn(filter(others, over(s)))) / sampled
		refuted := len(theirs) >= fewHits && elsewhere <= little*float64(harmedIn(theirs))
		if !refuted && s != v.Site && !slices.Contains(v.Rivals, s) {
			rivals = append(rivals, s)
		}
	}
	return rivals
}

// mergedBeside returns the hits that outlast a weighing and share some time with the given ones, wherever they begin.
func mergedBeside(p *pool.Pool, hits []*pool.Hit) []*pool.Hit {
	during := hits[0].During()
	for _, h := range hits {
		during = during.Join(h.During())
	}
	return filter(p.During(interval.Of(0, during.Until)), func(h *pool.Hit) bool {
		return outlastsWeighing(h) && h.During().Meets(during)
	})
}

// underMost returns, in order, the links that nearly all of some hits' lost probes may have crossed.
func (t *Tracker) underMost(hits []*pool.Hit) []topology.LinkID {
	const nearlyAll = 0.8
	return slices.DeleteFunc(t.common(hits, 0, (*pool.Hit).Taken), func(l topology.LinkID) bool {
		over := filter(hits, func(h *pool.Hit) bool { return t.Fabric.Crosses(route.LinkSite(l), h.Taken()) > 0 })
		return float64(harmedIn(over)) < nearlyAll*float64(harmedIn(hits))
	})
}
