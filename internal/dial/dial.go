// Package dial connects to collectors by name, quickly even while a nameserver is down.
package dial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// A look-up outlasts its caller, since each nameserver that is down takes 5 s for each name that is tried.
	lookupTimeout = time.Minute
	// freshWait is how long a look-up may take before the last one's addresses are used.
	freshWait = 100 * time.Millisecond
	// stagger is how long one address has before the next is tried as well.
	stagger = 300 * time.Millisecond
)

// Func is a net.Dialer's DialContext.
type Func = func(ctx context.Context, network, address string) (net.Conn, error)

// Named returns d's DialContext, but with look-ups outside its Timeout, and with their results remembered.
// It is for a few names.
func Named(d *net.Dialer) Func {
	return (&dialer{d.DialContext, system}).dial
}

type dialer struct {
	connect Func
	*resolver
}

var system = &resolver{resolve: net.DefaultResolver.LookupHost}

type resolver struct {
	resolve func(ctx context.Context, host string) ([]string, error)

	mu    sync.Mutex
	names map[string]*name
}

type name struct {
	addresses []string      // from the last look-up that gave any
	err       error         // of the last look-up
	looking   chan struct{} // closed when the look-up that is under way ends; nil if there is none
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notNumeric := netip.ParseAddr(host); err != nil || notNumeric == nil || host == "" {
		return d.connect(ctx, network, address)
	}
	addresses, err := d.lookup(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return d.race(ctx, network, addresses, port)
}

func (r *resolver) lookup(ctx context.Context, host string) ([]string, error) {
	n, done, known := r.refresh(ctx, host)
	var enough <-chan time.Time
	if known {
		enough = time.After(freshWait)
	}
	select {
	case <-done:
	case <-enough:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if n.addresses == nil {
		return nil, n.err
	}
	return n.addresses, nil
}

// refresh starts a look-up unless one is under way.
func (r *resolver) refresh(ctx context.Context, host string) (n *name, done <-chan struct{}, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names == nil {
		r.names = map[string]*name{}
	}
	n = cmp.Or(r.names[host], &name{})
	if r.names[host] = n; n.looking == nil {
		n.looking = make(chan struct{})
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
			defer cancel()
			addresses, err := r.resolve(ctx, host)
			r.mu.Lock()
			defer r.mu.Unlock()
			if n.err = err; err == nil {
				n.addresses = addresses
			}
			close(n.looking)
			n.looking = nil
		}()
	}
	return n, n.looking, n.addresses != nil
}

// race returns the first connection to any of the addresses, or else the first error.
func (d *dialer) race(ctx context.Context, network string, addresses []string, port string) (_ net.Conn, first error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	for open := 0; open > 0 || len(addresses) > 0; {
		var next <-chan time.Time
		if len(addresses) > 0 {
			go func(address string) {
				conn, err := d.connect(ctx, network, net.JoinHostPort(address, port))
				select {
				case results <- result{conn, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}(addresses[0])
			open, addresses, next = open+1, addresses[1:], time.After(stagger)
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			open, first = open-1, cmp.Or(first, r.err)
		case <-next:
		}
	}
	return nil, first
}
