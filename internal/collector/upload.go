package collector

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
)

// batchPeriod is the least time between one node's batches of uploads.
const batchPeriod = 10 * time.Millisecond

// revocationsParam tells the leader by which revocations a batch was checked, since a follower's may be out of date.
const revocationsParam = "revocations"

type checkedUpload struct {
	records     store.Records
	revocations string // see fleet.Node.RevocationsTag
}

// serveUpload acknowledges reports once a majority has them on disk. Repeats are dropped later, when the log is applied.
func (c *Collector) serveUpload(w http.ResponseWriter, r *http.Request) (err error) {
	defer func() {
		if errors.Is(err, replica.ErrBusy) {
			c.stats.refused.Add(1)
		}
	}()
	revocations, err := c.fleet.RevocationsTag()
	if err != nil {
		return err
	}
	allow, err := c.fleet.ReportCheck(r)
	if err != nil {
		return err
	}
	var u ingest.Upload
	release, err := c.gate.Admit(w, r, api.MaxUpload, func(body []byte) (err error) {
		u, err = ingest.ParseUpload(body, httpapi.IsCBOR(r), allow)
		return err
	})
	if err != nil {
		return err
	}
	defer release()
	if u.Count == 0 {
		return httpapi.Done(w, nil)
	}
	end, err := c.gate.Begin(u.Agent)
	if err != nil {
		return err
	}
	defer end()
	leader, err := c.uploads.Submit(checkedUpload{u.Records, revocations}, len(u.Records))
	if err != nil {
		return err
	}
	w.Header().Set(api.LeaderHeader, leader)
	c.stats.reports.Add(uint64(u.Count))
	return httpapi.Done(w, nil)
}

// commitUploads makes a batch ready for the log, so that the leader has only to date it.
func (c *Collector) commitUploads(ctx context.Context, uploads []checkedUpload) (leader string, err error) {
	records, tags := make([]store.Records, len(uploads)), make([]string, len(uploads))
	for i, u := range uploads {
		records[i], tags[i] = u.records, u.revocations
	}
	packed, tags := store.Pack(records), slices.Compact(tags)
	c.stats.batches.Add(1)
	return c.viaLeader(ctx, func(l *Leader) error { return l.save(packed, tags) }, func(leader string) error {
		_, err := c.relay(ctx, leader, pathRelayReports+"?"+url.Values{revocationsParam: tags}.Encode(), packed)
		return err
	})
}

func (l *Leader) serveRelayedReports(w http.ResponseWriter, r *http.Request) error {
	body, err := httpapi.ReadBody(w, r, maxRelayed)
	if err != nil {
		return err
	}
	// A command that cannot be applied would stop every node.
	if err := store.Packed(body).Check(); err != nil {
		return httpapi.Malformed(err)
	}
	return httpapi.Done(w, l.save(body, r.URL.Query()[revocationsParam]))
}

func (l *Leader) save(packed store.Packed, revocations []string) error {
	if err := l.manager.CheckRevocationsTags(revocations); err != nil {
		return err
	}
	_, err := l.Commit(packed.Command(l.Timeline.Now()))
	return err
}
