package tape_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/tape"
)

type idle struct{ seam.Locator }

func (idle) Close() {}

type file struct{ io.Writer }

func (file) Close() error { return nil }

func TestANewLeadersTapeHasTheCheckpointsOfItsFindings(t *testing.T) {
	var opened seam.Start
	open := func(start seam.Start, _ func() bool) seam.Locator {
		opened = start
		return idle{}
	}
	var recorded bytes.Buffer
	saved := api.Finding{ID: "a", Checkpoint: []byte("kept")}
	tape.Record(file{&recorded}, open, seam.Start{Findings: []api.Finding{saved}}, nil).Close()
	if err := tape.Replay(&recorded, open, nil); err != nil {
		t.Fatal(err)
	}
	if got := opened.Findings[0].Checkpoint; !bytes.Equal(got, saved.Checkpoint) {
		t.Errorf("the replay starts from checkpoint %q", got)
	}
}

func TestATapeGoesOnAfterALongOne(t *testing.T) {
	dir := t.TempDir()
	first := filepath.Join(dir, "001.tape")
	if err := errors.Join(os.WriteFile(first, nil, 0o600), os.Truncate(first, 2<<30)); err != nil { // it is sparse
		t.Fatal(err)
	}
	second, err := tape.Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	if _, err := second.Write([]byte("a call")); err != nil {
		t.Error(err)
	}
}
