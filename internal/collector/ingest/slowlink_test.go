package ingest

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"dropsight/internal/api"
)

// After a timeout an agent sends parts of 256 KiB: see TestABatchThatALinkIsTooSlowForGoesInParts.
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
		r.ContentLength = 256 << 10
		w := replyWithDeadline{httptest.NewRecorder(), server}
		_, failure = NewGate().Admit(w, r, api.MaxUpload, func([]byte) error { return nil })
		server.Close()
		time.Sleep(time.Minute)
	})
	if failure != nil {
		t.Error(failure)
	}
}
