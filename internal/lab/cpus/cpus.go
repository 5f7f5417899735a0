// Package cpus hands out the process's CPUs, since labs that share one spoil each other.
package cpus

import (
	"os/exec"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// Pool holds the CPUs of the process's affinity mask. It is safe for concurrent use.
type Pool struct {
	mu   sync.Mutex // held by whoever is gathering
	free chan int
}

// Lease is CPUs that nobody else in the pool has.
type Lease struct {
	pool *Pool
	cpus []int
}

// NewPool returns a pool with all of them free.
func NewPool() (*Pool, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	p := &Pool{free: make(chan int, allowed.Count())}
	for cpu := 0; len(p.free) < cap(p.free); cpu++ {
		if allowed.IsSet(cpu) {
			p.free <- cpu
		}
	}
	return p, nil
}

// Take waits for n CPUs, or for all if there are fewer.
func (p *Pool) Take(n int) Lease {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := Lease{pool: p}
	for range min(n, cap(p.free)) {
		l.cpus = append(l.cpus, <-p.free)
	}
	return l
}

// Release gives the CPUs back.
func (l Lease) Release() {
	for _, cpu := range l.cpus {
		l.pool.free <- cpu
	}
}

// CombinedOutput runs cmd on the lease's CPUs.
func (l Lease) CombinedOutput(cmd *exec.Cmd) (output []byte, err error) {
	var own unix.CPUSet
	for _, cpu := range l.cpus {
		own.Set(cpu)
	}
	var running sync.WaitGroup
	running.Go(func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine, and its child inherits its CPUs
		if err = unix.SchedSetaffinity(0, &own); err == nil {
			output, err = cmd.CombinedOutput()
		}
	})
	running.Wait()
	return output, err
}
