package nemesis

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	spread   = 1200 * time.Millisecond // of the starts of a round's faults
	shortest = 100 * time.Millisecond
	longest  = 1800 * time.Millisecond
)

// clockSteps are taken either way. The last is longer than anything is kept.
var clockSteps = []time.Duration{30 * time.Second, 30 * time.Second, time.Hour, 2 * 365 * 24 * time.Hour}

// round is faults that may overlap. It never erases the disks of more than a minority.
type round struct {
	faults []fault
	save   bool // the disks are copied afterwards, for later rollbacks
}

type fault struct {
	*kind
	at, lasts time.Duration
	// The victim is this many places after whichever node leads at the time, and the other node as many after the victim.
	victim, other int
	step          time.Duration
}

// survivable reports whether the collectors must go on serving throughout.
func (r round) survivable(nodes int) bool {
	return nodes >= 3 && len(r.faults) == 1 && !r.faults[0].all && !r.faults[0].blocks
}

// plan draws that many faults. Kinds are dealt from a shuffled deck, so a long run has every kind.
func plan(seed uint64, nodes, faults int, names []string) (rounds []round, err error) {
	cards, err := deck(names, nodes)
	if err != nil {
		return nil, err
	}
	rng := rand.New(rand.NewPCG(seed, 0))
	within := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
	var hand []*kind
	for faults > 0 {
		r := round{save: rng.IntN(4) == 0}
		for size := min(faults, []int{1, 1, 2, 3, nodes + 1}[rng.IntN(5)]); len(r.faults) < size; hand = hand[1:] {
			if len(hand) == 0 {
				hand = slices.Clone(cards)
				rng.Shuffle(len(hand), func(i, j int) { hand[i], hand[j] = hand[j], hand[i] })
			}
			if !r.admits(hand[0], nodes) {
				break
			}
			f := fault{
				kind: hand[0], lasts: shortest + within(longest-shortest),
				victim: rng.IntN(2) * rng.IntN(nodes), other: 1 + rng.IntN(max(1, nodes-1)),
				step: clockSteps[rng.IntN(len(clockSteps))] * time.Duration(1-2*rng.IntN(2)),
			}
			if len(r.faults) > 0 {
				f.at = within(spread)
			}
			r.faults = append(r.faults, f)
		}
		rounds, faults = append(rounds, r), faults-len(r.faults)
	}
	return rounds, nil
}

func (r round) admits(k *kind, nodes int) bool {
	erased := 0
	for _, f := range r.faults {
		if f.erases {
			erased++
		}
		if f.erases && k.fills || f.fills && k.erases {
			return false
		}
	}
	return !k.erases || erased < (nodes-1)/2
}

// deck holds each named kind, or every kind that so many nodes can survive, as often as its weight says.
func deck(names []string, nodes int) (cards []*kind, err error) {
	for _, name := range names {
		if !slices.Contains(Kinds(), name) {
			return nil, fmt.Errorf("no fault is called %q; there are %s", name, strings.Join(Kinds(), ", "))
		}
	}
	for i, k := range kinds {
		if (len(names) == 0 || slices.Contains(names, k.name)) && (round{}).admits(&kinds[i], nodes) {
			cards = append(cards, slices.Repeat([]*kind{&kinds[i]}, k.weight)...)
		}
	}
	if cards == nil {
		return nil, fmt.Errorf("it takes three nodes to survive %s", strings.Join(names, " or "))
	}
	return cards, nil
}
