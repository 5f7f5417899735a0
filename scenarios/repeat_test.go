package scenarios

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"dropsight/internal/must"
)

const eventfulScenario = `control: in-band
events:
  - {at: 1, for: 2, do: drop, rate: 0.01, ports: all, pick: 1}
  - {at: 2, for: 1, do: agent_kill, pick: 1}
  - {at: 3, for: 1, do: drop, rate: 0.05, burst: {on_ms: 20, off_ms: 80}, ports: all, pick: 1}
`

// outcome plays eventfulScenario with cmd, and returns its files by name. The verdict does not matter.
func outcome(t *testing.T, cmd *exec.Cmd) map[string]string {
	out, files := t.TempDir(), map[string]string{}
	cmd.Args = append(cmd.Args, writeScenario(t, eventfulScenario), "--out", out)
	output, _ := onCores(t, 1, cmd)
	for _, name := range []string{"truth.jsonl", "score.json", "findings.json", "story.txt", "logs/collector-0.log"} {
		text, err := os.ReadFile(filepath.Join(out, name))
		if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		files[name] = regexp.MustCompile(`/dev/shm/dropsight-\d+`).ReplaceAllString(string(text), "")
	}
	return files
}

func TestVirtualRunsRepeat(t *testing.T) {
	play := func(variant string) map[string]string { return outcome(t, virtual(t, "run", "--variant", variant)) }
	if first := play("0"); !maps.Equal(first, play("0")) || maps.Equal(first, play("1")) {
		t.Error("a run must be the same again, and differ in another variant")
	}
}

// clutter uses all that the runtime draws numbers for, and has no effect.
const clutter = `
	go func() {}()
	for range map[int]bool{1: true, 2: true} {
	}
	go func() {
		for ctx.Err() == nil {
			soon, cancel := context.WithTimeout(ctx, 50e6)
			select {
			case <-soon.Done():
			case <-ctx.Done():
			}
			cancel()
		}
	}()
`

// inserted returns the argument of build.sh that adds code to a file, after the line that matches.
func inserted(t *testing.T, file, line, code string) string {
	text, after := must.Get(os.ReadFile(filepath.Join("..", file))), regexp.MustCompile(line+".*")
	if !after.Match(text) {
		t.Fatalf("%s has no line with %s", file, line)
	}
	standIn := filepath.Join(t.TempDir(), "cluttered.go")
	if err := os.WriteFile(standIn, after.ReplaceAll(text, []byte("${0}"+code)), 0o600); err != nil {
		t.Fatal(err)
	}
	return file + "=" + standIn
}

func TestVirtualRunsIgnoreUnrelatedCode(t *testing.T) {
	const route = `c.mux.Handle("GET /unasked", http.NotFoundHandler())`
	plain, cluttered := outcome(t, virtual(t, "run")), filepath.Join(t.TempDir(), "dropsight-virtual")
	if err := build("../internal/lab/virtual/build.sh", cluttered,
		inserted(t, "internal/agent/agent.go", `func Run\(`, clutter),
		inserted(t, "internal/collector/collector.go", `c := &Collector\{`, clutter+route),
	); err != nil {
		t.Fatal(err)
	}
	for name, text := range outcome(t, exec.CommandContext(t.Context(), cluttered, "run")) {
		if text != plain[name] {
			t.Errorf("idle goroutines, a map, timers and a route have changed %s", name)
		}
	}
}
