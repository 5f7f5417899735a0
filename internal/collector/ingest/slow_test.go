package ingest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"dropsight/internal/api"
)

type replyWithDeadline struct {
	http.ResponseWriter
	conn net.Conn
}

func (w replyWithDeadline) SetReadDeadline(at time.Time) error { return w.conn.SetReadDeadline(at) }

func TestASlowBodyIsTakenAndATrickleIsNot(t *testing.T) {
	for _, c := range []struct {
		size, perSecond int
		taken           bool
	}{{256 << 10, 4 << 10, true}, {64 << 10, 1 << 10, false}, {1 << 20, 4 << 10, false}} {
		synctest.Test(t, func(t *testing.T) {
			server, agent := net.Pipe()
			_ = server.SetReadDeadline(time.Now().Add(20 * time.Second))
			go func() {
				for err := error(nil); err == nil; time.Sleep(time.Second) {
					_, err = agent.Write(make([]byte, c.perSecond))
				}
			}()
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", server)
			r.ContentLength = int64(c.size)
			w := replyWithDeadline{httptest.NewRecorder(), server}
			if _, err := NewGate().Admit(w, r, api.MaxUpload, func([]byte) error { return nil }); (err == nil) != c.taken {
				t.Errorf("%+v: %v", c, err)
			}
			server.Close()
			time.Sleep(time.Minute)
		})
	}
}

func TestSlowBacklogsHoldUpNoFreshReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		enters := func(host int, size int64) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
			r.RemoteAddr, r.ContentLength = fmt.Sprint(host, ":1"), size
			_, err := g.reserve(r)
			return err == nil
		}
		backlogs := 0
		for enters(backlogs, 256<<10) {
			backlogs++
		}
		if backlogs != 512 || !enters(backlogs, 40<<10) {
			t.Errorf("%d backlogs leave it no room", backlogs)
		}
	})
}
