package fleet

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/creds"
)

// staleAfter is the age at which a heartbeat no longer tells the state of its agent.
const staleAfter = time.Second

// Beat is a heartbeat on its way to the leader.
type Beat struct {
	Body   []byte       // an api.Heartbeat as CBOR
	Source netip.Addr   // where it came from
	At     api.Instant  // when
	Holder creds.Holder // of the credentials that it came with

	Answer Answer `cbor:"-"`
}

// Answer is the leader's word on a Beat.
type Answer struct {
	Reply  []byte       `cbor:",omitempty"` // an api.HeartbeatReply as CBOR, without the roster
	Roster string       `cbor:",omitempty"` // the version of the roster that goes with it, if one does
	Host   api.StableID `cbor:",omitempty"` // that the agent is admitted as
	// A refusal has these instead.
	Status  int    `cbor:",omitempty"`
	Message string `cbor:",omitempty"`

	RosterCBOR []byte `cbor:"-"` // that roster
	hasOrders  bool
}

// AnswerAll takes a batch in turn, unless its agents may be waiting to be enrolled, which is done for all at once.
func (m *Manager) AnswerAll(ctx context.Context, batch []*Beat) {
	var enrolling sync.WaitGroup
	defer m.withholdIfDeposed(ctx, batch)
	defer enrolling.Wait()
	for _, b := range batch {
		if o := m.orders.Load(); o == nil || o.enrols() {
			enrolling.Go(func() { b.Answer = m.answer(ctx, b) })
		} else {
			b.Answer = m.answer(ctx, b)
		}
	}
}

// Write adds the roster to the reply without encoding it again: all agents get the same bytes.
func (a *Answer) Write(w http.ResponseWriter, asCBOR bool) (err error) {
	body := a.Reply
	if a.RosterCBOR != nil {
		fields := map[string]cbor.RawMessage{"roster": a.RosterCBOR}
		if err := api.Unmarshal(a.Reply, &fields); err != nil {
			return err
		}
		if body, err = api.Marshal(fields); err != nil {
			return err
		}
	}
	if asCBOR {
		httpapi.WriteBody(w, http.StatusOK, api.ContentCBOR, body)
		return nil
	}
	var reply api.HeartbeatReply
	if err := api.Unmarshal(body, &reply); err != nil {
		return err
	}
	return httpapi.WriteJSON(w, reply)
}
