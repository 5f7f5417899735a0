package clos

import "go.yaml.in/yaml/v3"

// List is a selector's field. In YAML it is one value or a list of them. Nil means all.
type List[T any] []T

// UnmarshalYAML reads one value or a list.
func (l *List[T]) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind == yaml.SequenceNode {
		return n.Decode((*[]T)(l))
	}
	*l = make(List[T], 1)
	return n.Decode(&(*l)[0])
}

// AgentSelector picks agents.
type AgentSelector struct {
	Cluster List[int] `yaml:"cluster,omitempty"`
	Pod     List[int] `yaml:"pod,omitempty"`
	Rack    List[int] `yaml:"rack,omitempty"`
	Host    List[int] `yaml:"host,omitempty"`
}

// PortSelector picks directed links. With no Tier, it takes every tier that has the fields given.
type PortSelector struct {
	Tier          List[string] `yaml:"tier,omitempty"` // "host", "tor-up", "agg-up" or "spine-up"
	AgentSelector `yaml:",inline"`
	Agg           List[int]    `yaml:"agg,omitempty"`
	Plane         List[int]    `yaml:"plane,omitempty"`
	Spine         List[int]    `yaml:"spine,omitempty"`
	Uplink        List[int]    `yaml:"uplink,omitempty"`
	ToR           List[int]    `yaml:"tor,omitempty"`       // which of a dual-homed rack's two
	Member        List[int]    `yaml:"member,omitempty"`    // which of several parallel or bonded cables
	Direction     List[string] `yaml:"direction,omitempty"` // "up" or "down"
}

// The coordinates of devices and links.
const (
	cluster = iota
	pod
	rack
	host
	agg
	plane
	spine
	uplink
	tor
	member
	axes
)

var axisNames = [axes]string{"cluster", "pod", "rack", "host", "agg", "plane", "spine", "uplink", "tor", "member"}

// place holds -1 on the axes that do not apply.
type place [axes]int

var nowhere = place{-1, -1, -1, -1, -1, -1, -1, -1, -1, -1}

func (p place) with(axis, index int) place {
	p[axis] = index
	return p
}

// filter holds the indexes wanted on each axis.
type filter [axes]List[int]

func (s AgentSelector) filter() filter {
	return filter{cluster: s.Cluster, pod: s.Pod, rack: s.Rack, host: s.Host}
}

func (s PortSelector) filter() filter {
	f := s.AgentSelector.filter()
	f[agg], f[plane], f[spine], f[uplink], f[tor], f[member] = s.Agg, s.Plane, s.Spine, s.Uplink, s.ToR, s.Member
	return f
}
