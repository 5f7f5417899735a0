package fleet

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/topology"
)

// replaceTopology puts an operator's topology in use. A renamed host keeps its presence, its pause and its revocation, and any host its right to report on its past.
func (m *Manager) replaceTopology(s *settings, t *topology.Topology, at api.Instant) {
	old, digest := s.topology, s.Topology
	if s.setTopology(t, false); old == nil || s.Topology == digest {
		return
	}
	s.retire(digest, at)
	renamed := topology.Renamed(old, t)
	s.Pauses, s.Settled = s.Pauses.Follow(renamed), s.Settled.Follow(renamed)
	m.followPresence(s, old, renamed)
	note := func(name string, v any) {
		data, _ := json.Marshal(v) // these always encode
		s.note(name, data)
	}
	if revoked, err := parseRevoked(m.savedNote(revokedNote)); err == nil && revoked.Follow(old, t, renamed) {
		note(revokedNote, revoked)
	}
	for host, former := range identity.Formers(old, t, renamed, m.savedFormer) {
		note(formerNote+strings.ToLower(host), former)
	}
}

// followPresence gives hosts' new names, or new spellings, what is known of their agents. One that is cut off may go on probing, and must not pass for never seen.
func (m *Manager) followPresence(s *settings, old *topology.Topology, renamed map[string]string) {
	moved := map[string]string{}
	for _, was := range old.Devices {
		if d, ok := s.topology.Named(cmp.Or(renamed[was.Name], was.Name)); ok && was.Host && s.topology.Devices[d].Name != was.Name {
			moved[was.Name] = s.topology.Devices[d].Name
		}
	}
	m.registry.follow(moved)
	s.Hosts, s.Leaving = maps.Clone(s.Hosts), slices.Clone(s.Leaving)
	for from, to := range moved {
		if p, known := s.Hosts[from]; known {
			s.Hosts[to] = p
			delete(s.Hosts, from)
		}
	}
	for i, name := range s.Leaving {
		s.Leaving[i] = cmp.Or(moved[name], name)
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
	if o := m.orders.Load(); err == nil && o != nil && !o.Flat {
		err = topology.CheckWhole(o.topology, t, body)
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
