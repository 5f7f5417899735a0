package spool

import (
	"math/rand/v2"
	"testing"
	"time"

	"dropsight/internal/must"
)

func TestGarbledJumboFramesLeaveTheFolderSmall(t *testing.T) {
	dir, rng, flips, largest := t.TempDir(), rand.New(rand.NewPCG(1, 0)), 0, 0
	s := must.Get(Open(dir))
	for second := range time.Duration(40) {
		s.Add(garbled(second*time.Second, rng))
		flips += 50 * 128
		largest = max(largest, s.disk.size)
	}
	crash(s)
	s = must.Get(Open(dir))
	defer s.Close()
	for _, r := range drain(s) {
		for _, h := range r.Hits {
			for _, f := range h.Flips {
				flips -= f.Count
			}
		}
	}
	if flips != 0 || largest > 3<<20 {
		t.Errorf("%d flips are missing, and the log reached %d bytes", flips, largest)
	}
}

func TestACompressedRecordGoesOnceItIsDelivered(t *testing.T) {
	s := must.Get(Open(t.TempDir()))
	defer s.Close()
	s.Add(report(time.Second, 700))
	if size := sizeOf(s.sealed); size < deflateFrom || len(drain(s)) == 0 || s.disk.size > 0 {
		t.Errorf("%d bytes remain of %d", s.disk.size, size)
	}
}

func TestLargeReportsAreDeliveredWithoutRewritingThoseThatWait(t *testing.T) {
	s := must.Get(Open(t.TempDir()))
	defer s.Close()
	for second := range time.Duration(8) {
		s.Add(report(second*time.Second, 700))
	}
	before := s.disk.size
	if s.Acknowledged(s.Next()); s.disk.size < before {
		t.Error("the first acknowledgement rewrote the log")
	}
	if drain(s); s.disk.size > 0 {
		t.Errorf("%d bytes remain", s.disk.size)
	}
}
