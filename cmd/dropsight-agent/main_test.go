package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestLinksNoCollectorLabOrTestClock(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	deps := strings.Fields(string(out))
	if !slices.Contains(deps, "dropsight/internal/agent/engine") {
		t.Fatalf("the agent is missing from %v", deps)
	}
	for _, dep := range deps {
		for _, banned := range []string{"dropsight/internal/collector", "dropsight/internal/locate/seam", "dropsight/internal/lab", "go.etcd.io/"} {
			if strings.HasPrefix(dep, banned) {
				t.Errorf("dropsight-agent links %s", dep)
			}
		}
	}
}
