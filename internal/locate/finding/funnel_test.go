package finding

import (
	"slices"
	"testing"
)

func TestFaultsOnTheLinksIntoAPodOneAfterTheOtherAreNotItsOnlyDownlink(t *testing.T) {
	way := func(spine string) string {
		return hostLink + ">agg-0-0-0>" + spine + ">agg-0-1-0>tor-0-1-0>host-0-1-0-0"
	}
	for second, listed := range map[float64]bool{0.03: false, 3: true} {
		d := deskOf(t, [][]int{{2, 2}, {2}})
		hits := slices.Concat(d.hits(way("spine-0-0-0"), 20, 1, 0), d.hits(way("spine-0-0-1"), 8, 1, second))
		d.listsOrNames(d.finding(d.place("agg-0-1-0>tor-0-1-0"), hits), "spine-0-0-1>agg-0-1-0", listed)
	}
}
