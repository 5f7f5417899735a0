package collector

import (
	"context"
	"fmt"
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// pathRelayTurn asks the leader whether an upload of some "records" may be saved now.
const pathRelayTurn = "/v1/relay/turn"

// takeTurn comes before a request with some reports is committed. Uploads of very many are saved one at a time
// in the whole group, since each holds up every node.
func (c *Collector) takeTurn(ctx context.Context, records int, part *api.Part) error {
	if part != nil {
		if part.N < part.Of {
			return nil
		}
		_, err := c.catchUps.Submit(struct{}{}, 1) // or it may not have applied the other parts
		if err == nil {
			err = c.node.View(func(tx *kv.Tx) error {
				records += store.StagedRecords(tx, *part)
				return nil
			})
		}
		if err != nil {
			return httpapi.Refuse(http.StatusServiceUnavailable, "%v", err)
		}
	}
	if records <= ingest.UnpacedRecords {
		return nil
	}
	var refusal error
	_, err := c.viaLeader(ctx, func(*Leader) error {
		refusal = c.gate.Pacer.Admit(uint64(records), clock.Mono())
		return nil
	}, func(leader string) error {
		_, err := c.relay(ctx, leader, fmt.Sprint(pathRelayTurn, "?records=", records), nil)
		switch httpapi.StatusOf(err) {
		case http.StatusTooManyRequests:
			refusal = ingest.ErrNotItsTurn
		default:
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return refusal
}

func (l *Leader) serveTurn(w http.ResponseWriter, r *http.Request) error {
	query := httpapi.NewParams(r)
	records := query.Number("records")
	if err := query.Err(); err != nil {
		return err
	}
	return httpapi.Done(w, l.gate.Pacer.Admit(records, clock.Mono()))
}
