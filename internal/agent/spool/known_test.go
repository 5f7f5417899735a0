package spool

import (
	"fmt"
	"os"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/must"
)

func TestARollbackDoublesNothingThoughEarlierRunsFillTheSpool(t *testing.T) {
	const runs, delivered = 300, 2 // with one loss each
	var held []entry
	for run := range uint64(runs) {
		held = append(held, newEntry(dense(time.Duration(run)*time.Second), api.ReportID{Run: run, N: 1}))
	}
	saved := delivered
	for _, r := range reportsOf(shrinkEarlier(nil, held, new(newIssuer()))) {
		if r.ID.Run >= delivered {
			saved += harmed(r)
		}
	}
	var failure error
	if saved != runs {
		failure = fmt.Errorf("%d losses are saved twice", saved-runs)
	}
	known.Expect(t, "rollback-full-spool", "^2 losses are saved twice", failure)
}

func TestAReportOutlivesACrashOnAHungDisk(t *testing.T) {
	dir, hang := t.TempDir(), make(chan error)
	s := must.Get(Open(dir))
	s.disk.sync, s.disk.patience = func(*os.File) error { hang <- nil; return <-hang }, time.Millisecond
	s.Add(report(1, 1))
	must.Do(<-hang) // that one is written, though its sync hangs
	s.Add(report(2, 1))
	close(hang)
	for s.disk.hung.Load() {
		time.Sleep(time.Millisecond)
	}
	crash(s)
	s = must.Get(Open(dir))
	defer s.Close()
	var failure error
	if s.Len() != 2 {
		failure = fmt.Errorf("%d of 2 reports are left", s.Len())
	}
	known.Expect(t, "agent-disk", "^1 of 2", failure)
}
