package table

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
)

const (
	// A visit waits waitForPeer for its peer's word, and at most mostVisits do.
	waitForPeer = 10 * time.Minute
	mostVisits  = 200_000
	judgeEvery  = 250 * time.Millisecond
)

// visits turns the visits that nobody acknowledged into hits. A total loss leaves no gap for a receiver to count,
// and its sender cannot tell which direction failed, or whether the peer was down. The peer's tallies can:
// a visit is lost if the peer listened on its channel all the while, and never heard of it.
type visits struct {
	waiting       []visit
	heard         pairTimes             // when the receiver did hear the sender
	lost          pairTimes             // the visits that have become hits
	agents        map[netip.Addr]string // of the receivers in heard
	unread        api.Instant           // see Skip
	judged, swept api.Instant
}

type visit struct {
	*api.Unanswered
	report *api.SavedReport
}

// pairTimes are kept by pairOf, or by streamOf.
type pairTimes map[api.Tuple][]interval.Interval

func pairOf(t api.Tuple) api.Tuple { return api.Tuple{Src: t.Src, Dst: t.Dst} }

// streamOf returns what a train is accounted with: each mapped five-tuple by itself, and the large wheel by pair.
func streamOf(t api.Tuple, mapped bool) api.Tuple {
	if mapped {
		return t
	}
	return pairOf(t)
}

func (p pairTimes) add(key api.Tuple, during interval.Interval) {
	if list := p[key]; len(list) > 0 && last(list).Widen(time.Second).Meets(during) {
		*last(list) = last(list).Join(during)
	} else {
		p[key] = append(list, during)
	}
}

func (p pairTimes) meets(t api.Tuple, during interval.Interval) bool {
	return slices.ContainsFunc(p[pairOf(t)], during.Meets)
}

func (p pairTimes) forget(before api.Instant) {
	for key, list := range p {
		p[key] = slices.DeleteFunc(list, func(v interval.Interval) bool { return v.Until < before })
	}
	maps.DeleteFunc(p, func(_ api.Tuple, list []interval.Interval) bool { return len(list) == 0 })
}

func newVisits() visits {
	return visits{heard: pairTimes{}, lost: pairTimes{}, agents: map[netip.Addr]string{}}
}

// Skip says when the last report was saved that the table will not be given. It cannot judge the visits up to then,
// since a peer may have said there that only the acknowledgements were lost.
func (t *Table) Skip(saved api.Instant) { t.visits.unread = saved }

func (vs *visits) takeUnheard(list []api.Unheard, agent string) {
	for _, u := range list {
		vs.heard.add(api.Tuple{Src: u.Src, Dst: u.Dst}, interval.Of(u.At.Add(-time.Second), max(u.At, u.Until)))
		vs.agents[u.Dst] = agent
	}
}

func (vs *visits) take(r *api.SavedReport) {
	vs.takeUnheard(r.Unheard, r.Agent)
	for i := range r.Unanswered {
		vs.waiting = append(vs.waiting[max(0, len(vs.waiting)+1-mostVisits):], visit{&r.Unanswered[i], r})
	}
}

// uncounted cuts a hit down to the trains that no lost visit has counted, and reports whether any are left.
// A receiver sees the gap too, once the loss has ended.
func (vs *visits) uncounted(h *row.Hit) bool {
	if !h.Whole() || h.Unanswered {
		return true
	}
	for _, lost := range vs.lost[streamOf(h.Tuple, h.Mapped)] {
		lost = lost.Widen(interval.Grain)
		if !lost.Holds(h.At) {
			continue
		}
		if h.Until <= lost.Until || h.Mixed {
			return false
		}
		trains := 1 + int(float64(h.Trains-1)*float64(h.Until-lost.Until)/float64(h.Until-h.At))
		h.Sent = h.Sent * trains / h.Trains
		h.Trains, h.Harmed, h.Wall, h.At = trains, h.Sent, h.Wall.Add(lost.Until.Sub(h.At)), lost.Until
	}
	return true
}

func (t *Table) judgeVisits(now api.Instant) {
	vs := &t.visits
	if now.Sub(vs.judged) < judgeEvery {
		return
	}
	vs.judged = now
	vs.waiting = slices.DeleteFunc(vs.waiting, func(v visit) bool {
		return t.judge(v) || now.Sub(v.report.Saved) > waitForPeer
	})
	if now.Sub(vs.swept) > time.Minute {
		vs.swept = now
		vs.heard.forget(now.Add(-waitForPeer))
		vs.lost.forget(now.Add(-waitForPeer))
	}
}

// judge reports whether the visit's peer has said enough for a verdict.
func (t *Table) judge(v visit) bool {
	vs, peer, during := &t.visits, t.end(v.Tuple.Dst), interval.Of(v.At, max(v.At, v.Until))
	if during.Until < vs.unread.Add(interval.Grain) {
		return true
	}
	// The peer must have heard the sender while that still waited. It also does when an outage ends.
	if v.OnlyProbes && vs.heard.meets(v.Tuple, interval.Of(during.Until, during.Until.Add(500*time.Millisecond))) {
		if t.hooks.Filtered != nil {
			t.hooks.Filtered(v.report.Agent, vs.agents[v.Tuple.Dst], during)
		}
		return true
	}
	asking := interval.Of(v.At, during.Until.Add(api.HeardWithin))
	if peer.heard.covers(asking) && peer.reads(v.Channel, asking) && !vs.heard.meets(v.Tuple, asking.Widen(interval.Grain)) {
		vs.lost.add(streamOf(v.Tuple, v.Mapped), interval.Of(v.At, during.Until.Add(min(v.Lasted, time.Second))))
		t.confirm(v.hit(), t.now)
	}
	return peer.heard.told() >= asking.Until
}

// hit dates a visit by its end. Its first trains may have left before the loss began, and so may the last,
// if the loss took only its acknowledgement.
func (v visit) hit() *row.Hit {
	end := min(v.Lasted, time.Second) + 10*time.Millisecond
	return &row.Hit{Receiver: v.report.Agent, Seq: v.report.Seq, State: row.Final, Unanswered: true, Hit: api.Hit{
		Kind: api.Loss, Tuple: v.Tuple, Size: v.Size, Trains: v.Trains, Sent: v.Sent, Harmed: v.Sent, Mapped: v.Mapped,
		At: v.At.Add(end), Until: v.Until, Wall: v.Wall.Add(end), Path: v.Path, Before: v.Before,
	}}
}

func (e *end) takeChannels(channels []api.OpenChannel) {
	const most = 32
	for _, c := range channels {
		e.channels = slices.DeleteFunc(e.channels, func(old api.OpenChannel) bool {
			meets := old.Channel == c.Channel && old.From <= c.Until && c.From <= old.Until
			if meets {
				c.From, c.Until = min(c.From, old.From), max(c.Until, old.Until)
			}
			return meets
		})
		e.channels = append(e.channels[max(0, len(e.channels)+1-most):], c)
	}
}

// reads reports whether an address had a channel's port and key all through an interval.
// Orders do not reach a host that is cut off, so two hosts can be deaf to each other over a sound path.
func (e *end) reads(channel api.Channel, during interval.Interval) bool {
	return channel == 0 || len(e.channels) == 0 || slices.ContainsFunc(e.channels, func(c api.OpenChannel) bool {
		return c.Channel == channel && c.From <= during.From && during.Until <= c.Until
	})
}
