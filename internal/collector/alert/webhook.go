package alert

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"dropsight/internal/api"
)

// maxFlips keeps an event well under the 1 MiB that servers commonly take. Garbled packets give tens of thousands.
const maxFlips = api.CommonestFlips

// webhook takes each event as a POST of its own.
type webhook struct{ url string }

func webhookReceiver(u *url.URL) *receiver {
	return &receiver{send: webhook{u.String()}.send, batch: 1, parallel: 4, most: 512, hold: func() time.Duration { return 0 }, verifications: true}
}

func (w webhook) send(ctx context.Context, events []Event) error {
	for _, event := range events {
		if f := event.Finding; f != nil && len(f.Flips) >= maxFlips {
			event.Finding = new(*f)
			event.Finding.Flips, event.Finding.MoreFlips = f.Flips[:maxFlips], nil
		}
		if _, err := call(ctx, receiverClient, http.MethodPost, w.url, http.Header{"Idempotency-Key": {event.Key}}, event, nil); err != nil {
			return err
		}
	}
	return nil
}
