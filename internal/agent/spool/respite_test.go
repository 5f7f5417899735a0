package spool

import (
	"os"
	"testing"
	"time"

	"dropsight/internal/must"
)

func TestABacklogThatIsBeingDeliveredIsMergedOnlyIfItLasts(t *testing.T) {
	s := must.Get(Open(t.TempDir()))
	defer s.Close()
	s.disk.sync = func(*os.File) error { return nil }
	now := time.Duration(0)
	add := func() { now += time.Second; s.Add(report(now, 1000)) }
	add()
	s.Acknowledged(s.Next())
	s.mergeFrom += min(s.mergeFrom, 1) * time.Hour // however slow the test is
	for range 30 {
		add()
	}
	ends := s.mergeFrom
	if s.Acknowledged(s.Next()); s.merged > 0 || !s.overflows() || s.mergeFrom != ends {
		t.Fatalf("%d bytes are held and %d merged, and the respite has grown by %v", sizeOf(s.held), s.merged, s.mergeFrom-ends)
	}
	s.mergeFrom = 1
	if add(); s.overflows() {
		t.Errorf("%d bytes are held after the respite", sizeOf(s.held))
	}
}
