package exposure

import (
	"time"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Version 0.1 put no tallies in its reports, and its counters end with its process. So for a spool that is delivered after
// an upgrade, only the hits themselves say who was probing. Both hosts vouch for a loss, and a spool is delivered in order.

// vouchedBefore is how long before a hit its hosts are taken to have probed as they did then.
const vouchedBefore = 5 * time.Second

// Untallied makes up for those tallies. It changes no time that a host has told of.
type Untallied struct {
	senders map[route.EndID]interval.Interval // whose spools may yet hold harm of that time
}

// Hit takes a hit as a sign that its sender sent and its receiver listened.
func (u *Untallied) Hit(m *Meter, r route.Route, hit interval.Interval) {
	v := interval.Of(hit.From.Add(-vouchedBefore), hit.Until.Add(interval.Grain))
	sender := &m.ends[r.Src]
	for _, gap := range sender.sent.gaps(v) {
		m.fill(sender, spans{gap}, nil)
	}
	m.listened(r.Dst, v)
	if was, ok := u.senders[r.Src]; ok {
		v = v.Join(was)
	} else if u.senders == nil {
		u.senders = map[route.EndID]interval.Interval{}
	}
	u.senders[r.Src] = v
}

// Delivered says that a host's spool is empty. So while it sent, it heard no other harm than it has reported.
func (u *Untallied) Delivered(m *Meter, host topology.DeviceID) {
	for _, id := range m.fabric.EndsOf(host) {
		v, ok := u.senders[id]
		if !ok {
			continue
		}
		for _, sent := range m.ends[id].sent {
			m.listened(id, sent.Clip(v))
		}
		delete(u.senders, id)
	}
}

func (m *Meter) listened(id route.EndID, v interval.Interval) {
	for _, gap := range m.ends[id].heard.gaps(v) {
		m.fill(&m.ends[id], nil, spans{gap})
	}
}

// gaps returns the parts of v that the spans leave out, each at the rate of the span before it, or else of the one after.
// One that follows a span at that rate includes it, so that spans do not multiply.
func (s spans) gaps(v interval.Interval) (gaps spans) {
	for i, from := s.search(v.From), v.From; from < v.Until; i++ {
		gap, next := span{interval.Of(from, v.Until), usualRate}, v.Until
		if i < len(s) {
			gap.Until, gap.rate, next = min(s[i].From, v.Until), s[i].rate, s[i].Until
		}
		empty := gap.Until <= gap.From
		if i > 0 {
			if gap.rate = s[i-1].rate; s[i-1].Until == from {
				gap.From = s[i-1].From
			}
		}
		if from = next; !empty {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}
