package deploy_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"dropsight/internal/dirlock"
	"dropsight/internal/must"
)

func TestThePackagedManualHasNoDeadLinks(t *testing.T) {
	t.Chdir("..")
	dir := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "deploy/package/stage-docs.sh", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	linked := map[string]bool{}
	pages := append(must.Get(fs.Glob(os.DirFS(dir), "*.md")), must.Get(fs.Glob(os.DirFS(dir), "docs/*.md"))...)
	for _, page := range pages {
		for _, link := range regexp.MustCompile(`\]\(([^):#]+)(#[^)]*)?\)`).FindAllSubmatch(must.Get(os.ReadFile(filepath.Join(dir, page))), -1) {
			target := filepath.Join(filepath.Dir(page), string(link[1]))
			if _, err := os.Stat(filepath.Join(dir, target)); err != nil {
				t.Errorf("%s links to %s, which stage-docs.sh neither copies nor unlinks", page, target)
			}
			linked[target] = true
		}
	}
	if !linked["deploy/webhook/drain-hook.py"] || !linked["deploy/netbox/interfaces.j2"] {
		t.Errorf("the drain hook or the NetBox template is not among %v", linked)
	}
}

type container struct {
	Command         []string
	SecurityContext struct{ Capabilities struct{ Add []string } } `yaml:"securityContext"`
}

// run runs a command as root with the container's capabilities, and with dir for its /data.
func (c container) run(t *testing.T, dir string, command ...string) (string, error) {
	args := []string{"--no-new-privs", "--inh-caps=-all", "--bounding-set=-all,+" + strings.ToLower(strings.Join(c.SecurityContext.Capabilities.Add, ",+"))}
	for _, arg := range command {
		args = append(args, strings.Replace(arg, "/data", dir, 1))
	}
	out, err := exec.CommandContext(t.Context(), "setpriv", args...).CombinedOutput()
	return string(out), err
}

func TestTheDaemonSetTakesOverThePackagesData(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("needs root, to change owners")
	}
	var manifest struct {
		Spec struct {
			Template struct {
				Spec struct {
					Init       []container `yaml:"initContainers"`
					Containers []container
				}
			}
		}
	}
	_, daemonSet, _ := strings.Cut(string(must.Get(os.ReadFile("kubernetes/daemonset.yaml"))), "\n---\n")
	must.Get(0, yaml.Unmarshal([]byte(daemonSet), &manifest))
	first, agent := manifest.Spec.Template.Spec.Init[0], manifest.Spec.Template.Spec.Containers[0]

	dir := filepath.Join(t.TempDir(), "state")
	packaged := must.Get(dirlock.Take(dir, "agent"))
	must.Get(0, os.WriteFile(filepath.Join(dir, "spool"), []byte("unsent"), 0o600))
	for _, path := range []string{dir, filepath.Join(dir, "spool")} {
		must.Get(0, os.Chown(path, 994, 994))
	}
	use := []string{"sh", "-c", "cd /data && touch new && cat spool"}
	if _, err := first.run(t, dir, first.Command...); err == nil {
		t.Error("it took the data of an agent that runs")
	}
	if _, err := agent.run(t, dir, use...); err == nil {
		t.Fatal("the agent's container has more rights than it needs")
	}
	packaged.Close()
	if out, err := first.run(t, dir, first.Command...); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if out, err := agent.run(t, dir, use...); err != nil || out != "unsent" {
		t.Errorf("%v: %s", err, out)
	}
}
