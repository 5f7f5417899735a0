package peer

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
)

// ProxiedHeader keeps a request from being passed on twice.
const ProxiedHeader = "Dropsight-Proxied"

// Proxy asks the leader on behalf of a caller whose role has been checked. It gives up when this node stops following it.
func (c Client) Proxy(w http.ResponseWriter, r *http.Request, leader string) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	following := ctx
	go c.WhileFollowing(following, leader, func() {
		clock.Sleep(following, 200*time.Millisecond) // a leader that has handed over still answers
		cancel()
	})
	if r.URL.Path == api.PathBackup {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // the leader times it
	}
	var asked atomic.Bool
	command := r.Method != http.MethodGet && r.Method != http.MethodHead
	proxy := httputil.ReverseProxy{
		Transport: c.Node.Transport(),
		ErrorLog:  slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(&url.URL{Scheme: "https", Host: leader})
			p.Out.Header.Set(ProxiedHeader, c.Address)
			p.Out.Header.Del("Origin") // checked here, against the address that the browser used
			if command {               // see package turns
				if p.Out.Header.Set("Expect", "100-continue"); p.Out.Body == nil {
					p.Out.Body, p.Out.ContentLength = io.NopCloser(strings.NewReader("\n")), 1
				}
				p.Out.Body = watchedBody{p.Out.Body, &asked}
			}
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			if !asked.Load() {
				httpapi.WriteError(w, httpapi.Refuse(http.StatusServiceUnavailable, "the leader, %s, does not answer", leader))
			} else {
				httpapi.WriteError(w, httpapi.Refuse(http.StatusInternalServerError, "the leader, %s, did not answer, and may or may not have made the change", leader))
			}
		},
	}
	proxy.ServeHTTP(finalOnly{w}, r.WithContext(ctx))
}

// watchedBody notes when the leader has asked for it. Until then, that has done nothing.
type watchedBody struct {
	io.ReadCloser
	asked *atomic.Bool
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.asked.Store(true)
	return b.ReadCloser.Read(p)
}

// finalOnly keeps the leader's 100 Continue from a caller that did not ask for one. One that did gets this node's own.
type finalOnly struct{ http.ResponseWriter }

func (w finalOnly) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w finalOnly) WriteHeader(status int) {
	if status != http.StatusContinue {
		w.ResponseWriter.WriteHeader(status)
	}
}
