package stream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/must"
)

// rig is a pool, and a node with a few routes.
type rig struct {
	*testing.T
	Pool
	server  *Server
	node    *httptest.Server
	plain   *http.Transport
	dialled atomic.Int32
	waiting chan struct{} // gets one for each request that has begun to wait
	news    chan struct{} // ends those
}

func newRig(t *testing.T, agrees bool) *rig {
	t.Parallel()
	g := &rig{T: t, waiting: make(chan struct{}, maxCalls), news: make(chan struct{})}
	g.server = &Server{Handler: http.HandlerFunc(g.answer), Log: slog.New(slog.DiscardHandler), Timeout: time.Minute}
	g.node = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if agrees && Wanted(r) {
			g.server.Accept(w, r)
		} else {
			g.answer(w, r)
		}
	}))
	g.plain = &http.Transport{MaxConnsPerHost: 1, IdleConnTimeout: time.Minute}
	g.plain.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		g.dialled.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	g.offered.Store(true)
	t.Cleanup(g.node.Close)
	t.Cleanup(func() { g.server.Shutdown(t.Context()) })
	return g
}

func (g *rig) answer(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	switch r.URL.Path {
	case "/wait":
		g.waiting <- struct{}{}
		select {
		case <-g.news:
		case <-r.Context().Done():
		}
	case "/last":
		w.Header().Set("Connection", "close")
	case "/panic":
		panic("a bug")
	}
	times, _ := strconv.Atoi(r.URL.Query().Get("times"))
	w.Header().Set("Echo", r.Header.Get("Secret"))
	w.WriteHeader(http.StatusAccepted)
	_, _ = w.Write(bytes.Repeat(body, max(times, 1)))
}

// post fails unless the body comes back so many times, with the request's header.
func (g *rig) post(ctx context.Context, path, body string, times int) error {
	r := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, g.node.URL+path+"?times="+strconv.Itoa(times), strings.NewReader(body)))
	r.Header.Set("Secret", body)
	reply, err := g.RoundTrip(g.plain, r, true)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	got, err := io.ReadAll(reply.Body)
	if err == nil && (reply.StatusCode != http.StatusAccepted || reply.Header.Get("Echo") != body || string(got) != strings.Repeat(body, times)) {
		return errors.New("the reply is not this request's")
	}
	return err
}

func (g *rig) mustPost(path string) {
	g.Helper()
	if err := g.post(g.Context(), path, "body", 1); err != nil {
		g.Fatal(err)
	}
}

// wait begins a request that waits for news.
func (g *rig) wait(ctx context.Context) <-chan error {
	done := make(chan error, 1)
	go func() { done <- g.post(ctx, "/wait", "waiter", 1) }()
	<-g.waiting
	return done
}

func (g *rig) awaitStreams(want int) {
	g.Helper()
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Millisecond) {
		g.server.mu.Lock()
		open := len(g.server.streams)
		g.server.mu.Unlock()
		if open == want {
			return
		}
	}
	g.Fatalf("the node does not come to have %d streams", want)
}

func TestCallsShareOneConnectionWhetherOrNotTheNodeAgrees(t *testing.T) {
	for _, agrees := range []bool{true, false} {
		t.Run(strconv.FormatBool(agrees), func(t *testing.T) {
			g := newRig(t, agrees)
			var all sync.WaitGroup
			for caller := range 2 * maxCalls {
				all.Go(func() {
					for _, times := range []int{1, 2, MaxBody, 1} {
						if err := g.post(t.Context(), "/", "caller "+strconv.Itoa(caller), times); err != nil {
							t.Error(err)
						}
					}
				})
			}
			if all.Wait(); g.dialled.Load() != 1 {
				t.Errorf("it made %d connections", g.dialled.Load())
			}
		})
	}
}

func TestAWaitHoldsNothingUpAndOutlastsItsStreamsRetirement(t *testing.T) {
	g := newRig(t, true)
	waited := g.wait(t.Context())
	g.mustPost("/")
	g.mustPost("/last")
	g.mustPost("/")
	g.awaitStreams(2)
	close(g.news)
	if err := <-waited; err != nil || g.dialled.Load() != 2 {
		t.Errorf("the wait gave %v, after %d connections", err, g.dialled.Load())
	}
	g.awaitStreams(1)
	g.Retire()
	g.awaitStreams(0)
}

func TestACallThatIsGivenUpSparesTheOthersAndEndsItsStream(t *testing.T) {
	g := newRig(t, true)
	ctx, giveUp := context.WithCancel(t.Context())
	givenUp, other := g.wait(ctx), g.wait(t.Context())
	if giveUp(); !errors.Is(<-givenUp, context.Canceled) {
		t.Error("the call did not end with its context")
	}
	close(g.news)
	if err := <-other; err != nil {
		t.Error(err)
	}
	g.mustPost("/")
	g.Retire()
	g.awaitStreams(0)
}

func TestABrokenStreamCostsOneMoreTry(t *testing.T) {
	g := newRig(t, true)
	g.mustPost("/")
	if err := g.post(t.Context(), "/panic", "body", 1); err == nil || g.dialled.Load() != 2 {
		t.Errorf("got %v, after %d connections", err, g.dialled.Load())
	}
	g.mustPost("/")
}

func TestAMalformedFrameEndsOnlyItsStream(t *testing.T) {
	g := newRig(t, true)
	large := frame{first: "POST /", bodySize: MaxBody + 1}
	for _, data := range [][]byte{large.encode(), bytes.Repeat([]byte{0xff}, prefixSize), (&frame{first: "GET /\nName"}).encode()} {
		g.mustPost("/")
		g.awaitStreams(1)
		c := g.Pool.node(g.node.Listener.Addr().String()).stream
		must.Get(c.io.Write(data))
		g.awaitStreams(0)
	}
}
