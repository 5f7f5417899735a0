// Package record saves what a leader gives its locator, so that a run can be played again in seconds.
//
// A recording is a folder with a file for each locator that ran: a snappy stream of CBOR inputs.
// It is for debugging, and only the build that wrote it is sure to read it.
package record

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/golang/snappy"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/topology"
)

// start is the first item of a file.
type start struct {
	Topology []byte // as CSV
	Options  locate.Options
}

// Writer records one locator's inputs. A nil Writer records nothing.
type Writer struct {
	file *os.File
	zip  *snappy.Writer
}

// Create starts a file in dir for a locator that begins at now.
func Create(dir string, t *topology.Topology, o locate.Options, now api.Instant) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, fmt.Sprintf("%020d.locator", now)))
	if err != nil {
		return nil, err
	}
	w := &Writer{file, snappy.NewBufferedWriter(file)}
	return w, w.write(start{t.CSV(), o})
}

// Add records an input. A step is flushed, so that a killed leader's recording ends with one.
func (w *Writer) Add(in locate.Input) error {
	if w == nil {
		return nil
	}
	if err := w.write(in); err != nil || in.Step == nil {
		return err
	}
	return w.zip.Flush()
}

func (w *Writer) write(item any) error {
	data, err := api.Marshal(item)
	if err == nil {
		_, err = w.zip.Write(data)
	}
	return err
}

// Close ends the file.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	return errors.Join(w.zip.Close(), w.file.Close())
}

// Replay plays a recording through fresh locators, each carrying on the findings of the one before.
// It calls saved with the findings of each step that changed any, and the leader's wall time.
func Replay(dir string, saved func(findings []api.Finding, wall time.Time)) error {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.locator")) // the pattern is sound
	if len(paths) == 0 {
		return fmt.Errorf("%s holds no recording", dir)
	}
	known := map[string]api.Finding{}
	for _, path := range paths {
		if err := replayFile(path, known, saved); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func replayFile(path string, known map[string]api.Finding, saved func([]api.Finding, time.Time)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	items := cbor.NewDecoder(snappy.NewReader(file))
	var s start
	if err := items.Decode(&s); err != nil {
		return unlessCutShort(err)
	}
	t, err := topology.Parse(s.Topology)
	if err != nil {
		return err
	}
	l := locate.New(t, s.Options, slices.SortedFunc(maps.Values(known), func(a, b api.Finding) int { return int(a.Revision) - int(b.Revision) }))
	revision := uint64(0)
	for _, f := range known {
		revision = max(revision, f.Revision)
	}
	for {
		var in locate.Input
		if err := items.Decode(&in); err != nil {
			return unlessCutShort(err)
		}
		findings := l.Apply(in)
		for i := range findings {
			revision++
			findings[i].Revision = revision
			known[findings[i].ID] = findings[i]
		}
		if len(findings) > 0 {
			saved(findings, in.Step.Wall)
		}
	}
}

// unlessCutShort forgives the ragged end that a killed leader leaves.
func unlessCutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, snappy.ErrCorrupt) {
		return nil
	}
	return err
}
