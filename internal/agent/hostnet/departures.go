package hostnet

import (
	"errors"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Departures checks that each send reaches a port's driver, past every qdisc and firewall. The kernel stamps a send
// when it enters a device, and again when a driver takes it. That touches no other program's packets, as a tap would.
//
// A stamp stands for a whole train only if the layout's Egress is Whole. A send that waits for ARP gets none, and does not count.
type Departures struct {
	sockets *Sockets
	pending []departure // entered a device, and not yet left; oldest first
	stamped bool        // some send has left
	entries uint64      // how many have entered a device

	msgs [16]struct {
		hdr unix.Msghdr
		_   uint32
	}
	notes [16]struct {
		unix.Cmsghdr
		unix.SockExtendedErr
		_ [64]byte // for an address
	}
}

type departure struct {
	fd  int
	key uint32
	at  time.Duration
}

// WatchDepartures starts to stamp sends.
func (s *Sockets) WatchDepartures() (*Departures, error) {
	const stamps = unix.SOF_TIMESTAMPING_TX_SCHED | unix.SOF_TIMESTAMPING_TX_SOFTWARE | unix.SOF_TIMESTAMPING_OPT_ID | unix.SOF_TIMESTAMPING_OPT_TSONLY
	d := &Departures{sockets: s}
	for fd := range s.udp {
		// Stamps share the receive buffer, so strangers' datagrams must stay out of it.
		if err := errors.Join(reject.attach(fd), setOptions(fd, stamping(stamps, 128<<10))); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

func stamping(flags, room int) []option {
	return []option{{unix.SOL_SOCKET, unix.SO_RCVBUF, room}, {unix.SOL_SOCKET, unix.SO_TIMESTAMPING, flags}}
}

// Sent follows each Send that the host has accepted, and reports whether it has got as far as a device.
// One that has not is waiting for ARP, has a socket without stamps, or was discarded by IPsec.
func (d *Departures) Sent(now time.Duration) (entered bool) {
	before := d.entries
	d.read(d.sockets.last, now)
	return d.entries > before
}

// Refused follows a Send that a full qdisc has turned away. Its sender knows of that, so it is not Missing as well.
func (d *Departures) Refused(now time.Duration) {
	// Stamps come in order, so that send's is the last. Any before it are of sends that had waited for ARP.
	if d.Sent(now) && len(d.pending) > 0 && d.pending[len(d.pending)-1].at == now {
		d.pending = d.pending[:len(d.pending)-1]
	}
}

// Missing returns the address of each send that has failed to leave within patience, since the last call. Call it every tick.
func (d *Departures) Missing(patience, now time.Duration) []netip.Addr {
	var fds []int
	for _, p := range d.pending {
		fds = append(fds, p.fd)
	}
	slices.Sort(fds)
	for _, fd := range slices.Compact(fds) {
		d.read(fd, now)
	}
	var missing []netip.Addr
	for ; len(d.pending) > 0 && now-d.pending[0].at >= patience; d.pending = d.pending[1:] {
		missing = append(missing, d.sockets.owners([]int{d.pending[0].fd})...)
	}
	if !d.stamped {
		return nil
	}
	return missing
}

// Works reports whether Missing counts every send. A driver need not stamp, and the raw socket for taken ports does not.
func (d *Departures) Works() bool {
	return d.stamped && !slices.ContainsFunc(d.sockets.sources, func(src source) bool { return src.raw >= 0 })
}

// read empties a socket's queue of errors, which also holds switches' replies to traces.
func (d *Departures) read(fd int, now time.Duration) {
	for n := len(d.msgs); n == len(d.msgs); {
		for i := range d.msgs {
			d.msgs[i].hdr.Control = (*byte)(unsafe.Pointer(&d.notes[i]))
			d.msgs[i].hdr.SetControllen(int(unsafe.Sizeof(d.notes[i])))
		}
		got, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&d.msgs)), uintptr(len(d.msgs)), unix.MSG_ERRQUEUE, 0, 0)
		if errno != 0 {
			return
		}
		n = int(got)
		for i := range d.notes[:n] {
			if note := &d.notes[i].SockExtendedErr; note.Origin == unix.SO_EE_ORIGIN_TIMESTAMPING {
				d.stamp(departure{fd, note.Data, now}, note.Info == unix.SCM_TSTAMP_SND)
			}
		}
	}
}

// stamp takes a send's entry into a device, which repeats for each in a stack, or its departure.
func (d *Departures) stamp(send departure, left bool) {
	switch i := slices.IndexFunc(d.pending, func(p departure) bool { return p.fd == send.fd && p.key == send.key }); {
	case left && i >= 0:
		d.pending, d.stamped = slices.Delete(d.pending, i, i+1), true
	case !left && i < 0:
		d.pending, d.entries = append(d.pending, send), d.entries+1
	}
}

// Close stops the stamps.
func (d *Departures) Close() {
	for fd := range d.sockets.udp {
		_ = setOptions(fd, stamping(0, 0)) // a socket that refuses this has refused the stamps
		d.read(fd, 0)
	}
}
