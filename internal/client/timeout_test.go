package client

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
)

var plainTimeout = flag.Duration("plain-timeout", 0, "benchmark the usual design instead: one node at a time, given up after this long")

func upload(ctx context.Context, c *Client, reports []api.Report) error {
	if *plainTimeout == 0 {
		return c.Upload(ctx, reports)
	}
	if c.leader == "" {
		c.leader = c.candidates()[0]
	}
	node := c.leader
	c.leader = c.nodes[(slices.Index(c.nodes, node)+1)%len(c.nodes)]
	ctx, cancel := context.WithTimeout(ctx, *plainTimeout)
	defer cancel()
	body, _ := api.Marshal(api.Upload{Reports: reports})
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+node+api.PathReports, bytes.NewReader(body))
	req.Header.Set("Content-Type", api.ContentCBOR)
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	if hint := resp.Header.Get(api.LeaderHeader); hint != "" {
		c.leader = hint
	}
	if resp.StatusCode != http.StatusNoContent {
		return errors.New(resp.Status)
	}
	c.leader = node
	return nil
}

// BenchmarkSlowLeader counts the uploads that are acknowledged in 6 s by a leader that takes 1.2 s for each.
func BenchmarkSlowLeader(b *testing.B) {
	f := clienttest.NewFleet(b)
	leader := f.Serve(func(w http.ResponseWriter, r *http.Request) { time.Sleep(1200 * time.Millisecond); accept(w, r) })
	follow := func(w http.ResponseWriter, _ *http.Request) { refer(w, leader) }
	c := believing(f, leader, f.Serve(follow), f.Serve(follow))
	ctx, cancel := context.WithTimeout(b.Context(), 6100*time.Millisecond)
	defer cancel()
	acked := 0.0
	for ctx.Err() == nil {
		if upload(ctx, c, nil) == nil {
			acked++
		}
	}
	b.ReportMetric(acked, "acked")
}
