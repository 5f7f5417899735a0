package fleet

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/wake"
	"dropsight/internal/stream"
)

// PathRelayWake takes a wake.Call from the leader.
const PathRelayWake = "/v1/relay/wake"

// wakeTimeout ends a call to a node that does not answer. Its agents get the news with their next heartbeats.
const wakeTimeout = 3 * time.Second

// ServeWake holds an agent's request until there is news for it.
func (n *Node) ServeWake(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	name := p.Text("name")
	after := httpapi.Parsed(p, "after", "an instant", func(s string) (int64, error) { return strconv.ParseInt(s, 10, 64) })
	if err := p.Err(); err != nil {
		return err
	}
	// Heartbeats and reports need the connections more.
	if !n.Conns.Spare() && !stream.Carries(r) {
		w.Header().Set("Connection", "close")
		return httpapi.Refuse(http.StatusTooManyRequests, "this node is short of open files")
	}
	ctx, cancel := context.WithTimeout(r.Context(), api.WakeWait)
	defer cancel()
	if !n.wakes.Wait(ctx, name, api.Instant(after)) {
		return httpapi.Done(w, nil)
	}
	w.WriteHeader(http.StatusOK)
	return nil
}

// ServeRelayedWake takes the leader's call to wake agents.
func (n *Node) ServeRelayedWake(w http.ResponseWriter, r *http.Request) error {
	var call wake.Call
	if err := httpapi.ReadMessage(w, r, api.MaxUpload, &call); err != nil {
		return err
	}
	n.wakes.Wake(call)
	return httpapi.Done(w, nil)
}

// wake has the named hosts' agents, or all, send a heartbeat at once. It does not wait for them.
func (m *Manager) wake(hosts ...string) {
	call := wake.Call{At: m.Timeline.Now(), Hosts: hosts}
	body, _ := api.Marshal(call) // it always encodes
	for _, node := range m.Peers.Node.Members() {
		if node != m.Peers.Address {
			go m.relayWake(node, body)
		}
	}
	m.wakes.Wake(call)
}

func (m *Manager) relayWake(node string, body []byte) {
	ctx, cancel := context.WithTimeout(m.Ctx, wakeTimeout)
	defer cancel()
	_, _ = m.Peers.Post(ctx, node, PathRelayWake, body) // see wakeTimeout
}
