package version

import (
	"os"
	"regexp"
	"testing"

	"dropsight/internal/must"
)

func TestBuildsAreNamedAfterTheChangelogsLatestRelease(t *testing.T) {
	release := string(regexp.MustCompile(`(?m)^## ([\d.]+)$`).FindSubmatch(must.Get(os.ReadFile("../../CHANGELOG.md")))[1])
	for module, want := range map[string]string{
		"(devel)": release + "+source",
		"v0.0.0-20270106070000-0123456789ab+dirty": release + "+20270106070000.0123456789ab.dirty",
		"v1.2.3": "1.2.3",
	} {
		if got := fromModule(module); got != want {
			t.Errorf("%s: got %s, want %s", module, got, want)
		}
	}
}
