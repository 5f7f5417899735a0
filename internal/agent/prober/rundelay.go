package prober

import (
	"bytes"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// runDelays adds up the time that the process's threads have been ready to run, and not running.
// It keeps their files open, since finding and opening them costs ten times as much as reading them.
type runDelays struct {
	mu      sync.Mutex
	threads int // that the runtime had when files were opened
	files   []*os.File
}

var runDelay = new(runDelays).total

func (r *runDelays) total() (total time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if threads, _ := runtime.ThreadCreateProfile(nil); threads != r.threads {
		r.threads = threads
		r.open()
	}
	var text [64]byte
	for _, file := range r.files {
		n, _ := unix.Pread(int(file.Fd()), text[:], 0)
		fields := bytes.Fields(text[:max(n, 0)])
		if len(fields) < 2 { // the thread has ended, and another may have taken its place
			r.threads = 0
			continue
		}
		waited, _ := strconv.ParseInt(string(fields[1]), 10, 64) // it is then 0
		total += time.Duration(waited)
	}
	return total
}

func (r *runDelays) open() {
	for _, file := range r.files {
		_ = file.Close() // nothing was written
	}
	r.files = r.files[:0]
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // the pattern is sound
	for _, path := range paths {
		if file, err := os.Open(path); err == nil { // the thread may have ended
			r.files = append(r.files, file)
		}
	}
	if len(r.files) < r.threads { // one is yet to start
		r.threads = 0
	}
}

var continues = sync.OnceValue(func() <-chan os.Signal {
	c := make(chan os.Signal, 1)
	signal.Notify(c, syscall.SIGCONT)
	return c
})

func continued() bool {
	select {
	case <-continues():
		return true
	default:
		return false
	}
}
