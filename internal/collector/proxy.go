package collector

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
)

// proxiedHeader keeps a request from being passed on twice.
const proxiedHeader = "Dropsight-Proxied"

// proxy asks the leader on behalf of a caller whose role has been checked. It gives up when this node stops following it.
func (c *Collector) proxy(w http.ResponseWriter, r *http.Request, leader string) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go c.whileFollowing(ctx, leader, func() {
		pause(ctx, 200*time.Millisecond, nil) // a leader that has handed over still answers
		cancel()
	})
	if r.URL.Path == api.PathBackup {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // the leader times it
	}
	proxy := httputil.ReverseProxy{
		Transport: c.node.Transport(),
		ErrorLog:  slog.NewLogLogger(c.cfg.Log.Handler(), slog.LevelDebug),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(&url.URL{Scheme: "https", Host: leader})
			p.Out.Header.Set(proxiedHeader, c.cfg.Address)
			p.Out.Header.Del("Origin") // checked here, against the address that the browser used
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if op, ok := errors.AsType[*net.OpError](err); r.Method == http.MethodGet || ok && op.Op == "dial" {
				writeError(w, refuse(http.StatusServiceUnavailable, "the leader, %s, does not answer", leader))
			} else {
				writeError(w, refuse(http.StatusInternalServerError, "the leader, %s, did not answer, and may or may not have made the change", leader))
			}
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}
