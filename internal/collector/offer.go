package collector

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
)

const (
	pathOffer    = "/v1/offer"
	offerTimeout = time.Minute
)

// LastChange returns when a file was last written or moved into place, or the zero time if that is not known.
func LastChange(path string) time.Time {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return time.Time{}
	}
	return time.Unix(info.Ctim.Unix())
}

// makeOffer tries until a leader has considered this node's offer.
func (c *Collector) makeOffer(ctx context.Context) {
	for clock.Sleep(ctx, 100*time.Millisecond) {
		var err error
		if l := c.Leader(); l != nil {
			err = l.manager.Consider(c.currentOffer())
		} else if leader, none := c.node.Leader(); none == nil && leader != c.cfg.Address {
			err = c.sendOffer(ctx, leader)
		} else {
			continue
		}
		if err == nil {
			return
		} else if httpapi.StatusOf(err) == http.StatusBadRequest {
			c.cfg.Log.Error("the group keeps its topology and planning flags instead of this node's", "error", err)
			return
		}
	}
}

func (c *Collector) currentOffer() fleet.Offer {
	o := c.fleet.Offer
	if edited := c.cfg.TopologyEdited; !edited.IsZero() {
		o.Age = max(time.Since(edited), 0)
	}
	return o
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
