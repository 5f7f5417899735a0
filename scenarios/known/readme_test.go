package known

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheREADMEHasExactlyTheIssuesThatTestsExpect(t *testing.T) {
	root, expected := os.DirFS("../.."), map[string]bool{}
	l, err := shipped()
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range l.lines {
		if n.issue == "" {
			expected["ci-budgets"] = true
		} else {
			expected[n.issue] = true
		}
	}
	ids := func(path string, pattern *regexp.Regexp) (found []string) {
		text, err := fs.ReadFile(root, path)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range pattern.FindAllSubmatch(text, -1) {
			found = append(found, string(m[1]))
		}
		return found
	}
	call := regexp.MustCompile(`known\.Expect\([^,]+, "([^"]+)"`)
	for _, dir := range []string{"cmd", "deploy", "internal", "scenarios"} {
		if err := fs.WalkDir(root, dir, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, "_test.go") {
				for _, id := range ids(path, call) {
					expected[id] = true
				}
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	listed := ids("README.md", regexp.MustCompile("(?m)^\\| `([a-z-]+)` \\|"))
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(maps.Keys(expected))) {
		t.Errorf("the README lists\n%q, and tests expect\n%q", listed, slices.Sorted(maps.Keys(expected)))
	}
}
