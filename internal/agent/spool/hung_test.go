package spool

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"dropsight/internal/must"
)

func TestADiskThatHangsCostsNoDelivery(t *testing.T) {
	dir, thaw := t.TempDir(), make(chan struct{})
	s := must.Get(Open(dir))
	s.disk.patience, s.disk.sync = 10*time.Millisecond, func(*os.File) error { <-thaw; return nil }
	s.Add(report(time.Second, 3))
	s.Add(report(2*time.Second, 4))
	if n := harmed(drain(s)...); n != 7 || !errors.Is(s.Err(), errHung) {
		t.Errorf("%d losses delivered; error %v", n, s.Err())
	}
	for close(thaw); s.disk.hung.Load(); {
		time.Sleep(time.Millisecond)
	}
	s.disk.patience = time.Minute
	s.Add(report(3*time.Second, 5))
	must.Do(s.Close())
	s = must.Get(Open(dir))
	defer s.Close()
	if n := harmed(drain(s)...); n != 5 {
		t.Errorf("the next run has %d losses", n)
	}
}

// leftAfterAHang adds two reports while syncs hang, and returns how many the next process finds after a crash.
// freeze may keep the reserve from taking writes, until the function that it returns is called.
func leftAfterAHang(t *testing.T, freeze func(reserve string) (thaw func())) int {
	dir, hang := t.TempDir(), make(chan struct{})
	s := must.Get(Open(dir))
	s.disk.patience, s.disk.sync = 500*time.Millisecond, func(*os.File) error { <-hang; return nil }
	thaw := freeze(filepath.Join(dir, reserveFile))
	s.Add(report(1, 1)) // that one is written, though its sync hangs
	s.Add(report(2, 1))
	close(hang)
	thaw()
	for s.disk.hung.Load() || s.disk.reserveHung.Load() {
		time.Sleep(time.Millisecond)
	}
	crash(s)
	s = must.Get(Open(dir))
	defer s.Close()
	return s.Len()
}

func TestAReportOutlivesACrashWhileSyncsHang(t *testing.T) {
	if left := leftAfterAHang(t, func(string) func() { return func() {} }); left != 2 {
		t.Errorf("%d of 2 reports are left", left)
	}
}
