package ingest

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
)

// An agent sends up to 512 KiB in one request, however slow its link is.
func TestABacklogCrossesALinkOf24Kbit(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		server, agent := net.Pipe()
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = agent.Write(make([]byte, 3000))
			}
		}()
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", server)
		r.ContentLength = 512 << 10
		w := replyWithDeadline{httptest.NewRecorder(), server}
		_, failure = NewGate().Admit(w, r, api.MaxUpload, func([]byte) error { return nil })
		server.Close()
		time.Sleep(time.Minute)
	})
	known.Expect(t, "very-slow-link", "timeout", failure)
}
