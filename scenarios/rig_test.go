// Package scenarios runs the scenario files, and the commands around them, with a real binary.
package scenarios

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

var binDir string

func TestMain(m *testing.M) {
	var err error
	if binDir, err = os.MkdirTemp("", "dropsight-scenarios"); err != nil {
		panic(err)
	}
	code := m.Run()
	os.RemoveAll(binDir)
	os.Exit(code)
}

var build = sync.OnceValue(func() error {
	if out, err := exec.Command("go", "build", "-o", binDir, "../cmd/dropsight").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
})

// dropsight returns a command of the binary. It is killed when the test ends.
func dropsight(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	if testing.Short() {
		t.Skip("labs take a while")
	}
	if err := build(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, filepath.Join(binDir, "dropsight"), args...)
}

// skipIfUnable skips a test whose lab has said that this machine or user lacks something.
func skipIfUnable(t *testing.T, output string) {
	t.Helper()
	for _, lack := range []string{"The lab needs", "power loss needs", "/dev/net/tun", "need Linux", " in the kernel)"} {
		if strings.Contains(output, lack) {
			t.Skip(output)
		}
	}
}

// cores hands out the test's CPUs, since labs that share one spoil each other.
type cores struct {
	mu   sync.Mutex // held by whoever is gathering
	free chan int
}

func newCores(t *testing.T) *cores {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	c := &cores{free: make(chan int, allowed.Count())}
	for cpu := 0; len(c.free) < cap(c.free); cpu++ {
		if allowed.IsSet(cpu) {
			c.free <- cpu
		}
	}
	return c
}

// run runs cmd on n CPUs of its own, or on all if there are fewer.
func (c *cores) run(cmd *exec.Cmd, n int) ([]byte, error) {
	var own unix.CPUSet
	c.mu.Lock()
	for range min(n, cap(c.free)) {
		cpu := <-c.free
		own.Set(cpu)
		defer func() { c.free <- cpu }()
	}
	c.mu.Unlock()
	runtime.LockOSThread() // for good: the thread ends with the test, and its child inherits its CPUs
	if err := unix.SchedSetaffinity(0, &own); err != nil {
		return nil, err
	}
	return cmd.CombinedOutput()
}
