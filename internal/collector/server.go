package collector

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/contain"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/peer"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/timeline"
	"dropsight/internal/creds"
	"dropsight/internal/stream"
)

const (
	headerTimeout = 10 * time.Second
	bodyTimeout   = 20 * time.Second
	writeTimeout  = 2 * time.Minute
	idleTimeout   = 2 * time.Minute
	// takeoverWait is how long a request waits for a node that has just been elected to catch up.
	takeoverWait = time.Second
)

// Listen opens a node's port. Idle connections are closed by a timer, so the kernel need not probe each of them.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
}

// Handle adds a route that any node answers, for those who can act as role.
func (c *Collector) Handle(pattern string, role creds.Role, h http.Handler) {
	c.roles[pattern] = role
	if role == creds.Viewer {
		h = c.replies.Bound(h)
	}
	c.mux.Handle(pattern, c.forRole(role, h))
}

func (c *Collector) forRole(role creds.Role, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch has := c.cfg.Credentials.PeerRole(r.TLS); {
		case has == "":
			w.Header().Set("Connection", "close")
			httpapi.WriteError(w, httpapi.Refuse(http.StatusUnauthorized, "these credentials are not, or no longer, the fleet's"))
		case !has.Can(role):
			httpapi.WriteError(w, httpapi.Refuse(http.StatusForbidden, "this needs the credentials in %s, not %s", role.File(), has.File()))
		default:
			h.ServeHTTP(w, r)
		}
	})
}

// handleStreamed adds a route for agents whose requests may also come on a stream, or begin one.
func (c *Collector) handleStreamed(pattern string, h http.Handler) {
	c.streamed.Handle(pattern, c.forRole(creds.Agent, h))
	c.Handle(pattern, creds.Agent, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stream.Wanted(r) && !httpapi.Expired(r) {
			c.streams.Accept(w, r)
			return
		}
		if c.conns.Many() {
			stream.Offer(w)
		}
		h.ServeHTTP(w, r)
	}))
}

// fromAgent makes the handler of a heartbeat or an upload.
func (c *Collector) fromAgent(h func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = fleet.WithCaller(r, c.cfg.Credentials, c.timeline.Wall())
		if httpapi.Expired(r) {
			w.Header().Set("Connection", "close")
		}
		if c.mustWaitForTimeline(r) {
			const why = "this agent is ahead of the fleet timeline, and most others have yet to say whether they are"
			httpapi.WriteError(w, httpapi.Refuse(http.StatusServiceUnavailable, why))
			return
		}
		if spread := c.conns.Spread(); spread > 0 {
			w.Header().Set(api.SpreadHeader, spread.String())
		}
		if l := c.Leader(); l != nil {
			l.shedding.advise(w)
		}
		if err := h(w, r); err != nil {
			httpapi.WriteError(w, err)
		}
	})
}

func (c *Collector) mustWaitForTimeline(r *http.Request) bool {
	reading, err := strconv.ParseInt(r.Header.Get(api.TimelineHeader), 10, 64)
	if err != nil {
		return false
	}
	caller := fleet.CallerOf(r)
	sender := timeline.Caller{
		Key:  caller.Source.String() + " " + strconv.FormatUint(caller.Secret, 16),
		Host: func() (api.StableID, error) { return c.fleet.AdmittedAs(&caller) },
	}
	return c.timeline.Consider(sender, api.Instant(reading), func() string {
		leader, _ := c.node.Leader()
		return leader
	})
}

// withQuery ends the pattern of a route whose handler reads its query with httpapi.Params.
const withQuery = "?"

// HandleLeader adds a route that only the leader answers. Another node asks it on the caller's behalf.
// It refuses a user's query parameters unless the pattern ends in withQuery. An error from h becomes the reply.
func (c *Collector) HandleLeader(pattern string, role creds.Role, h func(*Leader, http.ResponseWriter, *http.Request) error) {
	pattern, readsQuery := strings.CutSuffix(pattern, withQuery)
	h = contained(pattern, h)
	c.Handle(pattern, role, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := httpapi.NewParams(r).Err(); err != nil && !readsQuery && role != creds.Collector {
			httpapi.WriteError(w, err)
			return
		}
		if strings.HasPrefix(pattern, "PUT "+api.PathTopology) || pattern == "POST "+pathOffer { // megabytes, perhaps from another site
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(writeTimeout))
		}
		if api.IsTest(r.URL.Path) {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(api.TestWait))
		}
		command := isCommand(r, role)
		if err := c.checkAwaited(r); command && err != nil {
			httpapi.WriteError(w, err)
			return
		}
		l, address, err := c.Leader(), "", error(nil)
		if l == nil {
			httpapi.Idle(w, func() { l, address, err = c.findLeader(r.Context()) })
		}
		switch {
		case l != nil && role == creds.Viewer:
			// Only a few replies are built at once, so a query waits for the other nodes before it takes its turn.
			var ctx context.Context
			if httpapi.Idle(w, func() { ctx, err = l.Confirmed(r.Context()) }); err == nil {
				err = h(l, w, r.WithContext(ctx))
			}
		case l != nil && command:
			err = l.command(w, r, h)
		case l != nil:
			err = h(l, w, r)
		case err != nil:
			err = httpapi.Refuse(http.StatusServiceUnavailable, "%v", err)
		case r.Header.Get(peer.ProxiedHeader) != "":
			w.Header().Set(api.LeaderHeader, address)
			err = replica.ErrNotLeader
		default:
			httpapi.Idle(w, func() { c.peers.Proxy(w, r, address) })
		}
		if err != nil {
			httpapi.WriteError(w, err)
		}
	}))
}

type leaderHandler = func(*Leader, http.ResponseWriter, *http.Request) error

// contained makes a handler's panic an error. The HTTP server would only hang up, and the caller would ask again.
func contained(pattern string, h leaderHandler) leaderHandler {
	return func(l *Leader, w http.ResponseWriter, r *http.Request) error {
		return contain.Call(l.Ctx, pattern, func() error { return h(l, w, r) })
	}
}

// findLeader returns this node's Leader, or another's address, or why there is neither.
func (c *Collector) findLeader(ctx context.Context) (*Leader, string, error) {
	if l := c.Leader(); l != nil {
		return l, "", nil
	}
	c.node.AwaitElection(ctx)
	installed := c.leaders.next()
	address, err := c.node.Leader()
	if address != c.cfg.Address {
		return nil, address, err
	}
	if c.Leader() == nil {
		clock.Wait(ctx, takeoverWait, installed)
	}
	if l := c.Leader(); l != nil {
		return l, "", nil
	}
	return nil, "", errors.New("this node has been elected, and is still catching up")
}

func (c *Collector) newServer() *http.Server {
	return &http.Server{
		// A browser shows its certificate whichever page asks.
		Handler:           http.NewCrossOriginProtection().Handler(http.HandlerFunc(c.dispatch)),
		ReadHeaderTimeout: headerTimeout, ReadTimeout: bodyTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		MaxHeaderBytes: 16 << 10,
		ConnContext:    c.conns.Context,
		ErrorLog:       slog.NewLogLogger(c.cfg.Log.Handler(), slog.LevelDebug),
	}
}

// dispatch is the mux, but with the API's error body for a route that does not exist.
func (c *Collector) dispatch(w http.ResponseWriter, r *http.Request) {
	if _, pattern := c.mux.Handler(r); pattern == "" {
		httpapi.WriteError(w, httpapi.Refuse(http.StatusNotFound, "there is no route for %s %q", r.Method, r.URL.Path))
		return
	}
	c.mux.ServeHTTP(w, r)
}

func (c *Collector) serve(server *http.Server, listener net.Listener) error {
	if err := server.Serve(httpapi.NewTLSListener(listener, c.cfg.Credentials.ServerTLS(), c.conns, c.cfg.Log)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve: %w", err)
	}
	return nil
}

// stop gives the last replies a moment to leave.
func stop(server *http.Server, streams *stream.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
	defer cancel()
	_ = server.Shutdown(ctx)
	server.Close()
	streams.Shutdown(ctx)
}
