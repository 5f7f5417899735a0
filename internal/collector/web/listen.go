package web

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
)

// DefaultAddress is where the gateway listens unless told otherwise, and so where alerts link to.
const DefaultAddress = "127.0.0.1:8460"

// Listen opens a loopback address for a gateway. The empty address means DefaultAddress, or a free port if that is taken.
func Listen(address string) (net.Listener, error) {
	if address == "" {
		if l, err := net.Listen("tcp", DefaultAddress); err == nil {
			return l, nil
		}
		address = "127.0.0.1:0"
	}
	if !loopback(address) {
		return nil, errNotLoopback(address)
	}
	return net.Listen("tcp", address)
}

func errNotLoopback(address string) error {
	return fmt.Errorf("%q is not a loopback HOST:PORT: the gateway speaks plain HTTP, so reach it from elsewhere with ssh -L", address)
}

// loopback reports whether HOST or HOST:PORT names this machine in a way that no DNS server can change.
func loopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	ip, _ := netip.ParseAddr(host)
	return ip.IsLoopback() || strings.EqualFold(host, "localhost")
}
