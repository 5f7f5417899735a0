package locate

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// listening holds when each address vouches that it listened, oldest first. It stands in for the meter in a fleet without a topology.
type listening map[netip.Addr][]interval.Interval

// take lets each tally replace what was known of the time that it covers.
func (ls listening) take(tallies []api.Tally, now api.Instant) {
	const most = 256
	for _, t := range tallies {
		if len(t.Heard) == 0 {
			continue
		}
		var spans []interval.Interval
		first, last := t.Heard[0].From, t.Heard[len(t.Heard)-1].Until
		for _, old := range ls[t.Addr] {
			spans = append(spans, interval.Of(old.From, min(old.Until, first)), interval.Of(max(old.From, last), old.Until))
		}
		for _, s := range t.Heard {
			spans = append(spans, interval.Of(s.From, min(s.Until, now)))
		}
		spans = interval.Union(slices.DeleteFunc(spans, func(v interval.Interval) bool { return v.Length() <= 0 }))
		ls[t.Addr] = spans[max(0, len(spans)-most):]
	}
}

// listened reports whether an address vouches that it listened throughout v, and whether its tallies have got that far.
func (l *Locator) listened(addr netip.Addr, v interval.Interval) (listened, known bool) {
	if l.fabric == nil {
		spans := l.unanswered.listening[addr]
		return slices.ContainsFunc(spans, func(s interval.Interval) bool { return s.Holds(v.From) && s.Holds(v.Until) }),
			len(spans) > 0 && spans[len(spans)-1].Until >= v.Until
	}
	if end, ok := l.fabric.End(addr); ok {
		return l.meter.Listened(end, v)
	}
	return false, true
}
