package locate_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

// middling is 24 hosts in three pods, with four ways out of each rack.
var middling = clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}, {4, 4}}}, ECMP: 4, AggUplinks: 2}

// changeLeaders has up to three leaders fail at random moments from the given one on. Each is missed for up to 3 s.
func (r rig) changeLeaders(from time.Duration) {
	random := rand.New(rand.NewPCG(r.seed, 7))
	for range 1 + random.IntN(3) {
		from += within(random, 4*sec)
		back := from + 300*ms + within(random, 3*sec)
		r.At(from, func() {
			for id, d := range r.topo.Devices {
				if d.Host {
					r.CutOff(topology.DeviceID(id), back+within(random, 500*ms))
				}
			}
			r.Failover()
		})
		r.At(back, r.Failover)
		from = back
	}
}

func TestAFailoverCostsOnlyTime(t *testing.T) {
	const at = 40 * sec
	paged := func(r rig, fault *sim.Fault) {
		r.changeLeaders(at - sec)
		r.run(at + 35*sec)
		r.blamesOnly(fault.Link)
		if f := r.named(fault, 30*sec); f.Severity != api.Critical || r.linkFindings() != 1 {
			r.Errorf("want one critical finding:%s", r.summary())
		}
	}
	link := func(r rig) string { return tiers[r.seed%uint64(len(tiers))] }
	clean, noisy := on(t, middling), on(t, middling)
	noisy.Background, noisy.Uneven = 1e-5, 1
	mute, ttl := on(t, middling), on(t, middling)
	mute.Mute, ttl.HashTTL = []string{"agg-0-2-1", "spine-0-1-0"}, true
	for name, c := range map[string]struct {
		sim.Config
		test func(rig)
	}{
		"floor":       {clean, func(r rig) { paged(r, r.drop(link(r), at, 2*sec, floor)) }},
		"noisy floor": {noisy, func(r rig) { paged(r, r.drop(link(r), at, 2*sec, floor)) }},
		"heavy":       {clean, func(r rig) { paged(r, r.drop(link(r), at, 2*sec, 0.3)) }},
		"dead":        {clean, func(r rig) { paged(r, r.drop(tiers[2+r.seed%4], at, 3*sec, 1)) }},
		"drained siblings": {noisy, func(r rig) {
			r.LinkDown(r.link("tor-0-2-1>agg-0-2-0"), 5*sec, 0, time.Hour, false)
			r.LinkDown(r.link("tor-0-2-1>agg-0-2-2"), 5*sec, 0, time.Hour, false)
			r.LinkDown(r.link("agg-0-0-1>spine-0-1-1"), 5*sec, 0, time.Hour, false)
			paged(r, r.drop(tiers[2+2*(r.seed%2)], at, 2*sec, floor))
		}},
		"mute switches": {mute, func(r rig) { paged(r, r.drop(tiers[2+2*(r.seed%2)], at, 2*sec, floor)) }},
		"hashed TTL": {ttl, func(r rig) {
			fault := r.drop(tiers[2+r.seed%4], at, 2*sec, 3*floor)
			r.changeLeaders(at - sec)
			r.run(at + 35*sec)
			r.blamesOnly(fault.Link)
		}},
		"cable down": {clean, func(r rig) {
			cable := r.link(tiers[2+r.seed%4])
			r.LinkDown(cable, at, 500*ms, time.Hour, false)
			r.changeLeaders(at - sec)
			r.run(at + 35*sec)
			r.blamesOnly(cable, r.topo.Links[cable].Reverse)
			if r.linkFindings() != 1 || slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Severity == api.Critical }) {
				r.Errorf("want one warning:%s", r.summary())
			}
		}},
		"agents restart too": {clean, func(r rig) {
			r.At(at+3*sec, func() {
				for id, d := range r.topo.Devices {
					if d.Host && id%2 == 0 {
						r.Kill(topology.DeviceID(id), at+6*sec)
					}
				}
			})
			paged(r, r.drop(link(r), at-2*sec, 2*sec, floor))
		}},
	} {
		t.Run(name, func(t *testing.T) { eachSeed(t, c.Config, c.test) })
	}
}
