package locate_test

import (
	"testing"
	"time"
)

func TestALoadElsewhereKeepsWhatIsKnownOfRoutes(t *testing.T) {
	eachSeed(t, on(t, twoTiers), func(r rig) {
		drained, loaded := r.link("tor-0-0-3>agg-0-0-1"), r.without("host-0-0-0-1,", "")
		r.LinkDown(drained, 2*sec, 0, time.Hour, false)
		r.At(18*sec, func() { r.Load(loaded) })
		r.run(19 * sec)
		link, _ := loaded.Find(r.topo.API(drained))
		if uses, _ := r.Locator().Uses(nil); link == drained || !uses[link].Bypassed {
			r.Errorf("link %d, which was %d, is taken to be in use", link, drained)
		}
	})
}
