package fleet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/turns"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// replaceTopology puts an operator's topology in use. Its devices and cables keep their ids, whatever it calls them.
func (m *Manager) replaceTopology(s *settings, t *topology.Topology) error {
	if s.topology == nil || Digest(t) == s.Topology {
		s.setTopology(t, false)
		return nil
	}
	if !s.Flat {
		if err := m.checkDoubts(s, t); err != nil {
			return err
		}
	}
	m.succeed(s, t)
	return nil
}

// succeed has a topology take over from the one in use.
func (m *Manager) succeed(s *settings, t *topology.Topology) {
	old := s.topology
	if s.Flat {
		t, s.Pauses = t.AfterHostsOf(old), s.Pauses.ForFleet(old.StableNamed(flatSwitch))
	} else {
		t = t.After(old)
	}
	t = t.Dated(old, m.Timeline.Now(), m.Wall())
	s.setTopology(t, false)
	s.load = &identity.Load{From: old, To: t}
	s.Pauses, s.Settled = s.Pauses.Relabel(t), s.Settled.Relabel(t)
	s.followPresence(s.load)
}

// noteLoad adds the notes that a load changes, other than the settings and the topology. It needs m.amending.
func (m *Manager) noteLoad(load *identity.Load, notes map[string][]byte) error {
	m.Refresh()
	d, err := m.directory()
	if err != nil {
		return err
	}
	load.At, load.Wall = m.Timeline.Now(), m.Wall()
	maps.Copy(notes, analysis.FollowRuns(movedHosts(load), m.savedNote))
	history := d.History.After(load)
	notes[historyNote], err = json.Marshal(history)
	if err == nil && len(d.Revoked) > 0 {
		notes[revokedNote], err = json.Marshal(d.Revoked.After(load, history))
	}
	return err
}

// movedHosts returns hosts' new names, or new spellings, by their old ones.
// That is "" for a host that leaves as another takes its name.
func movedHosts(load *identity.Load) map[string]string {
	moved := map[string]string{}
	for _, host := range hostsOf(load.From) {
		was := load.From.Devices[host].Name
		_, inUse := load.To.Named(was)
		if is := load.To.NameOf(load.From.StableDevice(host), ""); is != was && (is != "" || inUse) {
			moved[was] = is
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

// readTopology reads the file of a load, and refuses one that is malformed, too large or cut short.
func (m *Manager) readTopology(w http.ResponseWriter, r *http.Request) (*topology.Topology, error) {
	body, err := httpapi.ReadBody(w, r, topology.MaxSize)
	if err != nil {
		return nil, err
	}
	if err := m.awaitOrders(); err != nil {
		return nil, err
	}
	o := m.orders.Load()
	t, err := topology.Parse(body)
	if err == nil {
		err = t.CheckSize()
	}
	if err == nil && !o.enrols() && !topology.MarkedWhole(body) {
		err = checkWhole(o.file(), t, body)
	}
	if err != nil {
		return nil, httpapi.BadRequest("%v", err)
	}
	return t, nil
}

// ServeDryRun answers as ServeLoadTopology would, and changes nothing.
func (m *Manager) ServeDryRun(w http.ResponseWriter, r *http.Request) error {
	t, err := m.readTopology(w, r)
	if err != nil {
		return err
	}
	turns.Pass(r.Context())
	current := m.orders.Load()
	s := current.settings
	if err := m.loadFile(&s, t); err != nil {
		return err
	}
	if _, err := newOrders(s, current); err != nil {
		return httpapi.BadRequest("%v", err)
	}
	hosts := len(hostsOf(t))
	loaded := api.TopologyLoaded{Hosts: hosts, Switches: len(t.Devices) - hosts, Changed: s.fileDigest() != current.fileDigest()}
	if s.load != nil {
		m.Refresh()
		d, err := m.directory()
		if err != nil {
			return err
		}
		s.load.At, s.load.Wall = m.Timeline.Now(), m.Wall()
		loaded.Revoked = newcomersIn(d.Revoked.After(s.load, d.History.After(s.load)), s.load.From, s.load.To)
	}
	return httpapi.WriteJSON(w, loaded)
}

// ServeLoadTopology replaces the topology.
func (m *Manager) ServeLoadTopology(w http.ResponseWriter, r *http.Request) error {
	t, err := m.readTopology(w, r)
	if err != nil {
		return err
	}
	o := m.orders.Load()
	var loaded api.TopologyLoaded
	var renames bool
	var refusal error
	err = m.amend(func(s *settings) {
		before := s.fileDigest()
		refusal = m.loadFile(s, t)
		loaded.Changed, renames = s.fileDigest() != before, s.load != nil && len(movedHosts(s.load)) > 0
	})
	if err := cmp.Or(refusal, err); err != nil {
		return err
	}
	if renames {
		awaitLaterCertificates(r.Context())
	}
	loaded.Revoked = m.revokedNewcomers(o.topology)
	loaded.Hosts = len(hostsOf(t))
	loaded.Switches = len(t.Devices) - loaded.Hosts
	return httpapi.WriteJSON(w, loaded)
}

// revokedNewcomers returns the revoked hosts of the topology in use that an earlier one lacked.
func (m *Manager) revokedNewcomers(earlier *topology.Topology) []string {
	d, err := m.directory()
	if err != nil || earlier == nil || d.Topology == nil {
		return nil // the load is done all the same
	}
	return newcomersIn(d.Revoked, earlier, d.Topology)
}

func newcomersIn(revoked identity.Revoked, earlier, later *topology.Topology) (names []string) {
	for _, r := range revoked.List() {
		_, was := earlier.DeviceByStable(r.HostID)
		if _, is := later.DeviceByStable(r.HostID); is && !was {
			names = append(names, r.Host)
		}
	}
	return names
}

// checkWhole refuses a file that seems to be cut short. A large removal from elsewhere than its end is meant.
func checkWhole(inUse, next *topology.Topology, file []byte) error {
	if err := topology.CheckWhole(inUse, next, file); err != nil {
		return err
	}
	if !topology.LosesOnlyItsEnd(inUse, next) {
		return nil
	}
	effect, err := plan.EffectOf(inUse, next)
	if err == nil && effect.Drastic() != "" {
		return fmt.Errorf("%w: %s", topology.ErrLooksCut, effect.Drastic())
	}
	return err
}

// ServeTopology gives the topology as it was loaded.
func (m *Manager) ServeTopology(w http.ResponseWriter, r *http.Request) error {
	o, err := m.confirmedOrders(r.Context())
	if err != nil {
		return err
	}
	if o.topology == nil {
		return httpapi.Refuse(http.StatusNotFound, "there is no topology, and no agent has checked in")
	}
	httpapi.WriteBody(w, http.StatusOK, "text/csv; charset=utf-8", o.file().CSV())
	return nil
}
