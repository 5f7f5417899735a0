package locate

import (
	"testing"

	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
)

// Between two uplinks a trace is worth only log 2, and a few hosts get a switch's replies to about eight.
func TestASiblingsFaultHelpsToShowThatTracesFollow(t *testing.T) {
	site, sibling, far := route.LinkSite(0), route.LinkSite(1), route.LinkSite(2)
	for _, c := range []struct {
		agreed map[route.Site]float64
		shown  bool
	}{
		{map[route.Site]float64{site: 5.5, sibling: 5.5}, true},
		{map[route.Site]float64{site: 5.5, far: 5.5}, false},
		{map[route.Site]float64{site: 5.5, sibling: 3}, false},
		{map[route.Site]float64{site: 1, sibling: 12}, false},
	} {
		if s := (following{agreed: c.agreed}); s.shownFor(site, []route.Site{sibling}) >= loop.FollowFrom != c.shown {
			t.Errorf("%v: want %v", c.agreed, c.shown)
		}
	}
}
