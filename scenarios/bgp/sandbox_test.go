// Package bgp tests dropsight on a fabric that is run as operators run one: kernel routers under FRR, a topology from lldpd,
// three collectors, and Alertmanager with the shipped routes.
//
//	sudo go test ./scenarios/bgp -bgp -timeout 40m
//
// It needs frr, lldpd, nftables, ethtool, iperf3 and prometheus-alertmanager.
package bgp

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/scenarios/known"
)

var (
	enabled   = flag.Bool("bgp", false, "run the tests on the BGP fabric")
	binary    = flag.String("dropsight", "", "test this `binary`, instead of building one")
	keep      = flag.String("keep", "", "keep each test's logs and findings under this `directory`")
	sandboxed = flag.String("sandbox", "", "set by the tests: this process has namespaces of its own, and this working `directory`")
)

// slots lets one fabric run for every two cores.
var slots = make(chan struct{}, max(1, runtime.NumCPU()/2))

func TestMain(m *testing.M) {
	if flag.Parse(); *enabled && *binary == "" {
		dir, err := os.MkdirTemp("", "dropsight-bgp")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		*binary = filepath.Join(dir, "dropsight")
		if out, err := exec.Command("go", "build", "-o", *binary, "dropsight/cmd/dropsight").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v: %s", err, out))
		}
	}
	m.Run()
}

// sandbox runs test in a copy of this process that has its own network, mounts and process tree. All that it starts ends with it.
func sandbox(t *testing.T, test func(*shell)) {
	switch {
	case *sandboxed != "":
		s := &shell{T: t, dir: *sandboxed}
		s.run("", `mount -t tmpfs none /run; mount -t tmpfs none /var/tmp; mkdir /run/netns /run/frr /run/lldpd; chown frr:frr /run/frr
			sed 's/^hosts:.*/hosts: files/' /etc/nsswitch.conf > /run/nsswitch.conf; mount --bind /run/nsswitch.conf /etc/nsswitch.conf
			ip link set lo up`)
		test(s)
		return
	case !*enabled:
		t.Skip("needs -bgp")
	}
	t.Parallel()
	slots <- struct{}{}
	defer func() { <-slots }()
	dir := t.TempDir()
	if *keep != "" {
		dir = filepath.Join(*keep, strings.ReplaceAll(t.Name(), "/", "-")+time.Now().Format("-150405"))
	}
	pattern := "^" + t.Name() + "$"
	if _, subtests, ok := strings.Cut(flag.Lookup("test.run").Value.String(), "/"); ok {
		pattern += "/" + subtests
	}
	out, err := exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc",
		os.Args[0], "-test.v", "-test.run", pattern, "-dropsight", *binary, "-keep", *keep, "-confusion", fmt.Sprint(*rounds), "-sandbox", dir).CombinedOutput()
	report := fmt.Sprintf("in %s:\n%s", dir, out)
	if err != nil {
		known.Fail(t, fmt.Sprint(err, " ", report), append(failedSteps(string(out)), falseBlames(string(out))...)...)
	}
	known.Passed(t)
	t.Log(report)
}

// failedSteps returns the names of the innermost tests that failed.
func failedSteps(output string) (names []string) {
	for _, m := range regexp.MustCompile(`(?m)^ *--- FAIL: (\S+)`).FindAllStringSubmatch(output, -1) {
		names = append(slices.DeleteFunc(names, func(outer string) bool { return strings.HasPrefix(m[1], outer+"/") }), m[1])
	}
	return names
}

// falseBlames returns the grave failures, which the excuse for a step does not cover.
func falseBlames(output string) (grave []string) {
	for _, blame := range regexp.MustCompile(`false blame.*`).FindAllString(output, -1) {
		grave = append(grave, "grave: "+blame)
	}
	return grave
}

// shell runs commands on the devices of a sandbox. The device "" is the management network, where the collectors run.
type shell struct {
	*testing.T // the subtest that is running
	dir        string
}

func (s *shell) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shell) path(name string) string { return filepath.Join(s.dir, name) }

func (s *shell) write(path, text string) {
	s.Helper()
	s.must(os.MkdirAll(filepath.Dir(path), 0o755))
	s.must(os.WriteFile(path, []byte(text), 0o644))
}

func command(device, format string, args ...any) *exec.Cmd {
	argv := []string{"sh", "-ec", fmt.Sprintf(format, args...)}
	if device != "" {
		argv = append([]string{"ip", "netns", "exec", device}, argv...)
	}
	return exec.Command(argv[0], argv[1:]...)
}

// try returns a script's output and exit status.
func (s *shell) try(device, format string, args ...any) (string, int) {
	cmd := command(device, format, args...)
	out, _ := cmd.CombinedOutput()
	return string(out), cmd.ProcessState.ExitCode()
}

// run returns the output of a script that must succeed.
func (s *shell) run(device, format string, args ...any) string {
	s.Helper()
	out, status := s.try(device, format, args...)
	if status != 0 {
		s.Fatalf("on %q, %s: exit %d: %s", device, fmt.Sprintf(format, args...), status, out)
	}
	return out
}

// start runs a program in the background, with its output in logs/name.
func (s *shell) start(name, device, format string, args ...any) *exec.Cmd {
	s.Helper()
	s.must(os.MkdirAll(s.path("logs"), 0o755))
	cmd := command(device, "exec >>%s 2>&1; exec %s", s.path("logs/"+name), fmt.Sprintf(format, args...))
	s.must(cmd.Start())
	return cmd
}

// within fails the test unless holds becomes true in time.
func (s *shell) within(limit time.Duration, what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(min(limit/100, 300*time.Millisecond)) {
		if time.Now().After(deadline) {
			s.Fatalf("not within %v: %s", limit, what)
		}
	}
}

// step runs a subtest on the same fabric.
func (s *shell) step(name string, test func()) {
	parent := s.T
	defer func() { s.T = parent }()
	parent.Run(name, func(t *testing.T) {
		s.T = t
		test()
	})
}
