package scenario

import (
	"errors"
	"fmt"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

// selectors is written as one selector, a list of them, or the word all.
type selectors[T any] []T

// UnmarshalYAML has the form that keeps the decoder's strictness.
func (s *selectors[T]) UnmarshalYAML(unmarshal func(any) error) error {
	var written any
	if err := unmarshal(&written); err != nil {
		return err
	}
	if _, list := written.([]any); list {
		return unmarshal((*[]T)(s))
	}
	*s = make([]T, 1)
	if written == "all" {
		return nil
	}
	return unmarshal(&(*s)[0])
}

// union returns what any of the selectors picks, once.
func union[S any, T comparable](selectors []S, pick func(S) ([]T, error)) (all []T, err error) {
	seen := map[T]bool{}
	for _, s := range selectors {
		picked, err := pick(s)
		if err != nil {
			return nil, err
		}
		for _, t := range picked {
			if !seen[t] {
				seen[t], all = true, append(all, t)
			}
		}
	}
	if len(all) == 0 {
		return nil, errors.New("its selector matches nothing")
	}
	return all, nil
}

func (e *Event) selectLinks(c *clos.Clos) (err error) {
	switch port, ports, device := e.Port != nil, e.Ports != nil, e.Switch != ""; {
	case port && !ports && !device:
		if e.Fault().MovesRoutes() && e.Port.Direction == nil {
			e.Port.Direction = clos.List[string]{"up"} // it takes both anyway
		}
		e.Links = make([]api.Link, 1)
		e.Links[0], err = c.SelectPort(*e.Port)
	case ports && !port && !device:
		e.Links, err = union(e.Ports, c.SelectPorts)
	case device && !port && !ports:
		d, ok := c.Named(e.Switch)
		if !ok || c.Devices[d].Tier == clos.Host {
			return fmt.Errorf("the topology has no switch %q; names look like tor-0-1-2, agg-0-1-2 and spine-0-1-0", e.Switch)
		}
		for _, out := range slices.Concat(c.Devices[d].Down, c.Devices[d].Up) {
			if !c.Devices[c.Links[out].To].Service {
				e.Links = append(e.Links, c.API(out^1))
			}
		}
	default:
		return errors.New("it needs exactly one of port, ports and switch")
	}
	if err == nil && e.Pick > len(e.Links) {
		return fmt.Errorf("pick is %d, but only %d ports are selected", e.Pick, len(e.Links))
	}
	return err
}

func (e *Event) selectHosts(c *clos.Clos) (err error) {
	selectors := e.Agents
	switch {
	case e.Agent != nil && e.Agents != nil:
		return errors.New("it takes agent or agents, not both")
	case e.Agent != nil:
		one := *e.Agent
		if one.Cluster == nil {
			one.Cluster = clos.List[int]{0}
		}
		selectors = append(selectors, one)
	case e.Agents == nil:
		selectors = append(selectors, clos.AgentSelector{})
	}
	if e.Hosts, err = union(selectors, c.SelectAgents); err == nil && e.Pick > len(e.Hosts) {
		return fmt.Errorf("pick is %d, but only %d agents are selected", e.Pick, len(e.Hosts))
	}
	return err
}

// HostsBelow returns the agents at or beneath a link's lower end. Every probe on the link is from or for one of them.
func HostsBelow(c *clos.Clos, l api.Link) (hosts []string) {
	seen := map[int]bool{}
	var descend func(int)
	descend = func(id int) {
		if seen[id] {
			return
		}
		seen[id] = true
		d := &c.Devices[id]
		if d.Tier == clos.Host && !d.Service {
			hosts = append(hosts, d.Name)
		}
		for _, down := range d.Down {
			descend(c.Links[down].To)
		}
	}
	if id, ok := c.Find(l); ok {
		descend(c.Links[id&^1].From)
	}
	return hosts
}

// Reverse returns the other direction of a link's cable.
func Reverse(l api.Link) api.Link {
	return api.Link{FromDevice: l.ToDevice, FromPort: l.ToPort, ToDevice: l.FromDevice, ToPort: l.FromPort}
}
