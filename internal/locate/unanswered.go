package locate

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
)

const (
	// A visit waits this long for its peer's word, and no more than maxWaiting do.
	waitForPeer = 10 * time.Minute
	maxWaiting  = 200_000
	// A visit is up to longestVisit trains, a tick apart.
	longestVisit, tick = 6, 20 * time.Millisecond
	judgeEvery         = 250 * time.Millisecond
)

// unanswered turns visits that nobody acknowledged into hits. A total loss leaves no gap for a receiver to count,
// so it shows only at the sender, which cannot tell which direction failed, or whether the peer was down.
// The peer's own tallies can: a visit is lost if the peer listened on its channel all the while, and never heard of it.
type unanswered struct {
	waiting   []visit
	heard     map[pair][]interval.Interval // when the receiver did hear the sender
	lost      map[pair][]interval.Interval // the visits that have become hits
	agents    map[netip.Addr]string        // of the receivers that have heard a sender
	channels  channels
	listening listening
	judged    api.Instant
	swept     api.Instant
}

type pair struct{ src, dst netip.Addr }

type visit struct {
	*api.Unanswered
	report *api.SavedReport
}

func (v visit) during() interval.Interval { return interval.Of(v.At, max(v.At, v.Until)) }

func newUnanswered() unanswered {
	return unanswered{heard: map[pair][]interval.Interval{}, lost: map[pair][]interval.Interval{}, agents: map[netip.Addr]string{}, channels: channels{}, listening: listening{}}
}

func (u *unanswered) unheard(list []api.Unheard) {
	for _, h := range list {
		note(u.heard, pair{h.Src, h.Dst}, interval.Of(h.At.Add(-time.Second), max(h.At, h.Until)))
	}
}

func (u *unanswered) report(r *api.SavedReport) {
	u.unheard(r.Unheard)
	for _, h := range r.Unheard {
		u.agents[h.Dst] = r.Agent
	}
	u.channels.take(r.Tallies)
	for i := range r.Unanswered {
		u.waiting = append(u.waiting[max(0, len(u.waiting)+1-maxWaiting):], visit{&r.Unanswered[i], r})
	}
}

func note(times map[pair][]interval.Interval, p pair, v interval.Interval) {
	if list := times[p]; len(list) > 0 && list[len(list)-1].Widen(time.Second).Meets(v) {
		list[len(list)-1] = list[len(list)-1].Join(v)
	} else {
		times[p] = append(list, v)
	}
}

// covers reports whether a lost train is counted already: its receiver sees the gap once the hole has closed.
func (u *unanswered) covers(h *pool.Hit) bool {
	return h.Whole() && !h.Unanswered && slices.ContainsFunc(u.lost[pair{h.Tuple.Src, h.Tuple.Dst}], func(v interval.Interval) bool {
		return v.Widen(3 * interval.Grain).Holds(h.At)
	})
}

// filtered reports whether probes passed both ways, and only the acks were lost.
// The peer must have heard the sender while that still waited: it also does when an outage ends, after the last visit was given up.
func (u *unanswered) filtered(v visit) bool {
	last := v.during().Until
	return v.OnlyProbes && slices.ContainsFunc(u.heard[pair{v.Tuple.Src, v.Tuple.Dst}], interval.Of(last, last.Add(500*time.Millisecond)).Meets)
}

func (l *Locator) judgeUnanswered() {
	u := &l.unanswered
	if l.now.Sub(u.judged) < judgeEvery {
		return
	}
	u.judged = l.now
	u.waiting = slices.DeleteFunc(u.waiting, func(v visit) bool {
		if v.during().Until < l.unread.Add(interval.Grain) {
			return true
		}
		asking := interval.Of(v.At, v.during().Until.Add(api.HeardWithin))
		listened, known := l.listened(v.Tuple.Dst, asking)
		p := pair{v.Tuple.Src, v.Tuple.Dst}
		if peer := u.agents[p.dst]; peer != "" && u.filtered(v) {
			l.hosts.Filtered(v.report.Agent, peer, v.during(), l.now)
			return true
		}
		if listened && u.channels.open(p.dst, v.Channel, asking) && !slices.ContainsFunc(u.heard[p], asking.Widen(interval.Grain).Meets) {
			note(u.lost, p, v.during())
			// Its first trains may have left before the loss began. Even the last may have, if the loss took its ack a tick later.
			lost := time.Duration(min(v.Trains, longestVisit)) * tick
			if v.Lasted > 0 {
				lost = min(v.Lasted, time.Second) + tick/2
			}
			l.receive(&pool.Hit{Agent: v.report.Agent, Seq: v.report.Seq, Arrived: l.now, Unanswered: true, Hit: api.Hit{
				Kind: api.Loss, Tuple: v.Tuple, Size: v.Size, Trains: v.Trains, Sent: v.Sent, Harmed: v.Sent,
				At: v.At.Add(lost), Until: v.Until, Wall: v.Wall.Add(lost), Path: v.Path, Before: v.Before,
			}}, l.lay)
		}
		return known || l.now.Sub(v.report.Saved) > waitForPeer
	})
	if l.now.Sub(u.swept) > time.Minute {
		u.swept = l.now
		for _, times := range [...]map[pair][]interval.Interval{u.heard, u.lost} {
			for p, list := range times {
				if times[p] = slices.DeleteFunc(list, func(v interval.Interval) bool { return l.now.Sub(v.Until) > waitForPeer }); len(times[p]) == 0 {
					delete(times, p)
				}
			}
		}
	}
}
