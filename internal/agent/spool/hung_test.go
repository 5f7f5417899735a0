package spool

import (
	"errors"
	"os"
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
