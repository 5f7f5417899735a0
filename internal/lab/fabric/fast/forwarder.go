package fast

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/lab/fabric/packet"
)

const (
	// pollEvery is the pace of a forwarder's rounds. It sleeps in between and never waits on a
	// device, since the sending agent would pay for waking it.
	defaultPoll = time.Millisecond
	// fairShare is how many frames one host may send in a round.
	fairShare = 256
	// niceness lets forwarders run ahead of the agents, as switches do, where the lab may set it.
	niceness = -10
	maxFrame = packet.OffloadLen + 1<<16 + 40
)

// pacing is on trial: "block" waits in epoll, "scan" reads every device in turn, and a duration sets the pace.
func pacing() (mode string, every time.Duration) {
	mode, pace, _ := strings.Cut(os.Getenv("DROPSIGHT_LAB_PACING"), ",")
	every, _ = time.ParseDuration(pace)
	return mode, cmp.Or(every, defaultPoll)
}

// forwarder carries everything that some of the hosts send, so each host's packets stay in order.
type forwarder struct {
	*walker
	tuns  []*tun
	epoll int
}

func newForwarder(w *walker, tuns []*tun) (*forwarder, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll: %w", err)
	}
	for i, t := range tuns {
		if mode, _ := pacing(); mode == "scan" {
			break
		}
		if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, t.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(i)}); err != nil {
			unix.Close(epoll)
			return nil, fmt.Errorf("watch TUN device: %w", err)
		}
	}
	return &forwarder{w, tuns, epoll}, nil
}

// run forwards until stop is set. One forwarder releases held packets, which keeps those in order too.
func (f *forwarder) run(stop *atomic.Bool, releases bool) {
	defer unix.Close(f.epoll)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if usual, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, niceness) == nil {
		defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-usual) }()
	}
	ready, frame := make([]unix.EpollEvent, len(f.tuns)), make([]byte, maxFrame)
	mode, pollEvery := pacing()
	for !stop.Load() {
		began, behind := time.Now(), false
		if releases {
			f.release(began)
		}
		n := 0
		switch mode {
		case "block":
			n, _ = unix.EpollWait(f.epoll, ready, 1)
			behind = true
		case "scan":
			for _, t := range f.tuns {
				behind = !f.drain(t, frame) || behind
			}
		default:
			n, _ = unix.EpollWait(f.epoll, ready, 0)
		}
		for _, event := range ready[:max(n, 0)] {
			behind = !f.drain(f.tuns[event.Fd], frame) || behind
		}
		if idle := pollEvery - time.Since(began); idle > 0 && !behind {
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
				f.drops.Add(1)
			}
			return true
		}
		f.enter(t.host, frame[:n])
	}
	return false
}
