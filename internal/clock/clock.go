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

// Reading is the clocks at one moment.
type Reading struct {
	// Mono is the time since the host booted. It never jumps, and it carries on across restarts of the process.
	Mono time.Duration
	// Wall is the host's wall clock, with no monotonic reading attached.
	Wall time.Time

	kernel int64 // the wall clock without the seam
	skew   time.Duration
}

// Read reads the clocks.
func Read() Reading {
	now := time.Now()
	mono := startMono + now.Sub(start)
	skew := currentSkew()
	drifted := skew.drifted(mono)
	return Reading{Mono: mono + skew.Mono + drifted, Wall: now.Round(0).Add(skew.Wall + drifted), kernel: now.UnixNano(), skew: skew.Wall}
}

// Age returns how long before the reading the kernel made a timestamp, given in Unix nanoseconds.
// It is wrong if the wall clock was stepped in between.
func (r Reading) Age(stamp int64) time.Duration {
	return time.Duration(r.kernel-stamp) + r.skew - wallSkewAt(stamp)
}

// Mono returns Read().Mono, without reading the wall clock.
func Mono() time.Duration {
	mono, skew := TrueMono(), currentSkew()
	return mono + skew.Mono + skew.drifted(mono)
}

// Wall returns Read().Wall.
func Wall() time.Time { return Read().Wall }

// TrueMono is Mono without the seam.
func TrueMono() time.Duration { return startMono + time.Since(start) }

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
