package main

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/clock"
)

// starve holds the collector that leads at -starve to a share of one core. If another takes over, that one runs freely.
// Like a container's quota, it stops the process whenever that has used its share, and saves up at most a period's worth.
func (g *group) starve(ctx context.Context) {
	const period, lookEvery = 100 * time.Millisecond, time.Millisecond
	if *starveAt == 0 || !clock.Sleep(ctx, *starveAt) {
		return
	}
	n := g.leader(ctx)
	if n == nil {
		return
	}
	pid, began := n.pid(), time.Now()
	defer n.signal(syscall.SIGCONT)
	fmt.Printf("The leader has %.2f of a core for %v.\n", *starveTo, *starveFor)
	first := cpuTime(pid)
	used, at, credit := first, began, time.Duration(0)
	for time.Since(began) < *starveFor && n.pid() == pid && clock.Sleep(ctx, lookEvery) {
		now, total := time.Now(), max(cpuTime(pid), used)
		credit = min(credit+shareOf(now.Sub(at))-(total-used), shareOf(period))
		used, at = total, now
		if credit < 0 {
			n.signal(syscall.SIGSTOP)
			clock.Sleep(ctx, time.Duration(float64(shareOf(period)/2-credit) / *starveTo))
			n.signal(syscall.SIGCONT)
		}
	}
	fmt.Printf("It runs freely again, after %.2f of a core.\n", (used-first).Seconds()/time.Since(began).Seconds())
}

func shareOf(d time.Duration) time.Duration { return time.Duration(float64(d) * *starveTo) }

// cpuTime is what all threads of a process have used, or 0 if it has ended.
func cpuTime(pid int) time.Duration {
	const scheduled = 2 // as clock_getcpuclockid(3) makes a clock's id
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduled), &t)
	return time.Duration(t.Nano())
}

func (n *node) signal(s syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		_ = n.process.Process.Signal(s) // fails only if it has ended
	}
}
