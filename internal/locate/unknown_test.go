package locate_test

import (
	"strings"
	"testing"

	"dropsight/internal/lab/sim"
)

func TestAFindingSaysWhyItHasNoPort(t *testing.T) {
	spec := twoTiers
	spec.Hosts = [][][]int{{{3, 3}}} // a leaf's uplinks have twins, so they are only listed
	for _, link := range []string{"host-0-0-0-0>tor-0-0-0", "tor-0-0-0>agg-0-0-0"} {
		file := strings.ReplaceAll(string(build(t, spec).CSV()), ",swp", ",unknown-")
		r := newRig(t, sim.Config{Topology: parse(t, file)})
		r.drop(link, 4*sec, 2*sec, 0.003)
		r.run(11 * sec)
		if all := r.Findings(); len(all) != 1 || !strings.Contains(all[0].Why, "A port is unknown") {
			t.Errorf("%s:%s", link, r.summary())
		}
	}
}
