package locate_test

import (
	"slices"
	"testing"
)

func TestACableThatWentDownHasALinkAndBothDirections(t *testing.T) {
	eachSeed(t, on(t, fourWay), func(r rig) {
		l := r.link("tor-0-1-0>agg-0-1-1")
		r.LinkDown(l, 8*sec, 600*ms, 20*sec, false)
		r.run(20 * sec)
		f := r.count(1)[0]
		if links := f.Links(); f.Link == nil || len(links) != 2 || !slices.Contains(links, *f.Link) || !slices.Contains(links, r.topo.API(l)) {
			r.Error(r.summary())
		}
	})
}
