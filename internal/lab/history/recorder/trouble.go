package recorder

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab/history"
	"dropsight/internal/lab/played"
	"dropsight/internal/topology"
)

const (
	troubleEvery = 3 * time.Second
	troubleLasts = 2 * time.Second
	hitsEach     = 30
	recent       = 20 // troubles: those of the last minute may still explain hits
)

// actOut reports one trouble after another, each on a new link or host, until ctx ends or none is left.
func (r *Recorder) actOut(ctx context.Context, rng *rand.Rand) {
	links, hosts := r.trunks(rng), rng.Perm(len(r.clients))
	clock.Sleep(ctx, played.Grace) // so that no loss is dated before the clients' start
	for turn := 0; turn < len(links) && clock.Sleep(ctx, troubleEvery-troubleLasts); turn++ {
		if turn%4 == 0 && len(hosts) > 0 {
			r.jumpClock(r.clients[hosts[0]], rng)
			hosts = hosts[1:]
		}
		r.act(links[turn], func() {
			if r.backlog.Swap(false) {
				r.unspool(links[turn], rng)
			} else {
				r.harm(links[turn], links[max(0, turn-recent):turn], []api.Kind{api.Loss, api.Corruption, api.Loss}[turn%3], rng)
			}
		})
	}
}

// flow draws a five-tuple as the plan would.
func (r *Recorder) flow(rng *rand.Rand) played.Flow {
	for {
		c := r.clients[rng.IntN(len(r.clients))]
		if peer := c.played.Peer(rng); !c.paused && !r.byHost[peer].paused {
			return r.fabric.Flow(c.host, peer, rng)
		}
	}
}

// crossing draws a flow across a link.
func (r *Recorder) crossing(link topology.LinkID, rng *rand.Rand) (w played.Flow) {
	for !slices.Contains(w.Links, link) {
		w = r.flow(rng)
	}
	return w
}

// trunks returns the links between switches that carry traffic and that evidence can isolate, in random order.
func (r *Recorder) trunks(rng *rand.Rand) (links []topology.LinkID) {
	f, seen := r.fabric, map[topology.LinkID]bool{}
	for range 10 * len(f.Links) {
		for _, l := range r.flow(rng).Links {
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
func (r *Recorder) harm(link topology.LinkID, earlier []topology.LinkID, kind api.Kind, rng *rand.Rand) {
	t := history.Trouble{Subject: history.Subject{Kind: kind, Link: r.fabric.API(link).String()}, Harmed: hitsEach}
	flips := []api.Flip{{Layer: "payload", Offset: rng.IntN(64), Bit: uint8(rng.IntN(8)), Value: 1, Count: 1}}
	age := 100 * time.Millisecond
	if kind == api.Loss {
		flips, age = nil, played.Grace
	}
	t.Start = r.Now() - age
	var own []played.Flow // that cross no earlier link
	for range hitsEach {
		w := r.crossing(link, rng)
		if !slices.ContainsFunc(w.Links, func(l topology.LinkID) bool { return slices.Contains(earlier, l) }) {
			own = append(own, w)
		}
		hit := r.byHost[w.To].played.Hit(kind, w, r.instant().Add(-age), rng)
		hit.Wall, hit.Flips = time.Now().Add(-age).UTC(), flips
		r.byHost[w.To].submit(&api.Report{Hits: []api.Hit{hit}}, rng)
		time.Sleep(troubleLasts / hitsEach)
	}
	t.End, t.Masked = r.Now()-age, !isolate(own)
	r.record(func(h *history.History) { h.Troubles = append(h.Troubles, t) })
}

// OweBacklog has the clients soon send what they would after a day without collectors.
func (r *Recorder) OweBacklog() { r.backlog.Store(true) }

// unspool reports a day of faint loss on a link, which ended a while ago. As from agents' spools, each client
// sends one report, with the day's tallies and with hits that have lost their paths in merging.
func (r *Recorder) unspool(link topology.LinkID, rng *rand.Rand) {
	const day, ago, trains = 24 * time.Hour, time.Minute, 50
	now, from, until := r.Now(), r.instant().Add(-day), r.instant().Add(-ago)
	hits := map[topology.DeviceID][]api.Hit{}
	for range hitsEach {
		w, late := r.crossing(link, rng), time.Duration(rng.Int64N(int64(day/trains)))
		hit := r.byHost[w.To].played.Hit(api.Loss, w, from.Add(late), rng)
		hit.Wall, hit.Until, hit.Path = time.Now().Add(late-day).UTC(), until, nil
		hit.Trains, hit.Sent, hit.Harmed = trains, trains*hit.Sent, trains
		hits[w.To] = append(hits[w.To], hit)
	}
	for _, c := range r.clients {
		c.submit(&api.Report{Hits: hits[c.host], Tallies: c.played.Past(from, until)}, rng)
	}
	t := history.Trouble{Span: history.Span{Start: now - day, End: now - ago}, Harmed: hitsEach * trains}
	t.Subject = history.Subject{Kind: api.Loss, Link: r.fabric.API(link).String()}
	r.record(func(h *history.History) { h.Backlogs = append(h.Backlogs, t) })
}

// isolate reports whether the flows have only one link in common.
func isolate(flows []played.Flow) bool {
	crossings, shared := map[topology.LinkID]int{}, 0
	for _, w := range flows {
		for _, l := range w.Links {
			if crossings[l]++; crossings[l] == len(flows) {
				shared++
			}
		}
	}
	return shared == 1
}

func (r *Recorder) jumpClock(c *client, rng *rand.Rand) {
	now, at := r.Now(), r.instant()
	c.submit(&api.Report{Host: []api.HostEvent{{Cause: api.ClockJump, At: at, Until: at, Wall: time.Now().UTC()}}}, rng)
	t := history.Trouble{Span: history.Span{Start: now, End: now}, Subject: history.Subject{Kind: api.Host, Host: c.name, Cause: api.ClockJump}}
	r.record(func(h *history.History) { h.Troubles = append(h.Troubles, t) })
}
