package client

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/clock"
)

// A node that is still receiving an upload is not silent. The slow link may be the node's or the agent's own,
// so a second node gets a trial. After that only the copy that has come furthest goes on, for as long as it flows.
const (
	leastWatched = 4 << 10 // bytes in a body
	flowPeriod   = 250 * time.Millisecond
	flowTrial    = time.Second
	flowStall    = 2 * time.Second
)

// flows is the progress of the copies of one request. It is safe for concurrent use, and the zero value is ready.
type flows struct {
	mu      sync.Mutex
	byNode  map[string]flow
	decided bool // a copy has given way
}

type flow struct {
	bytes uint64        // that the node has received
	moved time.Duration // when that last grew, on clock.Mono; 0 if only at the start, when buffers fill
}

func (f flow) lasts(now time.Duration) bool { return f.moved != 0 && now-f.moved < flowStall }

// note records a copy's progress. With mayYield, it reports whether that copy is to give way to another.
func (fs *flows) note(node string, own flow, mayYield bool, now time.Duration) (yields bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byNode == nil {
		fs.byNode = map[string]flow{}
	}
	fs.byNode[node] = own
	for _, other := range fs.byNode {
		if mayYield && other.lasts(now) && other.bytes > own.bytes {
			fs.decided = true
			delete(fs.byNode, node)
			return true
		}
	}
	return false
}

// busy reports whether another copy would only take room from those that are open.
func (fs *flows) busy(open map[string]bool, now time.Duration) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for node := range open {
		if fs.byNode[node].lasts(now) {
			return fs.decided || len(open) > 1
		}
	}
	return false
}

// follow watches a copy of size bytes until ctx ends, and calls moved on each sign of progress.
// received counts what the node has. It reports whether the copy is to give way.
func (fs *flows) follow(ctx context.Context, node string, size int, received func() uint64, moved func()) bool {
	var own flow
	defer func() { fs.note(node, flow{}, false, 0) }()
	for age := flowPeriod; clock.Sleep(ctx, flowPeriod); age += flowPeriod {
		bytes, now := received(), clock.Mono()
		if bytes > own.bytes && age > flowPeriod {
			own.moved = now
			moved()
		}
		own.bytes = bytes
		if fs.note(node, own, age >= flowTrial && bytes < uint64(size), now) {
			return true
		}
	}
	return false
}

// receivedFromNow returns a count of the further bytes that a connection's peer acknowledges.
func receivedFromNow(conn net.Conn) func() uint64 {
	before := bytesAcknowledged(conn)
	return func() uint64 { return max(bytesAcknowledged(conn), before) - before }
}

// bytesAcknowledged is 0 for a connection that is closed, or is not TCP.
func bytesAcknowledged(conn net.Conn) (bytes uint64) {
	socket, ok := socketOf(conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				bytes = info.Bytes_acked
			}
		})
	}
	return bytes
}

// discardOnClose keeps the kernel from sending the rest of a body once its connection is closed.
func discardOnClose(conn net.Conn) {
	if socket, ok := socketOf(conn); ok {
		_ = socket.SetLinger(0) // fails only if it is closed
	}
}

func socketOf(conn net.Conn) (*net.TCPConn, bool) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok { // such as TLS
		return socketOf(wrapper.NetConn())
	}
	socket, ok := conn.(*net.TCPConn)
	return socket, ok
}
