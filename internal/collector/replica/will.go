package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
)

// A node that stops in good order knows all that it has promised, and leaves that with a few others. If they still have it
// at its next start, it needs nobody else's word, whatever became of its disk. So it can restart while another node is down.
//
// A will must serve one start only. Every start hears one of the holders, which then gives the will to no later one.
// A holder that restarts forgets it.
const (
	pathWill = PathPrefix + "will"
	// willTimeout bounds each of the two requests that leave a will, and so what a silent node adds to a stop.
	willTimeout = 300 * time.Millisecond
)

type will struct {
	Session string   `json:"session"` // that left it
	Promise promise  `json:"promise"`
	Applied uint64   `json:"applied"` // a later change of members voids it
	Holders []string `json:"holders"`
	Ticket  string   `json:"ticket"` // from the holder's last answer, so that a will that comes after the next start is refused
}

// estate is what a node keeps of another's will.
type estate struct {
	ticket string
	will   *will
	left   time.Time
	heir   string // the session that first asked for it
}

// leaveWill runs once nothing else of the session does.
func (s *session) leaveWill() {
	m := s.applied.get()
	if s.promise == nil || s.change > m.Applied.Index || !slices.Contains(m.Members.Voters, s.cfg.Address) {
		return
	}
	w := will{Session: s.id, Promise: *s.promise, Applied: m.Applied.Index}
	w.Promise.extend(s.raft.BasicStatus().GetTerm(), s.log.last()) // nothing is confirmed before it is saved

	// No start is sure without one of so many, and no change of members either. The leader is the likeliest to stay up.
	others := without(m.Members.Voters, s.cfg.Address)
	holders := (len(others) + 1) / 2
	asking, cancel := context.WithTimeout(context.Background(), willTimeout)
	defer cancel()
	answers, _ := s.askEach(asking, others, question{})
	for _, address := range others {
		if leader := s.leader.Load(); answers[address].Ticket != "" && leader != nil && *leader == address {
			w.Holders = slices.Insert(w.Holders, 0, address)
		} else if answers[address].Ticket != "" {
			w.Holders = append(w.Holders, address)
		}
	}
	if len(w.Holders) < holders {
		return
	}
	w.Holders = w.Holders[:holders]
	telling, cancel := context.WithTimeout(context.Background(), willTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, address := range w.Holders {
		w.Ticket = answers[address].Ticket
		if body, err := api.Marshal(w); err == nil {
			wg.Go(func() { _, _ = s.request(telling, s.calling, address, pathWill, bytes.NewReader(body)) }) // the next start then does without
		}
	}
	wg.Wait()
}

func (s *session) serveWill(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, api.MaxUpload))
	if err != nil {
		return err
	}
	var left will
	if err := api.Unmarshal(body, &left); err != nil {
		return err
	}
	if kept, _ := ask(s, func() bool { return s.keepWill(r.Header.Get(fromHeader), left) }); !kept {
		return errors.New("the node has asked again since")
	}
	return nil
}

// keepWill runs in the loop.
func (s *session) keepWill(from string, w will) bool {
	if w.Ticket == "" || w.Ticket != s.estates[from].ticket {
		return false
	}
	s.estates[from] = estate{will: &w, left: time.Now()}
	return true
}

// readWill returns a new ticket for a node that asks, and its will if this is its first session since. It runs in the loop.
func (s *session) readWill(from, session string) (ticket string, _ *will) {
	e := s.estates[from]
	// With --trust-disk, a node may have run without asking.
	if e.heir == "" && s.heard[idOf(from)].Before(e.left.Add(2*sendTimeout)) {
		e.heir = session
	}
	if e.will != nil && (session == "" || session != e.heir || s.change > e.will.Applied) {
		e.will = nil
	}
	e.ticket = rand.Text()
	s.estates[from] = e
	return e.ticket, e.will
}

// will returns this node's will if all its holders have given it, and otherwise nil.
func (c *census) will() *will {
	for _, a := range c.answers {
		lacks := func(holder string) bool {
			theirs := c.answers[holder].Will
			return theirs == nil || theirs.Session != a.Will.Session
		}
		if a.Will != nil && !slices.ContainsFunc(a.Will.Holders, lacks) {
			return a.Will
		}
	}
	return nil
}
