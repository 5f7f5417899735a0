package collector

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
)

// beats are what a follower relays. It keeps the last roster, so that the leader sends each only once.
type beats struct {
	Beats  []*fleet.Beat
	Roster string // the version that it has
}

type answers struct {
	Answers []fleet.Answer
	Rosters map[string][]byte // by version, as CBOR
}

func (c *Collector) serveHeartbeat(w http.ResponseWriter, r *http.Request) error {
	caller := fleet.CallerOf(r)
	b := &fleet.Beat{Source: caller.Source, At: c.timeline.Now(), Holder: caller.Holder}
	release, err := c.gate.Admit(w, r, api.MaxUpload, func(body []byte) (err error) {
		if b.Body = body; !httpapi.IsCBOR(r) {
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
		b.Answer = l.manager.Answer(r.Context(), b)
	} else if c.stalls.Stalled(clock.Mono()) {
		return httpapi.Refuse(http.StatusServiceUnavailable, "this node was held up, so it cannot tell how old the heartbeat is")
	} else if leader, err = c.heartbeats.Submit(b, len(b.Body)); err != nil {
		return fleet.Repeatable(err)
	}
	if b.Answer.Status != 0 {
		return httpapi.Refuse(b.Answer.Status, "%s", b.Answer.Message)
	}
	c.stats.heartbeats.Add(1)
	c.timeline.Heard(b.Answer.Host)
	w.Header().Set(api.LeaderHeader, leader)
	return b.Answer.Write(w, httpapi.IsCBOR(r))
}

func heartbeatFromJSON(body []byte) ([]byte, error) {
	var hb api.Heartbeat
	if err := json.Unmarshal(body, &hb); err != nil {
		return nil, httpapi.Malformed(err)
	}
	body, err := api.Marshal(&hb)
	if len(body) > 2*api.MaxUpload { // CBOR spells out the fields that JSON may leave out
		return nil, httpapi.Refuse(http.StatusRequestEntityTooLarge, "the heartbeat has too many entries")
	}
	return body, err
}

// busyPeriod is the least time between a busy node's batches of heartbeats. A batch costs the leader as much as a heartbeat in it.
const busyPeriod = 3 * time.Millisecond

func (c *Collector) heartbeatPeriod() time.Duration {
	if c.conns.Many() {
		return busyPeriod
	}
	return 0
}

// relayHeartbeats runs the intake of heartbeats.
func (c *Collector) relayHeartbeats() {
	var version string
	var roster []byte
	c.heartbeats.RunPaced(c.heartbeatPeriod, func(ctx context.Context, batch []*fleet.Beat) (string, error) {
		return c.viaLeader(ctx, func(l *Leader) error {
			l.manager.AnswerAll(ctx, batch)
			return nil
		}, func(leader string) error {
			got, err := c.exchange(ctx, leader, beats{batch, version})
			if err != nil {
				return err
			}
			got.Rosters[version] = roster
			for i, a := range got.Answers {
				if a.Roster != "" {
					a.RosterCBOR = got.Rosters[a.Roster]
					version, roster = a.Roster, a.RosterCBOR
				}
				batch[i].Answer = a
			}
			return nil
		})
	})
}

func (c *Collector) exchange(ctx context.Context, leader string, batch beats) (got answers, err error) {
	body, err := api.Marshal(&batch)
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
	if err := httpapi.ReadMessage(w, r, maxRelayed, &batch); err != nil {
		return err
	}
	l.manager.AnswerAll(r.Context(), batch.Beats)
	reply := answers{Rosters: map[string][]byte{}}
	for _, b := range batch.Beats {
		if b.Answer.Status == 0 {
			l.timeline.Heard(b.Answer.Host)
		}
		if reply.Answers = append(reply.Answers, b.Answer); b.Answer.RosterCBOR != nil && b.Answer.Roster != batch.Roster {
			reply.Rosters[b.Answer.Roster] = b.Answer.RosterCBOR
		}
	}
	body, err := api.Marshal(reply)
	if err == nil {
		httpapi.WriteBody(w, http.StatusOK, api.ContentCBOR, body)
	}
	return err
}
