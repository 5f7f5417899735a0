package collector

import (
	"context"
	"net/http"
	"os"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
	"dropsight/internal/topology"
)

const (
	pathOffer    = "/v1/offer"
	offerPeriod  = 250 * time.Millisecond
	offerTimeout = time.Minute
)

// keepOffering tells each leader of this node's topology file and planning flags, and again when the file or the members change.
func (c *Collector) keepOffering(ctx context.Context) {
	offer := c.fleet.Offer
	file := watchedFile{path: c.cfg.TopologyFile, digest: offer.File}
	var told string // the leader that has considered the offer
	var members []string
	for clock.Sleep(ctx, offerPeriod) {
		if now := c.node.Members(); !slices.Equal(now, members) {
			members, told = now, ""
		}
		file.refresh()
		if file.digest != offer.File {
			offer.File, told = file.digest, ""
		}
		leader, err := c.node.Leader()
		if err != nil || leader == told {
			continue
		}
		switch err := c.sendOffer(ctx, leader, offer); {
		case err == nil:
			told = leader
		case httpapi.StatusOf(err) == http.StatusBadRequest:
			c.cfg.Log.Error("the group cannot use this node's topology or planning flags", "error", err)
			told = leader
		}
	}
}

func (c *Collector) sendOffer(ctx context.Context, leader string, offer fleet.Offer) error {
	if l := c.Leader(); l != nil {
		return l.manager.Consider(offer)
	}
	if leader == c.cfg.Address {
		return replica.ErrNotLeader // its term has yet to begin
	}
	body, err := api.Marshal(c.fleet.ForLeader(offer))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	_, err = c.peers.Post(ctx, leader, pathOffer, body)
	return err
}

// watchedFile is a node's topology file as it was last read. It decides nothing but a notice.
type watchedFile struct {
	path, digest string
	info         os.FileInfo
}

func (f *watchedFile) refresh() {
	info, err := os.Stat(f.path)
	if err != nil || !info.Mode().IsRegular() { // a pipe can be read only once
		return
	}
	if f.info != nil && info.ModTime().Equal(f.info.ModTime()) && info.Size() == f.info.Size() {
		return
	}
	f.info = info
	if t, err := topology.Load(f.path); err == nil {
		f.digest = fleet.Digest(t)
	}
}
