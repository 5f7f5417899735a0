package replica

import (
	"fmt"
	"maps"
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

// voters returns the newest voters, other than this node.
func (c *census) voters() []string { return without(c.newest().Members.Voters, c.self) }

// strangers returns the peers with which this node, a blank one or one that is starting too was started, and which the newest state does not list as voters.
// They were removed, or are yet to be added, or were added in entries that no answer shows.
// The other nodes' peers do not count: they may be years old, and change only with a restart.
func (c *census) strangers() []string {
	peers, voters := slices.Clone(c.own.Peers), c.voters()
	for _, a := range c.answers {
		if a.Meta.blank() || a.Starting {
			peers = append(peers, a.Peers...)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(address string) bool {
		return address == c.self || slices.Contains(voters, address)
	})
}

// others returns the nodes whose word counts.
func (c *census) others() []string {
	if c.sure() {
		return c.voters()
	}
	return append(c.voters(), c.strangers()...)
}

// sure reports whether each quorum of the newest voters that this node was part of has a member that answers and remembers,
// and none of those knows of a further change. The voters are then the group's, as a change would have taken such a quorum.
//
// That matters only if this node's disk is old, and then one fewer of the others' can be than the group survives, with all the strangers in it.
// Any node that is no witness may be among those. A blank one has surely forgotten, so it is no better than a silent one.
func (c *census) sure() bool {
	applied := c.newest().Applied.Index
	if c.own.Change > applied {
		return false
	}
	voters, silent, doubtful := c.voters(), 0, 0
	for _, address := range voters {
		switch a := c.answers[address]; {
		case a.Change > applied:
			return false
		case a.Meta.blank():
			silent++
		case !a.Witness:
			doubtful++
		}
	}
	partners, oldDisks := (len(voters)+1)/2, (len(voters)+len(c.strangers()))/2 // the rest of a quorum; what the group survives
	return silent+min(doubtful, max(oldDisks-1, 0)) < partners
}

// gather asks until nobody is left whose word counts. Strangers are asked only if the voters leave a doubt.
func (c *census) gather(ask func([]string) (map[string]standing, map[string]error)) error {
	c.answers, c.failures = map[string]standing{}, map[string]error{}
	fresh := func(addresses []string) []string {
		return slices.DeleteFunc(addresses, func(address string) bool {
			_, answered := c.answers[address]
			return answered || c.failures[address] != nil
		})
	}
	for {
		next := fresh(c.voters())
		if len(next) == 0 {
			next = fresh(c.others())
		}
		if len(next) == 0 {
			return nil
		}
		answers, failures := ask(next)
		maps.Copy(c.answers, answers)
		maps.Copy(c.failures, failures)
		if name := c.restoredName(); name != "" {
			return misnamed{name}
		}
		if err := c.check(); err != nil {
			return err
		}
	}
}

func (c *census) unheard() []string {
	return slices.DeleteFunc(c.others(), func(address string) bool {
		_, answered := c.answers[address]
		return answered
	})
}

func (c *census) complete() bool { return len(c.unheard()) == 0 }

// enough reports whether the answers cover all that this node may have forgotten.
func (c *census) enough() bool { return c.sure() || c.complete() }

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
	advice := "If they are gone for good and this disk is current, start it with --trust-disk"
	if !slices.ContainsFunc(c.voters(), func(address string) bool { return c.failures[address] != nil }) {
		advice = "If they are not members, take them out of --peers, here and on any node that waits too, or has no data. " + advice
	}
	return fmt.Errorf("it cannot tell whether its disk is up to date until it hears from %s. %s", strings.Join(reasons, ", "), advice)
}
