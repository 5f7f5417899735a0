package lab

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"

	"dropsight/internal/client"
	"dropsight/internal/collector/web"
	"dropsight/internal/creds"
	"dropsight/internal/lab/sandbox"
)

// reachHostPorts lets the collectors reach every loopback URL in their flags and settings,
// such as an Alertmanager's, on the loopback of the user's machine.
func (l *lab) reachHostPorts() error {
	settings := slices.DeleteFunc(os.Environ(), func(s string) bool { return !strings.HasPrefix(s, "DROPSIGHT_") })
	loopbackURL := regexp.MustCompile(`https?://(?:[^/@ ]*@)?(?:localhost|127\.0\.0\.1):(\d+)`)
	var addresses []string
	for _, match := range loopbackURL.FindAllStringSubmatch(strings.Join(append(settings, l.CollectorFlags...), " "), -1) {
		addresses = append(addresses, "127.0.0.1:"+match[1])
	}
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		for _, n := range l.collectors.Local() {
			listener, err := n.Netns.Listen("tcp", address)
			if err != nil {
				return err
			}
			go relay(listener, func() (net.Conn, error) { return l.outside.Dial("tcp", address) })
		}
	}
	return nil
}

// exposeCollectors gives each collector a loopback port from listen, and returns the addresses.
func (l *lab) exposeCollectors(ctx context.Context, listen func(network, address string) (net.Listener, error)) (addresses []string, err error) {
	for _, n := range l.collectors.Nodes {
		listener, err := listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, listener.Addr().String())
		go relay(listener, func() (net.Conn, error) { return l.collectors.Dial(ctx, "tcp", n.Address) })
	}
	return addresses, nil
}

// servePage serves the on-call page on the user's loopback, and returns its address.
func (l *lab) servePage(ctx context.Context) (string, error) {
	if err := netlink.LinkSetUp(sandbox.Loopback()); err != nil {
		return "", err
	}
	addresses, err := l.exposeCollectors(ctx, net.Listen)
	if err != nil {
		return "", err
	}
	operator, err := creds.Load(credentialsFile(creds.Operator))
	if err != nil {
		return "", err
	}
	listener, err := l.outside.Listen("tcp", web.DefaultAddress)
	if err != nil { // it is taken
		if listener, err = l.outside.Listen("tcp", "127.0.0.1:0"); err != nil {
			return "", err
		}
	}
	gateway, err := web.NewGateway(listener, client.New(addresses, operator), operator.Role())
	if err != nil {
		return "", err
	}
	go func() {
		if err := gateway.Serve(ctx); err != nil && ctx.Err() == nil {
			l.sayf("The page has stopped: %v", err)
		}
	}()
	return gateway.URL(), nil
}

// relay joins each connection that it accepts to one that it dials.
func relay(listener net.Listener, dial func() (net.Conn, error)) {
	serve(listener, func(near net.Conn) { splice(near, dial) })
}

// splice joins a connection to one that it dials.
func splice(near net.Conn, dial func() (net.Conn, error)) {
	far, err := dial()
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(far, near) // either side's end is the other's
		far.Close()
	}()
	_, _ = io.Copy(near, far)
}

// serve handles each connection in a goroutine of its own, and closes it afterwards.
func serve(listener net.Listener, handle func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}
}
