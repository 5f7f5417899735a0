package sandbox

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"dropsight/internal/creds"
	"dropsight/internal/durable"
	"dropsight/internal/must"
)

func TestWhatCommandsCallSavedOutlastsAPowerLoss(t *testing.T) {
	needSandbox(t)
	disk := must.Get(NewDisk(filepath.Join(Scratch, "durable"), 64<<20))
	if err := disk.CanLosePower(); err != nil {
		t.Skip(err)
	}
	files := func() map[string][]byte {
		all := map[string][]byte{}
		must.Do(filepath.WalkDir(disk.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				all[path], err = os.ReadFile(path)
			}
			return err
		}))
		return all
	}
	issue := func(dir string) error { _, err := creds.Issue(dir, []string{"a", "b"}, true); return err }
	backup := func(dir string) error {
		return durable.Replace(filepath.Join(dir, "backup"), func(f *os.File) error { _, err := f.WriteString("a copy"); return err })
	}
	for i, command := range []func(dir string) error{creds.Init, issue, creds.Rotate, creds.Retire, backup} {
		must.Do(command(filepath.Join(disk.Dir, "new", "fleet")))
		written := files()
		must.Do(disk.CutPower())
		must.Do(disk.RestorePower())
		if left := files(); !maps.EqualFunc(left, written, bytes.Equal) {
			t.Fatalf("command %d wrote %d files, and other contents or only %d are left", i, len(written), len(left))
		}
	}
}
