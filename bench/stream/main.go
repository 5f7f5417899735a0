// Command stream sends UDP as fast as it can for a moment, and prints its own CPU time for each send, in ns.
// With a size over 1,400 bytes it sends as a storage daemon does, with MSG_ZEROCOPY, and also prints the percentage
// of sends that the kernel copied after all. bench/neighbours.sh runs it.
//
// usage: stream SOURCE-PORT DESTINATION SIZE
package main

import (
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/must"
)

const segment = 1400

func main() {
	runtime.LockOSThread()
	to, size := netip.MustParseAddrPort(os.Args[2]), must.Get(strconv.Atoi(os.Args[3]))
	fd, flags := must.Get(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)), 0
	must.Do(unix.Bind(fd, &unix.SockaddrInet4{Port: must.Get(strconv.Atoi(os.Args[1]))}))
	must.Do(unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}))
	if size > segment {
		flags = unix.MSG_ZEROCOPY
		must.Do(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ZEROCOPY, 1))
		must.Do(unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT, segment))
	}
	payload := must.Get(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE))

	sends, copied, began := 0, 0, cpu()
	for end := time.Now().Add(200 * time.Millisecond); time.Now().Before(end); {
		for range 8 {
			must.Do(unix.Send(fd, payload, flags))
		}
		if sends += 8; flags != 0 {
			copied += copies(fd)
		}
	}
	fmt.Println((cpu()-began)/int64(sends), 100*copied/sends)
}

func cpu() int64 {
	var t unix.Timespec
	must.Do(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return t.Nano()
}

// copies takes the notices of finished sends, and counts those that were copied.
func copies(fd int) (n int) {
	for control := make([]byte, 128); ; {
		if _, _, _, _, err := unix.Recvmsg(fd, nil, control, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT); err != nil {
			return n
		}
		if note := (*unix.SockExtendedErr)(unsafe.Pointer(&control[unix.CmsgLen(0)])); note.Code&unix.SO_EE_CODE_ZEROCOPY_COPIED != 0 {
			n += int(note.Data - note.Info + 1)
		}
	}
}
