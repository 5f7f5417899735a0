package collector

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"dropsight/internal/collector/fleet"
	"dropsight/internal/must"
)

func TestAChmodIsNoEditButAMoveAndARewriteAre(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path, prepared := filepath.Join(dir, "topology.csv"), filepath.Join(dir, "next.csv")
	must.Do(os.WriteFile(prepared, []byte(twoHosts), 0o600))
	must.Do(os.WriteFile(path, []byte(twoHosts), 0o600))
	c := &Collector{cfg: Config{Dir: dir, TopologyFile: path}}
	c.rememberOffer(fleet.Digests{Topology: "earlier"})
	expect := func(what string, isEdit bool, change func() error) {
		before := c.watchEdit()
		time.Sleep(50 * time.Millisecond) // files' times are coarse
		if must.Do(change()); LastChange(dir, path).After(before) != isEdit {
			t.Errorf("%s is an edit: %v", what, !isEdit)
		}
	}
	expect("a chmod", false, func() error { return os.Chmod(path, 0o644) })
	expect("a move", true, func() error { return os.Rename(prepared, path) })
	expect("a rewrite", true, func() error { return os.WriteFile(path, []byte(twoHosts), 0o644) })
	written := must.Get(os.Stat(path)).ModTime()
	expect("a copy that keeps the size and mtime", true, func() error {
		must.Do(os.WriteFile(path, []byte(strings.ToUpper(twoHosts)), 0o644))
		return os.Chtimes(path, written, written)
	})
	expect("a chmod after that", false, func() error { return os.Chmod(path, 0o600) })
}
