package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/api"
)

// A node that stops in good order knows all that it has promised, and leaves that with a few others. If they still have it
// at its next start, it needs nobody else's word, whatever became of its disk. So it can restart while another node is down.
//
// A will must serve one start only. Every start hears one of the holders, which then gives the will to no later one.
// A holder that restarts forgets it.
const (
	pathWill = PathPrefix + "will"
	// A node that stops waits willHaste for all the others, and up to willTimeout for each step that its will needs.
	willHaste, willTimeout = 300 * time.Millisecond, 1500 * time.Millisecond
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
	asker  string // the session that has the ticket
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

	// No start is sure without one of so many, and no change of members either.
	others := without(m.Members.Voters, s.cfg.Address)
	holders := (len(others) + 1) / 2
	var tickets map[string]string
	for _, patience := range []time.Duration{willHaste, willTimeout} {
		if w.Holders, tickets = s.findHolders(others, patience); len(w.Holders) >= holders {
			break
		}
	}
	err := errors.New("too few of them answer")
	if len(w.Holders) >= holders {
		w.Holders = w.Holders[:holders]
		err = s.deposit(w, tickets)
	}
	if err != nil {
		s.cfg.Log.Info("left no word with the other nodes, so the next start waits as after a crash", "because", err)
	}
}

// findHolders returns the nodes that would keep a will, and their tickets. The leader is first, as the likeliest to stay up.
func (s *session) findHolders(others []string, patience time.Duration) (holders []string, tickets map[string]string) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	answers, _ := s.askEach(ctx, others, question{})
	tickets, leader := map[string]string{}, s.leader.Load()
	for _, address := range others {
		if tickets[address] = answers[address].Ticket; tickets[address] == "" {
			continue
		}
		if leader != nil && *leader == address {
			holders = slices.Insert(holders, 0, address)
		} else {
			holders = append(holders, address)
		}
	}
	return holders, tickets
}

func (s *session) deposit(w will, tickets map[string]string) error {
	ctx, cancel := context.WithTimeout(context.Background(), willTimeout)
	defer cancel()
	var telling errgroup.Group
	for _, address := range w.Holders {
		w.Ticket = tickets[address]
		body, err := api.Marshal(w)
		telling.Go(func() error {
			if err == nil {
				_, err = s.request(ctx, s.calling, address, pathWill, bytes.NewReader(body))
			}
			return err
		})
	}
	return telling.Wait()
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

// readWill returns the ticket of a node's session, and its will if this is its first session since. It runs in the loop.
func (s *session) readWill(from, session string) (ticket string, _ *will) {
	e := s.estates[from]
	if e.will != nil && session != "" && e.will.Session == session { // a question that it gave up on has come after its will
		return "", nil
	}
	// With --trust-disk, a node may have run without asking.
	if e.heir == "" && s.heard[idOf(from)].Before(e.left.Add(2*sendTimeout)) {
		e.heir = session
	}
	if e.will != nil && (session == "" || session != e.heir || s.change > e.will.Applied) {
		e.will = nil
	}
	if session == "" || session != e.asker {
		e.ticket, e.asker = rand.Text(), session
	}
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
