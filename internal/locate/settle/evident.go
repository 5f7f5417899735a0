package settle

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

const (
	// A fault is evident from leastEvident traced losses of its own, over leastSpan. The promised fault is briefer.
	leastEvident = 24
	leastSpan    = 2500 * time.Millisecond
	// A rival is a link that rivalFrom of those crossed too. Its other traffic clears it, if that would have had
	// clearFrom losses.
	rivalFrom, clearFrom = 0.2, 10
	// Until loads are known, a link may carry several times what it seems to, so it must lose unsureFactor times
	// what its peers do.
	unsureFactor = 4
)

// A Fault is a link whose steady loss a census has shown.
type Fault struct {
	Link topology.LinkID
	// Hits are its share of all losses, with and without traces, in order of time. Count is of those.
	Hits  []*pool.Hit
	Count Count
	// Usual is the most that the healthy fabric adds to the chance that a train across it is harmed.
	Usual float64
}

// Faults returns the suspects that have lost steadily up to the end of the census, and for which no other link could
// stand in. The census must be of final losses, and have all of them during some time.
func (c *Census) Faults(during interval.Interval, loadsKnown bool) (faults []Fault) {
	ledger, baseline := NewLedger(c.fabric), 1.0
	for _, l := range c.apart {
		ledger.Open(l, c.level(l)/during.Length().Seconds(), 0, 0)
	}
	for _, s := range c.Suspects() {
		usual := s.usual / c.links[s.Link].load / during.Length().Seconds()
		if !loadsKnown && !s.exceeds(unsureFactor) {
			continue
		}
		if s.Hits = sinceOnset(s.Hits); s.steadyUntil(during.Until) && !s.Queued() && c.standsAlone(&s) {
			ledger.byLink[s.Link].began = s.Hits[0].At
			faults, baseline = append(faults, Fault{Link: s.Link, Usual: usual}), min(baseline, usual)
		}
	}
	if len(faults) == 0 {
		return nil
	}
	c.shareOut(ledger, during, baseline)
	for i := range faults {
		a := ledger.byLink[faults[i].Link]
		faults[i].Hits, faults[i].Count = a.held, a.Recent
	}
	return slices.DeleteFunc(faults, func(f Fault) bool { return len(f.Hits) < leastEvident })
}

// shareOut divides all losses among a ledger's links, and fits their rates to that.
func (c *Census) shareOut(ledger *Ledger, during interval.Interval, baseline float64) {
	const rounds = 3
	for range rounds {
		for _, a := range ledger.accounts {
			a.held = a.held[:0]
		}
		for _, h := range c.all {
			if a := ledger.cause(h, baseline*c.untraced()); a != nil {
				a.held = append(a.held, h)
			}
		}
		for _, a := range ledger.accounts {
			on := interval.Of(max(a.began, during.From), during.Until)
			a.Recent = ledger.count(a, on)
			a.Recent.Trains = max(c.load(a.Link)*a.Recent.Seconds, a.Recent.Hits, 1)
			a.Rate = a.Recent.chance()
		}
	}
}

// sinceOnset leaves out the first losses if they are far apart, since those are the healthy fabric's.
func sinceOnset(hits []*pool.Hit) []*pool.Hit {
	const ahead, paces = 3, 9
	half := len(hits) / 2
	pace := hits[len(hits)-1].At.Sub(hits[half].At) / time.Duration(half)
	for range half - ahead {
		if hits[ahead].At.Sub(hits[0].At) <= paces*pace {
			break
		}
		hits = hits[1:]
	}
	return hits
}

// steadyUntil reports whether a suspect has lost for long enough, and without a pause up to some time.
func (s *Suspect) steadyUntil(end api.Instant) bool {
	span, pause := end.Sub(s.Hits[0].At), end.Sub(s.Hits[len(s.Hits)-1].At)
	for i, h := range s.Hits[1:] {
		pause = max(pause, h.At.Sub(s.Hits[i].At))
	}
	return len(s.Hits) >= leastEvident && span >= leastSpan && pause < span/4
}

// Queued reports whether many of a suspect's losses show a queue, beyond the share that any loss does.
// Only the search tells congestion from a fault.
func (s *Suspect) Queued() bool {
	const many = 0.25
	queued := 0.0
	for _, h := range s.Hits {
		if metQueue(h) {
			queued++
		}
	}
	return queued >= (s.usuallyQueued+many*(1-s.usuallyQueued))*float64(len(s.Hits))
}

func metQueue(h *pool.Hit) bool { return h.Queue != nil && h.Queue.Wait > api.Held(h.Queue.Quiet) }

// usuallyQueued returns the share of the healthy fabric's losses that show a queue. On a busy fabric many trains meet
// one somewhere, whatever loses their probes. It errs low where such losses are few.
func (c *Census) usuallyQueued() float64 {
	const few, most = 50, 0.5
	var queued, all float64
	for i, h := range c.traced {
		if c.causes[i] > 0 {
			continue
		}
		if all++; metQueue(h) {
			queued++
		}
	}
	return min(queued/(all+few), most)
}

// standsAlone reports whether a good part of a suspect's losses crossed no rival but those that are cleared.
func (c *Census) standsAlone(s *Suspect) bool {
	rivals, n := map[topology.LinkID]float64{}, float64(len(s.Hits))
	for _, h := range s.Hits {
		c.each(h, func(l topology.LinkID) { rivals[l]++ })
	}
	maps.DeleteFunc(rivals, func(l topology.LinkID, both float64) bool {
		due := n*c.load(l)/c.links[s.Link].load - both
		cleared := due >= max(clearFrom, both/2) && c.links[l].own < due/3
		return l == s.Link || both < rivalFrom*n || cleared
	})
	alone := 0
	for _, h := range s.Hits {
		rivalled := false
		if c.each(h, func(l topology.LinkID) { rivalled = rivalled || rivals[l] > 0 }); !rivalled {
			alone++
		}
	}
	return alone >= max(leastEvident/2, len(s.Hits)/3) && len(c.fabric.Twins(s.Link)) == 1
}
