package collector

import (
	"context"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

const (
	pathOffer    = "/v1/offer"
	offerTimeout = time.Minute
	// offerFile is in the data directory, so a machine that is rolled back does not take its old files for edits.
	offerFile = "offer.json"
)

// keepOffering makes this node's offer, and then keeps the group's record of it true.
func (c *Collector) keepOffering(ctx context.Context) {
	if c.fleet.Offer.Blank {
		c.rememberOffer(fleet.Digests{}) // in case it restarts before a leader has heard that
	}
	if _, taken := c.makeOffer(ctx, c.currentOffer); taken {
		c.rememberOffer(c.fleet.Offer.Digests())
	}
	var file string // the digest of the topology file, as of its change at read
	var read time.Time
	var told, toldOf string // the leader that heard the last correction, and the file in that
	for clock.Sleep(ctx, time.Second) {
		changed := c.watchEdit()
		var record *fleet.Record
		_ = c.node.View(func(tx *kv.Tx) error { record = fleet.ReadRecord(tx, c.cfg.Address); return nil }) // without it there is no record
		if record == nil {
			continue
		}
		if record.FileUnused() && !changed.Equal(read) {
			read, file = changed, ""
			if t, err := topology.Load(c.cfg.TopologyFile); err == nil {
				file = fleet.Digest(t)
			}
		}
		// A leader that cannot take a correction is told only once.
		leader, _ := c.node.Leader()
		if correction := record.Correction(c.fleet.Offer, file); correction == nil {
			told = ""
		} else if leader != told || correction.File != toldOf {
			told, _ = c.makeOffer(ctx, func() fleet.Offer { return *correction })
			toldOf = correction.File
		}
	}
}

// makeOffer tries until a leader has considered an offer, and returns that leader, and whether it recorded the offer.
func (c *Collector) makeOffer(ctx context.Context, offer func() fleet.Offer) (leader string, taken bool) {
	for clock.Sleep(ctx, 100*time.Millisecond) {
		leader, err := c.node.Leader()
		switch l := c.Leader(); {
		case l != nil:
			err = l.manager.Consider(offer())
		case err == nil && leader != c.cfg.Address:
			err = c.sendOffer(ctx, leader, offer())
		default:
			continue
		}
		if err == nil {
			return leader, true
		} else if httpapi.StatusOf(err) == http.StatusBadRequest {
			c.cfg.Log.Error("the group keeps its topology and planning flags instead of this node's", "error", err)
			return leader, false
		}
	}
	return "", false
}

func (c *Collector) currentOffer() fleet.Offer {
	o := c.fleet.Offer
	if edited := c.cfg.TopologyEdited; !edited.IsZero() {
		o.Age = max(time.Since(edited), 0)
	}
	return o
}

// lastOffer returns what rememberOffer saved, or else nothing. See fleet.Offer.Blank for blank.
func lastOffer(dir string) (_ *fleet.Digests, blank bool) {
	memo, ok := readMemo(dir)
	if !ok {
		return new(fleet.Digests), !replica.HasState(dir)
	}
	return &memo.Digests, memo.Digests == fleet.Digests{}
}

func (c *Collector) rememberOffer(d fleet.Digests) {
	if err := (offerMemo{Digests: d}).write(c.cfg.Dir); err != nil {
		c.cfg.Log.Warn("cannot note which topology and planning flags this node started with", "error", err)
	}
}

func (c *Collector) sendOffer(ctx context.Context, leader string, offer fleet.Offer) error {
	err := c.node.View(func(tx *kv.Tx) error {
		if fleet.UndatedLoad(tx) {
			offer.Withhold()
		}
		return nil
	})
	if err != nil {
		return err
	}
	body, err := api.Marshal(offer)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	_, err = c.peers.Post(ctx, leader, pathOffer, body)
	return err
}
