package scenarios

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
)

const small = `^(main-job|example|hosts/|accounting/|flips/|ports/|mixed/|fabrics/|collectors/)`

// DROPSIGHT_SCENARIOS holds the name of one of these sets, or a pattern for paths.
var sets = map[string]string{
	"quick":   `^(hosts/kill-pause|flips/payload|collectors/agent-partitions)\.`,
	"small":   small,
	"virtual": small + `|^hard/`,
	"large":   `^large/(300|256|twelve|uneven|one-at-a-time|host-trouble-dense)`,
}

func files(t *testing.T) map[string]*scenario.Scenario {
	top, _ := filepath.Glob("*.yaml")
	below, _ := filepath.Glob("*/*.yaml")
	all := map[string]*scenario.Scenario{}
	for _, path := range append(top, below...) {
		s, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		all[path] = s
	}
	return all
}

func TestEveryFileSaysWhatItIsFor(t *testing.T) {
	for path, s := range files(t) {
		if s.Name+".yaml" != filepath.Base(path) || s.Purpose == "" {
			t.Errorf("%s has name %q and purpose %q", path, s.Name, s.Purpose)
		}
	}
}

func coresFor(s *scenario.Scenario) int {
	switch agents := len(s.Clos.Agents); {
	case agents > 200:
		return 32
	case agents > 40 || s.Profile == "precise" || s.Fabric == "linux":
		return 8
	}
	return 4
}

func TestScenarios(t *testing.T) {
	eachScenario(t, func(t *testing.T, path string, s *scenario.Scenario) {
		out := filepath.Join(outputDir(t), t.Name())
		runLab(t, coresFor(s), out, dropsight(t, "lab", "run", path, "--out", out))
		checkOutput(t, out)
	})
}

// eachScenario runs a parallel subtest for each file that DROPSIGHT_SCENARIOS chooses.
func eachScenario(t *testing.T, test func(t *testing.T, path string, s *scenario.Scenario)) {
	set := cmp.Or(os.Getenv("DROPSIGHT_SCENARIOS"), "quick")
	pattern, err := regexp.Compile(cmp.Or(sets[set], set))
	if err != nil {
		t.Fatal(err)
	}
	ran := 0
	for path, s := range files(t) {
		if !pattern.MatchString(path) {
			continue
		}
		ran++
		t.Run(strings.TrimSuffix(path, ".yaml"), func(t *testing.T) {
			t.Parallel()
			test(t, path, s)
		})
	}
	if ran == 0 {
		t.Errorf("no scenario matches %q", set)
	}
}

// checkOutput checks that the three files of a run agree.
func checkOutput(t *testing.T, dir string) {
	read := func(name string) *json.Decoder {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		return json.NewDecoder(bytes.NewReader(text))
	}
	var result score.Score
	var findings []api.Finding
	if err := cmp.Or(read("score.json").Decode(&result), read("findings.json").Decode(&findings)); err != nil || !result.OK {
		t.Fatalf("ok is %t: %v", result.OK, err)
	}
	hits := 0
	for truth := read("truth.jsonl"); truth.More(); {
		var h fabric.Harm
		if err := truth.Decode(&h); err != nil {
			t.Fatal(err)
		}
		if h.Probe && h.Event != scenario.BackgroundID {
			hits += h.Packets
		}
	}
	saved := map[string]bool{}
	for _, f := range findings {
		saved[f.ID] = true
	}
	for _, f := range result.Faults {
		if hits -= f.Hits; f.Found && !saved[f.Finding] {
			t.Errorf("findings.json lacks the finding of fault %s", f.ID)
		}
	}
	if hits != 0 {
		t.Errorf("truth.jsonl holds %d more harmed probes than score.json", hits)
	}
}
