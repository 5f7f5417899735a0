package spool

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

func TestEveryFlipIsToldAndNoWriteThatWasCutShort(t *testing.T) {
	var log []byte
	for _, body := range []string{"first", "second", "the last"} {
		log = appendRecord(log, kindSealed, []byte(body))
	}
	for bit := range 8 * len(log) {
		flipped := slices.Clone(log)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, damaged, torn, _ := parseRecords(flipped); damaged == 0 || torn {
			t.Errorf("a flip in byte %d: %d bytes damaged, torn %v", bit/8, damaged, torn)
		}
		if _, damaged, _, _ := parseRecords(log[:bit/8]); damaged != 0 {
			t.Errorf("cut at %d: %d bytes damaged", bit/8, damaged)
		}
	}
}

func TestDamageIsKeptInMindUntilItIsReported(t *testing.T) {
	for _, refused := range []bool{false, true} {
		dir, name := t.TempDir(), logFile
		s := must.Get(Open(dir))
		s.Add(api.Report{Agent: "a"})
		if r := s.Next()[0]; refused {
			must.Do(s.SetAside(r))
			name = refusedName(r.ID)
		}
		must.Do(s.Close())
		data := must.Get(os.ReadFile(filepath.Join(dir, name)))
		data[headerSize+1] ^= 4
		must.Do(os.WriteFile(filepath.Join(dir, name), data, 0o600))
		for run, want := range []bool{true, true, false} {
			s = must.Get(Open(dir))
			if got := s.Damage(); got != "" != want || s.Len() != 0 {
				t.Errorf("%s, run %d: the damage is %q, and %d reports wait", name, run, got, s.Len())
			}
			if run == 1 {
				s.DamageReported()
			}
			must.Do(s.Close())
		}
	}
}
