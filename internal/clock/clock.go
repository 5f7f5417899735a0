// Package clock is the product's only source of wall and monotonic time.
//
// Namespaces cannot skew a wall clock, so the package has one seam for tests: see Skew.
package clock

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

var (
	start     = time.Now()
	startMono = sinceBoot()
)

// Mono returns the time since the host booted. It never jumps, and it carries on across restarts of the process.
func Mono() time.Duration {
	mono := TrueMono()
	skew := currentSkew()
	return mono + skew.Mono + skew.drifted(mono)
}

// TrueMono is Mono without the seam. Only the seam's writer has a use for it.
func TrueMono() time.Duration { return startMono + time.Since(start) }

// Wall returns the host's wall clock, with no monotonic reading attached.
func Wall() time.Time { return FromKernel(time.Now().Round(0)) }

// FromKernel turns a recent kernel timestamp, such as a packet's, into what Wall would have read.
func FromKernel(t time.Time) time.Time {
	if seam == nil {
		return t
	}
	skew := currentSkew()
	return t.Add(skew.Wall + skew.drifted(TrueMono()))
}

// Boot identifies the boot that Mono counts from. It is empty if the kernel does not say.
func Boot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}

func sinceBoot() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts) // cannot fail for this clock
	return time.Duration(ts.Nano())
}
