package collector

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/creds"
	"dropsight/internal/stream"
)

// crowd gives a node the connections from which it offers streams, for as long as it waits for their handshakes.
func (c *cluster) crowd(n *testNode) {
	for range httpapi.ManyConns {
		conn, err := net.Dial("tcp", n.Address)
		c.must(err)
		c.Cleanup(func() { conn.Close() })
	}
	c.eventually("the node has many connections", n.running.conns.Many)
}

func TestABusyNodeServesAnAgentOnOneConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	c.beat(api.Heartbeat{Name: "b"})
	n := c.nodes[0]
	c.crowd(n)
	var dialled atomic.Int32
	agent := client.New([]string{n.Address}, c.credentials(creds.Agent))
	agent.DialWith(func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled.Add(1)
		return client.Dialer()(ctx, network, address)
	})
	reply, err := agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "a"})
	c.must(err)
	c.must(agent.Upload(t.Context(), reportsOf(1, 3))) // which takes up the offer
	waker, woken := agent.NewWaker(), make(chan bool, 1)
	go waker.Run(t.Context(), func() { woken <- true })
	waker.Replied(reply)

	if _, err := agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "nobody"}); client.StatusOf(err) != http.StatusNotFound {
		t.Errorf("an unknown host got %v", err)
	}
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathPause, []byte(`{}`), nil))
	select {
	case <-woken:
	case <-time.After(30 * time.Second):
		t.Error("the pause did not wake the agent")
	}
	if saved := len(c.reports()); saved != 3 || dialled.Load() != 1 {
		t.Errorf("%d reports are saved, over %d connections", saved, dialled.Load())
	}
}

func TestAStreamIsForAgentsAndCarriesOnlyTheirRoutes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	n := c.nodes[0]
	c.leader()
	c.crowd(n)
	for role, want := range map[creds.Role][3]int{
		creds.Agent:  {http.StatusBadRequest, http.StatusBadRequest, http.StatusNotFound},
		creds.Viewer: {http.StatusForbidden, http.StatusForbidden, http.StatusOK},
	} {
		var pool stream.Pool
		plain := &http.Transport{TLSClientConfig: c.credentials(role).ClientTLS(), IdleConnTimeout: time.Minute}
		for i, path := range []string{api.PathWake + "?after=never", api.PathWake + "?after=never", api.PathFindings} {
			r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+n.Address+path, nil)
			c.must(err)
			reply, err := pool.RoundTrip(plain, r, true)
			c.must(err)
			if reply.Body.Close(); reply.StatusCode != want[i] {
				t.Errorf("%s got %d for %s", role, reply.StatusCode, path)
			}
		}
	}
}
