package tape_test

import (
	"bytes"
	"io"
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
