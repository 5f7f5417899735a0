package history

import (
	"cmp"
	"slices"
	"time"
)

// findingPages returns every answer about findings, the final ones included, in the order they came back.
// It leaves out those that a restore may have undone.
func (h *History) findingPages() []Page[Finding] {
	pages := slices.DeleteFunc(slices.Clone(h.FindingPages), func(p Page[Finding]) bool { return h.Undone(p.Call) })
	for _, s := range h.Final {
		pages = append(pages, Page[Finding]{Call: s.Call, Rows: s.Findings, Last: true})
	}
	slices.SortStableFunc(pages, func(a, b Page[Finding]) int { return cmp.Compare(a.End, b.End) })
	return pages
}

func (v *Verdict) checkFindings(h *History) {
	pages := h.findingPages()
	v.checkVersions(pages)
	v.checkFreshness(pages)
	v.checkAcks(pages, slices.DeleteFunc(slices.Clone(h.Acks), func(a Ack) bool { return h.Undone(a.Call) }))
	v.checkRestores(h)
}

// checkVersions checks that a revision means one thing for ever, and that an id does.
func (v *Verdict) checkVersions(pages []Page[Finding]) {
	revisions := map[uint64]Finding{}
	for _, p := range pages {
		listed := map[string]bool{}
		for _, f := range p.Rows {
			if listed[f.ID] {
				v.fail(Repeated, "finding %s is listed twice (%s)", f.ID, p.Call)
			}
			if old, seen := revisions[f.Revision]; seen && old != f {
				v.fail(Changed, "revision %d was of finding %s, and then different, of %s (%s)", f.Revision, old.ID, f.ID, p.Call)
			}
			listed[f.ID], revisions[f.Revision] = true, f
		}
	}
	first := map[string]Finding{}
	for _, f := range revisions {
		old, seen := first[f.ID]
		if seen && (old.FirstRevision != f.FirstRevision || old.Link != "" && f.Link != "" && old.Link != f.Link || old.Host != f.Host) {
			v.fail(Changed, "finding %s is about %v in revision %d, and about %v in %d", f.ID, old.Subject, old.Revision, f.Subject, f.Revision)
		}
		if old.Link == "" {
			first[f.ID] = f
		}
	}
}

// checkFreshness checks that no answer lacks a version that an earlier one held.
func (v *Verdict) checkFreshness(byEnd []Page[Finding]) {
	byStart := slices.SortedStableFunc(slices.Values(byEnd), func(a, b Page[Finding]) int { return cmp.Compare(a.Start, b.Start) })
	final := revisionsOf(byStart[len(byStart)-1].Rows)
	known := map[string]uint64{}
	for _, p := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].End < p.Start; byEnd = byEnd[1:] {
			for _, f := range byEnd[0].Rows {
				if known[f.ID] == 0 && final[f.ID] == 0 {
					v.fail(Gone, "finding %s was shown (%s)", f.ID, byEnd[0].Call)
				}
				known[f.ID] = max(known[f.ID], f.Revision)
			}
		}
		shown := revisionsOf(p.Rows)
		for id, revision := range known {
			if final[id] > 0 && revision > p.After && shown[id] < revision && (p.Last || shown[id] > 0) {
				v.fail(Stale, "finding %s had been seen at revision %d, and is then at %d (%s)", id, revision, shown[id], p.Call)
			}
		}
	}
}

func revisionsOf(findings []Finding) map[string]uint64 {
	revisions := map[string]uint64{}
	for _, f := range findings {
		revisions[f.ID] = f.Revision
	}
	return revisions
}

func (v *Verdict) checkAcks(pages []Page[Finding], acks []Ack) {
	confirmed := map[string]time.Duration{}
	for _, a := range acks {
		confirmed[a.Finding] = a.End
	}
	for _, p := range pages {
		for _, f := range p.Rows {
			if at, ok := confirmed[f.ID]; ok && at < p.Start && !f.Acknowledged {
				v.fail(Lost, "finding %s was acknowledged at %s, and then is not (%s)", f.ID, at, p.Call)
				delete(confirmed, f.ID)
			}
		}
	}
}
