// Package testclock skews the clocks of the lab's processes, which namespaces cannot do for a wall clock.
package testclock

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/clock"
)

// Env names the environment variable that holds the path of a File.
const Env = "DROPSIGHT_TEST_CLOCK"

// Skew is how far a process's clocks are from the machine's.
type Skew struct {
	Wall     time.Duration
	Mono     time.Duration
	DriftPPB int64         // both clocks gain this many nanoseconds a second...
	Since    time.Duration // ...from this TrueMono on
}

func (s Skew) drifted(trueMono time.Duration) time.Duration {
	return time.Duration((trueMono - s.Since).Seconds() * float64(s.DriftPPB))
}

// File is a Skew in shared memory, so that a change acts at once, even on a paused process.
// A write fills the idle slot and then switches to it.
type File struct {
	current atomic.Uint64
	changed atomic.Int64 // on the machine's wall clock
	slots   [2]Skew
}

// FollowEnv makes this process's clocks follow the file that Env names, if it is set.
// Call it before the first reading.
func FollowEnv() error {
	path := os.Getenv(Env)
	if path == "" {
		return nil
	}
	file, err := Open(path)
	if err == nil {
		clock.Distort(file)
	}
	return err
}

// Open maps the file at path for the life of the process. A new file holds no skew.
func Open(path string) (*File, error) {
	const size = int(unsafe.Sizeof(File{}))
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("test clock: %w", err)
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || info.Size() != 0 && info.Size() != int64(size) {
		return nil, fmt.Errorf("test clock: %s is not a skew file", path)
	}
	if err := f.Truncate(int64(size)); err != nil {
		return nil, fmt.Errorf("test clock: %w", err)
	}
	mem, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("test clock: map %s: %w", path, err)
	}
	return (*File)(unsafe.Pointer(&mem[0])), nil
}

// Load returns the current skew.
func (f *File) Load() Skew { return f.slots[f.current.Load()%2] }

// Store changes the skew. There must be only one writer.
func (f *File) Store(s Skew) {
	next := f.current.Load() + 1
	f.slots[next%2] = s
	f.changed.Store(time.Now().UnixNano())
	f.current.Store(next)
}

// Offsets is part of clock.Distortion.
func (f *File) Offsets(trueMono time.Duration) (mono, wall, steps time.Duration) {
	s := f.Load()
	drifted := s.drifted(trueMono)
	return s.Mono + drifted, s.Wall + drifted, s.Wall
}

// StepsAt is part of clock.Distortion.
func (f *File) StepsAt(stamp int64) time.Duration {
	slot := f.current.Load()
	if stamp < f.changed.Load() {
		slot--
	}
	return f.slots[slot%2].Wall
}
