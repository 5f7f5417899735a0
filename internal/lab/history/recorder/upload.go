package recorder

import (
	"context"
	"encoding/json"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/history"
)

const (
	maxBatch    = 400
	uploadHedge = 150 * time.Millisecond
)

// deliver uploads batches until each is acknowledged. Some are first sent by a client that hangs up at once,
// and some go to two nodes, or twice to one, at the same moment.
func (c *client) deliver(ctx context.Context, rng *rand.Rand) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		batch, fresh := c.take(rng)
		if fresh == 0 {
			continue
		}
		c.uploading.RLock()
		u := newUpload(batch, rng.IntN(10) == 0)
		switch node, patience := rng.IntN(len(c.cfg.Nodes)), time.Duration(rng.Int64N(int64(3*time.Millisecond))); rng.IntN(50) {
		case 0:
			hasty, cancel := context.WithTimeout(ctx, patience)
			_ = c.send(hasty, c.Leader(), u) // it is sent again either way
			cancel()
		case 1, 2, 3:
			c.all.Go(func() { _ = c.send(ctx, node, u) })
		}
		if c.persist(ctx, uploadHedge, func(node int) error { return c.send(ctx, node, u) }) {
			c.saved(batch)
			c.owed.Add(-int64(fresh))
		}
		c.uploading.RUnlock()
	}
}

func (c *client) saved(batch []report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range batch {
		delete(c.unsaved, r.ID)
	}
}

// take returns pending reports, in any order. It may add some that are saved, under way, or in the batch already.
func (c *client) take(rng *rand.Rand) (batch []report, fresh int) {
	c.mu.Lock()
	fresh = min(len(c.pending), maxBatch)
	batch, c.pending = slices.Clone(c.pending[:fresh]), c.pending[fresh:]
	more := len(c.pending) > 0
	for _, r := range batch {
		if len(c.old) < remembered {
			c.old = append(c.old, r)
		} else { // low places are seldom replaced, so they keep reports of every age
			c.old[remembered-1-rng.IntN(1+rng.IntN(remembered))] = r
		}
	}
	for fresh > 0 && rng.IntN(4) == 0 {
		from := [][]report{batch, c.old, c.old}[rng.IntN(3)]
		batch = append(batch, from[rng.IntN(len(from))])
	}
	c.mu.Unlock()
	if more {
		c.queue()
	}
	rng.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	return batch, fresh
}

// upload is an encoded batch.
type upload struct {
	media   string
	body    []byte
	reports []history.Report
}

func newUpload(batch []report, asJSON bool) (u upload) {
	var message api.Upload
	for _, r := range batch {
		message.Reports, u.reports = append(message.Reports, *r.Report), append(u.reports, r.summary)
	}
	marshal := api.Marshal
	if u.media = api.ContentCBOR; asJSON {
		marshal, u.media = json.Marshal, contentJSON
	}
	u.body = encode(marshal, message)
	return u
}

func (r *Recorder) send(ctx context.Context, node int, u upload) error {
	o := r.agent.do(ctx, node, http.MethodPost, api.PathReports, u.media, u.body, nil)
	r.record(func(h *history.History) {
		h.Uploads = append(h.Uploads, history.Upload{Call: o.Call, Reports: u.reports, Acked: o.err == nil})
		if o.err == nil && int64(o.Start) > r.served.Load() {
			r.served.Store(int64(o.Start))
			if leader := slices.Index(r.cfg.Nodes, o.leader); leader >= 0 {
				node = leader
			}
			r.leader.Store(int64(node))
		}
	})
	return o.err
}

func digest(v any) uint64 {
	h := fnv.New64a()
	h.Write(encode(api.Marshal, v))
	return h.Sum64()
}
