package nemesis

import (
	"cmp"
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
	return nodes >= 3 && len(r.faults) == 1 && !r.faults[0].all
}

// dealer draws faults. Kinds are dealt from a shuffled deck, so a long run has every kind.
type dealer struct {
	*rand.Rand
	nodes       int
	disks       int // that a round may erase
	ambushes    int
	cards, hand []*kind
}

// plan draws a run's faults. If it has upgrades, they are spread over the first half.
func plan(o Options) (rounds []round, err error) {
	d := &dealer{Rand: rand.New(rand.NewPCG(o.Seed, 0)), nodes: o.Nodes}
	all, err := deck(o)
	if err != nil {
		return nil, err
	}
	faults := o.Faults
	if o.From != "" {
		// Older versions survive only one old disk of five.
		d.cards, d.disks = slices.DeleteFunc(slices.Clone(all), func(k *kind) bool { return k.recent || k.operate != nil }), min(1, (o.Nodes-1)/2)
		for i := range o.Nodes {
			if each := o.Faults / 2 / max(o.Nodes-1, 1); i > 0 && len(d.cards) > 0 {
				rounds, faults = append(rounds, d.deal(each)...), faults-each
			}
			rounds = append(rounds, round{faults: []fault{{kind: upgrade, victim: d.IntN(o.Nodes), lasts: d.within(4 * longest)}}})
		}
	}
	d.cards, d.hand, d.disks = all, nil, (o.Nodes-1)/2
	return append(rounds, d.deal(faults)...), nil
}

func (d *dealer) deal(faults int) (rounds []round) {
	for faults > 0 {
		r := d.round(min(faults, []int{1, 1, 2, 3, d.nodes + 1}[d.IntN(5)]))
		if len(r.faults) == 1 && r.faults[0].erases && d.card("partition") != nil && faults >= d.nodes && d.IntN(2) == 0 {
			r.faults = d.ambush(r.faults[0].kind)
		}
		rounds, faults = append(rounds, r), faults-len(r.faults)
	}
	return rounds
}

// card returns nil if the deck lacks that kind.
func (d *dealer) card(name string) *kind {
	if i := slices.IndexFunc(d.cards, func(k *kind) bool { return k.name == name }); i >= 0 {
		return d.cards[i]
	}
	return nil
}

// round draws up to size faults.
func (d *dealer) round(size int) round {
	r := round{save: d.IntN(4) == 0}
	for ; len(r.faults) < size; d.hand = d.hand[1:] {
		if len(d.hand) == 0 {
			d.hand = slices.Clone(d.cards)
			d.Shuffle(len(d.hand), func(i, j int) { d.hand[i], d.hand[j] = d.hand[j], d.hand[i] })
		}
		if !r.admits(d.hand[0], d.disks) {
			break
		}
		f := fault{
			kind: d.hand[0], lasts: shortest + d.within(longest-shortest),
			victim: d.IntN(2) * d.IntN(d.nodes), other: 1 + d.IntN(max(1, d.nodes-1)),
			step: clockSteps[d.IntN(len(clockSteps))] * time.Duration(1-2*d.IntN(2)),
		}
		if len(r.faults) > 0 {
			f.at = d.within(spread)
		}
		r.faults, r.save = append(r.faults, f), r.save || f.restores
	}
	return r
}

func (d *dealer) within(limit time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(limit)))
}

// ambush is the order of faults in which a bad disk loses reports, and which chance seldom deals. While a minority is
// cut off, a bare majority saves reports. Then some of that majority lose their disks, and can hear only each other
// and the laggards. Ambushes take turns in how many that is, from the most down.
func (d *dealer) ambush(erase *kind) (faults []fault) {
	const lag = 400 * time.Millisecond
	minority, erased, partition := (d.nodes-1)/2, d.disks-d.ambushes%d.disks, d.card("partition")
	d.ambushes++
	for i := range minority {
		faults = append(faults, fault{kind: partition, victim: d.nodes - 1 - i, lasts: lag + 2*shortest})
	}
	for i := range minority + 1 - erased { // long enough for each of the erased to give up asking for them
		faults = append(faults, fault{kind: partition, victim: i, at: lag, lasts: lag + time.Duration(erased)*longest})
	}
	for i := range erased {
		faults = append(faults, fault{kind: erase, victim: minority - i, at: lag + shortest/2, lasts: shortest})
		erase = cmp.Or(d.card("rollback"), erase)
	}
	return faults
}

func (r round) admits(k *kind, disks int) bool {
	erased := 0
	for _, f := range r.faults {
		if f.erases {
			erased++
		}
		if f.alone || k.alone || f.erases && k.fills || f.fills && k.erases || f.members && k.members || f.loads && k.loads {
			return false
		}
	}
	return !k.erases || erased < disks
}

// deck holds each named kind, or every kind that so many nodes can survive, as often as its weight says.
// Operations must be named, or asked for, and take three nodes.
func deck(o Options) (cards []*kind, err error) {
	names, nodes := o.Kinds, o.Nodes
	for _, name := range names {
		if !slices.Contains(Kinds(), name) {
			return nil, fmt.Errorf("no fault is called %q; there are %s", name, strings.Join(Kinds(), ", "))
		}
	}
	for i, k := range kinds {
		if (len(names) == 0 || slices.Contains(names, k.name)) && (round{}).admits(&kinds[i], (nodes-1)/2) {
			cards = append(cards, slices.Repeat([]*kind{&kinds[i]}, k.weight)...)
		}
	}
	for i, k := range operations {
		if (len(names) == 0 && o.Operations || slices.Contains(names, k.name)) && nodes >= 3 {
			cards = append(cards, slices.Repeat([]*kind{&operations[i]}, k.weight)...)
		}
	}
	if cards == nil {
		return nil, fmt.Errorf("it takes three nodes to survive %s", strings.Join(names, " or "))
	}
	return cards, nil
}
