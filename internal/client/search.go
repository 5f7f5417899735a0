package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// patience is how long a call keeps starting attempts.
const patience = 5 * time.Second

// request is one call, and how eagerly to pursue it.
type request struct {
	method, path, media string
	body                []byte
	sink                io.Writer // if set, a good reply is streamed to it

	once    bool          // only one node may have it at a time; unless it is a GET, no other once that may have acted on it
	hedge   time.Duration // the silence after which other nodes are asked as well
	pause   time.Duration // the least time from a failure to the next attempt
	timeout time.Duration // for one node's reply to begin
	watched bool          // hedge and timeout allow for the body's progress: see flows
	small   bool          // it is an agent's, and may go on a stream
}

// command reports whether the request is a change that is not safe to repeat.
func (r *request) command() bool { return r.once && r.method != http.MethodGet }

// search looks for the node that will answer a request.
//
// A silent node is hedged against early but given up late: while its attempt stays open, the others are asked.
// The first answer counts, so no timeout has to tell a slow node from a lost one.
type search struct {
	request
	client *Client

	queue    []string // least recently tried first
	open     map[string]bool
	started  map[string]time.Duration // each node's last attempt, on clock.Mono
	failures Unreachable
	outcomes chan outcome
	flows    flows

	claimed atomic.Pointer[string] // the node that a request marked once was written to
}

type outcome struct {
	node   string
	answer *answer
	err    error
}

func (c *Client) call(ctx context.Context, r request) (reply, error) {
	c.followCredentials()
	s := &search{
		request: r, client: c, queue: c.candidates(), outcomes: make(chan outcome),
		open: map[string]bool{}, started: map[string]time.Duration{}, failures: Unreachable{},
	}
	if len(s.queue) == 0 {
		return reply{}, errors.New("no collector address was given")
	}
	return s.run(ctx)
}

func (s *search) run(ctx context.Context) (reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := clock.Mono() + s.hedge + patience
	s.startNext(ctx)
	timer := time.NewTimer(jitter(s.hedge))
	defer timer.Stop()
	for {
		least := s.hedge // until the next attempt
		select {
		case <-ctx.Done():
			return reply{}, s.abandoned(ctx.Err())
		case <-timer.C:
			now := clock.Mono()
			busy := s.flows.busy(s.open, now)
			if busy {
				deadline = now + s.hedge + patience
			}
			if now > deadline && len(s.open) == 0 {
				return reply{}, s.failures
			}
			if now <= deadline && s.claimed.Load() == nil && !busy {
				s.startNext(ctx)
			}
		case o := <-s.outcomes:
			delete(s.open, o.node)
			if o.err == nil {
				r, final, err := o.answer.finish(s.sink)
				// An agent's request is safe to repeat, so it need not end at a node that lost its leader.
				if o.err = err; final && (s.once || s.method == http.MethodGet || StatusOf(err) != http.StatusInternalServerError) {
					r.spread, _ = time.ParseDuration(o.answer.Header.Get(api.SpreadHeader))
					s.client.answered(o.node, o.answer.Close)
					s.client.move(o.answer.Header.Get(api.MoveHeader))
					return r, err
				}
			}
			s.failures[o.node] = o.err
			refusal, refused := errors.AsType[*Refusal](o.err)
			if s.release(o.node) && !refused && s.method != http.MethodGet {
				return reply{}, fmt.Errorf("%s did not answer, and %w: %w", o.node, errUnsure, o.err)
			}
			if len(s.failures) == len(s.queue) && s.failures.Mistrusted() {
				return reply{}, s.failures
			}
			switch referred := refused && refusal.leader != ""; {
			case referred && s.open[refusal.leader]: // it lives, and asking around would only slow it more
			case referred && s.worthAsking(refusal.leader):
				s.start(ctx, refusal.leader)
			default:
				least = s.pause
			}
		}
		timer.Reset(s.client.pause(least))
	}
}

// worthAsking reports whether to follow a referral at once. Until an election ends, referrals name the lost leader.
func (s *search) worthAsking(node string) bool {
	started, tried := s.started[node]
	return !tried || clock.Mono()-started > time.Second
}

// startNext starts an attempt on the idle node that has waited longest, if there is one.
func (s *search) startNext(ctx context.Context) {
	if i := slices.IndexFunc(s.queue, func(node string) bool { return !s.open[node] }); i >= 0 {
		s.start(ctx, s.queue[i])
	}
}

func (s *search) start(ctx context.Context, node string) {
	s.queue = append(slices.DeleteFunc(s.queue, func(n string) bool { return n == node }), node)
	s.open[node], s.started[node] = true, clock.Mono()
	go func() {
		answer, err := s.attempt(ctx, node)
		select {
		case s.outcomes <- outcome{node, answer, err}:
		case <-ctx.Done():
		}
	}()
}

// claim reports whether node is the one that gets the request.
func (s *search) claim(node string) bool {
	if s.claimed.CompareAndSwap(nil, &node) {
		return true
	}
	holder := s.claimed.Load()
	return holder != nil && *holder == node
}

// release reports whether node held the claim.
func (s *search) release(node string) bool {
	holder := s.claimed.Load()
	return holder != nil && *holder == node && s.claimed.CompareAndSwap(holder, nil)
}

func (s *search) abandoned(cause error) error {
	for node := range s.open {
		if s.failures[node] == nil {
			s.failures[node] = errNoAnswer
		}
	}
	return fmt.Errorf("%w: %w", cause, s.failures)
}
