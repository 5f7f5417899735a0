package lab

import (
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/score"
)

// stopFabric ends the agents and the fabric, after adding the routes of five-tuples to the run.
func (l *lab) stopFabric(run *score.Run) (err error) {
	_ = inParallel(slices.Collect(maps.Values(l.agents)), func(_ int, a *agent) error {
		a.Stop(unix.SIGKILL)
		return nil
	})
	run.Routes, err = l.pastRoutes(run)
	return errors.Join(err, l.fabric.Close())
}

// pastRoutes asks the fabric for routes as they were at each time, by taking the same links down again.
func (l *lab) pastRoutes(run *score.Run) (all []score.Routing, err error) {
	var tuples []api.Tuple
	l.record.inspect(func(r *score.Run) { tuples = r.Truth.Tuples() })
	for _, f := range run.Findings {
		tuples = append(append(tuples, f.Tuples...), f.CleanTuples...)
	}
	var downs []score.Event
	moves := []time.Time{{}, run.End}
	for _, e := range run.Events {
		if e.Do == "link_down" {
			e.Start, e.ConvergeMS = e.Start.Add(time.Duration(e.ConvergeMS*float64(time.Millisecond))), 0
			e.ID += "/again"
			if e.Start.Before(e.End) {
				downs, moves = append(downs, e), append(moves, e.Start, e.End)
			}
		}
	}
	slices.SortFunc(moves, time.Time.Compare)
	for i, from := range moves[:len(moves)-1] {
		down := slices.DeleteFunc(slices.Clone(downs), func(e score.Event) bool { return e.Start.After(from) || !e.End.After(from) })
		for _, e := range down {
			if _, err := l.fabric.Start(e.Fault()); err != nil {
				return nil, err
			}
		}
		all = append(all, score.Routing{Span: score.Span{Start: from, End: moves[i+1]}, Routes: l.routes(tuples)})
		for _, e := range down {
			if err := l.fabric.Stop(e.ID); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

func (l *lab) routes(tuples []api.Tuple) map[api.Tuple][]api.Link {
	routes := map[api.Tuple][]api.Link{}
	for _, t := range tuples {
		routes[t] = l.fabric.Route(t)
	}
	return routes
}
