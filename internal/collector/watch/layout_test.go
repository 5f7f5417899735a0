package watch

import (
	"maps"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/lab/clos"
	"dropsight/internal/topology"
)

func TestASavedLayoutHasThePathsOfItsTopology(t *testing.T) {
	files := []string{leafSpine("leaf1,switch,x,,leaf2,x", "n,host,e0,198.18.9.1,leaf1,n", "n,host,e1,198.18.9.2,leaf3,n", "p,host,e,198.18.8.1,q,e", "q,host,e,198.18.8.2,,")}
	for _, spec := range []clos.Spec{{ECMP: 2}, {ECMP: 2, DualHomed: true, Parallel: 2, Bond: 2, Family: "dual"}} {
		spec.Hosts = [][][]int{{{2, 1}, {1}}, {{1}}}
		c, err := clos.New(spec)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, string(c.CSV()))
	}
	for _, file := range files {
		r := newRig(t, file)
		l, err := decodeLayout(layoutOf(r.Topology).encode(), r.Topology)
		r.must(err)
		for a, from := range r.Topology.Devices {
			for b, to := range r.Topology.Devices[:a] {
				if !from.Host || !to.Host {
					continue
				}
				got := map[api.Link]bool{}
				for _, link := range l.route([2][]end{l.ends(slices.Index(l.Names, from.Name)), l.ends(slices.Index(l.Names, to.Name))}) {
					if !link.spare {
						got[link.Link] = true
					}
				}
				if want := stagesBetween(r.Topology, topology.DeviceID(a), topology.DeviceID(b)); !maps.Equal(got, want) {
					t.Errorf("%s and %s: %v, want %v", from.Name, to.Name, got, want)
				}
			}
		}
	}
}

func stagesBetween(t *topology.Topology, a, b topology.DeviceID) map[api.Link]bool {
	links := map[api.Link]bool{}
	for _, src := range t.Probed(a) {
		for _, dst := range t.Probed(b) {
			for _, c := range slices.Concat(slices.Concat(t.Stages(src, dst), t.Stages(dst, src))...) {
				if t.Network(src) == t.Network(dst) {
					links[t.API(c.Link)] = true
				}
			}
		}
	}
	return links
}

func TestAPeerLinkCanHarmAPairButNeedNotBeWatched(t *testing.T) {
	r := newRig(t, leafSpine("leaf1,switch,leaf2,,leaf2,leaf1", "m,host,bond0,198.18.9.1,,", "m,host,e0,,leaf1,m", "m,host,e1,,leaf2,m"))
	r.rates[link("leaf1", "leaf2")] = 0
	r.runTo(100)
	r.change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Loss, State: api.Closed, Link: new(link("leaf1", "leaf2")), Started: at(50), LastSeen: at(52)}}})
	r.want("m a3", 0, 40, "clean")
	r.want("m a3", 0, 60, "harmed; f harmed")
}
