package peer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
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
	go c.WhileFollowing(ctx, leader, func() {
		clock.Sleep(ctx, 200*time.Millisecond) // a leader that has handed over still answers
		cancel()
	})
	if r.URL.Path == api.PathBackup {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // the leader times it
	}
	proxy := httputil.ReverseProxy{
		Transport: c.Node.Transport(),
		ErrorLog:  slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(&url.URL{Scheme: "https", Host: leader})
			p.Out.Header.Set(ProxiedHeader, c.Address)
			p.Out.Header.Del("Origin") // checked here, against the address that the browser used
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if op, ok := errors.AsType[*net.OpError](err); r.Method == http.MethodGet || ok && op.Op == "dial" {
				httpapi.WriteError(w, httpapi.Refuse(http.StatusServiceUnavailable, "the leader, %s, does not answer", leader))
			} else {
				httpapi.WriteError(w, httpapi.Refuse(http.StatusInternalServerError, "the leader, %s, did not answer, and may or may not have made the change", leader))
			}
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}
