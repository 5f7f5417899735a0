package score

import (
	"slices"

	"dropsight/internal/api"
)

// checkReports demands that every report which an agent saw acknowledged, or had on its disk, is saved exactly once.
func (j *judge) checkReports() {
	s := j.score
	saved := map[api.ReportID]int{}
	var repeated, lost []api.ReportID
	for _, id := range j.Saved {
		if saved[id]++; saved[id] > 1 {
			repeated = append(repeated, id)
		}
	}
	counted := map[api.ReportID]bool{}
	for i, id := range slices.Concat(j.Acked, j.Owed) {
		if counted[id] {
			continue
		}
		counted[id] = true
		if i < len(j.Acked) {
			s.ReportsAcked++
		}
		if saved[id] == 0 {
			lost = append(lost, id)
		}
	}
	if j.SavedInPart {
		j.failGravely("the listing of reports broke off after %d, so %d could not be checked", len(j.Saved), len(lost))
		lost = nil
	}
	s.ReportsLost, s.ReportsDuplicated = len(lost), len(repeated)
	if len(lost) > 0 {
		j.failGravely("%d reports are lost, such as %s (acknowledged: %t)", len(lost), lost[0], slices.Contains(j.Acked, lost[0]))
	}
	if len(repeated) > 0 {
		j.failGravely("%d reports are saved more than once, such as %s", len(repeated), repeated[0])
	}
	if len(saved) > 0 && s.ReportsAcked == 0 {
		j.fail("%d reports are saved, but no agent's log shows an acknowledgement, so loss could not be checked", len(saved))
	}
}
