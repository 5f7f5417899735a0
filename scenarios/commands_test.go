package scenarios

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestDemo(t *testing.T) {
	cmd := dropsight(t, "demo")
	cmd.Dir = t.TempDir()
	output, err := cmd.CombinedOutput()
	if err != nil {
		skipIfUnable(t, string(output))
		t.Fatalf("%v\n%s", err, output)
	}
	for _, want := range []string{
		`http://127\.0\.0\.1:\d+/`,
		`Found +tor-0-0-1:\S+ -> agg-0-0-1:\S+ +loss`,
		`Found +agg-0-0-0:\S+ -> tor-0-0-2:\S+ +corruption: payload byte 50 bit 3`,
		`Found +host-0-0-3-2 +host: paused`,
	} {
		if !regexp.MustCompile(want).Match(output) {
			t.Errorf("the output lacks %s:\n%s", want, output)
		}
	}
}

func writeScenario(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte("topology: {hosts: [[[2, 2, 2]]], ecmp: 2}\ncollectors: 1\n"+text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestABrokenPromiseFailsTheRunAndShowsInItsStory(t *testing.T) {
	out := t.TempDir()
	cmd := dropsight(t, "lab", "run", "--out", out, writeScenario(t, "events: [{for: 2, do: drop, rate: 0.01, expect: nothing, ports: all, pick: 1}]"))
	output, _ := cmd.CombinedOutput()
	skipIfUnable(t, string(output))
	if cmd.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "false blame") {
		t.Fatalf("%s\n%s", cmd.ProcessState, output)
	}
	story, err := os.ReadFile(filepath.Join(out, "story.txt"))
	if !regexp.MustCompile(`(?s)EVENT e1 drop.* open critical loss .*- false blame`).Match(story) {
		t.Errorf("the story: %v\n%s", err, story)
	}
}

func TestUpInjectAndKill(t *testing.T) {
	name := fmt.Sprint("test", os.Getpid())
	up := dropsight(t, "lab", "up", "--name", name, writeScenario(t, ""))
	pipe, err := up.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	up.Stderr = up.Stdout
	if err := up.Start(); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(2*time.Minute, func() { _ = up.Process.Kill() }).Stop()
	lines, output := bufio.NewScanner(pipe), ""
	await := func(pattern string) string {
		t.Helper()
		for lines.Scan() {
			output += lines.Text() + "\n"
			if match := regexp.MustCompile(pattern).FindString(lines.Text()); match != "" {
				return match
			}
		}
		skipIfUnable(t, output)
		t.Fatalf("the lab ended without saying %s:\n%s", pattern, output)
		return ""
	}
	settings := []string{await(`DROPSIGHT_COLLECTORS=\S+`), await(`DROPSIGHT_CREDENTIALS=\S+`), "DROPSIGHT_NAME=" + name}
	expect := func(want string, args ...string) {
		t.Helper()
		cmd := dropsight(t, args...)
		cmd.Env = settings
		if got, _ := cmd.CombinedOutput(); !strings.Contains(string(got), want) {
			t.Fatalf("%q printed %q; want %q", args, got, want)
		}
	}
	expect("rack 9 is out of range", "lab", "inject", "agent_pause", "agents={rack: 9}")
	expect("--end x", "lab", "inject", "drop", "id=x", "rate=0.01", "port={tier: tor-up, rack: 1, uplink: 0, direction: up}")
	await(`open loss: tor-0-0-1:\S+ -> agg-0-0-0`)
	expect("Ended x", "lab", "inject", "--end", "x")
	expect(`"from_device": "tor-0-0-1"`, "findings", "--json")

	// The credentials are reached through the sandbox's first process. It ends only after all the others.
	first := regexp.MustCompile(`/proc/\d+/`).FindString(settings[1])
	if err := up.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = up.Wait() // it was killed
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if status, err := os.ReadFile(first + "status"); err != nil || strings.Contains(string(status), "(zombie)") && strings.Contains(string(status), "Threads:\t1\n") {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("the sandbox outlives a SIGKILL")
		}
	}
	expect("no lab named", "lab", "inject", "--end", "x")
}
