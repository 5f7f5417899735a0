package locate

import (
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/settle"
	"dropsight/internal/topology"
)

// Lasting faults would take up the search's time and the follow-ups that a new fault needs. So from infer.Crowd of them
// on they are settled: a ledger counts their losses as they come, and agents are told that those are no news.

const (
	// A fault is settled only if it has had a hit, and has not been released, within goesOnWithin.
	goesOnWithin = settle.ReportedAfter + 3*time.Second
	// Every agent is sent each change, so changes are told at least tellEvery apart, and small ones tellSmallEvery.
	tellEvery, tellSmallEvery = 2 * time.Second, 10 * time.Second
	// The baseline makes up for the trains that cross settled links, up to a share of mostMasked.
	mostMasked = 0.75
	// An agent recalls a loss for up to 30 s.
	recallsWithin = 35 * time.Second
)

// settling is a Locator's side of package settle.
type settling struct {
	ledger *settle.Ledger // nil without a topology
	taken  []*pool.Hit    // the reported hits that may yet be recalled, roughly in order of arrival

	roster    *api.Roster
	told      *api.Settled // nil until this Locator knows
	toldLinks []topology.LinkID
	toldAt    api.Instant
}

// settledLoss reports whether the ledger has taken a hit that has no route yet. Its trace then teaches nothing.
func (l *Locator) settledLoss(h *pool.Hit) bool {
	if l.settling.ledger.Len() == 0 || h.Kind != api.Loss || h.Whole() {
		return false
	}
	t, ok := l.fabric.Trace(h.Tuple, h.Path)
	if !ok || t.Conflict != nil || t.Stranger.IsValid() || l.superseded(t, h.At) {
		return false
	}
	if h.Route = t.Route; !l.offerToLedger(h) {
		h.Route = route.Route{}
		return false
	}
	if !h.Pending() {
		l.recent.add(h)
		l.keepForRecall(h)
	}
	return true
}

func (l *Locator) offerToLedger(h *pool.Hit) bool {
	return !l.traces.unstable && l.settling.ledger.Take(h, l.pools[0].PerTrain())
}

func (l *Locator) keepForRecall(h *pool.Hit) {
	h.SetAside()
	l.settling.taken = append(l.settling.taken, h)
}

// settleLasting moves the lasting faults that have had hits after some time to the ledger, with all of their hits.
func (l *Locator) settleLasting(after api.Instant) {
	ledger, losses := l.settling.ledger, l.pools[0]
	if n := l.findings.Settleable(after); n == 0 || n+ledger.Len() < infer.Crowd || l.traces.unstable {
		return
	}
	leave := func(h *pool.Hit) {
		if losses.Remove(h); h.Pending() {
			l.recent.forget(h)
		} else {
			l.keepForRecall(h)
		}
	}
	for _, h := range l.findings.MoveToLedger(ledger, after) {
		leave(h)
	}
	for _, h := range losses.During(interval.Of(l.now.Add(-pool.Horizon), l.now.Add(time.Second))) {
		if !h.Conflict && !l.findings.Placed(h) && l.offerToLedger(h) {
			l.findings.Changed(h)
			h.Owner = 0
			leave(h)
		}
	}
}

// reviewSettled credits settled findings with their hits, and gives those that have changed back to the search.
func (l *Locator) reviewSettled() {
	s, losses := &l.settling, l.pools[0]
	for ; len(s.taken) > 0 && l.now.Sub(s.taken[0].Arrived) > recallsWithin; s.taken = s.taken[1:] {
		l.recent.forget(s.taken[0])
		s.taken[0] = nil
	}
	if losses.Masked = 0; s.ledger.Len() == 0 {
		return
	}
	until := l.now.Add(-settle.ReportedAfter)
	traffic := settle.Traffic{
		Until: until, Load: l.meter.PresumedAt(until.Add(-time.Second / 2)).Link,
		Least: 2 * losses.PerTrain(), Late: l.takingOver(), Disputed: l.findings.Disputed(l.now),
		Watch: func(link topology.LinkID, v interval.Interval) exposure.Sight {
			return l.meter.Watch(route.LinkSite(link), v)
		},
	}
	losses.Masked = min(1-s.ledger.Avoided(traffic.Load), mostMasked)
	for _, e := range s.ledger.Review(traffic) {
		if l.findings.Account(e, l.now); !e.Released {
			continue
		}
		slog.Debug("released", "link", l.fabric.API(e.Link), "rate", e.Rate, "hits", len(e.Hits),
			"disputed", traffic.Disputed[e.Link])
		for _, h := range e.Hits {
			l.recent.forget(h)
			h.InLedger = false
			l.weighLater(&pool.Hit{Hit: h.Hit, Agent: h.Agent, Seq: h.Seq, Arrived: l.now})
		}
	}
}

// visible returns the share of a new faint fault's hits on a link that the ledger leaves.
func (l *Locator) visible(link topology.LinkID) float64 {
	return l.settling.ledger.Visible(link, l.surveys.Across(link))
}

// unmask gives the verdicts of faint loss on single links the rates that they have on the traffic which the search sees.
func (l *Locator) unmask(verdicts []infer.Verdict) {
	if l.settling.ledger.Len() == 0 {
		return
	}
	for i := range verdicts {
		if v := &verdicts[i]; v.Site.Kind == route.Link && v.Rate[infer.Few] > v.Total()/2 {
			share := max(l.visible(v.Site.Link), min(v.Total(), 1))
			for class := range v.Rate {
				v.Rate[class] /= share
			}
			v.Exposure *= share
		}
	}
}

// weighLater puts a hit that the ledger has given back into its pool.
func (l *Locator) weighLater(h *pool.Hit) {
	if l.settledLoss(h) { // another settled link may have caused it
		return
	}
	l.lay(h)
	l.pools[0].Add(h)
	l.recent.add(h)
	if !l.findings.Arrived(h) {
		l.pools[0].Remove(h)
	}
}

// tellAgents brings up to date what they are told of the settled links. A flood's suspects count as such.
func (l *Locator) tellAgents() {
	s := &l.settling
	since := l.now.Sub(s.toldAt)
	if s.roster == nil || since < tellEvery && len(s.toldLinks) > 0 {
		return
	}
	links := slices.Compact(slices.Sorted(slices.Values(append(s.ledger.Links(), l.flood.suspects...))))
	renumbered := len(links) > 0 && s.told != nil && s.told.Roster != s.roster.Version
	small := 8*max(len(links)-len(s.toldLinks), len(s.toldLinks)-len(links)) < len(links)
	changed := !slices.Equal(links, s.toldLinks) && (!small || since >= tellSmallEvery)
	if s.told == nil || renumbered || changed {
		s.told, s.toldLinks, s.toldAt = settle.ForAgents(l.fabric, s.roster, links), links, l.now
	}
}

// ForAgents returns what agents are to be told of the settled links, or nil if they should keep what they have.
func (l *Locator) ForAgents() *api.Settled { return l.settling.told }
