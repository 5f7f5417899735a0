package table

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

const (
	// never is as late as it can be while a time.Duration still reaches it.
	never = api.Instant(math.MaxInt64 / time.Microsecond / 2)
	// Spans that are less than seam apart count as one, since their edges shift with an agent's place on the timeline.
	seam = 5 * time.Millisecond
	// A sender that others hear cutOffAfter beyond its last tally is running, and cannot reach the collectors.
	cutOffAfter = 1500 * time.Millisecond
	keptSpans   = 512
)

// end is a probed address.
type end struct {
	host        topology.DeviceID
	sent, heard account
	channels    []api.OpenChannel
	version     int // grows when its rows may have changed

	sending   api.Instant   // when others last had its trains
	met       api.Instant   // its first heartbeat
	beaten    api.Instant   // its latest heartbeat
	delivered api.Instant   // its latest heartbeat with no report on the way
	period    time.Duration // about the longest between two heartbeats
	merged    []*row.Hit    // its losses that stand for several trains
}

// account is what an address vouches for in one direction, oldest first.
type account struct {
	spans []api.Span
	times []interval.Interval
	rate  float64 // of the large wheel lately, in trains/s
	size  float64 // probes in such a train
}

func (t *Table) end(addr netip.Addr) *end {
	if e := t.ends[addr]; e != nil {
		return e
	}
	e := &end{host: noHost}
	if t.fabric != nil {
		if id, ok := t.fabric.End(addr); ok {
			e.host = t.fabric.Ends[id].Host
		}
	}
	t.ends[addr] = e
	return e
}

func (t *Table) takeTallies(tallies []api.Tally, now api.Instant) {
	for _, tally := range tallies {
		e := t.end(tally.Addr)
		t.wheels.addLarge(&e.sent, -1)
		e.sent.take(tally.Sent, now)
		t.wheels.addLarge(&e.sent, 1)
		e.heard.take(tally.Heard, now)
		e.takeChannels(tally.Channels)
		e.version++
	}
}

// take lets a tally's spans replace what was known of the time that they cover.
func (a *account) take(spans []api.Span, now api.Instant) {
	spans = slices.DeleteFunc(slices.Clone(spans), func(s api.Span) bool {
		return s.From <= 0 || s.Until <= s.From || s.Until > now.Add(time.Second) || min(s.Trains, s.Probes) < 0
	})
	if len(spans) == 0 {
		return
	}
	if latest := last(spans); latest.Trains > 0 {
		trains := float64(latest.Trains)
		a.rate, a.size = trains/latest.Until.Sub(latest.From).Seconds(), float64(latest.Probes)/trains
	}
	a.replace(interval.Of(spans[0].From, last(spans).Until), spans)
}

func (a *account) replace(during interval.Interval, spans []api.Span) {
	for _, old := range a.spans {
		for _, kept := range [...]interval.Interval{interval.Of(0, during.From), interval.Of(during.Until, never)} {
			if part, ok := clipSpan(old, kept); ok {
				spans = append(spans, part)
			}
		}
	}
	slices.SortFunc(spans, func(x, y api.Span) int { return cmp.Compare(x.From, y.From) })
	spans = joinAlike(spans)
	a.spans, a.times = spans[max(0, len(spans)-keptSpans):], nil
	for _, s := range a.spans {
		if len(a.times) > 0 && s.From.Sub(last(a.times).Until) < seam {
			last(a.times).Until = max(s.Until, last(a.times).Until)
		} else {
			a.times = append(a.times, interval.Of(s.From, s.Until))
		}
	}
}

// joinAlike joins the spans that go on from each other at about one rate.
// Each tally leaves a sliver of the one before, and those would pile up.
func joinAlike(spans []api.Span) []api.Span {
	rate := func(s *api.Span) float64 { return float64(s.Trains) / float64(s.Until-s.From) }
	continues := func(a, b *api.Span) bool {
		brief := min(a.Until.Sub(a.From), b.Until.Sub(b.From)) < interval.Grain
		return b.From.Sub(a.Until) < seam && (brief || min(rate(a), rate(b)) >= 0.9*max(rate(a), rate(b)))
	}
	joined := spans[:0]
	for _, s := range spans {
		if len(joined) == 0 || !continues(last(joined), &s) {
			joined = append(joined, s)
			continue
		}
		sum := last(joined)
		sum.Until, sum.Trains, sum.Probes = max(sum.Until, s.Until), sum.Trains+s.Trains, sum.Probes+s.Probes
	}
	return joined
}

func clipSpan(s api.Span, to interval.Interval) (api.Span, bool) {
	part := interval.Of(s.From, s.Until).Clip(to)
	if part.Length() <= 0 {
		return s, false
	}
	share := float64(part.Until-part.From) / float64(s.Until-s.From)
	scaled := func(n int64) int64 { return int64(math.Round(share * float64(n))) }
	return api.Span{From: part.From, Until: part.Until, Trains: scaled(s.Trains), Probes: scaled(s.Probes)}, true
}

func (a *account) told() api.Instant {
	if len(a.times) == 0 {
		return 0
	}
	return last(a.times).Until
}

func (a *account) covers(v interval.Interval) bool {
	return slices.ContainsFunc(a.times, func(w interval.Interval) bool { return w.Holds(v.From) && w.Holds(v.Until) })
}

// beat follows takeTallies, for a tally that came in a heartbeat.
func (e *end) beat(tally *api.Tally, delivered bool, now api.Instant) {
	const longest = 10 * time.Second
	if e.beaten != 0 {
		e.period = max(min(now.Sub(e.beaten), 2*e.period+time.Second, longest), e.period*15/16)
	}
	e.beaten, e.met = now, cmp.Or(e.met, now)
	// A receiver takes its word back when it learns of trains that it had not known to miss.
	if len(tally.Heard) > 0 && e.heard.told().Sub(last(tally.Heard).Until) > seam {
		e.heard.replace(interval.Of(last(tally.Heard).Until, never), nil)
	}
	// Its tallies count on warnings that an earlier locator got. Those trains' reports have yet to come.
	if unwarned := interval.Of(now.Add(-reportedAfter), e.met); unwarned.Length() > 0 {
		e.heard.replace(unwarned, nil)
	}
	if delivered {
		e.delivered = now
	}
}

func (e *end) seenSending(at api.Instant) {
	if at > e.sending {
		e.sending = at
		e.version++
	}
}

// presumed returns the time in which a sender has gone on without telling. It is empty unless the sender is cut off.
// Receivers report its harmed trains all the same, and those alone would make its links look lossy.
func (e *end) presumed() interval.Interval {
	told := e.sent.told()
	if told == 0 || e.sending.Sub(max(told, e.beaten.Add(e.period))) < cutOffAfter {
		return interval.Of(told, 0)
	}
	return interval.Of(max(told, e.beaten.Add(-cutOffAfter)), e.sending.Add(time.Millisecond))
}

// Probed reports whether a five-tuple's sender sent in the middle of an interval, and trains reached its receiver.
// Hosts that have never sent a tally are taken to have.
func (t *Table) Probed(tuple api.Tuple, v interval.Interval) bool {
	src, dst := t.ends[tuple.Src], t.ends[tuple.Dst]
	if src == nil || dst == nil || t.wheels.largeTrains == 0 {
		return t.wheels.largeTrains == 0
	}
	busy := func(s api.Span) bool { return s.Trains > 0 && interval.Of(s.From, s.Until).Holds(v.Middle()) }
	return slices.ContainsFunc(src.sent.spans, busy) && slices.ContainsFunc(dst.heard.spans, busy)
}

// Told implements row.Map.
func (t *Table) Told(host topology.DeviceID) (told api.Instant) {
	for _, id := range t.fabric.EndsOf(host) {
		if e := t.ends[t.fabric.Ends[id].Addr]; e != nil {
			told = max(told, min(e.sent.told(), e.heard.told()))
		}
	}
	return told
}

// overlap returns how much of an interval two ordered lists have in common.
func overlap(some, others []interval.Interval, during interval.Interval) (sum time.Duration) {
	for len(some) > 0 && len(others) > 0 && min(last(some).Until, last(others).Until) > during.From {
		sum += max(last(some).Clip(*last(others)).Clip(during).Length(), 0)
		if last(some).From > last(others).From {
			some = some[:len(some)-1]
		} else {
			others = others[:len(others)-1]
		}
	}
	return sum
}

func without(times []interval.Interval, gap interval.Interval) []interval.Interval {
	return intersect(times, []interval.Interval{interval.Of(0, gap.From), interval.Of(gap.Until, never)})
}

// intersect returns the times that two ordered lists have in common.
func intersect(some, others []interval.Interval) (both []interval.Interval) {
	for len(some) > 0 && len(others) > 0 {
		if part := some[0].Clip(others[0]); part.Length() > 0 {
			both = append(both, part)
		}
		if some[0].Until < others[0].Until {
			some = some[1:]
		} else {
			others = others[1:]
		}
	}
	return both
}
