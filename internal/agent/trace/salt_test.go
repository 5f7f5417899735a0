package trace

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestEachTraceHasLeadingBytesOfItsOwn(t *testing.T) {
	var leads [][]byte
	tr := New(func(o wire.Outgoing) error {
		leads = append(leads, o.Payload[:len(o.Payload)-int(o.TTL)])
		return nil
	})
	tr.budget.replies = rate.NewLimiter(100, 100)
	for i := range 2 {
		tr.Survey(api.Tuple{}, 0, Route{Hops: 2, KeyHops: 2}, api.Instant(0).Add(time.Duration(i+1)*time.Minute))
	}
	if len(leads) != 4 || !bytes.Equal(leads[0], leads[1]) || bytes.Equal(leads[0], leads[2]) {
		t.Errorf("two traces of two hops begin with %x", leads)
	}
}
