package alert

import (
	"fmt"
	"net/http"
	"net/http/httptest"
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
