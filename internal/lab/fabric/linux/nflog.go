package linux

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// From linux/netfilter/nfnetlink_log.h.
const (
	msgConfig                              = unix.NFNL_SUBSYS_ULOG<<8 | 1
	cfgCommand, cfgMode                    = 1, 2
	commandBind, copyPacket                = 1, 2
	attrTimestamp, attrPayload, attrPrefix = 3, 9, 10
	netfilterHeader                        = 4
)

const (
	logGroup = 1
	// These stand in for a fault's number in the log: a probe that enters the fabric, and a tracer.
	sample, tracer = 0, -1
)

// drainLimit bounds the reading of a log that keeps filling while the fabric closes.
const drainLimit = 10 * time.Second

// logged is a packet that a rule copied to us.
type logged struct {
	fault, link int
	time        time.Time
	data        []byte
}

func logRule(fault, link int) rule {
	const keys = 1<<unix.NFTA_LOG_GROUP | 1<<unix.NFTA_LOG_PREFIX | 1<<unix.NFTA_LOG_QTHRESHOLD
	return rule{&expr.Log{Key: keys, Group: logGroup, QThreshold: 1, Data: fmt.Append(nil, fault, link)}}
}

// openLog subscribes to the log of the calling thread's namespace.
func openLog() (*netlink.Conn, error) {
	c, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil, err
	}
	_, err = c.Execute(netlink.Message{
		Header: netlink.Header{Type: msgConfig, Flags: netlink.Request | netlink.Acknowledge},
		Data:   append([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, logGroup}, logConfig()...),
	})
	if err = errors.Join(err, enlargeBuffers(c)); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func logConfig() []byte {
	config := netlink.NewAttributeEncoder()
	config.Uint8(cfgCommand, commandBind)
	config.Bytes(cfgMode, []byte{0, 0, 0xff, 0xff, copyPacket, 0}) // whole packets
	attrs, _ := config.Encode()                                    // fails only on oversized attributes
	return attrs
}

// readLog passes on a switch's log until its read deadline, and then what is still queued.
// It calls lost whenever some of the log is missing.
func readLog(c *netlink.Conn, take func(logged), lost func()) {
	for draining := false; !draining || queued(c); {
		messages, err := c.Receive()
		switch {
		case errors.Is(err, unix.ENOBUFS):
			lost()
		case errors.Is(err, os.ErrDeadlineExceeded) && !draining:
			draining = true
			_ = c.SetReadDeadline(time.Now().Add(drainLimit)) // if this fails, so does the next read
		case err != nil:
			lost()
			return
		}
		for _, m := range messages {
			if l, err := parseLogged(m.Data); err == nil {
				take(l)
			} else {
				lost()
			}
		}
	}
}

// queued reports whether a message waits to be read.
func queued(c *netlink.Conn) (ready bool) {
	raw, err := c.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		for again := true; again; {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			ready, again = n > 0, errors.Is(err, unix.EINTR)
		}
	}) == nil && ready
}

func parseLogged(message []byte) (logged, error) {
	l := logged{time: time.Now()} // the kernel stamps only packets that arrive
	attrs, err := netlink.NewAttributeDecoder(message[netfilterHeader:])
	for err == nil && attrs.Next() {
		switch attrs.Type() {
		case attrPrefix:
			_, err = fmt.Sscan(attrs.String(), &l.fault, &l.link)
		case attrPayload:
			l.data = attrs.Bytes()
		case attrTimestamp:
			b := attrs.Bytes()
			l.time = time.Unix(int64(binary.BigEndian.Uint64(b)), int64(binary.BigEndian.Uint64(b[8:]))*1000)
		}
	}
	return l, err
}
