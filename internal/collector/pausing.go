package collector

import (
	"context"
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// maxRemarks bounds the "by" and "note" of a pause or a revocation, in bytes.
const maxRemarks = 1000

func checkRemarks(by, note string) error {
	if len(by)+len(note) > maxRemarks {
		return badRequest(`"by" and "note" may have %d bytes together`, maxRemarks)
	}
	return nil
}

func (l *Leader) servePause(w http.ResponseWriter, r *http.Request) error {
	var request api.PauseRequest
	if err := readExactly(w, r, &request); err != nil {
		return err
	}
	refusal := checkRemarks(request.By, request.Note)
	if refusal != nil {
		return refusal
	}
	err := l.amend(func(s *settings) { s.Pauses, refusal = s.Pauses.Apply(s.topology, request, clock.Wall().UTC()) })
	if refusal != nil {
		return refuse(http.StatusNotFound, "%v", refusal)
	} else if err != nil {
		return err
	}
	l.wake()
	return query((*Leader).pauseStatus)(l, w, r)
}

func (l *Leader) pauseStatus(ctx context.Context) (*api.PauseStatus, error) {
	o, err := l.confirmedOrders(ctx)
	if err != nil {
		return nil, err
	}
	s := &api.PauseStatus{Pauses: append([]api.Pause{}, o.Pauses...), Hosts: len(o.hosts), Paused: len(o.paused)}
	if o.plan == nil {
		return s, nil
	}
	now := clock.Mono()
	l.fleet.each(o, func(name string, a *agent) {
		host, _ := o.named(name)
		state := l.fleet.state(o, name, now)
		switch told := a != nil && a.holds.skips == o.skipsOf(host).tag; {
		case told || state == "never-seen" || state == "stopped":
		case state == "silent":
			s.Silent.Add(name)
		default:
			s.Waiting.Add(name)
		}
	})
	return s, nil
}
