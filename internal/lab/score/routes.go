package score

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
)

// AddRoutes asks a fabric without faults for the run's routes as they were at each time, by taking the same links out again.
// tuples are those of the Truth.
func (r *Run) AddRoutes(routing fabric.Routing, tuples []api.Tuple) error {
	for _, f := range r.Findings {
		tuples = append(append(tuples, f.Tuples...), f.CleanTuples...)
	}
	var downs []Event
	moves := []time.Time{{}, r.End}
	for _, e := range r.Events {
		if e.Fault().MovesRoutes() && e.Converged().Before(e.End) {
			e.ID, e.Start, e.ConvergeMS = e.ID+"/again", e.Converged(), 0
			downs, moves = append(downs, e), append(moves, e.Start, e.End)
		}
	}
	slices.SortFunc(moves, time.Time.Compare)
	r.Routes = nil
	for i, from := range moves[:len(moves)-1] {
		down := slices.DeleteFunc(slices.Clone(downs), func(e Event) bool { return e.Start.After(from) || !e.End.After(from) })
		for _, e := range down {
			if _, err := routing.Start(e.Fault()); err != nil {
				return err
			}
		}
		routes := map[api.Tuple][]api.Link{}
		for _, t := range tuples {
			if routes[t] == nil {
				routes[t] = routing.Route(t)
			}
		}
		r.Routes = append(r.Routes, Routing{Span{from, moves[i+1]}, routes})
		for _, e := range down {
			if err := routing.Stop(e.ID); err != nil {
				return err
			}
		}
	}
	return nil
}
