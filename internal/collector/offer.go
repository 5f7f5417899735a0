package collector

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"time"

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
// someone has edited it. So restarting a node with an old file undoes nothing.
type offer struct {
	Node     string  `json:"node"`
	Topology []byte  `json:"topology"`
	Options  Options `json:"options"`

	parsed *topology.Topology
}

// offered is the digests of a node's last offer.
type offered struct {
	Topology string `json:"topology"`
	Options  string `json:"options"`
}

func (o Options) digest() string { return digest(fmt.Append(nil, o)) }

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

func (o *offer) applyTo(s *settings) {
	before, known := s.Offers[o.Node]
	now := offered{before.Topology, o.Options.digest()}
	if o.parsed != nil {
		now.Topology = digest(o.parsed.CSV())
		if s.topology == nil || s.Flat || known && now.Topology != before.Topology {
			s.setTopology(o.parsed, false)
		}
	}
	if len(s.Offers) == 0 || known && now.Options != before.Options {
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
			err = l.amend(c.offer.applyTo)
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

func (c *Collector) sendOffer(ctx context.Context, leader string) error {
	body, err := api.Marshal(c.offer)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+leader+pathOffer, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header = http.Header{"Content-Type": {api.ContentCBOR}, proxiedHeader: {c.cfg.Address}}
	resp, err := c.node.Transport().RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNoContent {
		return nil
	}
	var reason api.Error
	_ = json.NewDecoder(io.LimitReader(resp.Body, api.MaxUpload)).Decode(&reason) // the status is enough
	return refusal{resp.StatusCode, reason.Message}
}

func (l *Leader) serveOffer(w http.ResponseWriter, r *http.Request) error {
	var o offer
	if err := readMessage(w, r, topology.MaxSize+api.MaxUpload, &o); err != nil {
		return err
	}
	if err := o.parse(); err != nil {
		return badRequest("%v", err)
	}
	return done(w, l.amend(o.applyTo))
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
		s.setTopology(t, false)
		loaded.Changed = s.Topology != before
	})
	if err == nil && !loaded.Changed {
		err = l.confirm(r.Context())
	}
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
