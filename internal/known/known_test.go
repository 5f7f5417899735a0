package known

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// outcome records how a test would have ended.
type outcome struct {
	testing.TB
	ended string
}

func (o *outcome) Skipf(string, ...any)  { o.ended = "skipped" }
func (o *outcome) Fatalf(string, ...any) { o.ended = "failed" }

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	for _, c := range []struct {
		failure     error
		ended, note string
	}{
		{errors.New("the fault is late"), "skipped", t.Name() + ": failed as known issue late expects\n"},
		{errors.New("a healthy link is named"), "failed", ""},
		{nil, "", t.Name() + ": passed, though known issue late expects it to fail\n"},
	} {
		log := filepath.Join(t.TempDir(), "known")
		t.Setenv("KNOWN_FAILURES_LOG", log)
		o := &outcome{TB: t}
		Expect(o, "late", "is late$", c.failure)
		if note, _ := os.ReadFile(log); o.ended != c.ended || string(note) != c.note {
			t.Errorf("%v: the test %q, and the note is %q", c.failure, o.ended, note)
		}
	}
}
