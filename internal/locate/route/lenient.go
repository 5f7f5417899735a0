package route

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
)

// A lenient switch passes on packets whose TTL has run out. It never answers a trace,
// and the next switch answers for both.

// alignPastLenient is align for a trace in which a switch has answered one TTL early, in place of a lenient one.
// That answer counts as the lenient switch's silence.
func (f *Fabric) alignPastLenient(t *Trace, answers []netip.Addr, path *api.Path) bool {
	for i, a := range answers {
		if !f.answersForUnheard(t.Prior, a, i) {
			continue
		}
		d, _ := f.Owner(a)
		if i+1 < len(path.Hops) && path.Hops[i+1].IsValid() && !f.owns(d, path.Hops[i+1]) {
			return false // the switch before it took no TTL at all
		}
		moved := &api.Path{Asked: path.Asked, Hops: make([]netip.Addr, max(len(answers), i+2))}
		moved.Answer(i+1, a, path.Port(i))
		for j, other := range answers {
			if j != i && other.IsValid() {
				moved.Answer(j, other, path.Port(j))
			}
		}
		return f.align(t, moved.Hops, moved) || f.alignPastLenient(t, moved.Hops, moved)
	}
	return false
}

// answersForUnheard reports whether the answer at a place is from the switch just after one
// there that has never answered.
func (f *Fabric) answersForUnheard(w *Way, answer netip.Addr, place int) bool {
	d, known := f.Owner(answer)
	return known && place > 0 && slices.ContainsFunc(w.Links, func(c Crossing) bool {
		link := &f.Links[c.Link]
		return int(c.Into) == place+1 && link.To == d && f.replies.count[link.From] == 0
	})
}
