package prober

import (
	"os"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/must"
)

func TestAContinuedProcessKnows(t *testing.T) {
	continued()
	must.Do(syscall.Kill(os.Getpid(), syscall.SIGCONT))
	for began := time.Now(); !continued(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("it does not")
		}
	}
}
