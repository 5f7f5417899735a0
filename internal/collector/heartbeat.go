package collector

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
)

// staleAfter is the age at which a heartbeat no longer tells the state of its agent.
const staleAfter = time.Second

// beat is a heartbeat on its way to the leader.
type beat struct {
	Body   []byte       // an api.Heartbeat as CBOR
	Source netip.Addr   // where it came from
	At     api.Instant  // when
	Holder creds.Holder // of the credentials that it came with

	answer answer
}

// answer is the leader's word on a beat.
type answer struct {
	Reply  []byte `cbor:",omitempty"` // an api.HeartbeatReply as CBOR, without the roster
	Roster string `cbor:",omitempty"` // the version of the roster that goes with it, if one does
	// A refusal has these instead.
	Status  int    `cbor:",omitempty"`
	Message string `cbor:",omitempty"`

	roster []byte
}

// beats are what a follower relays. It keeps the last roster, so that the leader sends each only once.
type beats struct {
	Beats  []*beat
	Roster string // the version that it has
}

type answers struct {
	Answers []answer
	Rosters map[string][]byte // by version, as CBOR
}

func (c *Collector) serveHeartbeat(w http.ResponseWriter, r *http.Request) error {
	caller := callerOf(r)
	b := &beat{Source: caller.Source, At: c.timeline.Now(), Holder: caller.Holder}
	release, err := c.gate.Admit(w, r, api.MaxUpload, func(body []byte) (err error) {
		if b.Body = body; !isCBOR(r) {
			b.Body, err = heartbeatFromJSON(body)
		}
		return err
	})
	if err != nil {
		return err
	}
	defer release()
	leader := c.cfg.Address
	if l := c.Leader(); l != nil {
		b.answer = l.answer(r.Context(), b)
	} else if c.stalls.Stalled(clock.Mono()) {
		return refuse(http.StatusServiceUnavailable, "this node was held up, so it cannot tell how old the heartbeat is")
	} else if leader, err = c.heartbeats.Submit(b, len(b.Body)); err != nil {
		return err
	}
	if b.answer.Status != 0 {
		return refuse(b.answer.Status, "%s", b.answer.Message)
	}
	c.stats.heartbeats.Add(1)
	w.Header().Set(api.LeaderHeader, leader)
	return b.answer.write(w, isCBOR(r))
}

func heartbeatFromJSON(body []byte) ([]byte, error) {
	var hb api.Heartbeat
	if err := json.Unmarshal(body, &hb); err != nil {
		return nil, malformed(err)
	}
	return api.Marshal(&hb)
}

// write adds the roster to the reply without encoding it again: all agents get the same bytes.
func (a *answer) write(w http.ResponseWriter, asCBOR bool) (err error) {
	body := a.Reply
	if a.roster != nil {
		fields := map[string]cbor.RawMessage{"roster": a.roster}
		if err := api.Unmarshal(a.Reply, &fields); err != nil {
			return err
		}
		if body, err = api.Marshal(fields); err != nil {
			return err
		}
	}
	if asCBOR {
		writeBody(w, http.StatusOK, api.ContentCBOR, body)
		return nil
	}
	var reply api.HeartbeatReply
	if err := api.Unmarshal(body, &reply); err != nil {
		return err
	}
	return writeJSON(w, reply)
}

// relayHeartbeats runs the intake of heartbeats.
func (c *Collector) relayHeartbeats() {
	var version string
	var roster []byte
	c.heartbeats.Run(0, func(ctx context.Context, batch []*beat) (string, error) {
		return c.viaLeader(ctx, func(l *Leader) error {
			l.answerAll(ctx, batch)
			return nil
		}, func(leader string) error {
			got, err := c.exchange(ctx, leader, beats{batch, version})
			if err != nil {
				return err
			}
			got.Rosters[version] = roster
			for i, a := range got.Answers {
				if a.Roster != "" {
					a.roster = got.Rosters[a.Roster]
					version, roster = a.Roster, a.roster
				}
				batch[i].answer = a
			}
			return nil
		})
	})
}

func (c *Collector) exchange(ctx context.Context, leader string, batch beats) (got answers, err error) {
	body, err := api.Marshal(batch)
	if err == nil {
		body, err = c.relay(ctx, leader, pathRelayHeartbeats, body)
	}
	if err == nil {
		err = api.Unmarshal(body, &got)
	}
	if err == nil && (len(got.Answers) != len(batch.Beats) || got.Rosters == nil) {
		err = errors.New("its answers do not fit the heartbeats")
	}
	return got, err
}

func (l *Leader) serveRelayedHeartbeats(w http.ResponseWriter, r *http.Request) error {
	var batch beats
	if err := readMessage(w, r, maxRelayed, &batch); err != nil {
		return err
	}
	l.answerAll(r.Context(), batch.Beats)
	reply := answers{Rosters: map[string][]byte{}}
	for _, b := range batch.Beats {
		if reply.Answers = append(reply.Answers, b.answer); b.answer.roster != nil && b.answer.Roster != batch.Roster {
			reply.Rosters[b.answer.Roster] = b.answer.roster
		}
	}
	body, err := api.Marshal(reply)
	if err == nil {
		writeBody(w, http.StatusOK, api.ContentCBOR, body)
	}
	return err
}

// answerAll takes a batch in turn, unless its agents may be waiting to be enrolled, which is done for all at once.
func (l *Leader) answerAll(ctx context.Context, batch []*beat) {
	var enrolling sync.WaitGroup
	defer enrolling.Wait()
	for _, b := range batch {
		if o := l.orders.Load(); o == nil || o.enrols() {
			enrolling.Go(func() { b.answer = l.answer(ctx, b) })
		} else {
			b.answer = l.answer(ctx, b)
		}
	}
}
