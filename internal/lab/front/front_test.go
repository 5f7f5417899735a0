package front

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"dropsight/internal/dial"
	"dropsight/internal/must"
)

func listen(t *testing.T) net.Listener {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// start returns a way to a collector that repeats so many bytes, and then hangs up.
func start(t *testing.T, ctx context.Context, repeats int64) (connect dial.Func, collector string) {
	echo, front := listen(t), listen(t)
	go func() {
		for conn, err := echo.Accept(); err == nil; conn, err = echo.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.CopyN(conn, conn, repeats)
			}()
		}
	}()
	go func() { _ = Serve(ctx, front, []string{echo.Addr().String()}, new(net.Dialer).DialContext) }()
	return must.Get(Connect(t.Context(), front.Addr().String())), echo.Addr().String()
}

func TestEachConnectionKeepsItsBytesAndItsEnd(t *testing.T) {
	const size = longestFrame + 1000
	connect, collector := start(t, t.Context(), size)
	var all sync.WaitGroup
	for i := range byte(8) {
		all.Go(func() {
			conn, sent := must.Get(connect(t.Context(), "tcp", collector)), bytes.Repeat([]byte{i, 0xff}, size/2)
			defer conn.Close()
			must.Get(conn.Write(sent))
			if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("connection %d got %d bytes: %v", i, len(got), err)
			}
		})
	}
	all.Wait()
}

func TestAFrontReachesOnlyItsCollectorsAndItsLossEndsThem(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	connect, collector := start(t, ctx, 1)
	if _, err := connect(t.Context(), "tcp", listen(t).Addr().String()); err == nil || !strings.Contains(err.Error(), "not among") {
		t.Errorf("another address gave %v", err)
	}
	conn := must.Get(connect(t.Context(), "tcp", collector))
	stop()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, errTrunk) {
		t.Errorf("after the front's end, a read gave %v", err)
	}
}
