package nemesis

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"dropsight/internal/lab/history"
)

const root = "../../../.."

// mutation replaces some text in one file of the product, for one build.
type mutation struct{ file, from, to string }

func TestCollectorsKeepTheirPromises(t *testing.T) {
	if v := run(t, nil, "--faults", "12"); !v.OK || v.Troubles == 0 {
		t.Errorf("%d troubles, violations %v", v.Troubles, v.Violations)
	}
}

// A release serves better as --from, but need not be at hand.
func TestAnUpgradeAmidFaultsKeepsThePromises(t *testing.T) {
	needLab(t)
	asReleased := mutation{"internal/collector/store/store.go", "Format       = ", "Format       = Format7 // in place of "}
	older := build(t, t.TempDir(), &asReleased)
	if v := run(t, nil, "--faults", "4", "--kinds", "wipe", "--rate", "200", "--from", older); !v.OK || v.Faults["upgrade"] != 3 {
		t.Errorf("faults %v, violations %v", v.Faults, v.Violations)
	}
}

func TestBuildWithoutFsyncIsCaught(t *testing.T) {
	noFsync := mutation{"internal/collector/store/kv/db.go", "&bolt.Options{", "&bolt.Options{NoSync: true,"}
	if v := run(t, &noFsync, "--faults", "2", "--kinds", "power_loss_all"); v.Violations[history.Lost] == 0 {
		t.Errorf("no report was found lost: %v", v.Violations)
	}
}

func TestBuildWithoutDeduplicationIsCaught(t *testing.T) {
	noDedup := mutation{"internal/collector/store/reports.go", ".claim(r.id())", ".claim(r.id()) || true"}
	if v := run(t, &noDedup, "--faults", "2", "--kinds", "lose_acks"); v.Violations[history.Repeated] == 0 {
		t.Errorf("no report was found repeated: %v", v.Violations)
	}
}

func TestBuildThatTrustsTheFastestClockIsCaught(t *testing.T) {
	fastest := mutation{"internal/collector/timeline/timeline.go", "t.offset = t.choose(guesses)", "for _, guess := range guesses { t.offset = max(t.offset, guess) }"}
	if v := run(t, &fastest, "--faults", "4", "--kinds", "reboot_all"); v.Violations[history.Timeline] == 0 {
		t.Errorf("no leap of the timeline was found: %v", v.Violations)
	}
}

func needLab(t *testing.T) {
	if _, err := os.Stat("/dev/loop-control"); os.Geteuid() != 0 || err != nil || testing.Short() {
		t.Skip("needs root and loop devices, and a minute or two")
	}
}

// run builds dropsight, and returns the verdict of its lab history command.
// Runs take turns: each needs more than a core, and the verdict counts seconds.
func run(t *testing.T, m *mutation, args ...string) (v history.Verdict) {
	needLab(t)
	dir := t.TempDir()
	output, err := exec.CommandContext(t.Context(), build(t, dir, m), append([]string{"lab", "history", "--out", dir}, args...)...).CombinedOutput()
	t.Logf("%s", output)
	verdict, readErr := os.ReadFile(filepath.Join(dir, "verdict.json"))
	if readErr != nil && (strings.Contains(string(output), "The lab needs") || strings.Contains(string(output), "power loss needs")) {
		t.Skip("this machine cannot run the lab")
	}
	if err := errors.Join(readErr, json.Unmarshal(verdict, &v)); err != nil {
		t.Fatal(err)
	}
	if v.OK != (err == nil) {
		t.Errorf("ok is %t, and the command ended with %v", v.OK, err)
	}
	return v
}

func build(t *testing.T, dir string, m *mutation) (binary string) {
	binary = filepath.Join(dir, "dropsight")
	cmd := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-w", "-o", binary)
	if cmd.Dir = root; m != nil {
		cmd.Args = append(cmd.Args, "-overlay", m.overlay(t, dir))
	}
	cmd.Args = append(cmd.Args, "./cmd/dropsight")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return binary
}

// overlay writes the changed file to dir, and returns the path of what tells go build to use it.
func (m *mutation) overlay(t *testing.T, dir string) string {
	source, err := os.ReadFile(filepath.Join(root, m.file))
	if err != nil || strings.Count(string(source), m.from) != 1 {
		t.Fatalf("%s must hold %q once; update the mutation (%v)", m.file, m.from, err)
	}
	changed, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{m.file: changed}})
	err = errors.Join(err, os.WriteFile(overlay, text, 0o600),
		os.WriteFile(changed, []byte(strings.Replace(string(source), m.from, m.to, 1)), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	return overlay
}
