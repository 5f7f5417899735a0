package fleet

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// Offer is a node's topology file and planning flags. The file counts only in a group that has no topology.
// New flags count once most members have them, so one node's old ones undo nothing. See journal/one-topology.md.
type Offer struct {
	Node    string  `json:"node"`
	Options Options `json:"options"`
	File    string  `json:"file,omitempty"` // the Digest of the file as it is now
	CSV     []byte  `json:"csv,omitempty"`  // the topology that the node started with, if the group may need it

	parsed *topology.Topology
}

// offered is the group's record of a node's last offer.
type offered struct {
	Topology string `json:"topology"`          // as Offer.File
	Options  string `json:"options"`           // see Options.digest
	Meaning  string `json:"meaning,omitempty"` // see Options.meaning
}

func (o offered) sameOptions(other offered) bool {
	return o.Options == other.Options || o.Meaning == other.Meaning
}

func (o Options) record() offered { return offered{Options: o.digest(), Meaning: o.meaning()} }

// Digest identifies a topology, however its file was written.
func Digest(t *topology.Topology) string { return digest(t.CSV()) }

// NewOffer fails on what the planner would refuse. t may be nil.
func NewOffer(node string, t *topology.Topology, options Options) (Offer, error) {
	o := Offer{Node: node, Options: options, parsed: t}
	if t != nil {
		o.File = Digest(t)
	} else {
		t = anyTopology()
	}
	if err := t.CheckSize(); err != nil {
		return o, err
	}
	_, err := plan.New(t, o.Options.plan())
	return o, err
}

// ForLeader returns an offer as it is sent. It has the topology only if this node knows of none in the group.
func (n *Node) ForLeader(o Offer) Offer {
	if saved, _ := n.SavedTopology(); o.parsed != nil && saved == nil {
		o.CSV = o.parsed.CSV()
	}
	return o
}

// SavedTopology returns the one that an operator gave the group, as far as this node's store knows, or else nil.
func (n *Node) SavedTopology() (*topology.Topology, error) {
	d, err := n.directory()
	if err != nil || d.Flat {
		return nil, err
	}
	return d.Topology, nil
}

// TopologyInUse is SavedTopology, but for one that was found or made up too.
func (n *Node) TopologyInUse() (*topology.Topology, error) {
	d, err := n.directory()
	if err != nil {
		return nil, err
	}
	return d.Topology, nil
}

// HasTopology reports whether a store holds one that an operator gave the group.
func HasTopology(tx *kv.Tx) (bool, error) {
	s, err := readSettings(tx)
	return !s.enrols(), err
}

func anyTopology() *topology.Topology {
	hosts := map[netip.Addr]string{netip.MustParseAddr("192.0.2.1"): "", netip.MustParseAddr("192.0.2.2"): ""}
	t, _ := flatTopology(nil, hosts) // these are valid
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

// takeOffer records an offer, and lets it take effect as far as it should.
func (m *Manager) takeOffer(s *settings, o *Offer) error {
	before, now := s.Offers[o.Node], o.Options.record()
	now.Topology = o.File
	if s.Offers == nil {
		s.Offers, s.Options = map[string]offered{}, o.Options
	}
	s.Offers[o.Node] = now
	members, agreeing := m.Peers.Node.Members(), 0
	for _, member := range members {
		if s.Offers[member].sameOptions(now) {
			agreeing++
		}
	}
	orphaned := false // the flags in use are those of a node that has been removed
	for node, old := range s.Offers {
		orphaned = orphaned || !slices.Contains(members, node) && old.sameOptions(s.Options.record())
	}
	if (orphaned || !before.sameOptions(now)) && 2*agreeing > len(members) {
		s.Options = o.Options
	}
	if o.parsed != nil && s.enrols() {
		return m.replaceTopology(s, o.parsed)
	}
	return nil
}

// disagreements names the members whose files or flags are not what the group goes by.
func (s *settings) disagreements(members []string) (notices []string) {
	inUse := s.Options.record()
	for _, node := range members {
		o, ok := s.Offers[node]
		if ok && o.Topology != "" && o.Topology != s.fileDigest() {
			notices = append(notices, fmt.Sprintf("the --topology file of %s is not the topology in use: "+
				"run `dropsight topology load FILE` to use it, or `dropsight topology show > FILE` to replace it", node))
		}
		if ok && !o.sameOptions(inUse) {
			notices = append(notices, fmt.Sprintf("the planning flags of %s are not the ones in use: "+
				"a change takes effect once most collectors have been restarted with it", node))
		}
	}
	return notices
}

// Consider takes a node's Offer.
func (m *Manager) Consider(o Offer) error {
	var refusal error
	err := m.amend(func(s *settings) { refusal = m.takeOffer(s, &o) })
	return cmp.Or(err, refusal)
}

// ServeOffer takes another node's Offer.
func (m *Manager) ServeOffer(w http.ResponseWriter, r *http.Request) (err error) {
	var o Offer
	if err := httpapi.ReadMessage(w, r, topology.MaxSize+api.MaxUpload, &o); err != nil {
		return err
	}
	if o.CSV != nil {
		o.parsed, err = topology.Parse(o.CSV)
	}
	if err != nil {
		return httpapi.BadRequest("topology: %v", err)
	}
	return httpapi.Done(w, m.Consider(o))
}
