package fleet

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// Offer is the topology and options that a node was started with.
//
// Each takes effect if the group has none, or if it differs from what the same node offered before:
// someone has edited it. An edit that a later change has overtaken does not count, so a restart undoes nothing.
type Offer struct {
	Node     string  `json:"node"`
	Topology []byte  `json:"topology"`
	Options  Options `json:"options"`
	// Age is how long ago the topology file last changed.
	Age time.Duration `json:"age,omitempty"`
	// Corrects marks one that only puts the node's Record right. It has no Topology, but may give the Digest of its File.
	Corrects bool   `json:"corrects,omitempty"`
	File     string `json:"file,omitempty"`

	parsed *topology.Topology
}

// offered is the digests of a node's last offer, and what the group has done since.
type offered struct {
	Topology string `json:"topology"`
	Options  string `json:"options"`
	Meaning  string `json:"meaning,omitempty"` // see Options.meaning

	Replaced []string    `json:"replaced,omitempty"` // digests of the latest topologies and options that went out of use
	Loaded   api.Instant `json:"loaded,omitempty"`   // when an operator last loaded a topology
}

// maxReplaced bounds offered.Replaced.
const maxReplaced = 16

// retire notes for every node that a topology or a set of options has gone out of use.
func (s *settings) retire(digest string, loaded api.Instant) {
	for node, o := range s.Offers {
		o.Replaced = slices.Concat(o.Replaced[max(len(o.Replaced)+1-maxReplaced, 0):], []string{digest})
		o.Loaded = max(o.Loaded, loaded)
		s.Offers[node] = o
	}
}

// NewOffer fails on what the planner would refuse.
func NewOffer(node string, t *topology.Topology, options Options) (o Offer, err error) {
	o = Offer{Node: node, Options: options, parsed: t}
	if t != nil {
		o.Topology = t.CSV()
	} else {
		t = anyTopology()
	}
	if err = t.CheckSize(); err == nil {
		_, err = plan.New(t, o.Options.plan())
	}
	return o, err
}

func anyTopology() *topology.Topology {
	t, _ := flatTopology(nil, map[netip.Addr]string{netip.MustParseAddr("192.0.2.1"): "", netip.MustParseAddr("192.0.2.2"): ""}) // these are valid
	return t
}

// meaning is a digest that is the same whether defaults are spelt out or left out.
func (o Options) meaning() string {
	p, err := plan.New(anyTopology(), o.plan())
	if err != nil {
		return o.digest()
	}
	return digest(fmt.Append(nil, p.Options))
}

func (o *Offer) parse() (err error) {
	if o.Topology != nil {
		if o.parsed, err = topology.Parse(o.Topology); err != nil {
			return fmt.Errorf("topology: %w", err)
		}
	}
	return nil
}

func (o *Offer) applyTo(s *settings, at api.Instant) {
	before, known := s.Offers[o.Node]
	edited := func(was, is string) bool { return known && is != was && !slices.Contains(before.Replaced, is) }
	now := offered{Topology: before.Topology, Options: o.Options.digest(), Meaning: o.Options.meaning()}
	if o.Corrects {
		now.Replaced, now.Loaded = before.Replaced, before.Loaded
		if o.File != "" && o.File == s.Topology {
			now.Topology = o.File
		}
	}
	if o.parsed != nil {
		now.Topology = Digest(o.parsed)
		if s.topology == nil || s.Flat || edited(before.Topology, now.Topology) && at.Add(-o.Age) >= before.Loaded {
			s.retire(s.Topology, 0)
			s.setTopology(o.parsed, false)
		}
	}
	if len(s.Offers) == 0 || edited(before.Options, now.Options) {
		s.retire(s.Options.digest(), 0)
		s.Options = o.Options
	}
	if s.Offers == nil {
		s.Offers = map[string]offered{}
	}
	s.Offers[o.Node] = now
}

// disagreements names the members whose flags are not what the group goes by.
func (s *settings) disagreements(members []string) (notices []string) {
	for _, node := range members {
		o, ok := s.Offers[node]
		if ok && o.Topology != "" && o.Topology != s.Topology {
			notices = append(notices, fmt.Sprintf("the --topology file of %s is not the topology in use", node))
		}
		if ok && o.Options != s.Options.digest() && o.Meaning != s.Options.meaning() {
			notices = append(notices, fmt.Sprintf("the planning flags of %s are not the ones in use", node))
		}
	}
	return notices
}

// Consider lets a node's Offer take effect, as far as it should.
func (m *Manager) Consider(o Offer) error {
	return m.amend(func(s *settings) { o.applyTo(s, m.Timeline.Now()) })
}

// ServeOffer takes another node's Offer.
func (m *Manager) ServeOffer(w http.ResponseWriter, r *http.Request) error {
	var o Offer
	if err := httpapi.ReadMessage(w, r, topology.MaxSize+api.MaxUpload, &o); err != nil {
		return err
	}
	if err := o.parse(); err != nil {
		return httpapi.BadRequest("%v", err)
	}
	return httpapi.Done(w, m.Consider(o))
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
		before := s.Topology
		s.retire(before, m.Timeline.Now())
		s.setTopology(t, false)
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
