package spool

import (
	"fmt"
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
	known.Expect(t, "agent-disk", "^2 losses are saved twice", failure)
}

func TestAReportOutlivesACrashOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	s := must.Get(Open(dir))
	s.disk.sync = full
	s.Add(report(1, 1)) // this one is written, though its sync fails
	s.Add(report(2, 1))
	crash(s)
	s = must.Get(Open(dir))
	defer s.Close()
	var failure error
	if s.Len() != 2 {
		failure = fmt.Errorf("%d of 2 reports are left", s.Len())
	}
	known.Expect(t, "agent-disk", "^1 of 2", failure)
}
