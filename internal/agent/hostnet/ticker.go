package hostnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Every calls tick at each interval, from a random phase, until it returns false. It also returns the interval from then on.
// It wakes one thread per tick. A time.Ticker would wake the runtime's monitor thread as well.
func Every(interval time.Duration, tick func() (time.Duration, bool)) error {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create a timer: %w", err)
	}
	timer := os.NewFile(uintptr(fd), "timer")
	defer timer.Close()
	if err := startTimer(fd, interval); err != nil {
		return err
	}
	conn, err := timer.SyscallConn()
	if err != nil {
		return err
	}
	var expirations uint64
	var timerErr error
	err = conn.Read(func(uintptr) (done bool) {
		if _, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&expirations)), 8); errno != 0 {
			return false
		}
		next, more := tick()
		if more && next != interval {
			interval, timerErr = next, startTimer(fd, next)
		}
		return !more || timerErr != nil
	})
	return errors.Join(err, timerErr)
}

func startTimer(fd int, interval time.Duration) error {
	spec := unix.ItimerSpec{Interval: unix.NsecToTimespec(int64(interval)), Value: unix.NsecToTimespec(1 + rand.Int64N(int64(interval)))}
	if err := unix.TimerfdSettime(fd, 0, &spec, nil); err != nil {
		return fmt.Errorf("start a timer: %w", err)
	}
	return nil
}
