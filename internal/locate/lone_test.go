package locate_test

import (
	"testing"
	"time"
)

func TestAWholeTrainLostNowAndThenPages(t *testing.T) {
	eachTier(t, on(t, narrow), tiers, func(r rig, link string) {
		for at := 5 * sec; at < 25*sec; at += 310 * ms {
			r.drop(link, at, ms, 1)
		}
		r.run(35 * sec)
		r.blamesOnly(r.link(link))
		if f := r.count(1)[0]; f.Link == nil || len(f.Unreachable) > 0 {
			r.Errorf("want the link named, and nobody unreachable:%s", r.summary())
		}
		r.pages(r.count(1)[0])
	})
}

func TestACableThatFlapsWithFastFailoverBlamesNoSibling(t *testing.T) {
	eachTier(t, on(t, narrow), []string{tiers[2], tiers[4]}, func(r rig, link string) {
		l := r.link(link)
		for i := range time.Duration(20) {
			r.LinkDown(l, 5*sec+i*1100*ms, 2*ms, 500*ms, true)
		}
		r.run(35 * sec)
		r.blamesOnly(l, r.topo.Links[l].Reverse)
	})
}
