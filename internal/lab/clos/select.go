package clos

import (
	"errors"
	"fmt"
	"slices"

	"dropsight/internal/api"
)

// tierNames are indexed by the tier of a link's lower end.
var tierNames = []string{"host", "tor-up", "agg-up", "spine-up"}

// SelectAgents returns the names of the agents that s picks.
func (c *Clos) SelectAgents(s AgentSelector) ([]string, error) {
	picked, err := s.filter().apply(c.Agents, func(d int) *place { return &c.Devices[d].at })
	if err != nil {
		return nil, fmt.Errorf("agents: %w", err)
	}
	names := make([]string, len(picked))
	for i, d := range picked {
		names[i] = c.Devices[d].Name
	}
	return names, nil
}

// SelectPort returns the one link that s names. Its cluster, ToR and member default to 0.
func (c *Clos) SelectPort(s PortSelector) (api.Link, error) {
	if s.Cluster == nil {
		s.Cluster = List[int]{0}
	}
	if s.Member == nil {
		s.Member = List[int]{0}
	}
	if s.ToR == nil && (s.Rack != nil || s.Host != nil) {
		s.ToR = List[int]{0}
	}
	links, err := c.SelectPorts(s)
	if err != nil {
		return api.Link{}, err
	}
	if len(links) > 1 {
		return api.Link{}, fmt.Errorf("port: it matches %d ports; give every field, or use ports", len(links))
	}
	return links[0], nil
}

// SelectPorts returns the links that s picks.
func (c *Clos) SelectPorts(s PortSelector) ([]api.Link, error) {
	cables, err := c.cables(s)
	if err != nil {
		return nil, fmt.Errorf("port: %w", err)
	}
	var links []api.Link
	for _, up := range cables {
		for i, direction := range []string{"up", "down"} {
			if s.Direction == nil || slices.Contains(s.Direction, direction) {
				links = append(links, c.API(up+i))
			}
		}
	}
	return links, nil
}

// cables returns the upward link of each cable that s picks.
func (c *Clos) cables(s PortSelector) ([]int, error) {
	if s.Tier != nil && len(s.Tier) == 0 || s.Direction != nil && len(s.Direction) == 0 {
		return nil, errors.New("an empty list matches nothing")
	}
	for _, d := range s.Direction {
		if d != "up" && d != "down" {
			return nil, fmt.Errorf("direction is %q; it must be up or down", d)
		}
	}
	for _, name := range s.Tier {
		tier := slices.Index(tierNames, name)
		if tier < 0 {
			return nil, fmt.Errorf("tier is %q; it must be host, tor-up, agg-up or spine-up", name)
		}
		if c.Spec.Uplinks(Tier(tier)) == 0 {
			return nil, fmt.Errorf("a fabric of one %s has no %s links", [...]string{ToR: "rack", Agg: "pod", Spine: "cluster"}[tier], name)
		}
	}
	var ups []int
	for id := 0; id < len(c.Links); id += 2 {
		if d := &c.Devices[c.Links[id].From]; !d.Service && (s.Tier == nil || slices.Contains(s.Tier, tierNames[d.Tier])) {
			ups = append(ups, id)
		}
	}
	return s.filter().apply(ups, func(id int) *place { return &c.Links[id].at })
}

// apply narrows ids axis by axis. Every index that f lists must exist among those still left.
func (f filter) apply(ids []int, at func(int) *place) ([]int, error) {
	ids = slices.Clone(ids)
	for axis, want := range f {
		if want == nil {
			continue
		}
		name, top := axisNames[axis], -1
		for _, id := range ids {
			top = max(top, at(id)[axis])
		}
		if top < 0 {
			return nil, fmt.Errorf("%s does not go with the other fields", name)
		}
		if len(want) == 0 {
			return nil, fmt.Errorf("%s is an empty list, which matches nothing", name)
		}
		ids = slices.DeleteFunc(ids, func(id int) bool { return !slices.Contains(want, at(id)[axis]) })
		for _, i := range want {
			if i < 0 || i > top {
				return nil, fmt.Errorf("%s %d is out of range: it runs from 0 to %d here", name, i, top)
			}
			if !slices.ContainsFunc(ids, func(id int) bool { return at(id)[axis] == i }) {
				return nil, fmt.Errorf("%s %d has no hosts", name, i)
			}
		}
	}
	return ids, nil
}
