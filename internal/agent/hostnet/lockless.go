package hostnet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// lockless tells that a reading would show nothing, on devices that have no qdisc and no counters of a driver's own.
//
// A reading takes the kernel's rtnl lock, which all network namespaces share. Where hundreds of agents
// share a busy machine, as in containers, they would queue for it for seconds. The zero value is ready for use.
type lockless struct {
	announcements *nl.NetlinkSocket // of links and qdiscs
	table         *os.File          // every interface's counters
	drops         []byte            // the devices' columns of errors and drops, as last read
	buf           []byte
}

// unchanged reports whether the devices are as they were at the last call, and have dropped nothing since.
func (l *lockless) unchanged(devices []*counters) bool {
	if l.announcements == nil {
		l.close()
		// Without these, every call reports a change.
		l.announcements, _ = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_TC)
		l.table, _ = os.Open("/proc/thread-self/net/dev")
		l.buf = make([]byte, 2048)
		return false
	}
	announced, before := l.announced(), l.drops
	l.drops = l.readDrops(devices)
	return !announced && l.drops != nil && bytes.Equal(l.drops, before)
}

func (l *lockless) announced() (some bool) {
	const attributes = unix.SizeofNlMsghdr + nl.SizeofTcMsg
	for {
		n, _, err := unix.Recvfrom(l.announcements.GetFd(), l.buf, unix.MSG_DONTWAIT)
		if err != nil {
			return some || !errors.Is(err, unix.EAGAIN)
		}
		// The kernel announces its answers to readings too.
		some = some || n < attributes || binary.NativeEndian.Uint16(l.buf[4:]) != unix.RTM_NEWQDISC || !parseQueue(l.buf[attributes:n]).none()
	}
}

// readDrops returns nil if the table is longer than a few interfaces, since a reading is then cheaper.
func (l *lockless) readDrops(devices []*counters) (drops []byte) {
	n, err := l.table.ReadAt(l.buf, 0)
	if !errors.Is(err, io.EOF) {
		return nil
	}
	for line := range bytes.Lines(l.buf[:n]) {
		name, counts, _ := bytes.Cut(bytes.TrimSpace(line), []byte(":"))
		columns := bytes.Fields(counts)
		if len(columns) == 16 && slices.ContainsFunc(devices, func(d *counters) bool { return d.Name == string(name) }) {
			drops = append(drops, bytes.Join(slices.Concat(columns[2:6], columns[10:15]), []byte(" "))...)
		}
	}
	return drops
}

func (l *lockless) close() {
	if l.table.Close(); l.announcements != nil {
		l.announcements.Close()
	}
}
