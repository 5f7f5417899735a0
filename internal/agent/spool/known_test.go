package spool

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
	left := leftAfterAHang(t, func(reserve string) (thaw func()) { // to open a pipe blocks, as on a frozen file system
		must.Do(os.Remove(reserve))
		must.Do(unix.Mkfifo(reserve, 0o600))
		return func() {
			must.Do(must.Get(os.Open(reserve)).Close())
			must.Do(os.Remove(reserve))
		}
	})
	var failure error
	if left != 2 {
		failure = fmt.Errorf("%d of 2 reports are left", left)
	}
	known.Expect(t, "agent-disk", "^1 of 2", failure)
}
