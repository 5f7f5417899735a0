package scenario

import (
	"maps"
	"math/rand/v2"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

// breather is the time that a pick keeps from other events on the same port or host.
const breather = 4

// draw makes a timeline's random choices.
type draw struct {
	rng   *rand.Rand
	clos  *clos.Clos
	hosts map[string][]busy
	links map[api.Link][]busy
}

type busy struct{ from, until Seconds }

func newDraw(s *Scenario, seed uint64) *draw {
	return &draw{rng: rand.New(rand.NewPCG(seed, 1)), clos: s.Clos, hosts: map[string][]busy{}, links: map[api.Link][]busy{}}
}

func (d *draw) occupy(a *Action) {
	b := busy{a.At, a.Until()}
	if a.Do == "agent_join" {
		b.from = 0
	}
	if a.Blinds() {
		for _, h := range a.Hosts {
			d.hosts[h] = append(d.hosts[h], b)
		}
	}
	if len(a.Links) == 1 {
		d.links[a.Links[0]] = append(d.links[a.Links[0]], b)
	}
}

// linkFree reports whether l has no other fault around the time of a, and has a healthy witness.
func (d *draw) linkFree(l api.Link, a *Action) bool {
	return !overlaps(d.links[l], a) &&
		slices.ContainsFunc(HostsBelow(d.clos, l), func(h string) bool { return !overlaps(d.hosts[h], a) })
}

func overlaps(times []busy, a *Action) bool {
	return slices.ContainsFunc(times, func(b busy) bool { return b.from < a.Until()+breather && a.At < b.until+breather })
}

func (d *draw) tierAndDirection(l api.Link) int {
	id, _ := d.clos.Find(l)
	return 2*int(d.clos.Devices[d.clos.Links[id&^1].From].Tier) + id&1
}

// deck deals from each suit in turn, and deals no card twice while an acceptable one is unused.
type deck[T any] struct {
	rng   *rand.Rand
	cards []T
	suit  func(T) int
	piles [][]T
	turn  int
}

func newDeck[T any](rng *rand.Rand, cards []T, suit func(T) int) *deck[T] {
	return &deck[T]{rng: rng, cards: cards, suit: suit}
}

// deal returns an acceptable card if there is one, and otherwise any.
func (d *deck[T]) deal(acceptable func(T) bool) T {
	for range 2 {
		for range d.piles {
			d.turn = (d.turn + 1) % len(d.piles)
			pile := d.piles[d.turn]
			if i := slices.IndexFunc(pile, acceptable); i >= 0 {
				card := pile[i]
				pile[i], d.piles[d.turn] = pile[0], pile[1:]
				return card
			}
		}
		d.shuffle()
	}
	return d.cards[d.rng.IntN(len(d.cards))]
}

func (d *deck[T]) shuffle() {
	suits := map[int][]T{}
	for _, i := range d.rng.Perm(len(d.cards)) {
		s := d.suit(d.cards[i])
		suits[s] = append(suits[s], d.cards[i])
	}
	d.piles = nil
	for _, s := range slices.Sorted(maps.Keys(suits)) {
		d.piles = append(d.piles, suits[s])
	}
}
