package finding

import "dropsight/internal/api"

// hidesFlips reports whether g is a total loss for most of the time of f's flips. The trains that it takes cannot show theirs.
func (t *Tracker) hidesFlips(g, f *finding) bool {
	return f.kind == api.Corruption && g.kind == api.Loss && g.Published != api.Withdrawn && len(g.sites) > 0 && g.recount().hole() && g.perTrain >= 0.5 &&
		g.total.during.From < f.total.during.Middle() && g.total.during.Until.Add(reportLag) > f.total.during.Middle()
}
