// Package scenarios runs the scenario files, and the commands around them, with a real binary.
package scenarios

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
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

// skipIfUnable skips a test whose lab has said that this machine or user lacks something. Under CI it fails it.
func skipIfUnable(t *testing.T, output string) {
	t.Helper()
	for _, lack := range []string{"The lab needs", "power loss needs", "/dev/net/tun", "need Linux", " in the kernel)"} {
		if strings.Contains(output, lack) && os.Getenv("CI") == "" {
			t.Skip(output)
		}
	}
}
