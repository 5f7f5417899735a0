package locate_test

import (
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

func TestHostsThatAreHeldUpTogetherNameNoSwitch(t *testing.T) {
	t.Run("two in three", func(t *testing.T) { holdUpHosts(t, uneven, 3) })
	t.Run("all of two racks", func(t *testing.T) { holdUpHosts(t, clos.Spec{Hosts: [][][]int{{{2, 4}}}, ECMP: 2}, 7) })
}

// holdUpHosts spares one host in so many.
func holdUpHosts(t *testing.T, spec clos.Spec, spared int) {
	eachSeed(t, on(t, spec), func(r rig) {
		hosts := 0
		for _, d := range r.topo.Devices {
			if !d.Host {
				continue
			}
			if hosts++; hosts%spared != 0 {
				r.Inject(sim.Fault{Link: d.Out[0], At: 5 * sec, For: 3 * sec, Rate: 0.001, Delay: 30 * ms})
			}
		}
		r.run(12 * sec)
		for _, v := range r.Saved {
			if v.Kind == api.Delay {
				r.Fatalf("the fabric is blamed:%s", r.summary())
			}
		}
	})
}

func TestASlowSwitchIsReported(t *testing.T) {
	eachTier(t, on(t, uneven), []string{"agg-0-0-9", "tor-0-1-1"}, func(r rig, name string) {
		faults := r.FailSwitch(r.device(name), sim.Fault{At: 5 * sec, For: 3 * sec, Rate: 0.001, Delay: 80 * ms})
		r.run(11 * sec)
		for _, v := range r.Saved {
			if v.Kind == api.Delay && (v.Device == name || slices.Contains(v.Links(), r.topo.API(faults[0].Link))) {
				return
			}
		}
		r.Errorf("the switch was not reported:%s", r.summary())
	})
}

// The search puts their late trains down to their rack's links, one by one.
func TestHostsThatAreHeldUpTogetherAreListedWithAnyLink(t *testing.T) {
	spec := clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 2}}}, ECMP: 2}
	for name, own := range map[string]func(topology.Device) topology.LinkID{
		"receivers": func(d topology.Device) topology.LinkID { return d.In[0] },
		"senders":   func(d topology.Device) topology.LinkID { return d.Out[0] },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, on(t, spec), func(r rig) {
				held := map[api.Link]bool{}
				for _, d := range r.topo.Devices {
					if strings.HasPrefix(d.Name, "host-0-1-") {
						share := map[string]float64{"senders": 0.25}[name]
						r.Inject(sim.Fault{Link: own(d), At: 5 * sec, For: 3 * sec, Rate: 0.001, Delay: 30 * ms, TupleShare: share})
						held[r.topo.API(own(d))] = true
					}
				}
				r.run(12 * sec)
				for _, v := range r.Saved {
					if v.Kind == api.Delay && !slices.ContainsFunc(v.Links(), func(l api.Link) bool { return held[l] }) {
						r.Fatalf("only the fabric is blamed:%s", r.summary())
					}
				}
			})
		})
	}
}

func TestASlowLinkKeepsItsNameBesideOneSlowSibling(t *testing.T) {
	eachSeed(t, on(t, fourWay), func(r rig) {
		links := []topology.LinkID{r.link("tor-0-0-0>agg-0-0-0"), r.link("tor-0-0-0>agg-0-0-1")}
		for _, l := range links {
			r.Inject(sim.Fault{Link: l, At: 5 * sec, For: 3 * sec, Rate: 0.01, Delay: 80 * ms})
		}
		r.run(12 * sec)
		named := func(v sim.Version) bool {
			return v.Link != nil && slices.ContainsFunc(links, func(l topology.LinkID) bool { return *v.Link == r.topo.API(l) })
		}
		if len(r.Saved) == 0 || slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return !named(v) }) {
			r.Errorf("want only names:%s", r.summary())
		}
	})
}
