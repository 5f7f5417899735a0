package scenarios

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"dropsight/internal/lab/scenario"
	"dropsight/scenarios/known"
)

var buildVirtual = sync.OnceValue(func() error {
	return build("../internal/lab/virtual/build.sh", filepath.Join(binDir, "dropsight-virtual"))
})

// virtual returns a command of the virtual lab. That is built on an edited runtime, so the test needs DROPSIGHT_VIRTUAL.
func virtual(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	if os.Getenv("DROPSIGHT_VIRTUAL") == "" {
		t.Skip("needs DROPSIGHT_VIRTUAL")
	}
	if err := buildVirtual(); err != nil {
		t.Fatal(err)
	}
	return exec.CommandContext(t.Context(), filepath.Join(binDir, "dropsight-virtual"), args...)
}

func needsRealLab(s *scenario.Scenario) bool {
	return s.Fabric == "linux" || slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do == "collector_disk_full" || e.Do == "collector_corrupt" })
}

// TestVirtual is TestScenarios in virtual time.
func TestVirtual(t *testing.T) {
	eachScenario(t, func(t *testing.T, path string, s *scenario.Scenario) {
		if needsRealLab(s) {
			t.Skip("needs the real lab")
		}
		out := filepath.Join(outputDir(t), t.Name())
		runLab(t, 1, out, virtual(t, "run", path, "--out", out))
		checkOutput(t, out)
	})
}

// TestRandom judges batches as wholes. The seeds and the bound were fixed before any locator was tried on them.
func TestRandom(t *testing.T) {
	const placed = "93"
	for name, args := range map[string][]string{"all": {"--seed", "2401", "--runs", "320"}, "floors": {"--seed", "2402", "--runs", "40", "--floors"}} {
		t.Run(name, func(t *testing.T) {
			output, err := virtual(t, append([]string{"random", "--placed", placed, "--out", outputDir(t)}, args...)...).CombinedOutput()
			_, totals, _ := strings.Cut(string(output), "\n\n")
			if t.Log(totals); err != nil {
				known.Fail(t, fmt.Sprintf("%v\n%s", err, output), regexp.MustCompile(`(?m)^(- |FAILED: ).*`).FindAllString(totals, -1)...)
			}
			known.Passed(t)
		})
	}
}
