package clos

// Paths returns the number of switch-level paths from one host's rack to another's.
// It is 0 inside a rack.
func (c *Clos) Paths(from, to int) int {
	a, b := &c.Devices[c.Links[c.Devices[from].Up[0]].To], &c.Devices[c.Links[c.Devices[to].Up[0]].To]
	switch {
	case a.Rack == b.Rack:
		return 0
	case a.at[cluster] != b.at[cluster]:
		return c.pathsUpTo(Core)
	case a.at[pod] != b.at[pod]:
		return c.pathsUpTo(Spine)
	}
	return c.pathsUpTo(Agg)
}

// MaxPaths is the most that Paths returns.
func (c *Clos) MaxPaths() int { return c.pathsUpTo(Core) }

// PathTerm numbers the paths: over the links between two hosts, the terms add up to a
// number below Paths that no other switch-level path between their racks has.
func (c *Clos) PathTerm(link int) int {
	up := &c.Links[link&^1]
	switch tier := c.Devices[up.From].Tier; {
	case tier == Host && link%2 == 0:
		return up.at[tor]
	case tier == Host:
		return up.at[tor] * c.Spec.tors()
	case link%2 == 0:
		return up.at[uplink] * c.pathsUpTo(tier)
	}
	return 0
}

// pathsUpTo counts the paths between two racks whose highest switch is in that tier.
func (c *Clos) pathsUpTo(top Tier) int {
	n := c.Spec.tors() * c.Spec.tors()
	for t := ToR; t < top; t++ {
		n *= max(1, c.Spec.Uplinks(t))
	}
	return n
}
