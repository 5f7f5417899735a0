package history

import "slices"

// Undone reports whether a restore may have undone what a call saw or did to the findings.
func (h *History) Undone(c Call) bool {
	return slices.ContainsFunc(h.Restores, func(r Span) bool { return c.End >= r.Start && c.Start <= r.End })
}

// checkRestores checks that a viewer who follows revisions misses nothing after a restore:
// each is either from before it, or higher than all that the lost group showed.
func (v *Verdict) checkRestores(h *History) {
	for _, r := range h.Restores {
		seen, highest := map[uint64]Finding{}, uint64(0)
		for _, p := range h.FindingPages {
			for _, f := range p.Rows {
				if p.End <= r.End {
					seen[f.Revision], highest = f, max(highest, f.Revision)
				}
			}
		}
		for _, p := range h.FindingPages {
			for _, f := range p.Rows {
				if old, ok := seen[f.Revision]; p.Start > r.End && f.Revision <= highest && ok && old != f {
					v.fail(Misordered, "revision %d is used again after a restore (%s)", f.Revision, p.Call)
				}
			}
		}
	}
}
