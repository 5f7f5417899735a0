package recorder

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/history"
	"dropsight/internal/lab/sandbox"
	"dropsight/internal/topology"
)

const (
	troubleEvery = 3 * time.Second
	troubleLasts = 2 * time.Second
	hitsEach     = 30
	lateness     = 2 * time.Second // an agent waits this long before it reports a loss
)

// actOut reports one trouble after another, each on a new link or host, until ctx ends or none is left.
func (r *Recorder) actOut(ctx context.Context, rng *rand.Rand) {
	links, hosts := r.fabric.trunks(rng), rng.Perm(len(r.clients))
	sandbox.Sleep(ctx, lateness) // so that no loss is dated before the clients' start
	for turn := 0; len(links) > 0 && sandbox.Sleep(ctx, troubleEvery-troubleLasts); turn++ {
		if turn%4 == 0 && len(hosts) > 0 {
			r.jumpClock(r.clients[hosts[0]], rng)
			hosts = hosts[1:]
		}
		r.harm(links[0], []api.Kind{api.Loss, api.Corruption, api.Loss}[turn%3], rng)
		links = links[1:]
	}
}

// trunks returns the links between switches that carry traffic and that evidence can isolate, in random order.
func (f fabric) trunks(rng *rand.Rand) (links []topology.LinkID) {
	seen := map[topology.LinkID]bool{}
	for range 10 * len(f.Links) {
		for _, l := range f.flow(f.hosts[rng.IntN(len(f.hosts))], rng).links {
			seen[l] = true
		}
	}
	for _, i := range rng.Perm(len(f.Links)) {
		if l := topology.LinkID(i); seen[l] && !f.HostLink(l) && len(f.Twins(l)) == 1 {
			links = append(links, l)
		}
	}
	return links
}

// harm has the receivers of flows across a link report single probes as lost or flipped.
// It always runs to its end, so that there is enough evidence.
func (r *Recorder) harm(link topology.LinkID, kind api.Kind, rng *rand.Rand) {
	t := history.Trouble{Subject: history.Subject{Kind: kind, Link: r.fabric.API(link).String()}, Harmed: hitsEach}
	flips := []api.Flip{{Layer: "payload", Offset: rng.IntN(64), Bit: uint8(rng.IntN(8)), Value: 1, Count: 1}}
	age := 100 * time.Millisecond
	if kind == api.Loss {
		flips, age = nil, lateness
	}
	t.Start = r.Now() - age
	for range hitsEach {
		var w flow
		for !slices.Contains(w.links, link) {
			w = r.fabric.flow(r.fabric.hosts[rng.IntN(len(r.fabric.hosts))], rng)
		}
		at := r.instant().Add(-age)
		path := r.fabric.trace(w, at.Add(60*time.Millisecond))
		r.clients[w.receiver].submit(&api.Report{Hits: []api.Hit{{
			Kind: kind, Tuple: w.Tuple, Size: 140, Trains: 1, Sent: 64, Harmed: 1,
			At: at, Wall: time.Now().Add(-age).UTC(), Flips: flips, Path: &path,
		}}}, rng)
		time.Sleep(troubleLasts / hitsEach)
	}
	t.End = r.Now() - age
	r.record(func(h *history.History) { h.Troubles = append(h.Troubles, t) })
}

func (r *Recorder) jumpClock(c *client, rng *rand.Rand) {
	now, at := r.Now(), r.instant()
	c.submit(&api.Report{Host: []api.HostEvent{{Cause: api.ClockJump, At: at, Until: at, Wall: time.Now().UTC()}}}, rng)
	t := history.Trouble{Span: history.Span{Start: now, End: now}, Subject: history.Subject{Kind: api.Host, Host: c.name, Cause: api.ClockJump}}
	r.record(func(h *history.History) { h.Troubles = append(h.Troubles, t) })
}
