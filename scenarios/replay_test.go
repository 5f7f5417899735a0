package scenarios

import (
	"path/filepath"
	"strings"
	"testing"

	"dropsight/internal/lab"
	"dropsight/internal/must"
)

func TestAFailedRunReplaysToTheSameFindings(t *testing.T) {
	const doomed = "events: [{for: 2, do: drop, rate: 0.01, expect: nothing, ports: all, pick: 2}]"
	out := t.TempDir()
	output, _ := dropsight(t, "lab", "run", "--out", out, writeScenario(t, doomed)).CombinedOutput()
	skipIfUnable(t, string(output))
	var found []byte
	for _, path := range must.Get(filepath.Glob(filepath.Join(out, lab.TapesDir, "*"))) {
		findings, err := dropsight(t, "lab", "replay", path).CombinedOutput()
		if found = append(found, findings...); err != nil {
			t.Errorf("%s: %v\n%s", path, err, findings)
		}
	}
	if !strings.Contains(string(found), `"critical"`) {
		t.Errorf("the replay found nothing critical. The run:\n%s", output)
	}
}
