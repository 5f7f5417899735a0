// Package clock is the product's only source of wall and monotonic time.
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

	kernel int64 // the machine's wall clock
	steps  time.Duration
}

// Distortion sets a process's clocks apart from the machine's, for the lab.
type Distortion interface {
	// Offsets returns what to add to each clock, and how much of that is steps of the wall clock.
	Offsets(trueMono time.Duration) (mono, wall, steps time.Duration)
	// StepsAt returns those steps as they stood when the kernel made a timestamp.
	StepsAt(stamp int64) time.Duration
}

var distortion Distortion

// Distort must be called before the first reading, if at all.
func Distort(d Distortion) { distortion = d }

// Read reads the clocks.
func Read() Reading {
	now := together(time.Now)
	r := Reading{Mono: startMono + now.Sub(start), Wall: now.Round(0), kernel: now.UnixNano()}
	if distortion != nil {
		mono, wall, steps := distortion.Offsets(r.Mono)
		r.Mono, r.Wall, r.steps = r.Mono+mono, r.Wall.Add(wall), steps
	}
	return r
}

// together returns a time whose wall and monotonic parts are of one moment. A wait for a CPU between the two would pass for a step.
func together(read func() time.Time) time.Time {
	for {
		before := time.Since(start)
		if now := read(); now.Sub(start)-before < time.Millisecond {
			return now
		}
	}
}

// Age returns how long before the reading the kernel made a timestamp, given in Unix nanoseconds.
// It is wrong if the wall clock was stepped in between.
func (r Reading) Age(stamp int64) time.Duration {
	if distortion != nil {
		stamp += int64(distortion.StepsAt(stamp) - r.steps)
	}
	return time.Duration(r.kernel - stamp)
}

// Mono returns Read().Mono, without reading the wall clock.
func Mono() time.Duration {
	now := TrueMono()
	if distortion != nil {
		offset, _, _ := distortion.Offsets(now)
		now += offset
	}
	return now
}

// Wall returns Read().Wall.
func Wall() time.Time { return Read().Wall }

// TrueMono is Mono without any Distortion.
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
