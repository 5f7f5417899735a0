package spool

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
)

// replaced returns the ids that a merge of reports, oldest first, stands for: theirs, and those that they stood for.
// A copy of the disk may still hold any of them. Of too many, those of the oldest runs are left out.
func replaced(reports []api.Report) (joined []api.IDRange) {
	var all []api.IDRange
	for _, r := range reports {
		all = append(append(all, r.Replaces...), api.IDRange{First: r.ID, Last: r.ID.N})
	}
	age := map[uint64]int{}
	for i, r := range all {
		age[r.First.Run] = i
	}
	slices.SortFunc(all, func(a, b api.IDRange) int {
		return cmp.Or(age[a.First.Run]-age[b.First.Run], cmp.Compare(a.First.N, b.First.N))
	})
	for _, r := range all {
		if n := len(joined) - 1; n >= 0 && joined[n].First.Run == r.First.Run && r.First.N <= joined[n].Last+1 {
			joined[n].Last = max(joined[n].Last, r.Last)
		} else {
			joined = append(joined, r)
		}
	}
	return joined[max(0, len(joined)-api.MaxReplaced):]
}

// Rest seals and returns the other parts of a merged report that a batch from Next ends within. Only the last lists the ids that it replaces,
// so a part that is saved without it would be saved again from a copy of the disk. There are none if they and the batch exceed api.MaxWholeUpload.
func (s *Spool) Rest(batch []api.Report) []api.Report {
	const framing = 64 // bytes around the reports
	s.mu.Lock()
	defer s.unlock()
	first := len(batch)
	if first == 0 || first > len(s.sealed) || s.sealed[first-1].id != batch[first-1].ID {
		return nil
	}
	all, end := slices.Concat(s.sealed, s.held), first
	for ; !all[end-1].closing; end++ {
		if end == len(all) || all[end].at != all[end-1].at || all[end].id.Run != all[end-1].id.Run {
			return nil
		}
	}
	if end == first || sizeOf(all[:end])+framing > api.MaxWholeUpload {
		return nil
	}
	s.release(end - len(s.sealed))
	return reportsOf(all[first:end])
}
