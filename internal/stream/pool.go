package stream

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
)

// Pool keeps a stream to each node that has agreed to one. The zero value is ready, and is safe for concurrent use.
// Its requests must be safe to repeat, and have bodies of at most MaxBody that GetBody gives again.
type Pool struct {
	offered atomic.Bool // some node has offered streams, so it asks all of them

	mu    sync.Mutex
	nodes map[string]*node
}

type node struct {
	asking chan struct{} // holds one while a prompt request is asking for a stream
	stream *client       // the latest, or nil; Pool.mu guards it
}

// RoundTrip sends a request on its node's stream. Without one, it sends it through plain, and asks for one if any node has offered that.
// Requests that are prompt take turns to ask, so that they share one connection. One that waits for news must not hold them up.
func (p *Pool) RoundTrip(plain *http.Transport, r *http.Request, prompt bool) (*http.Response, error) {
	if !p.offered.Load() {
		reply, err := plain.RoundTrip(r)
		if err == nil && reply.Header.Get("Upgrade") == protocol {
			p.offered.Store(true)
		}
		return reply, err
	}
	n := p.node(r.URL.Host)
	if reply, tried, err := p.tryStream(n, r); tried && (err == nil || r.Context().Err() != nil) {
		return reply, err
	}
	asked := func() {}
	if prompt {
		select {
		case n.asking <- struct{}{}:
			asked = sync.OnceFunc(func() { <-n.asking })
			defer asked()
		case <-r.Context().Done():
			return nil, context.Cause(r.Context())
		}
	}
	if c, k := p.begin(n, r); k != nil { // another has opened one meanwhile
		asked()
		return c.exchange(k, r)
	}
	reply, k, err := p.ask(plain, n, r)
	if asked(); k != nil {
		return k.await()
	}
	return reply, err
}

func (p *Pool) node(address string) *node {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.nodes == nil {
		p.nodes = map[string]*node{}
	}
	if p.nodes[address] == nil {
		p.nodes[address] = &node{asking: make(chan struct{}, 1)}
	}
	return p.nodes[address]
}

// begin starts a call on the node's stream, if it has one that is not retired.
func (p *Pool) begin(n *node, r *http.Request) (*client, *call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n.stream == nil {
		return nil, nil
	}
	return n.stream, n.stream.begin(r.Context())
}

func (p *Pool) tryStream(n *node, r *http.Request) (reply *http.Response, tried bool, err error) {
	c, k := p.begin(n, r)
	if k == nil {
		return nil, false, nil
	}
	reply, err = c.exchange(k, r)
	return reply, true, err
}

func (c *client) exchange(k *call, r *http.Request) (*http.Response, error) {
	body := make([]byte, r.ContentLength)
	if len(body) > 0 {
		again, err := r.GetBody()
		if err == nil {
			_, err = io.ReadFull(again, body)
		}
		if err != nil {
			c.end(k, false)
			return nil, err
		}
	}
	c.send(k, r, body)
	return k.await()
}

// ask returns a plain reply, or else the request's call on a new stream.
func (p *Pool) ask(plain *http.Transport, n *node, r *http.Request) (*http.Response, *call, error) {
	var conn net.Conn
	ctx := httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn }})
	upgrade := r.Clone(ctx)
	upgrade.Header.Set("Connection", "Upgrade")
	upgrade.Header.Set("Upgrade", protocol)
	reply, err := plain.RoundTrip(upgrade)
	if err != nil || reply.StatusCode != http.StatusSwitchingProtocols {
		return reply, nil, err
	}
	upgraded, ok := reply.Body.(io.ReadWriteCloser)
	if !ok {
		reply.Body.Close()
		return nil, nil, errors.New("the node switched to no protocol")
	}
	c := newClient(conn, upgraded, plain.IdleConnTimeout)
	k := c.begin(r.Context())
	go c.read()
	p.mu.Lock()
	defer p.mu.Unlock()
	if n.stream != nil {
		n.stream.retire()
	}
	n.stream = c
	return nil, k, nil
}

// Retire has every stream close once its calls have ended. Later requests open new ones.
func (p *Pool) Retire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, n := range p.nodes {
		if n.stream != nil {
			n.stream.retire()
		}
	}
}
