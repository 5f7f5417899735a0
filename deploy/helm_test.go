package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"dropsight/internal/must"
)

// helm runs a command of Helm's on the chart. CI installs Helm into $GOBIN.
func helm(t *testing.T, args ...string) (string, error) {
	program, err := exec.LookPath(filepath.Join(os.Getenv("GOBIN"), "helm"))
	if err != nil {
		if program, err = exec.LookPath("helm"); err != nil {
			t.Skip("needs helm on PATH")
		}
	}
	args = append(args, "helm/dropsight-agent", "--namespace", "dropsight")
	out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
	return string(out), err
}

func TestTheChartRendersTheDaemonSet(t *testing.T) {
	const values = "--set=image=registry.example.com/dropsight-agent:latest," +
		"collectors={192.0.2.1:7000,192.0.2.2:7000,192.0.2.3:7000}"
	if out, err := helm(t, "lint", "--strict", values); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	out, err := helm(t, "template", "dropsight-agent", values)
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var rendered, plain map[string]any
	_, daemonSet, _ := strings.Cut(string(must.Get(os.ReadFile("kubernetes/daemonset.yaml"))), "\n---\n")
	must.Get(0, yaml.Unmarshal([]byte(daemonSet), &plain))
	if must.Get(0, yaml.Unmarshal([]byte(out), &rendered)); !reflect.DeepEqual(rendered, plain) {
		t.Errorf("the chart differs from kubernetes/daemonset.yaml:\n%s", out)
	}
}

func TestTheChartExplainsBadValues(t *testing.T) {
	for values, want := range map[string]string{
		"collectors={c:7000}": "set image", "image=i": "set collectors",
		"image=i,collectors={c}": "pattern", "image=i,collectors={c:7000},colectors=1": "colectors",
	} {
		if out, err := helm(t, "template", "--set="+values); err == nil || !strings.Contains(out, want) {
			t.Errorf("%s: %v: %s", values, err, out)
		}
	}
}
