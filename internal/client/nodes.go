package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"dropsight/internal/clock"
)

// maxPause bounds the time between attempts, however long the collectors have been out of reach.
const maxPause = 2 * time.Second

const moveEvery = time.Minute

// candidates returns the nodes to try: its home, then the others in an order that spreads a fleet over them.
func (c *Client) candidates() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	nodes := slices.Clone(c.nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if c.home == "" {
		return nodes
	}
	return slices.Insert(slices.DeleteFunc(nodes, func(node string) bool { return node == c.home }), 0, c.home)
}

// answered records that node leads, or speaks for the leader. One that hangs up wants the client to pick anew.
func (c *Client) answered(node string, hungUp bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.home, c.failingSince = node, 0; hungUp {
		c.home = ""
	}
	if !slices.Contains(c.nodes, node) {
		if len(c.nodes) == c.given+maxLearned {
			c.nodes = slices.Delete(c.nodes, c.given, c.given+1)
		}
		c.nodes = append(c.nodes, node)
	}
}

// move takes a node's advice to use another, if it gave any. It does so seldom, as that one may be out of this client's reach.
func (c *Client) move(to string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := clock.Mono(); to != "" && now >= c.settledUntil {
		c.home, c.settledUntil = to, now+jitter(moveEvery)
		c.Close()
	}
}

// pause returns how long to wait before the next attempt. It grows with the outage, across calls:
// an election is followed closely, and a long outage costs the collectors little.
func (c *Client) pause(least time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock.Mono()
	if c.failingSince == 0 {
		c.failingSince = now
	}
	return jitter(min(max((now-c.failingSince)/8, least), maxPause))
}

// jitter returns d, give or take a quarter.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2) }
