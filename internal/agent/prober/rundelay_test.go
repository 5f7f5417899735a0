package prober

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/must"
)

func TestRunDelayFollowsNewThreads(t *testing.T) {
	var r runDelays
	before, known := r.total(), len(r.files)
	var started sync.WaitGroup
	done := make(chan struct{})
	defer close(done)
	for range known + 1 {
		started.Add(1)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			spinOnFirstCPU(t)
			started.Done()
			<-done
		}()
	}
	started.Wait()
	threads := len(must.Get(os.ReadDir("/proc/self/task")))
	if after := r.total(); after <= before || len(r.files) < threads {
		t.Errorf("the delay went from %v to %v, in %d files for %d threads", before, after, len(r.files), threads)
	}
}

// spinOnFirstCPU makes the threads that call it wait for each other. On idle CPUs they might never wait at all.
func spinOnFirstCPU(t *testing.T) {
	var all, first unix.CPUSet
	err := unix.SchedGetaffinity(0, &all)
	for cpu := 0; err == nil && first.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			first.Set(cpu)
		}
	}
	err = errors.Join(err, unix.SchedSetaffinity(0, &first))
	for began := time.Now(); time.Since(began) < 5*time.Millisecond; {
		continue
	}
	if err = errors.Join(err, unix.SchedSetaffinity(0, &all)); err != nil {
		t.Error(err)
	}
}
