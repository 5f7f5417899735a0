package collector

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

const twoHosts, threeHosts = termtest.TwoHosts, termtest.ThreeHosts

// cluster is collectors in this process, used through their API.
type cluster struct {
	testing.TB
	dir                     string
	nodes                   []*testNode
	agent, viewer, operator *client.Client
}

type testNode struct {
	Config
	listener net.Listener // reserves the port until the first start
	extend   func(*Collector)
	running  *Collector
	halt     func()
}

func newCluster(t testing.TB, size int, csv string) *cluster {
	c := &cluster{TB: t, dir: t.TempDir()}
	c.must(creds.Init(c.dir))
	var peers []string
	for range size {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.must(err)
		peers = append(peers, listener.Addr().String())
		c.nodes = append(c.nodes, &testNode{listener: listener})
	}
	for i, n := range c.nodes {
		n.Config = Config{
			Address: peers[i], Peers: peers, Dir: t.TempDir(), Credentials: c.credentials(creds.Collector),
			Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Topology: c.parse(csv), Retention: DefaultRetention(),
		}
	}
	connect := func(role creds.Role) *client.Client { return client.New(peers, c.credentials(role)) }
	c.agent, c.viewer, c.operator = connect(creds.Agent), connect(creds.Viewer), connect(creds.Operator)
	t.Cleanup(func() { c.stop(c.nodes...) })
	return c
}

func startCluster(t *testing.T, size int, csv string) *cluster {
	c := newCluster(t, size, csv)
	c.start(c.nodes...)
	c.leader()
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) credentials(role creds.Role) *creds.Credentials {
	loaded, err := creds.Load(filepath.Join(c.dir, role.File()))
	c.must(err)
	return loaded
}

func (c *cluster) parse(csv string) *topology.Topology {
	if csv == "" {
		return nil
	}
	t, err := topology.Parse([]byte(csv))
	c.must(err)
	return t
}

func (c *cluster) start(nodes ...*testNode) {
	for _, n := range nodes {
		listener := n.listener
		if n.listener = nil; listener == nil {
			c.eventually("the port is free", func() (ok bool) {
				listener, _ = Listen(c.Context(), n.Address)
				return listener != nil
			})
		}
		ctx, cancel := context.WithCancel(context.Background())
		made, ended := make(chan *Collector, 1), make(chan error, 1)
		n.Extend = func(running *Collector) {
			if n.extend != nil {
				n.extend(running)
			}
			made <- running
		}
		go func() { ended <- Run(ctx, n.Config, listener) }()
		select {
		case n.running = <-made:
		case err := <-ended:
			c.Fatal(err)
		}
		n.halt = func() { cancel(); c.must(<-ended) }
	}
}

func (c *cluster) stop(nodes ...*testNode) {
	for _, n := range nodes {
		if n.running != nil {
			n.running = nil
			n.halt()
		}
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("never: %s", what)
		}
	}
}

func (c *cluster) leader() (n *testNode, l *Leader) {
	c.Helper()
	c.eventually("a node leads", func() bool {
		return slices.ContainsFunc(c.nodes, func(candidate *testNode) bool {
			if n, l = candidate, nil; n.running != nil {
				l = n.running.Leader()
			}
			return l != nil && l.manager.Scope() != nil
		})
	})
	return n, l
}

// failOver restarts the leader, so that another node takes over.
// It waits for all nodes to be well first: one that has just started needs to hear from both others.
func (c *cluster) failOver() {
	var old *testNode
	c.eventually("all nodes are well", func() bool {
		var l *Leader
		old, l = c.leader()
		return !slices.ContainsFunc(l.Raft.Members(), func(m replica.Member) bool { return !m.Leader && !m.Current })
	})
	c.stop(old)
	c.leader()
	c.start(old)
}

// request makes one request to one node, and returns the reply with its body read.
func (c *cluster) request(role creds.Role, n *testNode, method, path string, body []byte) (int, http.Header, string) {
	c.Helper()
	transport := &http.Transport{TLSClientConfig: c.credentials(role).ClientTLS(), ExpectContinueTimeout: time.Minute}
	defer transport.CloseIdleConnections()
	req, err := http.NewRequestWithContext(c.Context(), method, "https://"+n.Address+path, bytes.NewReader(body))
	c.must(err)
	req.Header.Set("Expect", "100-continue")
	resp, err := transport.RoundTrip(req)
	c.must(err)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	c.must(err)
	return resp.StatusCode, resp.Header, string(reply)
}

func (c *cluster) beat(hb api.Heartbeat) *api.HeartbeatReply {
	c.Helper()
	reply, err := c.agent.Heartbeat(c.Context(), &hb)
	c.must(err)
	return reply
}

func (c *cluster) status() *api.Status {
	c.Helper()
	s, err := c.viewer.Status(c.Context())
	c.must(err)
	return s
}

func (c *cluster) reports() []api.SavedReport {
	c.Helper()
	list, err := c.viewer.Reports(c.Context(), client.ReportFilter{})
	c.must(err)
	return list
}

func (c *cluster) findings() []api.Finding {
	c.Helper()
	list, err := c.viewer.Findings(c.Context(), client.Filter{})
	c.must(err)
	return list
}

func reportsOf(run uint64, count int) (reports []api.Report) {
	for n := range uint64(count) {
		reports = append(reports, api.Report{ID: api.ReportID{Run: run, N: n + 1}, Agent: "a"})
	}
	return reports
}
