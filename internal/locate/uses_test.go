package locate_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

func TestOnlyADrainedLinkIsEverShownAsUnused(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		drained := r.link(tiers[2])
		r.LinkDown(drained, 5*sec, 0, time.Hour, true)
		r.stop(r.Pause, "host-", 40*sec, 60*sec)
		r.At(75*sec, r.Failover)
		r.At(75*sec, func() { r.cutOffAll(75*sec + 100*ms) })
		for now := 35 * sec; now < 85*sec; now += 500 * ms {
			r.run(now + 200*ms)
			rates := r.Locator().Rates()
			uses, _ := r.Locator().Uses(rates)
			for id, use := range uses {
				link := topology.LinkID(id)
				if own := link == drained || link == r.topo.Links[drained].Reverse; use.Bypassed != own {
					r.Fatalf("at %v, %s is %+v", now, r.topo.API(link), use)
				} else if !own && now > 61*sec && rates != nil && rates[id] == 0 && !use.Awaited {
					r.Fatalf("at %v, %s seems to carry nothing", now, r.topo.API(link))
				}
			}
			if now == 70*sec && slices.ContainsFunc(uses, func(u seam.Use) bool { return u.Awaited }) {
				r.Error("rates are still awaited")
			}
		}
	})
}

func TestARacksLossDoesNotRiseWhenItsPeersStop(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		const rate = 0.001
		r.drop(tiers[2], 5*sec, 20*sec, rate)
		r.stop(r.Kill, "host-0-1-1", 30*sec, time.Hour)
		for now := 28 * sec; now < 80*sec; now += sec {
			r.run(now)
			_, loss := r.Locator().RackLoss(at(now))
			if slices.ContainsFunc(loss, func(l api.RackLoss) bool { return l.Rate > rate }) {
				r.Fatalf("at %v: %v", now, loss)
			}
		}
	})
}
