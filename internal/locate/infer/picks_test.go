package infer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/known"
	"dropsight/internal/locate/infer"
	"dropsight/internal/rotation"
)

// pick harms most trains of a share of the pairs of hosts. The same salt picks the same pairs.
func (w *world) pick(salt uint64, pairs, from, until float64, parts ...string) []infer.Hit {
	all := w.trains
	defer func() { w.trains = all }()
	w.trains = slices.DeleteFunc(slices.Clone(all), func(t train) bool {
		return float64(rotation.Mix(salt<<32|uint64(t.Src)<<16|uint64(t.Dst))%1000) >= 1000*pairs
	})
	return w.harm(infer.Some, 0.9, from, until, parts...)
}

func TestAFaultThatPicksPairs(t *testing.T) {
	const tor, hostLink = "tor-0-1-0", "tor-0-1-0>host-0-1-0-0"
	for _, c := range []struct {
		name, want string
		harm       func(w *world, salt uint64)
	}{
		{"in a rack's switch", tor, func(w *world, salt uint64) { untrace(w.pick(salt, 0.2, 1, 4, tor)) }},
		{"on an uplink", uplink, func(w *world, salt uint64) { w.pick(salt, 0.2, 1, 4, uplink) }},
		{"beside a host's link", tor + " " + hostLink, func(w *world, salt uint64) {
			w.pick(salt, 0.2, 1, 4, tor)
			w.harm(infer.Few, 0.1, 1, 4, hostLink)
		}},
		{"two hosts' links are no such fault", hostLink + " tor-0-1-0>host-0-1-0-1", func(w *world, _ uint64) {
			w.harm(infer.Some, 0.9, 1, 4, hostLink)
			w.harm(infer.Some, 0.9, 1, 4, "tor-0-1-0>host-0-1-0-1")
		}},
		{"with traces from after routes had moved", "agg-0-0-0", func(w *world, salt uint64) {
			w.pick(salt, 0.3, 1, 4, "agg-0-0-0")
			w.pick(salt, 0.3, 2, 2.15, "agg-0-0-1")
		}},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(c.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, seed)
				c.harm(w, seed)
				if got := strings.Join(w.explain(), " "); got != c.want {
					t.Errorf("%d hits gave %q; want %q", len(w.hits), got, c.want)
				}
			})
		}
	}
}

// All that comes into the switch leaves by its links, so only the loads could speak for those, and here they are wrong.
func TestASwitchIsNotSplitIntoItsLinksOverUnevenLoads(t *testing.T) {
	w := newWorld(t, 0)
	w.harm(infer.Few, 0.2, 1, 4, "spine-0-0-0>agg-0-0-0")
	w.harm(infer.Few, 0.04, 1, 4, "spine-0-0-0>agg-0-1-0")
	w.harm(infer.Few, 0.04, 1, 4, "spine-0-0-0>agg-0-2-0")
	if got := w.explain(); slices.ContainsFunc(got, func(name string) bool { return strings.Contains(name, ">") }) || len(got) == 0 {
		t.Errorf("it gave %q; want no link named", got)
	}
}

// Each of these is also what one fault gives where a link's load is off.
func TestPartsOfWhatMayBeOneFaultAreNotNamed(t *testing.T) {
	const host = "host-0-0-0-0>tor-0-0-0"
	for want, harm := range map[string]func(w *world){
		"shortlist shortlist": func(w *world) { // most of a switch's traffic
			w.harm(infer.Few, 0.3, 1, 4, "spine-0-0-0>agg-0-0-0")
			w.harm(infer.Few, 0.3, 1, 4, "spine-0-0-0>agg-0-1-0")
		},
		"shortlist " + uplink: func(w *world) { // hits that may have crossed an uplink whose own are traced
			w.harm(infer.Few, 0.3, 1, 4, uplink)
			untrace(w.harm(infer.Few, 0.5, 1, 5, host))
		},
	} {
		w := newWorld(t, 0)
		if harm(w); strings.Join(w.explain(), " ") != want {
			t.Errorf("it gave %q; want %q", w.explain(), want)
		}
	}
}

// The uplinks' traces are of a few hits only, and their loads say that they cannot have lost so many.
func TestARacksSwitchIsNotNamedForHitsThatKeptToOneUplink(t *testing.T) {
	w := newWorld(t, 0)
	untrace(w.harm(infer.Few, 0.3, 1, 4, "tor-0-0-0"))
	w.harm(infer.Few, 0.03, 1, 4, "tor-0-0-0", "agg-0-0-0")
	if got := w.explain(); !slices.Equal(got, []string{"shortlist"}) {
		t.Errorf("it gave %q", got)
	}
}

// Most of the hits are untraced, and may have crossed any switch with the other fault's.
func TestASwitchThatTracesWentRoundIsNoRivalOfTwoFaults(t *testing.T) {
	const other = "tor-0-0-1>agg-0-0-1"
	w := newWorld(t, 0)
	w.pick(0, 0.4, 1, 4, uplink)
	w.harm(infer.Some, 0.5, 1, 4, other)
	for i := range w.hits {
		if i%8 != 0 {
			untrace(w.hits[i:][:1])
		}
	}
	if got := w.explain(); !slices.Equal(got, []string{uplink, other}) {
		t.Errorf("it gave %q", got)
	}
}

func TestALinkThatLosesForTwoPairsOfHostsIsNamed(t *testing.T) {
	w := newWorld(t, 0)
	w.harm(infer.Some, 0.9, 0, seconds, "host-0-0-0-0>"+uplink, ">host-0-0-1-0")
	w.harm(infer.Some, 0.9, 0, seconds, "host-0-0-0-1>"+uplink, ">host-0-1-0-0")
	var failure error
	if got := w.explain(); !slices.Equal(got, []string{uplink}) {
		failure = fmt.Errorf("got %q", got)
	}
	known.Expect(t, "only-listed", `^got \["shortlist"( "shortlist")?\]$`, failure)
}

// The switch would have to pick just that host's pairs. Their trains all cross its link, so doubts about those are no argument.
func TestAHostsLinkHasNoRivalThatPicksItsOwnPairs(t *testing.T) {
	for _, link := range []string{"tor-0-0-0>host-0-0-0-1", "host-0-0-0-1>tor-0-0-0"} {
		w := newWorld(t, 1)
		w.short = 0.3
		w.harm(infer.Few, 0.6, 1, 5, link)
		if got := w.explain(); !slices.Equal(got, []string{link}) {
			t.Errorf("got %v, want %s", got, link)
		}
	}
}
