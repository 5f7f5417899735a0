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

var pool = sync.OnceValues(cpus.NewPool)

func outputDir(t *testing.T) string { return cmp.Or(os.Getenv("DROPSIGHT_SCENARIOS_OUT"), t.TempDir()) }

// runLab runs a command on cores of its own. If it fails, the test ends with the failures of the score that it left in dir.
func runLab(t *testing.T, cores int, dir string, args ...string) {
	t.Helper()
	cmd := dropsight(t, args...)
	scoreFile := filepath.Join(dir, lab.ScoreFile)
	p, err := pool()
	if err = cmp.Or(err, os.RemoveAll(scoreFile)); err != nil {
		t.Fatal(err)
	}
	lease := p.Take(cores)
	output, runErr := lease.CombinedOutput(cmd)
	lease.Release()
	if runErr == nil {
		return
	}
	skipIfUnable(t, string(output))
	var result score.Score
	if text, err := os.ReadFile(scoreFile); err != nil || json.Unmarshal(text, &result) != nil {
		t.Fatalf("%v, and no score\n%s", runErr, output)
	}
	if result.Spoilt() && result.ReportsLost+result.ReportsDuplicated == 0 {
		result.Failures = []string{fmt.Sprintf("spoilt: the lab dropped %d packets, and stood still for %.1f s", result.LabDrops, result.LabStalledSeconds)}
	}
	known.Fail(t, fmt.Sprintf("%v\n%s", runErr, output), result.Failures...)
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
