package alert

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
)

// A peer that reaches a receiver may be unable to take the lead, as when its disk is slow.
// The leader's requests then go through it, until one fails or the term ends.

// PathDetour passes another collector's request on to one of this one's receivers, whatever its method.
const PathDetour = "/v1/peer/alerts/detour"

// targetHeader has the URL for PathDetour.
const targetHeader = "Dropsight-Receiver"

// detour is a peer as a transport.
type detour struct {
	peers   http.RoundTripper
	address string
	denied  bool // the receiver has turned this node away, so the peer is to use its own password
}

// RoundTrip sends a request through the peer.
func (d *detour) RoundTrip(req *http.Request) (*http.Response, error) {
	out := req.Clone(req.Context())
	out.Header.Set(targetHeader, req.URL.String())
	if d.denied {
		out.Header.Del("Authorization")
	}
	out.URL, out.Host = &url.URL{Scheme: "https", Host: d.address, Path: PathDetour}, ""
	return d.peers.RoundTrip(out)
}

// detoursKey gives a leader's Alerter.detours.
type detoursKey struct{}

func originOf(u *url.URL) string {
	return (&url.URL{Scheme: u.Scheme, Host: u.Host, Path: "/"}).String()
}

// sendThrough gives a detour to each stuck receiver that only the peer reaches.
func (a *Alerter) sendThrough(ctx context.Context, peers Peers, address string, stuck []*receiver) {
	only := Peers{Addresses: func() []string { return []string{address} }, Transport: peers.Transport}
	for _, r := range stuck {
		if len(stuck) == 1 || len(a.betterPlaced(ctx, only, []*receiver{r}, a.current.Load().receivers...)) > 0 {
			slog.Warn("sending alerts through another node, because this one cannot reach their receiver", "receiver", r.name, "through", address)
			a.detours.Store(r.origin, &detour{peers.Transport, address, r.deniedDuring(a.outages())})
		}
	}
}

// routed returns the client for a request, and a function that must be told its outcome.
func routed(direct *http.Client, req *http.Request) (via *http.Client, done func(error)) {
	detours, leads := req.Context().Value(detoursKey{}).(*sync.Map)
	if !leads {
		return direct, func(error) {}
	}
	d, found := detours.Load(originOf(req.URL))
	if !found {
		return direct, func(error) {}
	}
	via = new(*direct)
	via.Transport = d.(*detour)
	return via, func(err error) {
		if err != nil && req.Method == http.MethodPost && (!errors.Is(err, errRejected) || errors.Is(err, errDenied)) {
			detours.CompareAndDelete(originOf(req.URL), d)
		}
	}
}

// userFor returns the name and password, if any, of this node's receiver that a URL belongs to.
func (a *Alerter) userFor(target *url.URL) *url.Userinfo {
	for _, r := range a.current.Load().receivers {
		isWebhook := r.cluster == nil && r.url.RequestURI() == target.RequestURI()
		isAlertmanager := r.cluster != nil && strings.HasPrefix(target.Path, strings.TrimRight(r.url.Path, "/")+"/")
		if r.origin == originOf(target) && (isWebhook || isAlertmanager) {
			return r.url.User
		}
	}
	return nil
}

// ServeDetour answers PathDetour. It calls no server but those of this node's own receivers.
func (a *Alerter) ServeDetour(w http.ResponseWriter, r *http.Request) {
	target, err := url.Parse(r.Header.Get(targetHeader))
	serves := func(r *receiver) bool { return r.origin == originOf(target) }
	if err != nil || !slices.ContainsFunc(a.current.Load().receivers, serves) {
		http.Error(w, "this node has no such receiver", http.StatusBadGateway)
		return
	}
	proxy := httputil.ReverseProxy{
		Transport: receiverClient.Transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL, p.Out.Host = target, ""
			p.Out.Header.Del(targetHeader)
			if user := a.userFor(target); user != nil && p.Out.Header.Get("Authorization") == "" {
				password, _ := user.Password()
				p.Out.SetBasicAuth(user.Username(), password)
			}
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	proxy.ServeHTTP(w, r)
}
