package collector

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
)

// Any node takes agents' requests. A follower passes them on in batches, over these routes.
const (
	pathRelayReports    = "/v1/relay/reports"
	pathRelayHeartbeats = "/v1/relay/heartbeats"
)

const (
	maxRelayed = 64 << 20 // bytes; far more than a batch
	// A batch that fails is tried again for relayPatience, which outlasts an election.
	relayPatience = time.Second
	relayPause    = 20 * time.Millisecond
	// relayTimeout ends one try. Agents do not wait for it: they ask another node meanwhile.
	relayTimeout = 5 * time.Second
)

// referral says that a node could not pass a request on. The agent may yet reach the leader itself.
func referral(leader string, cause error) error {
	message := fmt.Sprintf("this node cannot pass requests on to the leader, %s: %v", leader, cause)
	return httpapi.Refusal{Status: http.StatusServiceUnavailable, Message: message, Leader: leader}
}

// viaLeader calls here if this node leads, and otherwise there with the leader's address. Both must be safe to repeat.
// It returns the leader under which they succeeded.
func (c *Collector) viaLeader(ctx context.Context, here func(*Leader) error, there func(leader string) error) (leader string, err error) {
	for began := time.Now(); ; {
		l, address, err := c.findLeader(ctx)
		var failure error
		switch {
		case err != nil:
			return "", httpapi.Refuse(http.StatusServiceUnavailable, "%v", err)
		case l != nil:
			if address, failure = c.cfg.Address, here(l); failure != nil {
				err = replica.ErrNotLeader
			}
		default:
			if failure = there(address); failure != nil {
				err = referral(address, failure)
			}
		}
		// A batch that is out of date stays so.
		if err == nil || httpapi.StatusOf(failure) == http.StatusPreconditionFailed || time.Since(began) > relayPatience || !clock.Sleep(ctx, relayPause) {
			return address, err
		}
	}
}

// relay posts a batch to the leader and returns the reply. It gives up when this node follows another, or none.
func (c *Collector) relay(ctx context.Context, leader, path string, batch []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	go c.peers.WhileFollowing(ctx, leader, cancel)
	return c.peers.Post(ctx, leader, path, batch)
}
