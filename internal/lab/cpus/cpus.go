// Package cpus hands out the process's CPUs, since labs that share one spoil each other.
package cpus

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Env names a file through which several processes share one pool.
const Env = "DROPSIGHT_CPU_POOL"

const (
	// A lease locks byte i of the pool's file to hold CPU i, and this byte while it gathers them.
	gatheringByte = 1 << 20
	pollEvery     = 50 * time.Millisecond
)

// Pool holds the CPUs of the process's affinity mask. It is safe for concurrent use.
type Pool struct {
	mu   sync.Mutex // keeps this process's requests in order
	file *os.File
	cpus []int
}

// Lease is CPUs that nobody else in the pool has. It ends with its process at the latest.
type Lease struct {
	locks *os.File
	cpus  []int
}

// NewPool joins the pool that Env names, or else makes one for this process alone.
func NewPool() (*Pool, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	file, err := openPool(os.Getenv(Env))
	if err != nil {
		return nil, err
	}
	p := &Pool{file: file}
	for cpu := 0; len(p.cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			p.cpus = append(p.cpus, cpu)
		}
	}
	return p, nil
}

func openPool(path string) (*os.File, error) {
	if path != "" {
		return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	}
	fd, err := unix.MemfdCreate("cpus", unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(fd), "cpus"), err
}

// Take waits for n CPUs, or for all if there are fewer.
// A request for one CPU gives way to other processes' larger ones, so small jobs fill the gaps.
func (p *Pool) Take(n int) (*Lease, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// Locks belong to an opening of the file, so each lease needs its own.
	locks, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", p.file.Fd()), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	l := &Lease{locks: locks}
	if err := l.gather(p.cpus, min(n, len(p.cpus))); err != nil {
		l.Release()
		return nil, fmt.Errorf("taking %d CPUs: %w", n, err)
	}
	return l, nil
}

func (l *Lease) gather(from []int, n int) error {
	queue := unix.F_OFD_SETLKW
	if n == 1 {
		queue = unix.F_OFD_SETLK
	}
	for ; ; time.Sleep(pollEvery) {
		err := l.lock(queue, unix.F_WRLCK, gatheringByte)
		if errors.Is(err, unix.EAGAIN) {
			continue
		}
		if err == nil {
			err = l.takeFree(from, n)
		}
		if err == nil && (n == 1 || len(l.cpus) == n) {
			err = l.lock(unix.F_OFD_SETLK, unix.F_UNLCK, gatheringByte)
		}
		if err != nil || len(l.cpus) == n {
			return err
		}
	}
}

// takeFree adds the CPUs that are free now, until the lease has n.
func (l *Lease) takeFree(from []int, n int) error {
	for _, cpu := range from {
		if len(l.cpus) == n || slices.Contains(l.cpus, cpu) {
			continue
		}
		switch err := l.lock(unix.F_OFD_SETLK, unix.F_WRLCK, cpu); {
		case err == nil:
			l.cpus = append(l.cpus, cpu)
		case !errors.Is(err, unix.EAGAIN):
			return err
		}
	}
	return nil
}

func (l *Lease) lock(command int, kind int16, offset int) error {
	return unix.FcntlFlock(l.locks.Fd(), command, &unix.Flock_t{Type: kind, Start: int64(offset), Len: 1})
}

// Release gives the CPUs back.
func (l *Lease) Release() { l.locks.Close() }

// Run runs cmd on the lease's CPUs. It has them to itself, so it does not join the pool.
func (l *Lease) Run(cmd *exec.Cmd) (err error) {
	cmd.Env = append(cmd.Environ(), Env+"=")
	var own unix.CPUSet
	for _, cpu := range l.cpus {
		own.Set(cpu)
	}
	var running sync.WaitGroup
	running.Go(func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine, and its child inherits its CPUs
		if err = unix.SchedSetaffinity(0, &own); err == nil {
			err = cmd.Run()
		}
	})
	running.Wait()
	return err
}

// CombinedOutput is Run, and returns what cmd printed.
func (l *Lease) CombinedOutput(cmd *exec.Cmd) ([]byte, error) {
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	err := l.Run(cmd)
	return output.Bytes(), err
}
