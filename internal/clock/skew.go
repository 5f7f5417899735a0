package clock

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SkewEnv names the environment variable that holds the path of a SkewFile.
const SkewEnv = "DROPSIGHT_TEST_CLOCK"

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

// SkewFile is a Skew in shared memory, so that a change acts at once, even on a paused process.
// A write fills the idle slot and then switches to it.
type SkewFile struct {
	current atomic.Uint64
	changed atomic.Int64 // on the machine's wall clock
	slots   [2]Skew
}

var seam *SkewFile

// FollowEnv makes this process's clocks follow the file that SkewEnv names, if it is set.
// Call it before the first reading.
func FollowEnv() (err error) {
	if path := os.Getenv(SkewEnv); path != "" {
		seam, err = OpenSkewFile(path)
	}
	return err
}

// OpenSkewFile maps the file at path for the life of the process. A new file holds no skew.
func OpenSkewFile(path string) (*SkewFile, error) {
	const size = int(unsafe.Sizeof(SkewFile{}))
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
	return (*SkewFile)(unsafe.Pointer(&mem[0])), nil
}

// Load returns the current skew.
func (f *SkewFile) Load() Skew { return f.slots[f.current.Load()%2] }

// Store changes the skew. There must be only one writer.
func (f *SkewFile) Store(s Skew) {
	next := f.current.Load() + 1
	f.slots[next%2] = s
	f.changed.Store(time.Now().UnixNano())
	f.current.Store(next)
}

func currentSkew() Skew {
	if seam == nil {
		return Skew{}
	}
	return seam.Load()
}

// wallSkewAt returns the skew that a kernel timestamp would have had, were the skew a real step.
func wallSkewAt(stamp int64) time.Duration {
	if seam == nil {
		return 0
	}
	slot := seam.current.Load()
	if stamp < seam.changed.Load() {
		slot--
	}
	return seam.slots[slot%2].Wall
}
