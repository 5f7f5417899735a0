package fleet

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/watch"
	"dropsight/internal/topology"
)

// KeepHistory records what is watched, and keeps that for so long.
func (m *Manager) KeepHistory(keep time.Duration) {
	var failure error // once a read has failed, nothing that rests on it may be saved
	recorder, err := watch.NewRecorder(func(name string) []byte {
		data, err := term.View(m.Term, func(tx *kv.Tx) ([]byte, error) { return store.Note(tx, name), nil })
		failure = errors.Join(failure, err)
		return data
	}, keep)
	for failure = errors.Join(failure, err); failure == nil && clock.Sleep(m.Ctx, watch.Period); {
		o := m.orders.Load()
		found := m.analysed(o)
		// Until every agent has had its turn with this leader, the time is left to a later look.
		if o == nil || o.plan == nil || o.awaitsRates(&found) ||
			!found.Warm || clock.Mono()-m.registry.listeningSince() < 3*o.interval {
			continue
		}
		if notes := recorder.Record(m.look(o, &found)); len(notes) > 0 && failure == nil {
			failure = m.Change(store.Change{Notes: notes})
		}
	}
	if m.Ctx.Err() == nil {
		m.Log.Warn("this leader no longer records what is watched", "error", failure)
	}
}

// awaitsRates reports whether links' rates are still to come. None are measured without a topology, or without probes.
func (o *orders) awaitsRates(found *analysis.Overview) bool {
	return len(found.Rates) != len(o.topology.Links) && !o.Flat && len(o.paused) < len(o.hosts)
}

func (m *Manager) look(o *orders, found *analysis.Overview) *watch.Look {
	before := *o
	then := *found
	before.paused, then.Uses = nil, nil // a look is about some seconds ago, so it goes by the rates alone
	now := m.Timeline.Now()
	return &watch.Look{
		Now: now, Wall: m.Wall(), Interval: o.interval, Behind: found.Behind, Blind: found.LastBlind(now),
		Topology: o.topology, Digest: o.layoutDigest(), Flat: o.enrols(), States: m.notProbing(o), Vouched: &m.vouched,
		Began: found.Began, Lapses: found.Lapses, Target: o.plan.Target, FloorAt: o.plan.FloorAt,
		Classes: o.plan.Options.Classes, ECT: o.plan.Options.ECT, MTU: o.plan.Options.MTU, SmallMTUs: m.smallMTUs(o),
		Port: func(link topology.LinkID) api.FabricPort {
			rate, unwatched := measure(&before, &then, link)
			return api.FabricPort{Rate: rate, PlannedRate: o.plan.Load(link), Unwatched: unwatched}
		},
	}
}

// layoutDigest identifies the topology together with its ids.
func (s *settings) layoutDigest() string {
	return fmt.Sprint(s.Topology, "/", s.topology.IDsChecksum())
}

// smallMTUs returns the MTU of each host that takes less than the fleet's.
func (m *Manager) smallMTUs(o *orders) map[topology.DeviceID]int {
	mtus := map[topology.DeviceID]int{}
	m.registry.each(o, func(name string, a *agent) {
		if a != nil && a.mtu > 0 && a.mtu < o.plan.Options.MTU {
			host, _ := o.named(name)
			mtus[host] = a.mtu
		}
	})
	return mtus
}

// notProbing returns the state of each host that is away or paused.
func (m *Manager) notProbing(o *orders) map[topology.DeviceID]string {
	states, now := map[topology.DeviceID]string{}, clock.Mono()
	m.registry.each(o, func(name string, _ *agent) {
		if state := m.registry.state(o, name, now); state != "probing" && state != "starting" {
			host, _ := o.named(name)
			states[host] = state
		}
	})
	return states
}

// ServeBetween says whether the network harmed a pair of hosts.
func (m *Manager) ServeBetween(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	q := watch.Question{A: strings.TrimSpace(p.Text("a")), B: strings.TrimSpace(p.Text("b")), Since: p.Time("since"), Until: p.Time("until")}
	if err := p.Err(); err != nil {
		return err
	}
	o, err := m.currentOrders(r.Context())
	switch q.Now, q.Wall = m.Timeline.Now(), m.Wall(); {
	case err != nil:
		return err
	case o.topology == nil:
		return httpapi.Refuse(http.StatusNotFound, "there is no topology, and no agent has checked in")
	case !q.Until.IsZero() && q.Until.Before(q.Since):
		return httpapi.BadRequest("until is before since")
	case q.Since.After(q.Wall):
		return httpapi.BadRequest("since is in the future: the collectors' clock reads %s", q.Wall.UTC().Format(time.RFC3339))
	}
	q.Topology, q.Digest, q.Uses = o.topology, o.layoutDigest(), m.analysed(o).Uses
	if o.Flat { // no trace can cross its made-up links
		q.Uses = nil
	}
	answer, err := term.Read(r.Context(), m.Term, q.Answer)
	// A host that has only just stopped probing must not pass for watched up to the present.
	if err == nil && answer.Outcome == api.Clean && q.Until.IsZero() && m.eitherIdle(o, answer.A, answer.B) {
		q.Until = q.Wall
		answer, err = term.Read(r.Context(), m.Term, q.Answer)
	}
	switch {
	case errors.Is(err, watch.ErrNoSuchHost):
		return httpapi.Refuse(http.StatusNotFound, "%v", err)
	case errors.Is(err, watch.ErrNoPair):
		return httpapi.BadRequest("%v", err)
	case err != nil:
		return err
	}
	return httpapi.WriteJSON(w, answer)
}

func (m *Manager) eitherIdle(o *orders, a, b string) bool {
	for host := range m.notProbing(o) {
		if name := o.nameOf(host); name == a || name == b {
			return true
		}
	}
	return false
}
