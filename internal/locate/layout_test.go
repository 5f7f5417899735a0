package locate_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// sources returns the Go files under some folders of internal, by their paths from there.
func sources(t *testing.T, folders ...string) map[string][]byte {
	t.Helper()
	internal, files := os.DirFS(".."), map[string][]byte{}
	for _, folder := range folders {
		err := fs.WalkDir(internal, folder, func(name string, _ fs.DirEntry, err error) error {
			if err == nil && path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go") {
				files[name], err = fs.ReadFile(internal, name)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

// locatorOf returns "old" or "new" for a package of one locator, and "" for any other.
func locatorOf(pkg string) string {
	below, ok := strings.CutPrefix(pkg, "locate/")
	name, _, _ := strings.Cut(below, "/")
	switch {
	case !ok || slices.Contains([]string{"hosthealth", "interval", "publish", "route"}, name):
		return ""
	case name == "old":
		return "old"
	}
	return "new"
}

func TestTheLocatorsDoNotImportEachOther(t *testing.T) {
	for name, text := range sources(t, "locate") {
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			imported := locatorOf(strings.TrimPrefix(strings.Trim(spec.Path.Value, `"`), "dropsight/internal/"))
			if imported != "" && imported != locatorOf(path.Dir(name)) {
				t.Errorf("%s imports %s", name, spec.Path.Value)
			}
		}
	}
}
