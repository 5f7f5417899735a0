// Package tape records all that a locator is told, so that another can be told the same.
// A tape is a Snappy stream of calls in CBOR. Its format may change with any release.
package tape

import (
	"io"

	"github.com/golang/snappy"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// Open makes a locator, as locate.Open does.
type Open func(start seam.Start, tired func() bool) seam.Locator

// A call has one of its fields set.
type call struct {
	Opening  *opening     `cbor:",omitempty"`
	Input    *seam.Input  `cbor:",omitempty"`
	Step     *step        `cbor:",omitempty"`
	Coverage *api.Instant `cbor:",omitempty"`
}

type opening struct {
	Start    seam.Start // without its topology
	Topology []byte
	IDs      topology.SavedIDs
	// Checkpoints are those of Start's findings, whose encoding leaves them out.
	Checkpoints [][]byte
}

type step struct {
	Moment seam.Moment
	// Tired lists the questions to which tired said yes, counted from 1 since the opening.
	// Real time reaches a locator in no other way.
	Tired    []int
	Findings []api.Finding
}

type recorder struct {
	seam.Locator
	file  io.Closer
	out   *snappy.Writer // nil after an error
	asked int
	tired []int // since the last step was written
}

// Record opens a locator whose calls are written to file. The tape ends at the first error, and the locator goes on.
func Record(file io.WriteCloser, open Open, start seam.Start, tired func() bool) seam.Locator {
	r := &recorder{file: file, out: snappy.NewBufferedWriter(file)}
	first := opening{Start: start}
	if t := start.Topology; t != nil {
		first.Start.Topology, first.Topology, first.IDs = nil, t.CSV(), t.SavedIDs()
	}
	for _, f := range start.Findings {
		first.Checkpoints = append(first.Checkpoints, f.Checkpoint)
	}
	r.write(call{Opening: &first})
	r.Locator = open(start, func() bool {
		is := tired()
		if r.asked++; is {
			r.tired = append(r.tired, r.asked)
		}
		return is
	})
	return r
}

func (r *recorder) write(c call) {
	if r.out == nil {
		return
	}
	data, err := api.Marshal(c)
	if err == nil {
		_, err = r.out.Write(data)
	}
	if err == nil && c.Step != nil { // the process may be killed once the step's findings are out
		err = r.out.Flush()
	}
	if err != nil {
		r.out = nil
	}
}

func (r *recorder) Apply(in seam.Input) {
	r.write(call{Input: &in})
	r.Locator.Apply(in)
}

func (r *recorder) Step(m seam.Moment) (ready seam.Ready) {
	defer func() { // a step that panics is recorded too
		r.write(call{Step: &step{m, r.tired, ready.Findings}})
		r.tired = nil
	}()
	return r.Locator.Step(m)
}

func (r *recorder) Coverage(now api.Instant) seam.Coverage {
	r.write(call{Coverage: &now})
	return r.Locator.Coverage(now)
}

func (r *recorder) Close() {
	if r.out != nil {
		_ = r.out.Close() // a tape that is cut short can still be replayed
	}
	_ = r.file.Close()
	r.Locator.Close()
}
