package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/lab/history"
)

const (
	// pausedClients are paused and resumed in turn, and have no part in troubles.
	pausedClients = 2
	orderEvery    = time.Second // for each of them
	// Subjects try a random node this often, and do not wait for its answer.
	tryEvery = 40 * time.Millisecond
	// A revoked certificate is tried for longer than a node is away.
	triedFor = 4 * time.Second
)

// startOrders has an operator pause hosts and revoke certificates, while those try every node.
func (r *Recorder) startOrders(ctx, making context.Context) {
	for _, c := range r.clients {
		if c.paused {
			r.spawn(&r.making, func(rng *rand.Rand) { c.pauseAndResume(making, rng) })
			r.spawn(&r.all, func(rng *rand.Rand) {
				r.keepTrying(ctx, rng, func(node int) { c.try(ctx, node) })
			})
		}
	}
	r.spawn(&r.making, func(rng *rand.Rand) { r.revoke(making, rng) })
}

func (r *Recorder) keepTrying(ctx context.Context, rng *rand.Rand, try func(node int)) {
	for clock.Sleep(ctx, time.Duration(rng.Int64N(int64(2*tryEvery)))) {
		node := rng.IntN(len(r.cfg.Nodes))
		r.all.Go(func() { try(node) })
	}
}

// order repeats a request until a node confirms it. Unlike persist, it leaves no attempt running.
func (r *Recorder) order(ctx context.Context, subject string, barred bool, path string, request any, rng *rand.Rand) {
	for clock.Sleep(ctx, tick) {
		// A node that hangs would hold the order back until the others had nothing new to follow.
		asking, cancel := context.WithTimeout(ctx, 5*tryEvery)
		node := rng.IntN(len(r.cfg.Nodes))
		err := r.operator.get(asking, node, api.PathPause, nil).err
		if cancel(); err != nil {
			continue
		}
		o := r.operator.do(ctx, node, http.MethodPost, path, contentJSON, encode(json.Marshal, request), nil)
		r.record(func(h *history.History) {
			h.Orders = append(h.Orders, history.Order{Call: o.Call, Subject: subject, Barred: barred, Confirmed: o.err == nil})
		})
		if o.err == nil {
			return
		}
	}
}

func (r *Recorder) treated(t history.Treatment) {
	r.record(func(h *history.History) { h.Treatments = append(h.Treatments, t) })
}

func (c *client) pauseAndResume(ctx context.Context, rng *rand.Rand) {
	for pause := true; clock.Sleep(ctx, time.Duration(rng.Int64N(int64(2*orderEvery)))); pause = !pause {
		c.order(ctx, c.name, pause, api.PathPause, api.PauseRequest{Devices: []string{c.name}, Resume: !pause, By: "history"}, rng)
	}
}

// try sends one heartbeat, and notes whether the reply leaves the agent paused.
func (c *client) try(ctx context.Context, node int) {
	held := c.played.Assignment()
	hb := c.played.Heartbeat(c.instant(), c.heard(), rand.New(rand.NewPCG(uint64(c.Now()), 0)))
	var reply api.HeartbeatReply
	o := c.agent.do(ctx, node, http.MethodPost, api.PathHeartbeat, api.ContentCBOR, encode(api.Marshal, hb), &reply)
	if o.err != nil {
		return
	}
	c.played.Obey(&reply)
	t := history.Treatment{Call: o.Call, Subject: c.name, Barred: held.Paused}
	switch {
	case reply.Assignment != nil:
		t.Barred = reply.Assignment.Paused
	case reply.Amendment != nil:
		t.Barred = reply.Amendment.Paused
	case held.Version != hb.Assignment: // another reply came in between
		return
	}
	c.treated(t)
}

// revoke issues and revokes one certificate after another. Each sends a report again that is saved already.
func (r *Recorder) revoke(ctx context.Context, rng *rand.Rand) {
	c := r.clients[0]
	saved := &api.Report{ID: api.ReportID{Run: rand.Uint64(), N: 1}, Agent: c.name}
	u := newUpload([]report{{saved, summarize(saved)}}, false)
	r.uploading.RLock()
	r.persist(ctx, uploadHedge, func(node int) error { return r.send(ctx, node, u) })
	r.uploading.RUnlock()
	for ctx.Err() == nil {
		holder, fingerprint, err := r.issue(c.name)
		if err != nil {
			panic(err) // it worked in prepare
		}
		trying, stop := context.WithCancel(ctx)
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		r.all.Go(func() {
			defer holder.transport.CloseIdleConnections()
			r.keepTrying(trying, own, func(node int) {
				o := holder.do(ctx, node, http.MethodPost, api.PathReports, u.media, u.body, nil)
				if o.err == nil || o.status == http.StatusForbidden {
					r.treated(history.Treatment{Call: o.Call, Subject: fingerprint, Barred: o.err != nil})
				}
			})
		})
		r.order(ctx, fingerprint, true, api.PathRevocations, api.RevokeRequest{Revocations: []api.Revocation{{Certificate: fingerprint, By: "history"}}}, rng)
		time.AfterFunc(triedFor, stop)
		clock.Sleep(ctx, orderEvery)
	}
}

// issue returns a caller with new credentials for a host. It leaves the directory of credentials as it is.
func (r *Recorder) issue(host string) (holder endpoint, fingerprint string, err error) {
	dir, err := os.MkdirTemp(r.scratch, "")
	if err != nil {
		return holder, "", err
	}
	authority, err := filepath.Abs(filepath.Join(r.cfg.Credentials, creds.AuthorityFile))
	if err = errors.Join(err, os.Symlink(authority, filepath.Join(dir, creds.AuthorityFile))); err == nil {
		_, err = creds.Issue(dir, []string{host}, true)
	}
	if err != nil {
		return holder, "", err
	}
	path := filepath.Join(dir, creds.HostsDir, creds.HostFile(host))
	c, err := creds.Load(path)
	if err != nil {
		return holder, "", err
	}
	fingerprint, err = creds.Fingerprint(path)
	return r.endpoint(c.ClientTLS(), r.cfg.AgentDial), fingerprint, err
}
