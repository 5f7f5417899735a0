package fleet

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/topology"
)

// handoverFormat is the first in which every member records the reuse of an identity.Handover.
const handoverFormat = 5

// replaceTopology puts an operator's topology in use. A renamed host keeps its presence, its pause and its revocation, and any host its right to report on its past.
func (m *Manager) replaceTopology(s *settings, t *topology.Topology, at api.Instant) {
	old, digest := s.topology, s.Topology
	if s.setTopology(t, false); old == nil || s.Topology == digest {
		return
	}
	s.retire(digest, at)
	load := identity.NewLoad(old, t, at)
	load.Wall, load.Newest, load.Watched = m.Wall(), m.newestShown, m.Format() >= handoverFormat
	s.load, s.Pauses, s.Settled = load, s.Pauses.Follow(load.Renamed, load.Reassigned), s.Settled.Follow(load.Renamed, load.Reassigned)
	s.followPresence(load)
	s.noteReassigned(load)
	if len(load.Reassigned) > 0 { // or else no agent meets another's run
		for name, run := range analysis.FollowRuns(movedHosts(load), m.savedNote) {
			s.note(name, run)
		}
	}
	for host, former := range identity.Formers(load, m.savedFormer) {
		data, _ := json.Marshal(former) // it always encodes
		s.note(formerNote+host, data)
	}
}

// followRevocations returns the note of the revocations as a load leaves them, or nil if it changes none.
func (m *Manager) followRevocations(load *identity.Load) ([]byte, error) {
	revoked, err := m.readRevoked(m.Ctx)
	if err != nil || !revoked.Follow(load) {
		return nil, err
	}
	return json.Marshal(revoked)
}

// noteReassigned forgets no name, since a revocation goes by its moment even after the name has left and returned.
func (s *settings) noteReassigned(load *identity.Load) {
	next := map[string]api.Instant{}
	maps.Copy(next, s.Reassigned)
	for name := range load.Reassigned {
		if d, ok := load.To.Named(name); ok && load.To.Devices[d].Host {
			next[name] = max(load.At, next[name]+1)
		}
	}
	s.Reassigned = next
}

// movedHosts returns hosts' new names, or new spellings, by their old ones. That is "" for a host that leaves as another takes its name.
func movedHosts(load *identity.Load) map[string]string {
	moved := map[string]string{}
	for _, was := range load.From.Devices {
		next, renamed := load.Renamed[was.Name]
		switch d, ok := load.To.Named(cmp.Or(next, was.Name)); {
		case !was.Host || !ok:
		case !renamed && load.Reassigned[strings.ToLower(was.Name)]:
			moved[was.Name] = ""
		case load.To.Devices[d].Name != was.Name:
			moved[was.Name] = load.To.Devices[d].Name
		}
	}
	return moved
}

// renameKeys moves a map's values all at once, so names can be swapped. See movedHosts.
func renameKeys[V any](byName map[string]V, moved map[string]string) {
	arriving := map[string]V{}
	for from, to := range moved {
		if v, ok := byName[from]; ok && to != "" {
			arriving[to] = v
		}
		delete(byName, from)
	}
	maps.Copy(byName, arriving)
}

// followPresence gives hosts' new names what is known of their agents. One that is cut off may go on probing, and must not pass for never seen.
func (s *settings) followPresence(load *identity.Load) {
	moved, leaving := movedHosts(load), s.Leaving
	s.Hosts, s.Leaving = maps.Clone(s.Hosts), nil
	renameKeys(s.Hosts, moved)
	for _, name := range leaving {
		if to, ok := moved[name]; !ok || to != "" {
			s.Leaving = append(s.Leaving, cmp.Or(to, name))
		}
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
	var reassigns bool
	err = m.amend(func(s *settings) {
		before, at := s.Topology, m.Timeline.Now()
		m.replaceTopology(s, t, at)
		for node, o := range s.Offers {
			o.Loaded = at
			s.Offers[node] = o
		}
		loaded.Changed, reassigns = s.Topology != before, s.load != nil && len(s.load.Reassigned) > 0
	})
	if err != nil {
		return err
	}
	if reassigns {
		awaitLaterCertificates(r.Context())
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
