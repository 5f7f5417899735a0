package evidence

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/tally"
	"dropsight/internal/api"
)

// SamePeer reports whether two unanswered visits may be merged. A retest is only merged with those on its own five-tuple.
func SamePeer(a, b *api.Unanswered) bool {
	if a.Channel != b.Channel {
		return false
	}
	if a.Before != nil || b.Before != nil {
		return a.Before != nil && b.Before != nil && a.Tuple == b.Tuple
	}
	return a.Tuple.Src == b.Tuple.Src && a.Tuple.Dst == b.Tuple.Dst
}

// AddVisits merges other visits, mostly later ones, into u.
func AddVisits(u, later *api.Unanswered) {
	u.Trains, u.Sent = u.Trains+later.Trains, u.Sent+later.Sent
	if max(later.At, later.Until) >= max(u.At, u.Until) {
		u.OnlyProbes = later.OnlyProbes
	}
	if later.At < u.At {
		u.Lasted = later.Lasted
	}
	u.At, u.Until = min(u.At, later.At), max(u.At, u.Until, later.At, later.Until)
}

// mergeUnanswered joins the visits to a peer that belong to one outage, and keeps a sample of what remains.
func mergeUnanswered(visits []api.Unanswered) (out []api.Unanswered) {
	const sameOutage = 20 * time.Second
	slices.SortStableFunc(visits, func(a, b api.Unanswered) int { return cmp.Compare(a.At, b.At) })
	byPeer := map[netip.Addr][]int{}
	for _, u := range visits {
		known := byPeer[u.Tuple.Dst]
		i := slices.IndexFunc(known, func(i int) bool { return SamePeer(&out[i], &u) && u.At.Sub(max(out[i].At, out[i].Until)) <= sameOutage })
		if i >= 0 {
			AddVisits(&out[known[i]], &u)
		} else {
			byPeer[u.Tuple.Dst], out = append(known, len(out)), append(out, u)
		}
	}
	return sample(out, keptHits)
}

// mergeTallies lays each tally over those before it. The newest spans are kept.
func mergeTallies(tallies []api.Tally) (out []api.Tally) {
	for _, t := range tallies {
		i := slices.IndexFunc(out, func(old api.Tally) bool { return old.Addr == t.Addr })
		if i < 0 {
			i, out = len(out), append(out, api.Tally{Addr: t.Addr})
		}
		out[i].Sent, out[i].Heard = overlay(out[i].Sent, t.Sent), overlay(out[i].Heard, t.Heard)
		out[i].Channels = append(out[i].Channels, t.Channels...)
	}
	for i := range out {
		out[i].Channels = coalesce(out[i].Channels, func(c *api.OpenChannel) (any, api.Instant, *api.Instant) { return c.Channel, c.From, &c.Until })
	}
	return out
}

// overlay replaces old from the first of later on. A span that is cut keeps its rate.
func overlay(old, later []api.Span) []api.Span {
	if len(later) == 0 {
		return old
	}
	cut := later[0].From
	old = slices.DeleteFunc(old, func(s api.Span) bool { return s.From >= cut })
	if n := len(old); n > 0 && old[n-1].Until > cut {
		s := &old[n-1]
		share := float64(cut-s.From) / float64(s.Until-s.From)
		s.Until, s.Trains, s.Probes = cut, int64(share*float64(s.Trains)+0.5), int64(share*float64(s.Probes)+0.5)
	}
	for _, s := range later {
		old = tally.Append(old, s)
	}
	return old[max(0, len(old)-keptSpans):]
}
