package ingest

import (
	"bytes"
	"context"
	"fmt"
	"io"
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

func TestSlowUploadsOfAnySizeHoldUpNoneThatArrivesSwiftly(t *testing.T) {
	for _, size := range []int{124 << 10, 512 << 10} {
		synctest.Test(t, func(t *testing.T) {
			g, sent := NewGate(), bytes.Repeat([]byte("abc"), size/3)
			admit := func(host int, body io.Reader) error {
				r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.PathReports, body)
				r.RemoteAddr, r.ContentLength = fmt.Sprint(host, ":1"), int64(len(sent))
				release, err := g.Admit(httptest.NewRecorder(), r, api.MaxUpload, func(got []byte) error {
					if !bytes.Equal(got, sent) {
						return io.ErrUnexpectedEOF
					}
					return nil
				})
				if err == nil {
					release()
				}
				return err
			}
			for host := range 400 {
				body, agent := io.Pipe()
				time.AfterFunc(time.Minute, func() { agent.Close() })
				go func() { _ = admit(host, body) }()
			}
			time.Sleep(2 * time.Second)
			began := time.Now()
			if err := admit(400, bytes.NewReader(sent)); err != nil || time.Since(began) > 0 {
				t.Errorf("%d bytes took %v: %v", size, time.Since(began), err)
			}
			time.Sleep(2 * time.Minute)
		})
	}
}
