package alert

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// behind puts a proxy in front of Alertmanager, which may change each reply.
func behind(t *testing.T, am *realAlertmanager, change func(*http.Response) error) string {
	target, err := url.Parse(am.url)
	check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = change
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestAlertFiresAndEndsWhateverAProxysClockSays(t *testing.T) {
	t.Parallel()
	am := startAlertmanager(t)
	for id, off := range map[string]time.Duration{"fast": time.Hour, "slow": -48 * time.Hour} {
		store := newMemory()
		lead(t, Config{Alertmanagers: []string{behind(t, am, func(r *http.Response) error {
			r.Header.Set("Date", time.Now().Add(off).UTC().Format(http.TimeFormat))
			return nil
		})}}, store)
		store.put(id)
		am.notified(id, "firing")
		store.put(id, taken)
		am.waitFor(id, "acknowledged", state("suppressed"))
		store.put(id, closed)
		am.notified(id, "resolved")
	}
}

func TestAlertEndsThoughAlertmanagerIsBehindEveryOtherClock(t *testing.T) {
	t.Parallel()
	base, err := url.Parse(startAlertmanager(t).url)
	check(t, err)
	r, a := newRig(t), &alertmanager{api: base.JoinPath("api/v2")}
	r.put("a")
	r.rounds(1)
	now := clocks{time.Now().Add(time.Hour), time.Now().Add(time.Hour)}
	for want, ended := range []bool{false, true} {
		sent := []postedAlert{posted(r.heard[0], r.heard[0].Labels, ended, now)}
		check(t, a.post(t.Context(), sent))
		held, err := a.readBack(t.Context(), r.heard[:1], requestTimeout)
		check(t, err)
		check(t, a.endAgain(t.Context(), held, sent, now))
		if listed, err := a.list(t.Context()); err != nil || len(listed) != 1-want {
			t.Errorf("with ended=%v it lists %+v, %v", ended, listed, err)
		}
	}
}

// The proxy stands in for a list of silences that is too long to read.
func TestOtherSilencesAreNeverListed(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t), newMemory()
	lead(t, Config{Alertmanagers: []string{behind(t, am, func(r *http.Response) error {
		if q := r.Request; q.Method == http.MethodGet && strings.HasSuffix(q.URL.Path, "/silences") && q.URL.Query().Get("filter") != `finding="a"` {
			t.Error("asked for", q.URL)
		}
		return nil
	})}}, store)
	store.put("b")
	store.put("a")
	am.notified("a", "firing")
	store.put("a", taken)
	am.waitFor("a", "acknowledged", state("suppressed"))
	store.put("a", reopened)
	am.waitFor("a", "active", state("active"))
}

// The server offers HTTP/2, and never again answers on the connection that took the first event.
func TestRetryLeavesADeadConnection(t *testing.T) {
	t.Parallel()
	var dead atomic.Value
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); !dead.CompareAndSwap(nil, r.RemoteAddr) && dead.Load() == r.RemoteAddr {
			<-r.Context().Done()
			panic(http.ErrAbortHandler) // returning would answer 200, which a client that is giving up can still read
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	via, transport := *receiverClient, receiverClient.Transport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AddCert(server.Certificate())
	via.Transport = transport
	for i, fails := range []bool{false, true, false} {
		if via.Timeout = requestTimeout; fails {
			via.Timeout = 200 * time.Millisecond
		}
		if _, err := call(t.Context(), &via, http.MethodPost, server.URL, nil, Event{}, nil); (err != nil) != fails {
			t.Fatalf("request %d: %v", i, err)
		}
	}
}
