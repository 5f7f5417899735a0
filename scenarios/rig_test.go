// Package scenarios runs the scenario files, and the commands around them, with a real binary.
package scenarios

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"dropsight/internal/lab"
	"dropsight/internal/lab/cpus"
	"dropsight/internal/lab/score"
	"dropsight/scenarios/known"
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

func build(command ...string) error {
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

var buildReal = sync.OnceValue(func() error { return build("go", "build", "-o", binDir, "../cmd/dropsight") })

// dropsight returns a command of the binary. It is killed when the test ends.
func dropsight(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	if testing.Short() {
		t.Skip("labs take a while")
	}
	if err := buildReal(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, filepath.Join(binDir, "dropsight"), args...)
}

var pool = sync.OnceValues(cpus.NewPool)

func outputDir(t *testing.T) string { return cmp.Or(os.Getenv("DROPSIGHT_SCENARIOS_OUT"), t.TempDir()) }

// onCores runs a command on cores of its own, and returns what it printed.
func onCores(t *testing.T, cores int, cmd *exec.Cmd) ([]byte, error) {
	t.Helper()
	p, err := pool()
	if err != nil {
		t.Fatal(err)
	}
	lease, err := p.Take(cores)
	if err != nil {
		t.Fatal(err)
	}
	defer lease.Release()
	return lease.CombinedOutput(cmd)
}

// runLab runs a command on cores of its own. If it fails, the test ends with the failures of the score that it left in dir.
func runLab(t *testing.T, cores int, dir string, cmd *exec.Cmd) {
	t.Helper()
	scoreFile := filepath.Join(dir, lab.ScoreFile)
	if err := os.RemoveAll(scoreFile); err != nil {
		t.Fatal(err)
	}
	output, runErr := onCores(t, cores, cmd)
	if runErr == nil {
		known.Passed(t)
		return
	}
	skipIfUnable(t, string(output))
	var result score.Score
	if text, err := os.ReadFile(scoreFile); err != nil || json.Unmarshal(text, &result) != nil {
		t.Fatalf("%v, and no score\n%s", runErr, output)
	}
	failures := slices.DeleteFunc(result.Failures, func(f string) bool { return slices.Contains(result.Grave, f) })
	if result.Spoilt() {
		failures = []string{fmt.Sprintf("spoilt: the lab dropped %d packets, and stood still for %.1f s", result.LabDrops, result.LabStalledSeconds)}
	}
	for _, f := range result.Grave {
		failures = append(failures, "grave: "+f)
	}
	known.Fail(t, fmt.Sprintf("%v\n%s", runErr, output), failures...)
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
