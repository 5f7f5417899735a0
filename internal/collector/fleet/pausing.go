package fleet

import (
	"context"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/turns"
)

// maxRemarks bounds the "by" and "note" of a pause or a revocation, in bytes.
const maxRemarks = 1000

func checkRemarks(by, note string) error {
	if len(by)+len(note) > maxRemarks {
		return httpapi.BadRequest(`"by" and "note" may have %d bytes together`, maxRemarks)
	}
	return nil
}

// ServePause pauses or resumes hosts.
func (m *Manager) ServePause(w http.ResponseWriter, r *http.Request) error {
	var request api.PauseRequest
	if err := httpapi.ReadExactly(w, r, &request); err != nil {
		return err
	}
	refusal := checkRemarks(request.By, request.Note)
	if refusal != nil {
		return refusal
	}
	m.spreading.Add(1)
	err := m.amendPauses(func(s *settings) { s.Pauses, refusal = s.Pauses.Apply(s.topology, request, m.Wall()) })
	if turns.Pass(r.Context()); err == nil && refusal == nil && request.Resume && m.orders.Load().outdated {
		_ = m.amend(func(*settings) {}) // the resume is saved, and Govern or the next leader plans if this fails
	}
	go func() {
		defer m.spreading.Add(-1)
		if err == nil && refusal == nil {
			m.wake()
			m.remind()
		}
	}()
	if refusal != nil {
		return httpapi.Refuse(http.StatusNotFound, "%v", refusal)
	} else if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, m.pauseStatus(m.orders.Load())) // it is done, even if the term has ended since
}

// PauseStatus returns the pauses, and how far agents have followed them.
func (m *Manager) PauseStatus(ctx context.Context) (*api.PauseStatus, error) {
	o, err := m.confirmedOrders(ctx)
	if err != nil {
		return nil, err
	}
	return m.pauseStatus(o), nil
}

func (m *Manager) pauseStatus(o *orders) *api.PauseStatus {
	s := &api.PauseStatus{Pauses: o.Pauses.Listed(o.topology), Hosts: len(o.hosts), Paused: len(o.paused)}
	m.eachUntold(o, func(name string, paused bool, reach reach) {
		if paused {
			s.Untold++
		}
		switch {
		case reach == running:
			s.Waiting.Add(name)
		case reach == unheard:
			s.Silent.Add(name)
		case paused:
			s.Stopped.Add(name)
		}
	})
	return s
}

// reach is whether an agent can be told anything.
type reach int

const (
	running reach = iota
	unheard
	notRunning
)

// eachUntold visits each agent that is not known to follow the pauses.
func (m *Manager) eachUntold(o *orders, visit func(name string, paused bool, reach reach)) {
	if o.plan == nil {
		return
	}
	now := clock.Mono()
	m.registry.each(o, func(name string, a *agent) {
		host, _ := o.named(name)
		state := m.registry.state(o, name, now)
		switch told := a != nil && a.holds.paused == o.paused[host] && (a.holds.paused || a.holds.skips == o.skips.tag); {
		case told:
		case state == "never-seen" || state == "stopped":
			visit(name, o.paused[host], notRunning)
		case state == "silent":
			visit(name, o.paused[host], unheard)
		default:
			visit(name, o.paused[host], running)
		}
	})
}

// remind wakes again the last few agents to follow a pause. Their call may have been lost, or an older heartbeat may have overtaken their answer.
func (m *Manager) remind() {
	const every, times, few = 500 * time.Millisecond, 20, 1000
	for range times {
		var untold []string
		if !clock.Sleep(m.Ctx, every) {
			return
		}
		m.eachUntold(m.orders.Load(), func(name string, _ bool, reach reach) {
			if reach == running {
				untold = append(untold, name)
			}
		})
		if len(untold) == 0 {
			return
		} else if len(untold) <= few {
			m.wake(untold...)
		}
	}
}
