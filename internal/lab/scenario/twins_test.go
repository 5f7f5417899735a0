package scenario

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

func TestTwins(t *testing.T) {
	for _, c := range []struct {
		spec     clos.Spec
		from, to string
		want     int
	}{
		{clos.Spec{Hosts: [][][]int{{{2, 2}, {2, 2}, {2, 2}}}}, "agg-0-0-0", "spine-0-0-0", 1},
		{clos.Spec{Hosts: [][][]int{{{2, 2}, {2, 2}}}}, "agg-0-0-0", "spine-0-0-0", 2},
		{clos.Spec{Hosts: [][][]int{{{2, 2}, {2, 2}}}, Parallel: 3}, "tor-0-0-0", "agg-0-0-0", 3},
		{clos.Spec{Hosts: [][][]int{{{2}, {2}}}}, "tor-0-0-0", "agg-0-0-0", 2}, // with the far pod's way down
		{clos.Spec{Hosts: [][][]int{{{1, 2, 2}}}, ECMP: 1}, "host-0-0-0-0", "tor-0-0-0", 2},
		{clos.Spec{Hosts: [][][]int{{{1, 2, 2}}}, ECMP: 2}, "host-0-0-0-0", "tor-0-0-0", 1},
	} {
		fabric, err := clos.New(c.spec)
		if err != nil {
			t.Fatal(err)
		}
		var got []api.Link
		for l, class := range findTwins(fabric) {
			if l.FromDevice == c.from && l.ToDevice == c.to {
				got = class
			}
		}
		if len(got) != c.want {
			t.Errorf("%v: the twins of %s -> %s are %v; want %d", c.spec, c.from, c.to, got, c.want)
		}
	}
}
