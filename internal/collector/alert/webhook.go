package alert

import (
	"context"
	"net/http"
)

// webhook takes each event as a POST of its own.
type webhook struct{ url string }

func (w webhook) send(ctx context.Context, events []Event) error {
	for _, event := range events {
		if _, err := call(ctx, http.MethodPost, w.url, http.Header{"Idempotency-Key": {event.Key}}, event, nil); err != nil {
			return err
		}
	}
	return nil
}
