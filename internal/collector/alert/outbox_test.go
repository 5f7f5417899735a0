package alert

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestSlowAnswersHoldUpNoOtherPage(t *testing.T) {
	const faults = 100
	r := newRig(t)
	r.sender.parallel, r.sender.most = 4, 512
	begun := 0
	r.sender.outbox.start = func(func()) { begun++ } // and never answered
	for i := range faults {
		r.put(fmt.Sprint(i))
	}
	for _, want := range []int{4, 12, 28, 60, faults} {
		if check(t, r.sender.round(t.Context())); begun != want {
			t.Fatalf("%d sends are under way, want %d", begun, want)
		}
		r.elapsed += roundEvery
	}
}

func TestAnEventOfGarbledPacketsFitsACommonServer(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 1<<20 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}))
	defer server.Close()
	f := &api.Finding{Flips: make([]api.Flip, 100_000)}
	if check(t, webhook{server.URL}.send(t.Context(), []Event{{Finding: f}})); len(f.Flips) != 100_000 {
		t.Error("the finding itself was cut")
	}
}

func TestARejectedBatchIsSplit(t *testing.T) {
	const faults = 200
	for name, test := range map[string]struct {
		rejects func([]Event) bool
		want    int
	}{
		"too large": {func(events []Event) bool { return len(events) > 7 }, faults},
		"one is spoilt": {func(events []Event) bool {
			return slices.ContainsFunc(events, func(e Event) bool { return e.Finding.ID == "3" })
		}, faults - 1},
		"all are rejected": {func([]Event) bool { return true }, 0},
	} {
		r, rejected := newRig(t), 0
		r.receiver.batch, r.receiver.send = faults, func(_ context.Context, events []Event) error {
			if test.rejects(events) {
				rejected++
				return errRejected
			}
			r.heard = append(r.heard, events...)
			return nil
		}
		for i := range faults {
			r.put(fmt.Sprint(i))
		}
		r.rounds(2)
		if len(r.heard) != test.want || rejected > 12 {
			t.Errorf("%s: %d pages after %d rejections, want %d", name, len(r.heard), rejected, test.want)
		}
	}
}
