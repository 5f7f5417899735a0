package locate

import (
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/settle"
	"dropsight/internal/topology"
)

// When many faults show at once, as on a fleet's first day, the search and the tests would take minutes over them.
// So those wait for a few seconds, until a census of final losses has named the evident faults for the ledger.

const (
	// A flood is infer.Crowd suspects among the losses of the last floodWithin, with floodHits a second between them.
	floodWithin, floodHits = 4 * time.Second, 500
	// It is looked for every lookEvery, and after lookAgain if losses are coming twice as fast as before.
	lookEvery, lookAgain = time.Second, 200 * time.Millisecond
	// The search waits for up to longestWait. The census goes on for censusFor, and no flood is looked for meanwhile.
	longestWait, censusFor = 12 * time.Second, 40 * time.Second
	// It begins after firstCensus, since the faults that it misses then lose their untraced hits to the others.
	firstCensus = settle.ReportedAfter + 3*time.Second
	// It counts the losses of up to longestCensus, every censusEvery once the search has resumed.
	longestCensus, censusEvery = 12 * time.Second, 5 * time.Second
)

// flood is a Locator's side of that.
type flood struct {
	looked  api.Instant
	losses  int         // that have come since
	pace    float64     // losses a second before that
	swelled api.Instant // when they last came twice as fast

	began    api.Instant       // the latest flood, or 0
	suspects []topology.LinkID // nil unless the search is waiting
	named    bool              // the census has named faults that have yet to be settled
}

func (f *flood) on() bool { return f.suspects != nil }

func (l *Locator) waitsForCensus(w *weighing) bool { return w.Kind == api.Loss && l.flood.on() }

// counting reports whether a flood has begun so lately that the census goes on.
func (f *flood) counting(now api.Instant) bool { return f.began != 0 && now.Sub(f.began) < censusFor }

// lookForFlood may come in the middle of a weighing, since a flood makes that last.
func (l *Locator) lookForFlood(now api.Instant) {
	f := &l.flood
	since := now.Sub(f.looked)
	if f.losses >= floodHits && float64(f.losses) > 2*f.pace*since.Seconds() {
		f.swelled = now
	}
	due := since >= lookEvery || since >= lookAgain && now.Sub(f.swelled) < lookEvery
	if !due || f.counting(now) || l.traces.unstable {
		return
	}
	f.looked, f.losses, f.pace = now, 0, float64(f.losses)/since.Seconds()
	if f.suspects = l.floodSuspects(now); f.on() {
		f.began = now
		l.tellAgents()
		slog.Debug("flood", "suspects", len(f.suspects))
	}
}

// takeCensus deals with a flood, and lets the search resume once that is done.
func (l *Locator) takeCensus() {
	f := &l.flood
	if f.named {
		f.named = false
		l.settleLasting(l.now.Add(-goesOnWithin))
	}
	if !f.counting(l.now) || l.traces.unstable {
		f.suspects = nil
		return
	}
	if since := l.now.Sub(f.looked); since < lookEvery || since < censusEvery && !f.on() {
		return
	}
	if f.looked, f.losses = l.now, 0; l.now.Sub(f.began) < firstCensus {
		// Agents stop warning of the suspects, so those may seem to have gone.
		f.suspects = append(f.suspects, l.floodSuspects(l.now)...)
		return
	}
	if f.named = l.nameEvident(); !f.on() {
		return
	}
	over := l.floodSuspects(l.now) == nil
	if over && !f.named || l.now.Sub(f.began) > longestWait {
		f.suspects = nil
		l.pools[0].ExpectCrowd(nil)
		// What is left is nearly all background. A search without a baseline would take it for a hundred faults.
		if over {
			l.pools[0].Measure(l.began, l.now, l.findings.MostBaseline())
		}
	}
}

// floodSuspects returns the links of a flood, or nil if there is none. It takes all links to be equally loaded.
func (l *Locator) floodSuspects(now api.Instant) (links []topology.LinkID) {
	hits := l.pools[0].During(interval.Of(now.Add(-floodWithin), now))
	if len(hits) < floodHits {
		return nil
	}
	theirs, first := 0, now.Add(-lookAgain)
	for _, s := range settle.NewCensus(l.fabric, hits, func(topology.LinkID) float64 { return 1 }).Suspects() {
		if !s.Queued() {
			links, theirs, first = append(links, s.Link), theirs+len(s.Hits), min(first, s.Hits[len(s.Hits)/8].At)
		}
	}
	if len(links) < infer.Crowd || float64(theirs) < floodHits*now.Sub(first).Seconds() {
		return nil
	}
	return links
}

// nameEvident gives findings to the faults that a census of final losses shows, and reports whether there were any.
func (l *Locator) nameEvident() (named bool) {
	until := l.now.Add(-settle.ReportedAfter)
	hits := l.pools[0].During(interval.Of(max(until.Add(-longestCensus), l.meter.Began()), until))
	if hits = slices.DeleteFunc(hits, (*pool.Hit).Pending); len(hits) == 0 || l.meter.Began() == 0 {
		return false
	}
	during := interval.Of(hits[0].At, until)
	hits, masked := l.withLedgers(hits, during)
	earlier, later := l.meter.PresumedAt(during.Middle()), l.meter.PresumedAt(until)
	load := func(link topology.LinkID) float64 { return max(earlier.Link(link), later.Link(link)) }
	loadsKnown := l.now.Sub(l.meter.Began()) >= startUp
	faults := settle.NewCensus(l.fabric, hits, load).Faults(during, loadsKnown)
	for _, fault := range faults {
		fault.Hits = slices.DeleteFunc(fault.Hits, func(h *pool.Hit) bool { return h.InLedger })
		if l.settling.ledger.Has(fault.Link) || len(fault.Hits) == 0 {
			continue
		}
		fault.Count.Trains = max(fault.Count.Trains*(1-masked), fault.Count.Hits)
		named = l.findings.Name(fault, l.now) || named
		// Traces that did not follow probes would have spread its losses over its siblings.
		if site := route.LinkSite(fault.Link); len(l.fabric.Siblings(site)) > 0 {
			agree(&l.traces.following.agreed, site, loop.FollowFrom)
		}
	}
	slog.Debug("census", "hits", len(hits), "faults", len(faults))
	return named
}

// withLedgers adds the ledger's hits of some time to the pool's, since it has taken the untraced ones of the faults
// that are still to be named. If they are too many, it returns what share of the trains the pool's hits leave out.
func (l *Locator) withLedgers(hits []*pool.Hit, during interval.Interval) (all []*pool.Hit, masked float64) {
	const most = 100_000
	all = hits
	for _, h := range l.settling.taken {
		if len(all) > most {
			return hits, l.pools[0].Masked
		}
		if during.Holds(h.At) && h.InLedger {
			all = append(all, h)
		}
	}
	slices.SortStableFunc(all, pool.ByTime)
	return all, 0
}
