package sandbox

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Signals that reach the lab must neither leave a service's sync unanswered, nor make it fail.
func TestEverySyncIsAnsweredAmidSignals(t *testing.T) {
	if os.Getenv("SANDBOX_TEST_SYNCER") != "" {
		syncOften(t)
		return
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	cmd := exec.CommandContext(ctx, Self, "-test.run", t.Name())
	cmd.Env = append(os.Environ(), "SANDBOX_TEST_SYNCER=1")
	cmd.Stdout = t.Output()
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with this goroutine, and its filter with it
		err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		if err == nil {
			err = new(Syncs).intercept()
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
	}()
	if err := <-started; err != nil {
		t.Fatal(err)
	}
	go signalOwnThreads(ctx)
	if err := cmd.Wait(); err != nil {
		t.Fatalf("a sync failed, or never returned: %v", err)
	}
}

func syncOften(t *testing.T) {
	var all sync.WaitGroup
	end := time.Now().Add(2 * time.Second)
	for range 64 {
		all.Go(func() {
			for time.Now().Before(end) {
				if err := unix.Fsync(-1); err != unix.EBADF && err != unix.EINTR {
					t.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
}

func signalOwnThreads(ctx context.Context) {
	for ctx.Err() == nil {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.Tgkill(os.Getpid(), id, unix.SIGWINCH) // the thread may have ended
		}
	}
}
