// Package version says which build of dropsight is running.
package version

import (
	"runtime/debug"
	"strings"
)

// latest is the newest release in CHANGELOG.md.
const latest = "0.7.0"

// release is set by the Makefile, so that a binary and its package agree.
var release string

// String returns a release's number. For another build that is the latest one's, with the commit's date and hash.
func String() string {
	if release != "" {
		return release
	}
	var module string
	if info, ok := debug.ReadBuildInfo(); ok {
		module = info.Main.Version
	}
	return fromModule(module)
}

func fromModule(version string) string {
	if commit, untagged := strings.CutPrefix(version, "v0.0.0-"); untagged {
		return latest + "+" + strings.NewReplacer("-", ".", "+", ".").Replace(commit)
	}
	if tag, ok := strings.CutPrefix(version, "v"); ok {
		return tag
	}
	return latest + "+source" // Go recorded no commit, as with `go run` or a tarball
}
