package prober

import (
	"os"
	"runtime"
	"sync"
	"testing"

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
