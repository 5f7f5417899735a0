// Package peer makes a collector's calls to the others, apart from Raft's.
package peer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
)

// leaderPoll is how soon a call notices that the leader has changed.
const leaderPoll = 20 * time.Millisecond

// Client calls other nodes on behalf of the one at Address.
type Client struct {
	Node    *replica.Node
	Address string
	Log     *slog.Logger
}

// Post sends CBOR to a node, and returns the body of a good reply. Any other becomes an httpapi.Refusal.
func (c Client) Post(ctx context.Context, node, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+node+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header = http.Header{"Content-Type": {api.ContentCBOR}, ProxiedHeader: {c.Address}, "User-Agent": nil}
	resp, err := c.Node.Transport().RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), api.MaxUpload)+bytes.MinRead))
	if _, err = reply.ReadFrom(resp.Body); resp.StatusCode/100 != 2 {
		var reason api.Error
		_ = json.Unmarshal(reply.Bytes(), &reason) // the status is enough
		return nil, httpapi.Refuse(resp.StatusCode, "%s", cmp.Or(reason.Message, resp.Status))
	}
	return reply.Bytes(), err
}

// WhileFollowing calls then once ctx ends, or this node no longer follows leader.
func (c Client) WhileFollowing(ctx context.Context, leader string, then func()) {
	defer then()
	for clock.Sleep(ctx, leaderPoll) {
		if now, _ := c.Node.Leader(); now != leader {
			return
		}
	}
}
