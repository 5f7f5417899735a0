package replica

import (
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"testing"
)

// census_test.go searches the orders of events in a group that stays as it is. This searches what changes of members and restores
// can leave on the disks. A log holds the changes, one by one, and then a write. A node that confirmed the write, and has
// forgotten it, must either learn of it or wait.

// past lists a group's voters after each change, as letters.
type past []string

// sight is what a census finds of a node.
type sight struct {
	kind    uint8
	held    int  // entries in its log
	pending bool // the last of them is not applied
}

const (
	silentNode = iota
	soundNode  // and a witness, which is what makes a census end soonest
	oldNode
	blankNode
	foreignNode // left over from another restore on the same machines
)

func (p past) standing(s sight) standing {
	if s.kind == blankNode {
		return standing{}
	}
	applied := s.held
	if s.pending {
		applied--
	}
	a := standing{Term: 1, Log: position{1, uint64(1 + s.held)}, Change: uint64(1 + min(s.held, len(p)-1)), Witness: s.kind != oldNode}
	a.Meta = meta{Group: "g", Applied: position{1, uint64(1 + applied)}, Members: members{Voters: strings.Split(p[min(applied, len(p)-1)], "")}}
	if s.kind == foreignNode {
		a.Meta.Group, a.Meta.Members.Voters = "h", strings.Split(p[len(p)-1], "")
	}
	return a
}

// possible reports whether every entry can have been on a majority of its time, if the nodes in harmed and the silent ones had them all.
func (p past) possible(sights []sight, harmed uint) bool {
	for entry, voters := range p {
		holders := 0
		for _, name := range voters {
			if i := name - 'a'; harmed>>i&1 == 1 || sights[i].kind == silentNode || sights[i].held > entry {
				holders++
			}
		}
		if holders <= len(voters)/2 {
			return false
		}
	}
	return true
}

// settles reports whether a node goes on. Only its own --peers are up to date.
func (p past) settles(self int, sights []sight) bool {
	c := &census{self: modelNames[self], own: p.standing(sights[self])}
	c.own.Peers = strings.Split(p[len(p)-1], "")
	err := c.gather(func(names []string) (map[string]standing, map[string]error) {
		answers, failures := map[string]standing{}, map[string]error{}
		for _, name := range names {
			if s := sights[name[0]-'a']; s.kind == silentNode {
				failures[name] = errors.ErrUnsupported
			} else {
				answers[name] = p.standing(s)
			}
		}
		return answers, failures
	})
	return err == nil && c.enough()
}

// search tries all that the nodes from the i-th on can show without showing the write, and returns how many censuses it took.
func (p past) search(t *testing.T, self, i int, sights []sight, harmed uint) (censuses int) {
	if bits.OnesCount(harmed) > (len(p[len(p)-1])-1)/2 {
		return 0
	}
	if i == len(sights) {
		if !p.possible(sights, harmed) {
			return 0
		}
		if p.settles(self, sights) {
			t.Fatalf("after %v, %s forgets the write and goes on, when it finds %s", p, modelNames[self], fmt.Sprint(sights))
		}
		return 1
	}
	try := func(s sight, harm uint) {
		if i != self || s.kind == oldNode || s.kind == blankNode {
			sights[i] = s
			censuses += p.search(t, self, i+1, sights, harmed|harm<<i)
		}
	}
	try(sight{kind: silentNode}, 0)
	try(sight{kind: blankNode}, 1)
	try(sight{kind: foreignNode}, 1)
	for held := range len(p) {
		for _, pending := range []bool{false, true}[:min(held+1, 2)] {
			try(sight{soundNode, held, pending}, 0)
			try(sight{oldNode, held, pending}, 1)
		}
	}
	return censuses
}

func TestNoChangeOfMembersHidesAWriteFromANodeThatForgotIt(t *testing.T) {
	t.Parallel()
	censuses := 0
	for _, whole := range []past{
		{"a", "ab", "abc", "abcd"},
		{"abc", "abcd", "abcde"},
		{"abcde", "abcd", "abc"},
		{"abc", "ab", "abd", "ad", "ade"},
		{"abc", "abcd", "abd", "abde", "ade"},
		{"abcde", "abcd", "abcde"},
	} {
		for steps := range whole {
			p := whole[:steps+1]
			for _, name := range p[steps] {
				censuses += p.search(t, int(name-'a'), 0, make([]sight, len(modelNames)), 0)
			}
		}
	}
	if t.Log(censuses, "censuses"); censuses == 0 {
		t.Error("nothing was tried")
	}
}
