package replica

import (
	"fmt"
	"slices"
	"strings"
)

// census is what a starting node has heard from the others.
type census struct {
	self     string
	own      standing
	answers  map[string]standing
	failures map[string]error
}

// newest is the most advanced state that anyone has in this node's group. A blank node takes any group for its own.
func (c *census) newest() meta {
	newest := c.own.Meta
	for _, a := range c.answers {
		if newest.blank() || a.Meta.Group == newest.Group && newest.Applied.before(a.Meta.Applied) {
			newest = a.Meta
		}
	}
	return newest
}

// others returns the nodes whose word counts: the newest voters, other than this node.
// If there are none, the disk may date from before the group grew, so the configured peers count.
func (c *census) others() []string {
	if others := without(c.newest().Members.Voters, c.self); len(others) > 0 {
		return others
	}
	return without(c.own.Peers, c.self)
}

// unasked returns whom to ask next. Configured peers are asked even if they are no members,
// because they may know of newer ones, but only if the known members are not enough.
func (c *census) unasked() []string {
	fresh := func(addresses []string) []string {
		return slices.DeleteFunc(addresses, func(address string) bool {
			_, answered := c.answers[address]
			return answered || c.failures[address] != nil
		})
	}
	if next := fresh(c.others()); len(next) > 0 || c.enough() {
		return next
	}
	return fresh(without(c.own.Peers, c.self))
}

func (c *census) unheard() []string {
	return slices.DeleteFunc(c.others(), func(address string) bool {
		_, answered := c.answers[address]
		return answered
	})
}

func (c *census) complete() bool { return len(c.unheard()) == 0 }

// enough reports whether every quorum that this node was part of has a member that answers and remembers.
//
// That matters only if this node's disk is old, and then one fewer of the others' can be than the group survives.
// Any node that is no witness may be among those. A blank one has surely forgotten, so it is no better than a silent one.
func (c *census) enough() bool {
	others, silent, doubtful := c.others(), 0, 0
	for _, address := range others {
		if a := c.answers[address]; a.Meta.blank() {
			silent++
		} else if !a.Witness {
			doubtful++
		}
	}
	partners, oldDisks := (len(others)+1)/2, len(others)/2 // the rest of a quorum; what the group survives
	return c.complete() || silent+min(doubtful, max(oldDisks-1, 0)) < partners
}

// check sets aside answers from other groups. A blank node that hears of two cannot tell which is its own.
func (c *census) check() error {
	group := c.newest().Group
	for address, a := range c.answers {
		if a.Meta.blank() || a.Meta.Group == group {
			continue
		}
		if c.own.Meta.blank() {
			return fmt.Errorf("its peers hold the data of different groups of collectors")
		}
		delete(c.answers, address)
		c.failures[address] = errForeign
	}
	return nil
}

func (c *census) promise() promise {
	p := promise{c.own.Term, c.own.Log, c.newest().Group}
	for _, a := range c.answers {
		p.Term = max(p.Term, a.Term)
		if p.Log.before(a.Log) {
			p.Log = a.Log
		}
	}
	return p
}

// secure returns the promise that follows from a census that is enough. If all have answered, whoever holds a vote
// or a confirmation from this node is among them. Otherwise a silent node may yet complete a quorum with one.
// So again first moves the others to a new term, in which they refuse whatever is still on its way from the old ones.
func (c *census) secure(again func(question) (*census, error)) (promise, error) {
	if c.complete() {
		return c.promise(), nil
	}
	fence := c.promise().Term + 1
	c, err := again(question{c.newest().Group, fence})
	if err != nil {
		return promise{}, err
	}
	p := c.promise()
	p.Term = max(p.Term, fence)
	return p, nil
}

func (c *census) shortfall() error {
	var reasons []string
	for _, address := range c.unheard() {
		reasons = append(reasons, fmt.Sprintf("%s (%v)", address, c.failures[address]))
	}
	return fmt.Errorf("it cannot tell whether its disk is up to date until it hears from %s. "+
		"If they are gone for good and this disk is current, start it with --trust-disk", strings.Join(reasons, ", "))
}
