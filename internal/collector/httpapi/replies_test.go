package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestStalledReadersHoldBoundedMemoryAndGiveWay(t *testing.T) {
	page := make([]byte, replyBytes/4)
	var holding atomic.Int64
	server := httptest.NewServer(NewReplies().Bound(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/wait":
			Idle(w, func() { _ = http.NewResponseController(w).Flush(); <-r.Context().Done() })
		case "/small":
			WriteBody(w, http.StatusOK, "text/plain", page[:100])
		default:
			holding.Add(1)
			defer holding.Add(-1)
			WriteBody(w, http.StatusOK, "text/plain", page)
		}
	})))
	t.Cleanup(server.Close)
	get := func(path string) (status int, body io.Reader) {
		resp, err := server.Client().Get(server.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { resp.Body.Close() })
		return resp.StatusCode, resp.Body
	}
	for range 2 * builders {
		get("/wait")
	}
	refused := 0
	for range 40 {
		if status, _ := get("/"); status == http.StatusTooManyRequests {
			refused++
		}
	}
	if status, _ := get("/small"); status != http.StatusOK || refused == 0 {
		t.Errorf("%d large replies were refused, and a small one got %d", refused, status)
	}
	time.Sleep(stalledAfter + 100*time.Millisecond)
	if n := holding.Load(); n > 4 {
		t.Errorf("%d replies are in memory, want 4 at most", n)
	}
	_, body := get("/")
	if n, err := io.Copy(io.Discard, body); err != nil || int(n) != len(page) {
		t.Errorf("a reader that reads got %d bytes: %v", n, err)
	}
}
