package locate_test

import (
	"fmt"
	"strings"
	"testing"

	"dropsight/internal/lab/clos"
)

var twoTiers = clos.Spec{Hosts: [][][]int{{{3, 3, 3, 3}}}, ECMP: 3}

func (r rig) saysUnstable() bool {
	return strings.Contains(strings.Join(r.Locator().Notices(), " "), "does not keep to one path")
}

func TestTTLInTheHash(t *testing.T) {
	long(t)
	for name, spec := range map[string]clos.Spec{"two tiers": twoTiers, "three tiers": narrow} {
		for _, background := range []float64{0, 6e-6} { // the second turns follow-ups on
			t.Run(fmt.Sprint(name, "/", background), func(t *testing.T) {
				t.Parallel()
				cfg := on(t, spec)
				cfg.HashTTL, cfg.Background = true, background
				eachSeed(t, cfg, func(r rig) {
					fault := r.drop("tor-0-0-1>agg-0-0-1", 20*sec, 10*sec, 0.001)
					r.run(40 * sec)
					if r.blamesOnly(fault.Link); len(r.Saved) == 0 || !r.saysUnstable() {
						r.Errorf("notices %q:%s", r.Locator().Notices(), r.summary())
					}
				})
			})
		}
	}
}

func TestOneBadUplinkDoesNotPassForTheTTLInTheHash(t *testing.T) {
	cfg := on(t, twoTiers)
	cfg.Background = 6e-6
	eachSeed(t, cfg, func(r rig) {
		fault := r.drop("tor-0-0-1>agg-0-0-1", 20*sec, 10*sec, 0.001)
		r.run(40 * sec)
		if r.named(fault, deadline); r.saysUnstable() {
			r.Errorf("notices %q", r.Locator().Notices())
		}
	})
}
