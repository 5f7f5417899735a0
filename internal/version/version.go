// Package version says which build of dropsight is running.
package version

import (
	"runtime/debug"
	"strings"
)

// latest is the newest release in CHANGELOG.md.
const latest = "0.1.0"

// release is set by the Makefile, so that a binary and its package agree.
var release string

// String returns a release's number, or for another build its commit's date and hash.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version[1:]
	}
	return latest + "+source" // Go recorded no commit, as with `go run` or a tarball
}
