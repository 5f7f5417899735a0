package scenario

import (
	"maps"
	"math/rand/v2"
	"slices"

	"dropsight/internal/api"
)

// A pick keeps a breather from other events on its port or host. Where it can, it keeps
// so far from other faults on its port and that port's twins that it is an episode of its own.
const breather, episode = 4, 70

// draw makes a timeline's random choices.
type draw struct {
	rng *rand.Rand
	*Scenario
	hosts map[string][]busy
	links map[api.Link][]busy
}

type busy struct{ from, until Seconds }

func newDraw(s *Scenario, seed uint64) *draw {
	return &draw{rng: rand.New(rand.NewPCG(seed, 1)), Scenario: s, hosts: map[string][]busy{}, links: map[api.Link][]busy{}}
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

// linkFree accepts a link that has a healthy witness, and no other fault within that gap of a.
func (d *draw) linkFree(a *Action, gap Seconds) func(api.Link) bool {
	return func(l api.Link) bool {
		return !slices.ContainsFunc(d.Twins()[l], func(twin api.Link) bool { return overlaps(d.links[twin], a, gap) }) &&
			slices.ContainsFunc(HostsBelow(d.Clos, l), d.hostFree(a))
	}
}

func (d *draw) hostFree(a *Action) func(string) bool {
	return func(h string) bool { return !overlaps(d.hosts[h], a, breather) }
}

func overlaps(times []busy, a *Action, gap Seconds) bool {
	return slices.ContainsFunc(times, func(b busy) bool { return b.from < a.Until()+gap && a.At < b.until+gap })
}

func (d *draw) tierAndDirection(l api.Link) int {
	id, _ := d.Clos.Find(l)
	return 2*int(d.Clos.Devices[d.Clos.Links[id&^1].From].Tier) + id&1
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

// deal returns a card that passes the first test that any card passes, and otherwise any card.
func (d *deck[T]) deal(tests ...func(T) bool) T {
	for _, acceptable := range append(tests[:1:1], tests...) { // the first again, after a shuffle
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
