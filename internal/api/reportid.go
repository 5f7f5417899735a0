package api

import (
	"fmt"
	"strconv"
	"strings"
)

// ReportID names a report for ever. Run is drawn at random whenever an agent
// process starts, so a wiped or rolled-back disk cannot repeat an id.
// Its text form is "RUN-N", with RUN as 16 hex digits.
type ReportID struct {
	Run uint64
	N   uint64 // counts from 1 within the run
}

func (id ReportID) String() string { return fmt.Sprintf("%016x-%d", id.Run, id.N) }

// MarshalText implements encoding.TextMarshaler.
func (id ReportID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ReportID) UnmarshalText(text []byte) error {
	runText, nText, _ := strings.Cut(string(text), "-")
	run, runErr := strconv.ParseUint(runText, 16, 64)
	n, nErr := strconv.ParseUint(nText, 10, 64)
	if runErr != nil || nErr != nil {
		return fmt.Errorf("report id %q is not of the form RUN-N", text)
	}
	*id = ReportID{run, n}
	return nil
}

// IDRange is the ids of one run from First up to the one whose N is Last.
type IDRange struct {
	First ReportID `json:"first"`
	Last  uint64   `json:"last"`
}

// MaxReplaced is the most ranges that a report replaces.
const MaxReplaced = 256
