package spool

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"dropsight/internal/api"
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

// Were the spool to grow without a bound, its backlog would come to be past the limits of one upload.
func TestADiskThatKeepsFailingLeavesTheSpoolSmallAndDoublesNothing(t *testing.T) {
	t.Parallel()
	dir, c := t.TempDir(), collectors{map[api.ReportID]bool{}, map[int]int{}}
	s, marks := must.Get(Open(dir)), 0
	add := func(count int, sync func(*os.File) error) {
		for s.disk.sync = sync; count > 0; count-- {
			marks++
			r := dense(time.Duration(marks) * time.Second)
			r.Hits[0].Flips = []api.Flip{{Offset: marks, Count: 1}}
			s.Add(r)
		}
	}
	for range 12 {
		s.retryAt = 0
		add(100, func(*os.File) error { return nil })
		add(1, full)
	}
	if size := sizeOf(s.sealed) + sizeOf(s.held); size > 2*maxLeft {
		t.Errorf("the spool has %d bytes", size)
	}
	durable, logged := marks-1, reportsOf(s.held)
	s.retryAt = math.MaxInt64
	add(200, full)
	if !reflect.DeepEqual(reportsOf(s.held[:min(len(logged), len(s.held))]), logged) {
		t.Error("reports that the next process may send have been merged")
	}
	crash(s)
	for s = must.Get(Open(dir)); c.take(s); {
	}
	crash(s)
	for mark := 1; mark <= marks; mark++ {
		if n := c.marks[mark]; n > 1 || n == 0 && mark <= durable {
			t.Fatalf("report %d was saved %d times", mark, n)
		}
	}
}
