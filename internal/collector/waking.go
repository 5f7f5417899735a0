package collector

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/wake"
)

// pathRelayWake takes a wake.Call from the leader.
const pathRelayWake = "/v1/relay/wake"

// wakeTimeout ends a call to a node that does not answer. Its agents get the news with their next heartbeats.
const wakeTimeout = 3 * time.Second

func (c *Collector) serveWake(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	name := p.Text("name")
	after := httpapi.Parsed(p, "after", "an instant", func(s string) (int64, error) { return strconv.ParseInt(s, 10, 64) })
	if err := p.Err(); err != nil {
		return err
	}
	// Heartbeats and reports need the connections more.
	if !c.conns.Spare() {
		w.Header().Set("Connection", "close")
		return refuse(http.StatusTooManyRequests, "this node is short of open files")
	}
	ctx, cancel := context.WithTimeout(r.Context(), api.WakeWait)
	defer cancel()
	if !c.wakes.Wait(ctx, name, api.Instant(after)) {
		return done(w, nil)
	}
	w.WriteHeader(http.StatusOK)
	return nil
}

func (c *Collector) serveRelayedWake(w http.ResponseWriter, r *http.Request) error {
	var call wake.Call
	if err := readMessage(w, r, api.MaxUpload, &call); err != nil {
		return err
	}
	c.wakes.Wake(call)
	return done(w, nil)
}

// wake has the named hosts' agents, or all, send a heartbeat at once. It does not wait for them.
func (l *Leader) wake(hosts ...string) {
	call := wake.Call{At: l.timeline.Now(), Hosts: hosts}
	body, _ := api.Marshal(call) // it always encodes
	for _, node := range l.node.Members() {
		if node != l.cfg.Address {
			go l.relayWake(node, body)
		}
	}
	l.wakes.Wake(call)
}

func (l *Leader) relayWake(node string, body []byte) {
	ctx, cancel := context.WithTimeout(l.ctx, wakeTimeout)
	defer cancel()
	_, _ = l.peers.Post(ctx, node, pathRelayWake, body) // see wakeTimeout
}
