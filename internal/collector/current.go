package collector

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
)

// pathRelayApplied gives a log index, in decimal, up to which all that was acknowledged before the request lies.
const pathRelayApplied = "/v1/relay/applied"

const (
	// catchUpPeriod is the least time between a node's questions to the leader, however many agents it refuses.
	catchUpPeriod = 50 * time.Millisecond
	catchUpWait   = 500 * time.Millisecond
)

// ifCurrent returns the outcome of a check that went by this node's own copy of the store. That copy may be of any age,
// so a refusal stands only if the check fails again once the node has caught up.
func (c *Collector) ifCurrent(outcome error, check func() error) error {
	switch httpapi.StatusOf(outcome) {
	case http.StatusForbidden, http.StatusConflict, http.StatusUnprocessableEntity:
		if _, err := c.catchUps.Submit(struct{}{}, 1); err != nil {
			return fleet.Repeatable(err)
		}
		return check()
	}
	return outcome
}

// catchUp returns nil once this node's checks go by all that was acknowledged before the call.
func (c *Collector) catchUp(ctx context.Context, _ []struct{}) (leader string, err error) {
	var index uint64
	leader, err = c.viaLeader(ctx, func(l *Leader) error { return l.Confirm(ctx) }, func(leader string) error {
		reply, err := c.relay(ctx, leader, pathRelayApplied, nil)
		if err == nil {
			index, err = strconv.ParseUint(string(reply), 10, 64)
		}
		return err
	})
	for began := time.Now(); err == nil && c.node.Applied() < index; {
		if time.Since(began) > catchUpWait || !clock.Sleep(ctx, relayPause) {
			err = httpapi.Refusal{Status: http.StatusServiceUnavailable, Message: "this node is behind the leader", Leader: leader}
		}
	}
	c.fleet.Refresh()
	return leader, err
}

func (l *Leader) serveApplied(w http.ResponseWriter, r *http.Request) error {
	err := l.Confirm(r.Context())
	if err == nil {
		httpapi.WriteBody(w, http.StatusOK, "text/plain", strconv.AppendUint(nil, l.node.Applied(), 10))
	}
	return err
}
