package web

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
)

// maxForm bounds the body of a POST, in bytes.
const maxForm = 16 << 10

// A browser has six connections to the gateway for all of its tabs. While the collectors do not answer, reads must leave some for loading the page.
const (
	stallsAfter = time.Second
	mostStalled = 3
)

var errStalled = errors.New("the collectors have yet to answer earlier requests")

// Collectors is the part of client.Client that the gateway uses.
type Collectors interface {
	Do(ctx context.Context, method, path string, in, out any) error
}

// Gateway serves the page on loopback and makes the page's requests with credentials that the browser never sees.
//
// Every request for data must carry the gateway's random token in a header. A browser never adds that by itself,
// as it would a cookie, so other sites and other local servers can neither borrow nor learn it.
type Gateway struct {
	listener   net.Listener
	collectors Collectors
	session    Session
	token      string
	stalled    atomic.Int32 // reads
}

// NewGateway returns a gateway on l, which must be a loopback listener. role is that of the collectors' client.
func NewGateway(l net.Listener, collectors Collectors, role creds.Role) (*Gateway, error) {
	if address := l.Addr().String(); !loopback(address) {
		return nil, errNotLoopback(address)
	}
	return &Gateway{listener: l, collectors: collectors, session: Session{Operator: role.Can(creds.Operator), User: os.Getenv("USER")}, token: rand.Text()}, nil
}

// URL is the address to open. The token is in the fragment, which browsers do not send.
func (g *Gateway) URL() string { return "http://" + g.listener.Addr().String() + "/#token=" + g.token }

// Serve answers until ctx ends, and closes the listener.
func (g *Gateway) Serve(ctx context.Context) error {
	server := &http.Server{Handler: g.handler(), ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(g.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (g *Gateway) handler() http.Handler {
	mux := http.NewServeMux()
	for _, pattern := range PagePatterns() {
		mux.Handle(pattern, Page())
	}
	mux.Handle("GET "+PathSession, g.withToken(g.session.ServeHTTP))
	// Only what the page needs: the token is worth less than the credentials.
	for _, route := range []string{
		"GET " + api.PathOverview, "GET " + api.PathFabric, "GET " + api.PathLoss, "GET " + api.PathCoverage, "GET " + api.PathLatency,
		"GET " + api.PathObservedTopology,
		"GET " + api.PathFindings, "GET " + api.PathFindings + "/{id}", "GET " + api.PathMutes, "GET " + api.PathBetween,
		"POST " + api.PathFindings + "/{id}/ack", "POST " + api.PathMutes, "POST " + api.PathVerify,
		"POST " + api.PathVerifyBatch, "POST " + api.PathAcks, "GET " + api.PathImpact, "GET " + api.PathFlow, "GET " + api.PathReview,
	} {
		mux.Handle(route, g.withToken(g.forward))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !loopback(r.Host) { // a site that has pointed its own name at this machine
			reply(w, http.StatusForbidden, api.Error{Message: "open this page as localhost or 127.0.0.1"})
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func (g *Gateway) withToken(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+g.token)) != 1 {
			reply(w, http.StatusUnauthorized, api.Error{Message: "open the address that dropsight printed, with its token"})
			return
		}
		next(w, r)
	}
}

func (g *Gateway) forward(w http.ResponseWriter, r *http.Request) {
	var in any
	if r.Method == http.MethodPost {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxForm))
		if err != nil || !json.Valid(body) {
			reply(w, http.StatusBadRequest, api.Error{Message: "the body must be JSON, and at most 16 KiB"})
			return
		}
		in = json.RawMessage(body)
	}
	var out []byte
	var err error
	if do := func(ctx context.Context) error { return g.collectors.Do(ctx, r.Method, r.URL.RequestURI(), in, &out) }; in == nil {
		err = g.read(r.Context(), do)
	} else {
		err = do(r.Context())
	}
	switch refusal, refused := errors.AsType[*client.Refusal](err); {
	case refused:
		reply(w, refusal.Status, api.Error{Message: refusal.Message})
	case err != nil:
		reply(w, http.StatusBadGateway, api.Error{Message: err.Error()})
	case len(out) == 0:
		w.WriteHeader(http.StatusNoContent)
	default:
		reply(w, http.StatusOK, json.RawMessage(out))
	}
}

// read gives up on a request that would be one too many to stall.
func (g *Gateway) read(ctx context.Context, do func(context.Context) error) error {
	if g.stalled.Load() >= mostStalled {
		return errStalled
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- do(ctx) }()
	select {
	case err := <-done:
		return err
	case <-time.After(stallsAfter):
	}
	defer g.stalled.Add(-1)
	if g.stalled.Add(1) <= mostStalled {
		return <-done
	}
	if cancel(); <-done == nil { // it was answered just then
		return nil
	}
	return errStalled
}
