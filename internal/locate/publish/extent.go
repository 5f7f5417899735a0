package publish

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
)

const maxSpells = 64

// An Extent is when a finding's fault did harm, and to whom.
type Extent struct {
	Spells []api.Spell // in order, and more than CloseAfter apart
	hosts  map[netip.Addr]bool
}

// ExtentOf returns the extent of a saved finding, less its pending hits, which are counted again once they are reported.
func ExtentOf(f *api.Finding) Extent {
	e := Extent{Spells: slices.Clone(f.Spells), hosts: map[netip.Addr]bool{}}
	if len(e.Spells) == 0 {
		e.Spells = []api.Spell{{From: f.From, Until: f.Until, Hits: f.Hits}}
	}
	pending := f.Pending.Hits
	for i, s := range slices.Backward(e.Spells) {
		own := min(pending, s.Hits)
		e.Spells[i].Hits, pending = s.Hits-own, pending-own
	}
	for a := range f.HarmedHosts.All {
		e.hosts[a] = true
	}
	return e
}

// Clone returns a copy that shares nothing.
func (e *Extent) Clone() Extent { return Extent{slices.Clone(e.Spells), maps.Clone(e.hosts)} }

// Add takes in a hit that counts for so many trains.
func (e *Extent) Add(h *api.Hit, trains int) {
	if e.hosts == nil {
		e.hosts = map[netip.Addr]bool{}
	}
	e.hosts[h.Tuple.Src], e.hosts[h.Tuple.Dst] = true, true
	e.Spells = joinSpells(append(e.Spells, api.Spell{From: h.At, Until: max(h.At, h.Until), Hits: trains}), CloseAfter)
}

// Describe gives a finding its harmed hosts, and its spells if it has several. A lull of up to quiet ends none.
func (e *Extent) Describe(f *api.Finding, quiet time.Duration) {
	f.HarmedHosts, f.Spells = api.NewAddrSet(slices.Collect(maps.Keys(e.hosts))), nil
	if spells := joinSpells(slices.Clone(e.Spells), quiet); len(spells) > 1 {
		f.Spells = spells
	}
}

// joinSpells joins the spells that are at most a lull apart, and more if there would be too many. It reuses them.
func joinSpells(spells []api.Spell, lull time.Duration) []api.Spell {
	slices.SortFunc(spells, func(a, b api.Spell) int { return cmp.Compare(a.From, b.From) })
	joined := spells[:0]
	for _, s := range spells {
		if last := len(joined) - 1; last >= 0 && s.From.Sub(joined[last].Until) <= lull {
			joined[last].Until = max(joined[last].Until, s.Until)
			joined[last].Hits += s.Hits
		} else {
			joined = append(joined, s)
		}
	}
	if len(joined) > maxSpells {
		return joinSpells(joined, 2*lull)
	}
	return joined
}
