package collector

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

const (
	pathOffer    = "/v1/offer"
	offerTimeout = time.Minute
)

// offer is the topology and options that a node was started with.
//
// Each takes effect if the group has none, or if it differs from what the same node offered before:
// someone has edited it. An edit that a later change has overtaken does not count, so a restart undoes nothing.
type offer struct {
	Node     string  `json:"node"`
	Topology []byte  `json:"topology"`
	Options  Options `json:"options"`
	// Age is how long ago the topology file last changed.
	Age time.Duration `json:"age,omitempty"`

	parsed *topology.Topology
}

// offered is the digests of a node's last offer, and what the group has done since.
type offered struct {
	Topology string `json:"topology"`
	Options  string `json:"options"`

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

// LastChange returns when a file was last written or moved into place, or the zero time if that is not known.
func LastChange(path string) time.Time {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return time.Time{}
	}
	return time.Unix(info.Ctim.Unix())
}

// newOffer fails on what the planner would refuse.
func newOffer(cfg Config) (o offer, err error) {
	o = offer{Node: cfg.Address, Options: cfg.Options, parsed: cfg.Topology}
	t := cfg.Topology
	if t != nil {
		o.Topology = t.CSV()
	} else if t, err = flatTopology(nil, map[netip.Addr]string{netip.MustParseAddr("192.0.2.1"): "", netip.MustParseAddr("192.0.2.2"): ""}); err != nil {
		return o, err
	}
	_, err = plan.New(t, o.Options.plan())
	return o, err
}

func (o *offer) parse() (err error) {
	if o.Topology != nil {
		if o.parsed, err = topology.Parse(o.Topology); err != nil {
			return fmt.Errorf("topology: %w", err)
		}
	}
	return nil
}

func (o *offer) applyTo(s *settings, at api.Instant) {
	before, known := s.Offers[o.Node]
	edited := func(was, is string) bool { return known && is != was && !slices.Contains(before.Replaced, is) }
	now := offered{Topology: before.Topology, Options: o.Options.digest()}
	if o.parsed != nil {
		now.Topology = digest(o.parsed.CSV())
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
		if ok && o.Options != s.Options.digest() {
			notices = append(notices, fmt.Sprintf("the planning flags of %s are not the ones in use", node))
		}
	}
	return notices
}

// makeOffer tries until a leader has considered this node's offer.
func (c *Collector) makeOffer(ctx context.Context) {
	for pause(ctx, 100*time.Millisecond, nil) {
		var err error
		if l := c.Leader(); l != nil {
			err = l.consider(c.currentOffer())
		} else if leader, none := c.node.Leader(); none == nil && leader != c.cfg.Address {
			err = c.sendOffer(ctx, leader)
		} else {
			continue
		}
		if err == nil {
			return
		} else if statusOf(err) == http.StatusBadRequest {
			c.cfg.Log.Error("the group keeps its topology and planning flags instead of this node's", "error", err)
			return
		}
	}
}

func (c *Collector) currentOffer() offer {
	o := c.offer
	if edited := c.cfg.TopologyEdited; !edited.IsZero() {
		o.Age = max(time.Since(edited), 0)
	}
	return o
}

func (l *Leader) consider(o offer) error {
	return l.amend(func(s *settings) { o.applyTo(s, l.timeline.Now()) })
}

func (c *Collector) sendOffer(ctx context.Context, leader string) error {
	body, err := api.Marshal(c.currentOffer())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	_, err = c.peers.Post(ctx, leader, pathOffer, body)
	return err
}

func (l *Leader) serveOffer(w http.ResponseWriter, r *http.Request) error {
	var o offer
	if err := readMessage(w, r, topology.MaxSize+api.MaxUpload, &o); err != nil {
		return err
	}
	if err := o.parse(); err != nil {
		return badRequest("%v", err)
	}
	return done(w, l.consider(o))
}

func (l *Leader) serveLoadTopology(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(w, r, topology.MaxSize)
	if err != nil {
		return err
	}
	t, err := topology.Parse(body)
	if err != nil {
		return badRequest("%v", err)
	}
	var loaded api.TopologyLoaded
	err = l.amend(func(s *settings) {
		before := s.Topology
		s.retire(before, l.timeline.Now())
		s.setTopology(t, false)
		loaded.Changed = s.Topology != before
	})
	if err != nil {
		return err
	}
	loaded.Hosts = len(hostsOf(t))
	loaded.Switches = len(t.Devices) - loaded.Hosts
	return writeJSON(w, loaded)
}

func (l *Leader) serveTopology(w http.ResponseWriter, r *http.Request) error {
	o, err := l.confirmedOrders(r.Context())
	if err != nil {
		return err
	}
	if o.topology == nil {
		return refuse(http.StatusNotFound, "there is no topology, and no agent has checked in")
	}
	writeBody(w, http.StatusOK, "text/csv; charset=utf-8", o.topology.CSV())
	return nil
}
