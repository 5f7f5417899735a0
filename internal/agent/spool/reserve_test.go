package spool

import (
	"os"
	"path/filepath"
	"testing"

	"dropsight/internal/must"
)

// fill leaves the disk only the blocks that the reserve has.
func fill(s *Spool) {
	s.disk.sync = func(f *os.File) error {
		if filepath.Base(f.Name()) == reserveFile && must.Get(f.Stat()).Size() == reserveSize {
			return nil
		}
		return full(f)
	}
}

func TestAReportOutlivesACrashOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	s := must.Get(Open(dir))
	fill(s)
	s.Add(report(1, 1)) // the log gets this one too, though its sync fails
	s.Add(report(2, 1))
	crash(s)
	for _, want := range []int{2, 0} {
		if s = must.Get(Open(dir)); s.Len() != want || s.Damage() != "" {
			t.Errorf("%d of %d reports are left; damage: %q", s.Len(), want, s.Damage())
		}
		s.Acknowledged(s.Next())
		crash(s)
	}
}

func TestDeliveredReportsGiveTheReserveBack(t *testing.T) {
	s := must.Get(Open(t.TempDir()))
	fill(s)
	for added := 0; added < 2*reserveSize; s.Acknowledged(s.Next()) {
		s.Add(dense(0))
		added += sizeOf(s.sealed)
	}
	s.Add(dense(0))
	if s.Err() == nil {
		t.Error("the disk is taken to be well")
	}
	if err := s.Close(); err != nil {
		t.Error(err)
	}
}

func TestTheReserveTakesMoreAfterARestartOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	crash(must.Get(Open(dir)))
	must.Do(os.MkdirAll(filepath.Join(dir, logFile+".tmp", "in the way"), 0o700))
	for n := range 3 {
		s := must.Get(Open(dir))
		if s.Len() != n || s.Err() == nil {
			t.Errorf("%d of %d reports are left: %v", s.Len(), n, s.Err())
		}
		s.Add(report(1, 1))
		crash(s)
	}
}
