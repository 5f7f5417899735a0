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
