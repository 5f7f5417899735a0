package lab

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/creds"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/sandbox"
)

// loseAcks lets the agent's requests reach the collectors, and lets no reply reach the agent.
//
// Dropping the replies' packets would not do: TCP and TLS then stop the requests too. So the
// collectors' addresses are claimed inside the agent's namespace by a server that passes
// each request on and never answers it.
func (l *lab) loseAcks(a *agent) (cluster.Undo, error) {
	asCollector, err := creds.Load(credentialsFile(creds.Collector))
	if err != nil {
		return nil, err
	}
	asAgent, err := creds.Load(credentialsFile(creds.Agent))
	if err != nil {
		return nil, err
	}
	onward := &http.Transport{TLSClientConfig: asAgent.ClientTLS(), DialContext: l.collectors.Dial}
	server := &http.Server{
		TLSConfig: asCollector.ServerTLS(), ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if body, err := io.ReadAll(r.Body); err == nil {
				for _, address := range l.collectors.Addresses() { // whichever leads will take it
					go passOn(onward, address, r, body)
				}
			}
			<-r.Context().Done()
			panic(http.ErrAbortHandler) // rather than an empty 200
		}),
	}
	claim := func(change func(netlink.Link, *netlink.Addr) error, addr netip.Addr) error {
		return a.Netns.Do(func() error {
			return change(sandbox.Loopback(), &netlink.Addr{IPNet: netlink.NewIPNet(addr.AsSlice()), Flags: unix.IFA_F_NODAD})
		})
	}
	undo := func() error {
		err := server.Close()
		onward.CloseIdleConnections()
		for _, addr := range l.collectors.Addrs() {
			err = errors.Join(err, claim(netlink.AddrDel, addr))
		}
		return err
	}
	for _, n := range l.collectors.Nodes {
		if err := claim(netlink.AddrAdd, n.Addr); err != nil {
			return nil, errors.Join(err, undo())
		}
		listener, err := a.Netns.Listen("tcp", n.Address)
		if err != nil {
			return nil, errors.Join(err, undo())
		}
		go func() { _ = server.ServeTLS(listener, "", "") }() // until Close
	}
	return undo, nil
}

func passOn(onward http.RoundTripper, address string, r *http.Request, body []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, r.Method, "https://"+address+r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return
	}
	request.Header = r.Header.Clone()
	if response, err := onward.RoundTrip(request); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}
