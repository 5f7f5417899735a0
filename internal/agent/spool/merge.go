package spool

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/api"
)

// The disk may be a copy whose held reports have since been delivered, and nothing on it shows that.
// But held reports are only ever saved all together, so the collectors know either all that one run left, or none.
// A merge of those under their own ids is therefore a repeat exactly if they are.

// merger turns the entries of one period into fewer bytes with the same counts.
type merger struct {
	// fresh is nil if the reports may have been delivered. Merges then stay within a run, and reuse its ids.
	fresh *issuer
}

// shrinkEarlier makes room for a new run in what earlier runs left. It returns the held entries.
func shrinkEarlier(sealed, held []entry, ids *issuer) []entry {
	if sizeOf(sealed)+sizeOf(held) <= maxLeft {
		return held
	}
	const target = maxHeld * 3 / 4
	held = merger{}.shrink(held, max(target-sizeOf(sealed), leastRoom))
	if sizeOf(sealed)+sizeOf(held) > maxLeft {
		sent := fitting(sealed, 2*window) // these may have been saved from this very disk
		thin(sealed[sent:], target-sizeOf(held))
		thin(held, max(target-sizeOf(sealed), leastRoom))
	}
	// No bounded spool can keep apart the counts of any number of runs, so this is the last resort.
	stored, room := len(snapshot(nil, held)), max(maxLeft-len(snapshot(sealed, nil)), leastRoom)
	if stored > room {
		held = merger{ids}.shrink(held, sizeOf(held)*room/stored*3/4)
	}
	return held
}

// shrink merges the entries of each period, oldest first and with ever longer periods, until they fit in size.
// So recent evidence keeps more detail than old.
func (m merger) shrink(entries []entry, size int) []entry {
	excess := sizeOf(entries) - size
	tried := map[[2]api.ReportID]bool{}
	for period := leastPeriod; excess > 0 && period < 365*24*time.Hour; period *= 2 {
		var out []entry
		for len(entries) > 0 {
			n := m.together(entries, period)
			group := entries[:n]
			ends := [2]api.ReportID{group[0].id, group[n-1].id}
			// Entries of one moment are the parts of one report.
			if excess > 0 && group[0].at != group[n-1].at && !tried[ends] {
				merged := m.merge(group)
				excess -= sizeOf(group) - sizeOf(merged)
				group, tried[ends] = merged, true
			}
			out, entries = append(out, group...), entries[n:]
		}
		entries = out
	}
	return entries
}

// together returns how many of the first entries may be merged.
func (m merger) together(entries []entry, period time.Duration) int {
	first := entries[0]
	for i, e := range entries {
		otherPeriod := e.at.Sub(0)/period != first.at.Sub(0)/period
		if otherPeriod || e.source != first.source || m.fresh == nil && e.id.Run != first.id.Run {
			return i
		}
	}
	return len(entries)
}

// merge returns the parts of one report with a group's evidence. They take over the last ids of the group's last run.
// If those are too few and no others may be issued, the group stays as it is.
func (m merger) merge(group []entry) []entry {
	reports := reportsOf(group)
	whole := evidence.Merge(reports)
	whole.Replaces = nil
	parts := split(whole)

	reused := 0
	for reused < min(len(parts), len(group)) && group[len(group)-1-reused].id.Run == whole.ID.Run {
		reused++
	}
	if reused < len(parts) && m.fresh == nil {
		return group
	}
	var ids []api.ReportID
	for range len(parts) - reused {
		ids = append(ids, m.fresh.next())
	}
	ids = append(ids, idsOf(group[len(group)-reused:])...)

	parts[len(parts)-1].Replaces = replaced(reports, len(group)-reused)
	merged := make([]entry, len(parts))
	for i, part := range parts {
		merged[i] = newEntry(part, ids[i])
	}
	return merged
}

// replaced returns the ids of the first n reports, and those that any of the reports replaced.
// A copy of the disk may still hold any of them. Of too many, those of the oldest runs are left out.
func replaced(reports []api.Report, n int) (joined []api.IDRange) {
	var all []api.IDRange
	for i, r := range reports {
		all = append(all, r.Replaces...)
		if i < n {
			all = append(all, api.IDRange{First: r.ID, Last: r.ID.N})
		}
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

// thin takes detail out of entries, oldest first and ever more, until they fit in size or have none left.
// Each keeps its id and its counts, so it does not matter which of its forms the collectors get first.
func thin(entries []entry, size int) {
	excess := sizeOf(entries) - size
	for _, detailed := range [...]int{48, 12, 0} {
		for i := 0; i < len(entries) && excess > 0; i++ {
			thinned := newEntry(evidence.Thin(reportsOf(entries[i : i+1])[0], detailed), entries[i].id)
			if gain := len(entries[i].data) - len(thinned.data); gain > 0 {
				excess, entries[i].data = excess-gain, thinned.data
			}
		}
	}
}
