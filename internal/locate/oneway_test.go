package locate_test

import (
	"testing"

	"dropsight/internal/api"
)

// pagedFor returns how many findings have ever been critical.
func (r rig) pagedFor() int {
	ids := map[string]bool{}
	for _, v := range r.Saved {
		if v.Severity == api.Critical {
			ids[v.ID] = true
		}
	}
	return len(ids)
}

func TestACableThatDiesOneWayAMomentFirstIsOnlyAWarning(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		first := r.drop("tor-0-0-0>agg-0-0-1", 8*sec, 2*sec, 1)
		r.LinkDown(first.Link, 9500*ms, 500*ms, 60*sec, false)
		r.run(8*sec + deadline)
		r.blamesOnly(first.Link, r.topo.Links[first.Link].Reverse)
		r.reported(first)
		r.neverPages()
	})
}

func TestTheWayBackOfADeadLinkDoesNotPageAsRoutesLeaveBoth(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		first := r.drop("tor-0-0-0>agg-0-0-1", 8*sec, 3*sec, 1)
		r.LinkDown(first.Link, 10500*ms, 500*ms, 60*sec, false)
		if r.run(8*sec + deadline); r.pagedFor() > 1 {
			r.Fatalf("it paged twice:%s", r.summary())
		}
	})
}

func TestABlackHoleThatIsDrainedAtOncePages(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop("tor-0-0-0>agg-0-0-1", 8*sec, 2*sec, 1)
		r.LinkDown(fault.Link, 10*sec, 0, 60*sec, false)
		r.run(8*sec + deadline)
		r.blamesOnly(fault.Link)
		if r.pagedFor() == 0 {
			r.Fatalf("it did not page:%s", r.summary())
		}
	})
}
