package fleet

import (
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/topology"
)

// replaceTopology puts an operator's topology in use.
func (m *Manager) replaceTopology(s *settings, t *topology.Topology, at api.Instant) {
	old, digest := s.topology, s.Topology
	if s.setTopology(t, false); old != nil && s.Topology != digest {
		s.retire(digest, at)
	}
}

// ServeLoadTopology replaces the topology.
func (m *Manager) ServeLoadTopology(w http.ResponseWriter, r *http.Request) error {
	body, err := httpapi.ReadBody(w, r, topology.MaxSize)
	if err != nil {
		return err
	}
	t, err := topology.Parse(body)
	if err == nil {
		err = t.CheckSize()
	}
	if err != nil {
		return httpapi.BadRequest("%v", err)
	}
	var loaded api.TopologyLoaded
	err = m.amend(func(s *settings) {
		before, at := s.Topology, m.Timeline.Now()
		m.replaceTopology(s, t, at)
		for node, o := range s.Offers {
			o.Loaded = at
			s.Offers[node] = o
		}
		loaded.Changed = s.Topology != before
	})
	if err != nil {
		return err
	}
	loaded.Hosts = len(hostsOf(t))
	loaded.Switches = len(t.Devices) - loaded.Hosts
	return httpapi.WriteJSON(w, loaded)
}

// ServeTopology gives the topology in use.
func (m *Manager) ServeTopology(w http.ResponseWriter, r *http.Request) error {
	o, err := m.confirmedOrders(r.Context())
	if err != nil {
		return err
	}
	if o.topology == nil {
		return httpapi.Refuse(http.StatusNotFound, "there is no topology, and no agent has checked in")
	}
	httpapi.WriteBody(w, http.StatusOK, "text/csv; charset=utf-8", o.topology.CSV())
	return nil
}
