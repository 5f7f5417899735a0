package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/collector/flowpath"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/topology"
)

// ServeFlow has two hosts trace a five-tuple, and says whether the network harms it.
func (m *Manager) ServeFlow(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	proto, from, to := p.Text("proto"), p.Text("from"), p.Text("to")
	if err := p.Err(); err != nil {
		return err
	}
	o, err := m.confirmedOrders(r.Context())
	if err != nil {
		return err
	}
	if o.unmapped() || o.plan == nil {
		return httpapi.Refuse(http.StatusConflict, "the collectors have no topology, so they cannot name a flow's links")
	}
	tuple, err := flowpath.Resolve(o.topology, proto, from, to)
	switch {
	case errors.Is(err, flowpath.ErrNoSuchHost):
		return httpapi.Refuse(http.StatusNotFound, "%v", err)
	case err != nil:
		return httpapi.BadRequest("%v", err)
	}
	// A client that waits asks the other nodes too. One trace serves all, since switches have few answers to spare.
	var answer any
	httpapi.Idle(w, func() {
		answer, err, _ = m.flows.Do(fmt.Sprint(tuple), func() (any, error) { return m.traceFlow(o, tuple) })
	})
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, answer)
}

func (m *Manager) traceFlow(o *orders, tuple api.Tuple) (*api.FlowPath, error) {
	m.awaitAgents(o)
	fleet := flowpath.Fleet{
		Topology: o.topology, Surveys: m.registry.surveys.Latest(), Run: m.registry.tasks.Run, Idle: m.notProbing(o),
	}
	ways, err := fleet.Trace(m.Ctx, tuple)
	switch {
	case m.Ctx.Err() != nil:
		return nil, replica.ErrNotLeader
	case err != nil:
		return nil, httpapi.Refuse(http.StatusConflict, "%v", err)
	}
	findings, err := m.presentFindings(m.Ctx)
	if err != nil {
		return nil, err
	}
	found := m.analysed(o)
	watched := func(l topology.LinkID) bool {
		_, unwatched := measure(o, &found, l)
		return !unwatched && measured(o, &found, l)
	}
	watch := flowpath.Watch{Topology: o.topology, Findings: findings, Watched: watched, Blindness: found.Blindness()}
	answer := watch.Judge(tuple, ways)
	answer.At = m.Wall()
	return answer, nil
}

// presentFindings returns those that are open or have lately closed. They are read together, so that none slips between.
func (m *Manager) presentFindings(ctx context.Context) ([]api.Finding, error) {
	return term.Read(ctx, m.Term, func(tx *kv.Tx) ([]api.Finding, error) {
		open, _, err := store.Findings(tx, store.FindingQuery{State: api.Open})
		if err != nil {
			return nil, err
		}
		closed, _, err := store.Findings(tx, store.FindingQuery{State: api.Closed, Since: m.Wall().Add(-api.EndedWithin)})
		return append(open, closed...), err
	})
}
