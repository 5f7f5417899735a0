package fast

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/lab/fabric/packet"
)

const (
	// pace is the time from one of a forwarder's rounds to the next. It sleeps in between and
	// never waits on a device, since the sending agent would pay for waking it.
	// fairShare is how many frames one host may send in a round.
	fairShare = 256
	maxFrame  = packet.OffloadLen + 1<<16 + 40
)

var pace, _ = time.ParseDuration(cmp.Or(os.Getenv("LAB_PACE"), "2ms"))

// forwarder carries everything that some of the hosts send, so each host's packets stay in order.
type forwarder struct {
	*walker
	cpu      int
	tuns     []*tun
	releases bool // only one forwarder releases held packets, which keeps those in order too
}

func (f *forwarder) run(stop *atomic.Bool) {
	if os.Getenv("LAB_PINF") != "" {
		runtime.LockOSThread()
		var only unix.CPUSet
		only.Set(f.cpu)
		_ = unix.SchedSetaffinity(0, &only)
	}
	frame := make([]byte, maxFrame)
	last := time.Now()
	var work time.Duration
	for !stop.Load() {
		began, behind := time.Now(), false
		if d := began.Sub(last); d > 100*time.Millisecond && os.Getenv("LAB_LAG") != "" {
			fmt.Fprintln(os.Stderr, "lag", began.Format("05.000"), f.cpu, d, "work", work)
		}
		last = began
		if f.releases {
			f.release(began)
		}
		for _, t := range f.tuns {
			behind = !f.drain(t, frame) || behind
			for frame := range t.inbox.take {
				f.writeTo(t, frame)
			}
		}
		work = time.Since(began)
		if idle := pace - time.Since(began); idle > 0 && !behind {
			pause := unix.NsecToTimespec(idle.Nanoseconds())
			_ = unix.Nanosleep(&pause, nil) // a signal only brings the next round forward
		}
	}
}

// drain forwards a host's fair share, and reports whether that was all it had.
func (f *forwarder) drain(t *tun, frame []byte) bool {
	for range fairShare {
		n, errno := t.transfer(unix.SYS_READ, frame)
		if errno != 0 {
			if errno != unix.EAGAIN {
				f.drop(fmt.Sprintf("a read from %s: %v", t.name, errno), 1)
			}
			return true
		}
		f.enter(t.host, frame[:n])
	}
	return false
}
