package place

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// asked returns the switch that a question was for.
func (e *evidence) asked(question *row.Row) topology.DeviceID {
	return e.Topology.Links[question.Path.Certain[len(question.Path.Certain)-1]].To
}

// stops returns the chance that a cause on a question's path can stop it. A switch may answer before the question
// comes to whatever drops the probes.
func (e *evidence) stops(s Site, question *row.Row) float64 {
	if s.inSwitch() && s.Device == e.asked(question) {
		return [...]float64{Switch: 0.7, Hole: 0.98}[s.Shape]
	}
	return 1
}

// tells reports whether a question is evidence. An answer always is. But a switch may be short of replies, or they
// may die on the way back. So silence counts only if the switch answered none, and only for a few five-tuples
// that were losing whole trains.
func (e *evidence) tells(question *row.Row) bool {
	if len(question.Hits) == 0 {
		return true
	}
	d := e.asked(question)
	silences, known := e.silences[d]
	if !known {
		silences = e.silencesOf(d)
		e.silences[d] = silences
	}
	return slices.Contains(silences, question)
}

func (e *evidence) silencesOf(d topology.DeviceID) (silences []*row.Row) {
	rows, dead := e.rowsAt(Site{Shape: Switch, Device: d}), map[api.Tuple]bool{}
	for _, r := range rows {
		if !r.Question && slices.ContainsFunc(r.Hits, (*row.Hit).Whole) {
			dead[r.Tuple] = true
		}
	}
	for _, r := range rows {
		switch {
		case !r.Question || !dead[r.Tuple] || e.asked(r) != d:
		case len(r.Hits) == 0:
			return nil
		case !slices.ContainsFunc(silences, func(o *row.Row) bool { return o.Tuple == r.Tuple }):
			silences = append(silences[:min(len(silences), mostSilences-1)], r)
		}
	}
	return silences
}
