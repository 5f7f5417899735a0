package fleet

import (
	"fmt"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

// mayMap reports whether agents are to use the small wheel. Collectors of older formats would lose what marks its hits.
func (m *Manager) mayMap(s *settings) bool { return s.Options.Mapped && m.Format() >= store.Format6 }

// unable returns, in order, the hosts whose agents take no mapped trains.
func (r *registry) unable(o *orders) (names []string) {
	r.each(o, func(name string, a *agent) {
		_, listed := slices.BinarySearch(o.Unable, name)
		unheard := listed || !o.Mapping && o.Hosts[name] == present
		if a == nil && unheard || a != nil && !a.maps {
			names = append(names, name)
		}
	})
	slices.Sort(names)
	return names
}

// followMapping brings the settings of the small wheel up to date.
func (m *Manager) followMapping(s *settings, o *orders) {
	s.Mapping, s.Unable = m.mayMap(s), nil
	if s.Mapping {
		s.Unable = m.registry.unable(o)
	}
}

// unableList is an api.Mapping's Unable, with its part of an assignment's version.
type unableList struct {
	addresses []netip.Addr
	tag       string
}

func (o *orders) listUnable() {
	for _, name := range o.Unable {
		if host, ok := o.named(name); ok {
			o.unable.addresses = append(o.unable.addresses, o.topology.Probed(host)...)
		}
	}
	if len(o.unable.addresses) > 0 {
		o.unable.tag = digest(fmt.Append(nil, o.unable.addresses))[:6]
	}
}

func (l unableList) addTo(a *api.Assignment) {
	if a.Mapping != nil {
		a.Mapping.Unable = l.addresses
	}
}
